package slicing

import (
	"regexp"
	"strings"

	"braid/internal/base/sqltext"
)

// exact matches the types whose every value comes back from a published part as it was, if all that is within them does.
// A HUGEINT does because the kernel writes it as a DECIMAL or as text. Package plan's tests try the extremes of each.
var exact = regexp.MustCompile(`(?s)^(BOOLEAN|U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d,]+\)|VARCHAR|BLOB|JSON|UUID|DATE|` +
	`INTERVAL|TIME|TIMESTAMP(_NS| WITH TIME ZONE)?|(STRUCT|MAP)\(.+\)|.*\[\])$`)

func survivesParquet(typ string) bool {
	changes := func(typ string) bool {
		// The kernel keeps the sign of a NaN only outside lists and maps.
		repeats := strings.HasSuffix(typ, "]") || strings.HasPrefix(typ, "MAP(")
		return !exact.MatchString(typ) || repeats && (sqltext.Has(typ, "FLOAT") || sqltext.Has(typ, "DOUBLE"))
	}
	return !changes(typ) && !sqltext.AnyInner(typ, changes)
}
