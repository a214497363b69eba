package plan

// DuckDB casts between a TIMESTAMPTZ_NS and most types that have no zone as if the session's zone were UTC. So a filter on a day
// would go by the wrong midnight. This file refuses a query that has such a cast, in any other zone.

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

const zonedNanos = "TIMESTAMPTZ_NS"

// These are the types, as a bound plan names them, whose cast to or from a TIMESTAMPTZ_NS ignores the zone.
var (
	zonedAsUTC   = []string{"DATE", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_S"}
	unzonedAsUTC = []string{"TIMESTAMP_MS", "TIMESTAMP_S", "TIME WITH TIME ZONE"}
)

// refuseWrongMidnights reads DuckDB's bound plan, which also has the casts that the query does not spell out.
func (d *duck) refuseWrongMidnights(sql, zone string, tables []Table) error {
	hasNanos := func(t Table) bool {
		return slices.ContainsFunc(t.Columns, func(c piece.Column) bool { return sqltext.Has(c.Type, zonedNanos) })
	}
	if syntax.IsUTC(zone) || !slices.ContainsFunc(tables, hasNanos) {
		return nil
	}
	bound, err := d.boundPlan(sql, tables)
	if err != nil {
		return err
	}
	if bound.Flag("error") {
		return &Refusal{Reason: fmt.Sprintf("braid cannot check how this query treats a %s in the zone %s (%s); run it in UTC", zonedNanos, zone, bound.Text("error_message"))}
	}
	if syntax.HasCast(bound, func(from, to syntax.Node) bool {
		gained := syntax.CountTypes(to, zonedNanos) - syntax.CountTypes(from, zonedNanos)
		return gained > 0 && syntax.CountTypes(from, zonedAsUTC...) > syntax.CountTypes(to, zonedAsUTC...) ||
			gained < 0 && syntax.CountTypes(to, unzonedAsUTC...) > syntax.CountTypes(from, unzonedAsUTC...)
	}) {
		return &Refusal{Reason: fmt.Sprintf("the query mixes a %s with a date or a time that has no zone, which DuckDB would take to be in UTC and not in %s; "+
			"cast that value to TIMESTAMPTZ first, as in t >= DATE '2027-01-05'::TIMESTAMPTZ or t::TIMESTAMPTZ::TIMESTAMP_S", zonedNanos, zone)}
	}
	return nil
}
