package split

import (
	"maps"

	"braid/internal/plan/rel"
)

// This file traces a key back to the columns of a scanned table. No answer depends on it. It tells which rows lie
// together already, in a copy of their table by that column.

// origins has the scanned column whose values a column holds unchanged. Flows share it, so it is never changed.
type origins map[*rel.Column]*rel.Column

// of gives nil for a column that is computed or cast.
func (o origins) of(c *rel.Column) *rel.Column {
	for o[c] == nil && passedOn(c) != nil {
		c = passedOn(c)
	}
	return o[c]
}

// passedOn gives the column whose values another is defined to hold, or nil. An INSERT casts each to the type that it has already.
func passedOn(c *rel.Column) *rel.Column {
	switch def := c.Def; {
	case def == nil:
		return nil
	case def.Op == rel.CastOp && def.Args[0].Column != nil && def.Args[0].Column.Type == c.Type:
		return def.Args[0].Column
	}
	return c.Def.Column
}

// scanning notes that a flow's columns are its table's.
func (f flow) scanning() flow {
	f.branches[0].origins = origins{}
	for _, c := range f.columns {
		f.branches[0].origins[c] = c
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
			if origin := before.of(from[i]); origin != nil && c.Type == origin.Type {
				b.origins[c] = origin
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
		return rel.Each(s.key[:len(d.key)], func(c *rel.Column) string {
			if origin := s.origins.of(c); origin != nil {
				return origin.Label
			}
			return ""
		})
	})
}
