package ledger

// This file stores the keys by which an administrator wants tables copied. They lie outside the tables' heads, since no pin depends on them.

import (
	"context"

	"braid/internal/base/sqltext"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// CopyKeys are the columns that were declared for one table, which need not exist yet.
type CopyKeys struct {
	Table   string   `cbor:"1,keyasint"`
	Columns []string `cbor:"2,keyasint"`
}

func (s Slices) copyKeys() core.Collection[CopyKeys] {
	return core.NewCollection[CopyKeys](&s.l.Core, "copy-keys")
}

// DeclareKeys replaces a table's keys. With none, it ends the declaration.
func (s Slices) DeclareKeys(ctx context.Context, table string, columns []string) error {
	if len(columns) == 0 {
		return s.copyKeys().Delete(ctx, tabledb.TableID(table))
	}
	return s.copyKeys().Put(ctx, tabledb.TableID(table), CopyKeys{table, columns})
}

// DeclaredKeys gives them by tabledb.TableID.
func (s Slices) DeclaredKeys(ctx context.Context) (map[string]CopyKeys, error) {
	return s.copyKeys().All(ctx)
}

// SourcesOfKey gives, for each of some columns of a job's output or a SQL table, the one column of a loaded or attached table
// that it is computed from. Of several sources it takes the one with the same name. It is zero if there is no such one.
func (s Slices) SourcesOfKey(ctx context.Context, output tabledb.Table, columns []string) ([]tabledb.SourceColumn, error) {
	return view(ctx, s.l, func(t *txn) ([]tabledb.SourceColumn, error) {
		lineage, err := newTracer(t).output(tabledb.Pin{Reading: output.Reading}.Outputs()[0])
		sources := make([]tabledb.SourceColumn, len(columns))
		for i, column := range columns {
			from := lineage.OfColumn(column)
			if len(from) > 1 { // a MERGE's column also depends on its clauses' conditions
				from = tabledb.Except(from, func(c tabledb.SourceColumn) bool { return !sqltext.SameName(c.Column, column) })
			}
			if len(from) == 1 && from[0].Column != "" {
				sources[i] = from[0]
			}
		}
		return sources, err
	})
}
