package workaround

// DuckDB skips rows, and folds comparisons, by the bounds that it works out for an expression. This file hides those that it gets wrong.

import (
	"slices"

	"braid/internal/plan/syntax"
)

// withoutBounds has the value of #1, but DuckDB knows no bounds of it.
const withoutBounds = "list_min([#1])"

// Unwrapped gives the time that a rewrite has wrapped in an expression of the same value, and any other expression as it is.
func Unwrapped(e syntax.Node) syntax.Node {
	only := func(call syntax.Node, function string) syntax.Node {
		if args := syntax.Arguments(call); functionOf(call) == function && len(args) == 1 {
			return args[0].Child("expression")
		}
		return nil
	}
	if inner := only(e, "least"); inner != nil {
		return Unwrapped(inner)
	}
	if inner := only(only(e, "list_min"), "list_value"); inner != nil {
		return Unwrapped(inner)
	}
	if checks := e.Children("case_checks"); len(checks) == 1 && checks[0].Any(func(n syntax.Node) bool { return n.Text("text") == droppedWord.String() }) &&
		only(checks[0].Child("when_expr").Child("left"), "typeof") != nil {
		return Unwrapped(e.Child("else_expr"))
	}
	return e
}

func readsColumn(e syntax.Node) bool {
	return e.Any(func(n syntax.Node) bool {
		return n.Text("class") == "COLUMN_REF" || n.Text("class") == "POSITIONAL_REFERENCE" || isStar(n)
	})
}

func castTypeOf(n syntax.Node) string { return syntax.Fold(n.Child("type_expr").Text("type_name")) }

// rewriteCasts changes each cast of a column to one of some types, as SQL names them. It does so only if the query
// may cast one of the types from to one of the types to, as a bound plan names them.
func (q *query) rewriteCasts(names map[string]bool, from, to []string, change func(cast syntax.Node) error) error {
	isCast := func(n syntax.Node) bool {
		return names[castTypeOf(n)] && readsColumn(n.Child("child"))
	}
	if !q.tree.Any(isCast) {
		return nil
	}
	if plan := q.bound(); plan != nil && !syntax.HasCast(plan, func(source, target syntax.Node) bool {
		return slices.Contains(from, source.Text("id")) && slices.Contains(to, target.Text("id"))
	}) {
		return nil
	}
	return q.rewrite(isCast, change)
}

// hideLocalCasts keeps a filter on an instant's local date or time from becoming a range of instants.
func (q *query) hideLocalCasts() error {
	if !q.zoned {
		return nil
	}
	return q.rewriteCasts(syntax.Set("date datetime timestamp timestamp_us timestamp_ms timestamp_s"), instants,
		[]string{"DATE", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_S"}, func(cast syntax.Node) error { return cast.Spell(q.ask, "least(#1)", cast) })
}

// hideTimesOfDay keeps a timestamp's bounds from being taken for those of its time of day.
func (q *query) hideTimesOfDay() error {
	return q.rewriteCasts(map[string]bool{"timetz": true, "time with time zone": true, "time_ns": true},
		append([]string{"TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S"}, instants...), []string{"TIME WITH TIME ZONE", "TIME_NS"},
		func(cast syntax.Node) error {
			return cast.Child("child").Spell(q.ask, withoutBounds, cast.Child("child"))
		})
}

// hideSubtractedTimes hides the bounds of date_sub's times, unless it counts a unit of fixed length.
func (q *query) hideSubtractedTimes() error {
	return q.rewriteCalls(syntax.Set("date_sub datesub"), []string{"part", "startdate", "enddate"}, func(_ syntax.Node, args []syntax.Node) (err error) {
		for i, time := range args {
			if _, isText := textOf(args[0]); i > 0 && (!isText || isCalendarPart(args[0])) && readsColumn(time) && err == nil {
				err = time.Spell(q.ask, withoutBounds, time)
			}
		}
		return err
	})
}
