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

// chooseColumns gives the sources' columns the types that the table will have.
func (l *loader) chooseColumns(ctx context.Context, sources []*source) ([]piece.Column, error) {
	columns, err := l.pool.Infer(ctx, forKernel(sources))
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(l.Types)) {
		i := indexOf(columns, name)
		if i < 0 {
			return nil, fmt.Errorf("--type names the column %q, which these files do not have", name)
		}
		if columns[i].Type, err = l.spell(ctx, l.Types[name]); err != nil {
			return nil, fmt.Errorf("--type of column %q: %w", name, err)
		}
	}
	for _, has := range l.open.Columns {
		i := indexOf(columns, has.Name)
		if i < 0 {
			continue
		}
		if columns[i], err = l.agree(ctx, piece.Column{Name: has.Name, Type: has.Type}, columns[i], sources); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

func indexOf(columns []piece.Column, name string) int {
	return slices.IndexFunc(columns, func(c piece.Column) bool { return strings.EqualFold(c.Name, name) })
}

// spell gives DuckDB's own name for a type, such as VARCHAR for text.
func (l *loader) spell(ctx context.Context, given string) (spelled string, err error) {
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
func (l *loader) agree(ctx context.Context, table, files piece.Column, sources []*source) (piece.Column, error) {
	agreed, err := ledger.Agree([]piece.Column{table}, []piece.Column{files})
	if err == nil {
		return agreed[0], nil
	}
	for name := range l.Types {
		if strings.EqualFold(name, table.Name) {
			return table, fmt.Errorf("column %q of table %s is %s, which cannot become %s; drop the table to change it", table.Name, l.Table, table.Type, files.Type)
		}
	}
	for _, s := range sources {
		if !s.isParquet() {
			continue
		}
		own, err := l.pool.Infer(ctx, []kernel.Source{{Path: s.path}})
		if err != nil {
			return table, err
		}
		if i := indexOf(own, table.Name); i >= 0 {
			if _, err := ledger.Agree([]piece.Column{table}, own[i:i+1]); err != nil {
				return table, fmt.Errorf("%s: column %q is %s, but %s in table %s; cast it with --type '%[2]s=%[4]s', or load it into another table",
					s.path, table.Name, own[i].Type, table.Type, l.Table)
			}
		}
	}
	return table, nil
}
