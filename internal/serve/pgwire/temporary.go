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

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/serve/pgwire/catalog"
)

func searchPath(s *session) []string {
	if s.temporary == "" {
		return s.settings.searchPath()
	}
	return append([]string{s.temporary}, s.settings.searchPath()...)
}

// createTemporary also drops the schemas that this node made for the user and has forgotten, as it does when it is killed.
func createTemporary(ctx context.Context, s *session) error {
	prefix := fmt.Sprintf("%s_%08x_", ddl.Temporary, crc32.ChecksumIEEE([]byte(s.Address)))
	defined, err := s.client.Catalog(ctx, &api.CatalogRequest{DefinedOnly: true})
	if err != nil {
		return err
	}
	for _, r := range defined.Relations {
		if _, inUse := s.temporaries.Load(r.Schema); r.Kind == api.Relation_SCHEMA && r.Owner == s.user && strings.HasPrefix(r.Schema, prefix) && !inUse {
			dropSchema(ctx, s, r.Schema)
		}
	}
	name := prefix + strings.ToLower(rand.Text()[:10])
	s.temporaries.Store(name, nil)
	if _, err := s.finishJob(ctx, &api.SubmitRequest{Sql: "CREATE SCHEMA " + name}); err != nil {
		s.temporaries.Delete(name)
		return err
	}
	s.temporary = name
	return nil
}

// dropTemporary is for the connection's end, and for DISCARD.
func dropTemporary(ctx context.Context, s *session) {
	if s.temporary != "" {
		dropSchema(ctx, s, s.temporary)
		s.temporaries.Delete(s.temporary)
		s.temporary = ""
	}
}

// dropSchema leaves a schema that it cannot drop to the user's next CREATE TEMP at this node.
func dropSchema(ctx context.Context, s *session, name string) {
	if _, err := s.client.Run(ctx, &api.SubmitRequest{Sql: "DROP SCHEMA IF EXISTS " + name + " CASCADE"}, nil); err != nil {
		slog.Info("drop a connection's temporary schema", "schema", name, "err", err)
	}
}

func withoutOthersTemporary(s *session, all []catalog.Relation) []catalog.Relation {
	return slices.DeleteFunc(all, func(r catalog.Relation) bool { return ddl.IsTemporary(r.Schema) && r.Schema != s.temporary })
}
