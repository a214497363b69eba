package plan

// An output is Parquet, which cannot hold all that DuckDB can compute. This file refuses at
// submission what would otherwise fail when the work is done, or come back as something else.

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// unstorable says what an output cannot hold of a type, if anything.
func unstorable(typ string) string {
	has := func(test func(string) bool) bool { return test(typ) || sqltext.AnyInner(typ, test) }
	isUnion := func(typ string) bool { return sqltext.Members(typ) != nil }
	switch {
	case has(func(typ string) bool { return isUnion(typ) && sqltext.AnyInner(typ, isUnion) }):
		return "a UNION within a UNION"
	case sqltext.AnyInner(typ, func(inner string) bool { return inner == "VARIANT" }):
		return "a VARIANT within another type"
	case has(func(typ string) bool {
		return slices.Contains([]string{"STRUCT", "TUPLE"}, strings.TrimSuffix(typ, "()"))
	}):
		return "an empty struct"
	case has(func(typ string) bool { return strings.HasPrefix(typ, "AGGREGATE_STATE") }):
		return "an aggregate's state"
	case has(func(typ string) bool { return typ == "TYPE" }):
		return "a type as a value"
	}
	return ""
}

// notInVariants has the types that Parquet's VARIANT lacks, as a bound plan names them.
var notInVariants = []string{"INTERVAL", "TIME WITH TIME ZONE", "TIME_NS", "TIMESTAMP_S", "TIMESTAMP_MS", "BIT", "BIGNUM", "GEOMETRY"}

// refuseUnstorableVariants refuses an output with a VARIANT if the query makes any of a value that could not be stored.
// It reads DuckDB's bound plan, which also has the casts that the query does not spell out.
func (d *duck) refuseUnstorableVariants(sql string, tables []Table, columns []piece.Column) error {
	if !slices.ContainsFunc(columns, func(c piece.Column) bool { return c.Type == "VARIANT" }) {
		return nil
	}
	bound, err := d.boundPlan(sql, tables)
	if err != nil {
		return err
	}
	if syntax.HasCast(bound, makesUnstorableVariant) {
		return &Refusal{Reason: "an output cannot hold a VARIANT of an INTERVAL, TIMETZ, TIME_NS, TIMESTAMP_S, TIMESTAMP_MS, BIT, BIGNUM or GEOMETRY, " +
			"which Parquet cannot store; cast that value to VARCHAR first"}
	}
	return nil
}

// makesUnstorableVariant reports whether a cast has a VARIANT in its result, and loses a type that no VARIANT can store.
func makesUnstorableVariant(from, to syntax.Node) bool {
	return syntax.CountTypes(to, "VARIANT") > 0 && syntax.CountTypes(from, notInVariants...) > syntax.CountTypes(to, notInVariants...)
}

// boundPlan is DuckDB's plan for a query over empty tables, before it is optimized.
func (d *duck) boundPlan(sql string, tables []Table) (syntax.Node, error) {
	return syntax.BoundPlan(d.askOver(tables), sql)
}
