package pgwire

import (
	"context"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
	"braid/internal/serve/pgwire/value"
)

func showGrants(on ddl.Definition) command {
	return command{givesRows: true, run: func(s *session, ctx context.Context) (*result, error) {
		grants, err := client.Grants(ctx, s.client, &api.GrantsRequest{Schema: on.Schema, Table: on.Name, SearchPath: s.temporary.before(s.settings)})
		if err != nil {
			return nil, err
		}
		var columns []piece.Column
		var kinds []lane.Kind
		for _, name := range api.GrantColumns {
			columns, kinds = append(columns, piece.Column{Name: name, Type: "VARCHAR"}), append(kinds, lane.Flag, lane.Bytes)
		}
		block := lane.NewBlock(kinds)
		block.Rows = len(grants)
		for _, grant := range grants {
			for i, text := range grant.Row() {
				block.Lanes[2*i+1].Add([]byte(text))
			}
		}
		return &result{tag: "SHOW", rows: heldRows(value.Columns(columns), block), left: all}, nil
	}}
}
