package rel

// A DynamicFilter is a condition on a scanned column that can be written only once some small inputs of the query's joins have
// been computed. Rows that fail it are of no use. It has either a Key or a Cond.
type DynamicFilter struct {
	Column *Column
	// Sources give the same rows whenever they are computed. None of them depends on this scan, even through other dynamic filters.
	Sources []JoinInput
	// Key is a column of the only source, among whose values Column must be.
	Key *Column
	// ByDate says that Column is a timestamp, of which only the date must be.
	ByDate bool
	// Cond reads Column and columns of the sources. It holds only if no source has more than one row.
	Cond *Expr
	// Distant says that the scan's rows may be exchanged or aggregated before the query itself would drop those that fail.
	// It is then not enough to skip some splits: all the rows of a value must be dropped, or none.
	Distant bool
}

// A JoinInput is the left or right input of a join.
type JoinInput struct {
	Join  *Node
	Input int
}

// Node gives the input itself.
func (in JoinInput) Node() *Node { return in.Join.Inputs[in.Input] }

// On restates the filter for another column that has the same values.
func (f DynamicFilter) On(c *Column) DynamicFilter {
	if f.Cond != nil {
		f.Cond = f.Cond.Rename([]*Column{f.Column}, []*Column{c})
	}
	f.Column = c
	return f
}

// Operand gives what must be among the Key's values, and guesses how many values it has.
func (f DynamicFilter) Operand() (_ *Expr, distinct float64) {
	if f.ByDate {
		return Cast(Ref(f.Column), "DATE"), 1 + (f.Column.Max-f.Column.Min)/(24*60*60)
	}
	return Ref(f.Column), max(1, f.Column.Distinct)
}

// Reads lists the columns of a source that the filter needs the values of.
func (f DynamicFilter) Reads(source JoinInput) []*Column {
	if f.Cond == nil {
		return []*Column{f.Key}
	}
	return Among(source.Node().Out, Uses(f.Cond))
}

// IsOrdered reports whether a type's values are plain, and can be written as literals and compared with a split's bounds.
func IsOrdered(typ string) bool { return family(typ) != "" && !IsFloat(typ) || typ == "VARCHAR" }

// IsInstant reports whether a type is a date or a timestamp.
func IsInstant(typ string) bool { return family(typ) == "instant" }
