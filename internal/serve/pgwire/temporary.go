package pgwire

// This file gives a connection its own schema, for CREATE TEMP. It comes first on the search path, and only its user may read it.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/serve/pgwire/catalog"
)

// A temporarySchema has no name until the connection first needs it.
type temporarySchema struct {
	name   string
	client *client.Client
	user   string
	// prefix begins the names of all that this node makes, and inUse has those of its open connections.
	prefix string
	inUse  *sync.Map
}

// temporaryPrefix goes by the node's name, since nodes at different sites may have one address.
func temporaryPrefix(node piece.Node) string {
	return fmt.Sprintf("%s_%.6x_", ddl.Temporary, sha256.Sum256(fmt.Append(nil, node)))
}

// before gives the whole search path.
func (t *temporarySchema) before(chosen settings) []string {
	if t.name == "" {
		return chosen.searchPath()
	}
	return append([]string{t.name}, chosen.searchPath()...)
}

// schemasFor gives a statement's own schema, or else those of a path.
func (t *temporarySchema) schemasFor(statement *ddl.Statement, path []string) []string {
	if statement.Schema == ddl.Temporary {
		return []string{t.name}
	} else if statement.Schema != "" {
		return []string{statement.Schema}
	}
	return ddl.SearchPath(path)
}

// create also drops the schemas that this node made for the user and has forgotten, as it does when it is killed.
func (t *temporarySchema) create(ctx context.Context) error {
	defined, err := t.client.Catalog(ctx, &api.CatalogRequest{DefinedOnly: true})
	if err != nil {
		return err
	}
	for _, r := range defined.Relations {
		if _, inUse := t.inUse.Load(r.Schema); r.Kind == api.Relation_SCHEMA && r.Owner == t.user && strings.HasPrefix(r.Schema, t.prefix) && !inUse {
			t.dropNamed(ctx, r.Schema)
		}
	}
	name := t.prefix + strings.ToLower(rand.Text()[:10]) + ddl.OwnerMark(t.user)
	t.inUse.Store(name, nil)
	job, err := t.client.Run(ctx, &api.SubmitRequest{Sql: "CREATE SCHEMA " + name}, nil)
	if err == nil {
		err = failureOf(job)
	}
	if err != nil {
		t.inUse.Delete(name)
		return err
	}
	t.name = name
	return nil
}

// drop is for the connection's end, and for DISCARD.
func (t *temporarySchema) drop(ctx context.Context) {
	if t.name != "" {
		t.dropNamed(ctx, t.name)
		t.inUse.Delete(t.name)
		t.name = ""
	}
}

// dropWithin is drop for a schema that has outlived its statement.
func (t *temporarySchema) dropWithin(limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	t.drop(ctx)
}

// dropNamed leaves a schema that it cannot drop to the user's next CREATE TEMP at this node.
func (t *temporarySchema) dropNamed(ctx context.Context, name string) {
	if _, err := t.client.Run(ctx, &api.SubmitRequest{Sql: "DROP SCHEMA IF EXISTS " + name + " CASCADE"}, nil); err != nil {
		slog.Info("drop a connection's temporary schema", "schema", name, "err", err)
	}
}

func (t *temporarySchema) withoutOthers(all []catalog.Relation) []catalog.Relation {
	return slices.DeleteFunc(all, func(r catalog.Relation) bool { return ddl.IsTemporary(r.Schema) && r.Schema != t.name })
}
