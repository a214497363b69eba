package load

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/piece"
)

// A Target is the table that some files are for.
type Target struct {
	Table string
	Has   []piece.Column
	// Types overrides the types that would be inferred, by column.
	Types map[string]string
}

type chooser struct {
	Target
	pool *kernel.Pool
}

// Columns gives the sources' columns the types that the table will have.
func Columns(ctx context.Context, pool *kernel.Pool, target Target, sources []kernel.Source) ([]piece.Column, error) {
	l := chooser{target, pool}
	columns, err := pool.Infer(ctx, sources)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(l.Types)) {
		i := indexOf(columns, name)
		if i < 0 {
			return nil, misfit("--type names the column %q, which these files do not have", name)
		}
		if columns[i].Type, err = l.spell(ctx, l.Types[name]); err != nil {
			return nil, fmt.Errorf("--type of column %q: %w", name, err)
		}
	}
	for _, has := range l.Has {
		i := indexOf(columns, has.Name)
		if i < 0 {
			continue
		}
		if columns[i], err = l.agree(ctx, has, columns[i], sources); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func indexOf(columns []piece.Column, name string) int {
	return slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) })
}

// spell gives DuckDB's own name for a type, such as VARCHAR for text.
func (l chooser) spell(ctx context.Context, given string) (spelled string, err error) {
	err = l.pool.Session(ctx, func(s *kernel.Session) error {
		rows, err := s.Query(ctx, "SELECT typeof(CAST(NULL AS "+given+"))")
		if err == nil {
			spelled = strings.Join(slices.Concat(rows...), "")
		}
		return err
	})
	return spelled, err
}

// agree widens a table's column to hold the files' values. Where it cannot, a
// type that was only guessed from text gives way: the text is parsed as the
// table's type, and fails at the line that does not fit.
func (l chooser) agree(ctx context.Context, table, files piece.Column, sources []kernel.Source) (piece.Column, error) {
	agreed, err := ledger.Agree([]piece.Column{table}, []piece.Column{files})
	if err == nil {
		return agreed[0], nil
	}
	for name := range l.Types {
		if strings.EqualFold(name, table.Name) {
			return table, misfit("column %q of table %s is %s, which cannot become %s; to change it, empty it with `braid drop --table %[2]s --column %[1]s`, "+
				"and load every site's files again with --replace; or drop the table", table.Name, l.Table, table.Type, files.Type)
		}
	}
	for _, s := range sources {
		if !isParquet(s.Path) {
			continue
		}
		own, err := l.pool.Infer(ctx, []kernel.Source{{Path: s.Path}})
		if err != nil {
			return table, err
		}
		if i := indexOf(own, table.Name); i >= 0 {
			if _, err := ledger.Agree([]piece.Column{table}, own[i:i+1]); err != nil {
				return table, misfit("%s: column %q is %s, but %s in table %s; cast it with --type '%[2]s=%[4]s', or load it into another table",
					s.Path, table.Name, own[i].Type, table.Type, l.Table)
			}
		}
	}
	return table, nil
}

// misfit is an error of the files' own, which no second try would change.
func misfit(format string, args ...any) error {
	return &kernel.Error{Class: kernel.Input, Text: fmt.Sprintf(format, args...)}
}
