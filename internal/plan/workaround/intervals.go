package workaround

// This file rewrites the sum of an instant and an interval.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

var (
	additions = syntax.Set("+ - add subtract date_add")
	// ofOneUnit make an interval as INTERVAL 3 DAY does.
	ofOneUnit = syntax.Set(`to_millennia to_centuries to_decades to_years to_quarters to_months to_weeks to_days
		to_hours to_minutes to_seconds to_milliseconds to_microseconds`)
)

// inSteps adds the interval #2 to the instant #1, or subtracts it, one part at a time.
const inSteps = `#1 %[1]s to_months((12 * year(#2) + month(#2))::INTEGER) %[1]s to_days(day(#2)::INTEGER)
	%[1]s to_microseconds((60 * hour(#2) + minute(#2)) * 60000000 + microsecond(#2))`

// addIntervalsInSteps moves an instant by an interval's months, then its days, and then the rest, whatever their signs.
// No form of + suits all types, so this finds the very calls that take an instant.
func (q *query) addIntervalsInSteps() error {
	if !q.mayHaveIntervals() || !q.tree.Any(q.mayAddMixedInterval) {
		return nil
	}
	places, err := q.intervalPlaces()
	if err != nil {
		return err
	}
	const place = "interval_place" // noted before any call changes, since that changes the spelling of those around it
	seen := map[string]int{}
	return q.rewrite(func(n syntax.Node) (picked bool) {
		if !q.mayAddMixedInterval(n) {
			return false
		}
		spelled := unqualified(n)
		alike, turn := places[spelled], seen[spelled]
		seen[spelled]++
		at := slices.Max(append([]int{0}, alike...)) // a call that was not bound follows its twin, as in GROUP BY
		if turn < len(alike) && alike[turn] != 0 {
			at = alike[turn]
		}
		if at > 0 {
			n[place], picked = at-1, true
		}
		return picked
	}, func(call syntax.Node) error {
		at, _ := call[place].(int)
		args, sign := syntax.Arguments(call), "+"
		if name := functionOf(call); name == "-" || name == "subtract" {
			sign = "-"
		}
		form := strings.ReplaceAll(fmt.Sprintf(inSteps, sign), "#2", "(#2)::INTERVAL")
		return call.Spell(q.ask, form, args[1-at].Child("expression"), args[at].Child("expression"))
	})
}

// mayHaveIntervals spares most queries a bound plan. The difference of two times has no months, and so matters only where days vary in length.
func (q *query) mayHaveIntervals() bool {
	return q.zoned || slices.ContainsFunc(q.stored, func(c piece.Column) bool { return sqltext.Has(c.Type, "INTERVAL") }) ||
		q.tree.Any(func(n syntax.Node) bool {
			return ofOneUnit[functionOf(n)] || functionOf(n) == "age" || syntax.Fold(n.Text("type_name")) == "interval" ||
				additions[functionOf(n)] && slices.ContainsFunc(n.Children("arguments"), func(a syntax.Node) bool {
					_, isText := textOf(a.Child("expression"))
					return isText
				})
		})
}

// mayAddMixedInterval is false for a sum with a number, or with an interval that plainly has only days and months, or neither.
func (q *query) mayAddMixedInterval(n syntax.Node) bool {
	return additions[functionOf(n)] && len(syntax.Arguments(n)) == 2 && !slices.ContainsFunc(syntax.Arguments(n), func(argument syntax.Node) bool {
		e := argument.Child("expression")
		if _, isText := textOf(e); ofOneUnit[functionOf(e)] || e.Text("class") == "CONSTANT" && !isText {
			return true
		}
		return castTypeOf(e) == "interval" && !readsColumn(e) &&
			slices.Contains(q.evaluate("[0, 0, 0] IN ([year(#1), month(#1), day(#1)], [hour(#1), minute(#1), microsecond(#1)])", e), "true")
	})
}

// intervalPlaces finds the calls that move an instant by an interval. For the calls of each unqualified spelling, in the order of Walk,
// it says which argument is the interval, counting from 1. It has -1 for a call of other types, and 0 for one that the bound plan lacks.
// A bound call has the place in the SQL at which it was written.
func (q *query) intervalPlaces() (map[string][]int, error) {
	sql, err := syntax.Print(q.ask, q.tree)
	if err != nil {
		return nil, err
	}
	printed, err := syntax.Parse(q.ask, sql)
	where := func(n syntax.Node) string { return fmt.Sprint(n["query_location"], " ", n["query_location_length"]) }
	byLocation, places := map[string]int{}, map[string][]int{}
	q.bound().Walk(func(n syntax.Node) bool {
		if additions[boundFunctionOf(n)] && slices.Contains(instants, n.Child("return_type").Text("id")) {
			byLocation[where(n)] = 1 + slices.IndexFunc(n.Children("arguments"), func(typ syntax.Node) bool { return typ.Text("id") == "INTERVAL" })
		} else if slices.Contains(instants, n.Child("value").Child("type").Text("id")) { // perhaps a folded call on the alias of a constant
			byLocation[where(n)] = 2
		} else if additions[boundFunctionOf(n)] && byLocation[where(n)] == 0 {
			byLocation[where(n)] = -1
		}
		return true
	})
	printed.Walk(func(n syntax.Node) bool {
		if q.mayAddMixedInterval(n) {
			place := byLocation[where(n)]
			if types := q.constantTypes(n); slices.Contains(types, "INTERVAL") && (place > 0 || slices.Contains(instants, types[0]) || slices.Contains(instants, types[1])) {
				place = 1 + slices.Index(types, "INTERVAL")
			}
			places[unqualified(n)] = append(places[unqualified(n)], place)
		}
		return true
	})
	return places, err
}
