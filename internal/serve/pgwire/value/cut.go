package value

import (
	"slices"

	"braid/internal/base/lazy"
)

// plainTime is a date or a timestamp that DuckDB reads as Postgres does.
var plainTime = lazy.Regexp(`^\d{4}-\d\d-\d\d([ T]\d\d:\d\d:\d\d(\.\d+)?)?$`)

// CutsList reports whether an array in Postgres's text may lose something as the type that is needed, which a wider
// column would keep. It is false unless the elements can stand as plain strings instead.
func CutsList(needed string, array []byte) bool {
	const mostElements = 1000 // each string of a longer list would add to the time that the statement takes to check
	if needed != "DATE[]" && needed != "FLOAT[]" {
		return false
	}
	elements, err := SplitArray(array)
	plain, cut := plainTime, timeOfDay
	if needed == "FLOAT[]" {
		plain, cut = decimal, fraction
	}
	return err == nil && len(elements) <= mostElements && slices.ContainsFunc(elements, cut.Match) &&
		!slices.ContainsFunc(elements, func(element []byte) bool { return element != nil && !plain.Match(element) })
}
