package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
)

func grantsVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grants [TABLE]",
		Short: "List who may read each table, view and named output",
		Long: `List who may read each table, view and named output. Each starts as readable by
PUBLIC. Change that in SQL:

  REVOKE SELECT ON customers FROM PUBLIC
  GRANT SELECT ON ALL TABLES IN SCHEMA mart TO ada, bob

A user also needs the right to all that a table is computed from, unless an
administrator has granted its present rows. DESPITE_SOURCES says so.
Only administrators and a name's owner see other users' grants.`,
		Args: cobra.MaximumNArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req := &api.GrantsRequest{Table: strings.Join(args, "")}
		if schema, name, qualified := strings.Cut(req.Table, "."); qualified {
			req.Schema, req.Table = schema, name
		}
		return showGrants(ctx, s, req)
	})
}

func showGrants(ctx context.Context, s *session, req *api.GrantsRequest) error {
	grants, err := client.Grants(ctx, s.Client, req)
	if err != nil {
		return err
	}
	header := strings.Fields(strings.ToUpper(strings.Join(api.GrantColumns, " ")))
	return list(s, grants, header, func(g *api.Grant) [][]string { return [][]string{g.Row()} })
}
