package origin

// This file changes a table in an Iceberg REST catalog, for a user. Nodes only read.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
)

var (
	// ErrNoTable means that a catalog has no table of some name.
	ErrNoTable = errors.New("there is no such table")
	// ErrUnsettled marks a commit that lost a race, or got no clear answer. Only the table's metadata shows whether it was applied.
	ErrUnsettled = errors.New("the catalog has not confirmed the commit; the same command is safe to repeat")
)

// A UserTable is a table in a catalog, reached with the user's credentials.
type UserTable struct {
	client    *catalogClient
	namespace []string
	name      string
}

// OpenTableAsUser takes the catalog from the variables that pyiceberg reads. It sends no request.
func OpenTableAsUser(location string) (*UserTable, error) {
	if _, err := Clean(location); err != nil || !InCatalog(location) {
		return nil, fmt.Errorf("%q names no table: write %sCATALOG/NAMESPACE/TABLE", location, catalogScheme)
	}
	names := catalogNames(location)
	prefix := "PYICEBERG_CATALOG__" + strings.ToUpper(strings.ReplaceAll(names[0], "-", "_")) + "__"
	c := Catalog{
		Name: names[0], URI: os.Getenv(prefix + "URI"), Warehouse: os.Getenv(prefix + "WAREHOUSE"), Token: os.Getenv(prefix + "TOKEN"),
		TokenURI: os.Getenv(prefix + "OAUTH2_SERVER_URI"), Scope: os.Getenv(prefix + "SCOPE"),
	}
	c.ClientID, c.ClientSecret, _ = strings.Cut(os.Getenv(prefix+"CREDENTIAL"), ":")
	if c.check(nil) != nil {
		return nil, fmt.Errorf("set $%sURI to the REST catalog of %s, like https://catalog.example.net/api, "+
			"and at most one of $%[1]sTOKEN and $%[1]sCREDENTIAL (as ID:SECRET)", prefix, location)
	}
	return &UserTable{c.open(), names[1 : len(names)-1], names[len(names)-1]}, nil
}

// Load gives the table's metadata, in JSON.
func (t *UserTable) Load(ctx context.Context) ([]byte, error) {
	metadata, file, err := t.client.loadTable(ctx, t.namespace, t.name)
	if answer, ok := errors.AsType[*catalogError](err); ok && answer.status == http.StatusNotFound && !strings.HasPrefix(answer.route, "config") {
		return nil, ErrNoTable
	}
	// Files that were written to a path which only this machine has would break the table for every reader.
	if path := strings.TrimPrefix(file, "file:"); strings.HasPrefix(path, "/") {
		if _, err := os.Stat(path); err != nil {
			return nil, fmt.Errorf("the table lies in a folder that this machine does not see (%w); mount it here", err)
		}
	}
	return metadata, err
}

// Create makes the table where its catalog chooses, unless it exists.
func (t *UserTable) Create(ctx context.Context, schema any, properties map[string]string) error {
	status, err := t.post(ctx, "", map[string]any{"name": t.name, "schema": schema, "properties": properties, "stage-create": false})
	if status == http.StatusNotFound {
		return fmt.Errorf("create the table: %w; create its namespace first", err)
	} else if err != nil && status != http.StatusConflict {
		return fmt.Errorf("create the table: %w", err)
	}
	return nil
}

// Commit has the catalog apply all the updates if all the requirements hold.
func (t *UserTable) Commit(ctx context.Context, requirements, updates []map[string]any) error {
	status, err := t.post(ctx, t.name, map[string]any{
		"identifier": map[string]any{"namespace": t.namespace, "name": t.name}, "requirements": requirements, "updates": updates,
	})
	refused := status/100 == 4 && status != http.StatusConflict && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
	if err != nil && !refused {
		return fmt.Errorf("%w: %w", err, ErrUnsettled)
	}
	return err
}

// post gives the status of a failed request, or zero. Its error stays with the user, and so has the catalog's reason.
func (t *UserTable) post(ctx context.Context, table string, body any) (status int, err error) {
	settings, err := t.client.settings(ctx)
	if err != nil {
		return 0, err
	}
	err = t.client.send(ctx, http.MethodPost, settings.route(t.namespace, table), body, new(struct{}))
	if answer, ok := errors.AsType[*catalogError](err); ok {
		return answer.status, fmt.Errorf("%w (%.300q)", err, answer.reason)
	}
	return 0, err
}
