package rel

import "time"

// IsDate reports whether text begins with a date, as the literals do that a nightly job changes from run to run.
func IsDate(text string) bool {
	_, err := time.Parse(time.DateOnly, text[:min(len(text), len(time.DateOnly))])
	return err == nil
}

// NamesDate reports whether e has such a literal.
func (e *Expr) NamesDate() bool {
	return e.Any(func(part *Expr) bool { return part.Op == Literal && IsDate(part.Value) })
}

// IsMidnight reports whether a constant, when it is compared with a column of times, is the start of a day.
func (t *Typist) IsMidnight(constant *Expr, c *Column) bool {
	if typ := t.typeOf(constant); !constant.IsText() && typ != "DATE" && typ != "TIMESTAMP" && typ != c.Type {
		return false
	}
	instant := Cast(constant, c.Type)
	rows, err := t.Ask("SELECT " + Infix("=", instant, Cast(Cast(instant, "DATE"), c.Type)).String())
	return err == nil && len(rows) == 1 && rows[0][0] == "true"
}

// IsTimestamp reports whether a type is TIMESTAMP, with a zone or without.
func IsTimestamp(typ string) bool { return typ == "TIMESTAMP" || typ == "TIMESTAMP WITH TIME ZONE" }
