package rel

import (
	"math"
	"strconv"
	"strings"
	"time"
)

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

// unitSeconds has the functions that INTERVAL stands for. Months and years are of average length, which will do for a guess.
var unitSeconds = map[string]float64{
	"to_seconds": 1, "to_minutes": 60, "to_hours": 3600, "to_days": daySeconds, "to_weeks": 7 * daySeconds,
	"to_months": 30.44 * daySeconds, "to_quarters": 91.31 * daySeconds, "to_years": 365.25 * daySeconds,
}

const daySeconds = 24 * 60 * 60

// number places a constant on the scale of Measure, for guessing. It works out a date plus or minus some days or an interval,
// as a night's filters mostly have them.
func number(constant *Expr) (float64, bool) {
	switch {
	case constant == nil:
	case constant.Op == Literal:
		return Measure(constant.Value)
	case constant.Op == CastOp, constant.Op == "trunc" && len(constant.Args) == 1:
		return number(constant.Args[0])
	case (constant.Op == "+" || constant.Op == "-") && len(constant.Args) == 2 && constant.Args[0].NamesDate() && !constant.Args[1].NamesDate():
		from, known := number(constant.Args[0])
		step, ok := seconds(constant.Args[1])
		if constant.Op == "-" {
			step = -step
		}
		return from + step, known && ok
	}
	return 0, false
}

// seconds measures what is added to a date. A bare number counts days.
func seconds(step *Expr) (float64, bool) {
	if unit, found := unitSeconds[step.Op]; found && len(step.Args) == 1 {
		count, ok := number(step.Args[0])
		return count * unit, ok
	}
	if step.Op == CastOp && step.Args[0].IsText() {
		count, name, _ := strings.Cut(strings.ToLower(strings.TrimSpace(step.Args[0].Value)), " ")
		n, err := strconv.ParseFloat(count, 64)
		unit, found := unitSeconds["to_"+strings.TrimSuffix(name, "s")+"s"]
		return n * unit, found && err == nil && !math.IsNaN(n) && !math.IsInf(n*unit, 0)
	}
	days, ok := number(step)
	return days * daySeconds, ok
}
