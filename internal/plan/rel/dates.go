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

// IsMidnight reports whether a constant, when it is compared with a TIMESTAMP, is the start of a day.
func (t *Typist) IsMidnight(constant *Expr) bool {
	if typ := t.typeOf(constant); !constant.IsText() && typ != "DATE" && typ != "TIMESTAMP" {
		return false
	}
	instant := Cast(constant, "TIMESTAMP")
	rows, err := t.Ask("SELECT " + Infix("=", instant, StartOfDay(instant)).String())
	return err == nil && len(rows) == 1 && rows[0][0] == "true"
}

// StartOfDay cuts the time off a TIMESTAMP.
func StartOfDay(e *Expr) *Expr { return Cast(Cast(e, "DATE"), "TIMESTAMP") }
