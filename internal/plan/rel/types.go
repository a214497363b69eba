package rel

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

var (
	integers = syntax.Set("TINYINT SMALLINT INTEGER BIGINT HUGEINT UTINYINT USMALLINT UINTEGER UBIGINT")
	instants = []string{"DATE", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}
)

// IsInteger reports whether a type is an integer that a HUGEINT can hold.
func IsInteger(typ string) bool { return integers[typ] }

// IsDecimal reports whether a type is a DECIMAL of some width.
func IsDecimal(typ string) bool {
	return strings.HasPrefix(typ, "DECIMAL(") && strings.HasSuffix(typ, ")")
}

// placesOf counts a DECIMAL's digits after the point. Other types have none.
func placesOf(typ string) (places int) {
	_, _ = fmt.Sscanf(typ, "DECIMAL(%d,%d)", new(int), &places)
	return places
}

// IsFloat reports whether a type is FLOAT or DOUBLE.
func IsFloat(typ string) bool { return typ == "FLOAT" || typ == "DOUBLE" }

// HoldsFloat reports whether a type is a float, or a nested type that may have one inside.
func HoldsFloat(typ string) bool {
	return strings.Contains(typ, "DOUBLE") || strings.Contains(typ, "FLOAT")
}

// NestsFloat reports whether a type is a nested one that may have a float inside.
func NestsFloat(typ string) bool { return HoldsFloat(typ) && !IsFloat(typ) }

// HashesAlike reports whether equal values of a type have equal hashes. Two VARIANTs need not.
func HashesAlike(typ string) bool { return !strings.Contains(typ, "VARIANT") }

// IsPlain reports whether equal values of a type are the same value. That is
// not so for 0.0 and -0.0, or for one day and 24 hours.
func IsPlain(typ string) bool {
	return family(typ) != "" && !IsFloat(typ) || slices.Contains([]string{"VARCHAR", "BOOLEAN", "UUID", "BLOB", "TIME"}, typ)
}

func family(typ string) string {
	switch {
	case IsInteger(typ), IsDecimal(typ), IsFloat(typ):
		return "number"
	case slices.Contains(instants, typ):
		return "instant"
	}
	return ""
}
