package split

import (
	"maps"

	"braid/internal/plan/rel"
)

// This file traces a key back to the columns of a scanned table. No answer depends on it. It tells which rows lie
// together already, in a copy of their table by that column.

// origins names the table's column whose values a column holds unchanged. Flows share it, so it is never changed.
type origins map[*rel.Column]string

// of gives nothing for a column that is computed or cast.
func (o origins) of(c *rel.Column) string {
	for o[c] == "" && c.Def != nil && c.Def.Column != nil {
		c = c.Def.Column
	}
	return o[c]
}

// scanning notes that a flow's columns are its table's.
func (f flow) scanning() flow {
	f.branches[0].origins = origins{}
	for _, c := range f.columns {
		f.branches[0].origins[c] = c.Label
	}
	return f
}

// passing notes that each of some columns holds the values of another.
func (f flow) passing(from, to []*rel.Column) flow {
	f.branches = rel.Each(f.branches, func(b branch) branch {
		if b.origins == nil {
			return b
		}
		before := b.origins
		b.origins = maps.Clone(before)
		for i, c := range to {
			if name := before.of(from[i]); name != "" && c.Type == from[i].Type {
				b.origins[c] = name
			}
		}
		return b
	})
	return f
}

// keyColumns gives a stage's piece.Stage.KeyColumns.
func (d *draft) keyColumns() [][]string {
	return rel.Each(d.sides, func(s side) []string {
		if s.scan == nil {
			return nil
		}
		return rel.Each(s.key[:len(d.key)], s.origins.of)
	})
}
