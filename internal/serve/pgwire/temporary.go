package pgwire

// This file gives a connection its own schema, for CREATE TEMP. It is an ordinary one that comes first on the search path.

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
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

func temporaryPrefix(address string) string {
	return fmt.Sprintf("%s_%08x_", ddl.Temporary, crc32.ChecksumIEEE([]byte(address)))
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
	name := t.prefix + strings.ToLower(rand.Text()[:10])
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

// dropNamed leaves a schema that it cannot drop to the user's next CREATE TEMP at this node.
func (t *temporarySchema) dropNamed(ctx context.Context, name string) {
	if _, err := t.client.Run(ctx, &api.SubmitRequest{Sql: "DROP SCHEMA IF EXISTS " + name + " CASCADE"}, nil); err != nil {
		slog.Info("drop a connection's temporary schema", "schema", name, "err", err)
	}
}

func (t *temporarySchema) withoutOthers(all []catalog.Relation) []catalog.Relation {
	return slices.DeleteFunc(all, func(r catalog.Relation) bool { return ddl.IsTemporary(r.Schema) && r.Schema != t.name })
}
