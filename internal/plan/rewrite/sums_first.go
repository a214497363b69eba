package rewrite

// This file moves a Group's partial sums down to its scan, so that slices can hold them. It is for the jobs that forgo
// piece.FullSums. Their rows would otherwise meet a small table, or tonight's date, before they are sent:
//
//	SELECT k, region, sum(kg) FILTER (day = $day) FROM scans JOIN depots USING (depot) GROUP BY ALL
//
// becomes a Group of scans by k, depot and day, which is the same every night. The join and the filter are applied to its rows.
// Rows with equal values of those keys fare alike in every later step, so their sum can stand for them.
// journal/slices-sums-first.md has the reasons and the measurements.

import (
	"slices"

	"braid/internal/plan/rel"
)

// smallShare is the most rows that the other input of a join may have, as a share of the summed one's.
const smallShare = 0.1

// SumFirst rewrites each Group whose sums come after a join or a use of a date. If times is set, the filters that take whole days
// of a TIMESTAMP go after the sums too, which gives slices to loads that lie only partly within those days.
func SumFirst(t *rel.Typist, q *rel.Query, times bool, zone string) {
	var groups []*rel.Node
	q.Walk(func(n *rel.Node) {
		if n.Op == rel.Group && len(n.Keys) > 0 && len(n.Sets) == 0 {
			groups = append(groups, n)
		}
	})
	for _, n := range groups {
		s := &summing{t: t, inUTC: zone == "", group: n, defs: map[*rel.Column]*rel.Expr{}}
		if s.findSteps(times) && s.divide() && s.addAggregates() && s.findKeys() {
			s.apply()
			s.dropStaleFilters(q)
		}
	}
}

// A summing is the rewriting of one Group. It changes nothing in the tree until apply.
type summing struct {
	t *rel.Typist
	// inUTC says that a later instant never has an earlier date, as it may where clocks go back over midnight.
	inUTC bool
	group *rel.Node
	// rows is the scan with its filter, and with the columns that are computed before the sums.
	rows *rel.Node
	// steps lie between that and the Group, the lowest first. They are copies, which get their inputs in apply.
	steps []step
	// defs has the new definitions of the columns that are computed after the sums.
	defs map[*rel.Column]*rel.Expr
	// gains says that a join or a date has gone above the sums.
	gains bool

	keys         []*rel.Column
	inner, outer []*rel.Aggregate
	// states are the outer aggregates' own, and checks raise the errors that the inner ones have put off.
	states []*rel.Column
	checks []*rel.Expr
}

type step struct {
	rel.Node
	was *rel.Node
	// summed is the input whose rows are summed, and computed has a Project's columns.
	summed   int
	computed []*rel.Column
}

// findSteps follows the larger input of each join down to a scan.
func (s *summing) findSteps(times bool) bool {
	n := s.group.Inputs[0]
	for n.Op != rel.Scan && (n.Op != rel.Filter || n.Inputs[0].Op != rel.Scan) {
		one := step{Node: *n, was: n}
		switch {
		case n.Op == rel.Filter:
		case n.Op == rel.Project && n.Position() == nil && !slices.ContainsFunc(rel.Defs(n.Computed()), (*rel.Expr).Expands):
			one.computed = n.Computed()
		case n.Op == rel.Join && n.Kind != rel.Full && !n.Kind.BreaksTies() && !n.ByAllPairs:
			if n.Kind == rel.Inner && n.Inputs[1].Size.Rows > n.Inputs[0].Size.Rows {
				one.summed = 1
			}
			if s.gains = true; n.Inputs[1-one.summed].Size.Rows > max(1, smallShare*n.Inputs[one.summed].Size.Rows) {
				return false
			}
		default:
			return false
		}
		s.steps, n = slices.Insert(s.steps, 0, one), n.Inputs[one.summed]
	}
	if s.rows = n; n.Op == rel.Filter {
		s.rows = rel.NewFilter(n.Inputs[0], n.Conds...) // with all the scan's columns
		s.putOffTimes(times)
	}
	return true
}

// putOffTimes makes a step of the scan's conditions that take whole days. The scan still skips splits by them.
func (s *summing) putOffTimes(times bool) {
	later, rest := rel.Part(s.rows.Conds, func(cond *rel.Expr) bool {
		isTime := func(c *rel.Column) bool { return rel.IsTimestamp(c.Type) }
		return times && cond.NamesDate() && slices.ContainsFunc(rel.Uses(cond), isTime) && !slices.ContainsFunc(rel.Uses(s.byDays(cond, new([]*rel.Column))), isTime)
	})
	if len(later) > 0 && !slices.ContainsFunc(rest, s.t.MayFailAsCondition) {
		s.rows, s.gains = rel.NewFilter(s.rows.Inputs[0], rest...), true
		s.steps = slices.Insert(s.steps, 0, step{Node: rel.Node{Op: rel.Filter, Conds: later}})
	}
}

// byDays has an expression read the dates of TIMESTAMP columns, where those tell as much. It adds the columns that hold them.
func (s *summing) byDays(e *rel.Expr, dates *[]*rel.Column) *rel.Expr {
	dateOf := func(c *rel.Column) *rel.Expr {
		def := rel.Cast(rel.Ref(c), "DATE")
		at := slices.IndexFunc(*dates, func(date *rel.Column) bool { return date.Def != nil && date.Def.Equal(def) })
		if at < 0 {
			date := s.t.Column(c.Label, def)
			date.Type, date.Shape = "DATE", rel.Shape{Distinct: usualDates, Width: rel.TypeWidth("DATE")}
			at, *dates = len(*dates), append(*dates, date)
		}
		return rel.Ref((*dates)[at])
	}
	isTime := func(c *rel.Column) bool { return c != nil && rel.IsTimestamp(c.Type) && slices.Contains(s.rows.Out, c) }
	return e.Replace(func(part *rel.Expr) *rel.Expr {
		if part.Op == rel.CastOp && isTime(part.Args[0].Column) && part.Equal(rel.Cast(part.Args[0], "DATE")) {
			return dateOf(part.Args[0].Column)
		}
		if c, op, constant := part.Comparison(); isTime(c) && (s.inUTC || c.Type == "TIMESTAMP") && (op == ">=" || op == "<") && s.t.IsMidnight(constant, c) {
			return rel.Infix(op, rel.Cast(dateOf(c), c.Type), constant)
		}
		return nil
	})
}

// usualDates guesses the dates that the rows of one key have in one load.
const usualDates = 2

// later gives an expression for use after the sums.
func (s *summing) later(e *rel.Expr) *rel.Expr {
	if !e.NamesDate() {
		return e
	}
	columns := slices.Clone(s.rows.Out)
	e = s.byDays(e, &columns)
	s.rows, s.gains = rel.Extend(s.rows, columns...), true
	return e
}

// divide computes before the sums what can be. That must not fail on a row which a step would have dropped.
func (s *summing) divide() bool {
	dropped := false
	for i := range s.steps {
		one := &s.steps[i]
		one.Conds, dropped = rel.Each(one.Conds, s.later), dropped || one.Op != rel.Project
		for _, c := range one.computed {
			if c.Def.Within(s.rows.Out) && !c.Def.NamesDate() && !(dropped && s.t.MayFail(c.Def)) {
				s.rows = rel.Extend(s.rows, c)
			} else {
				s.defs[c] = s.later(c.Def)
			}
		}
	}
	return s.gains
}

// addAggregates fails unless every aggregate can be summed first.
func (s *summing) addAggregates() bool {
	for _, a := range s.group.Aggregates {
		if a.Distinct || len(a.Order) > 0 || len(a.States) == 0 {
			return false
		}
		values, ok := s.statesOf(a)
		if !ok {
			return false
		}
		outer, from, to := *a, []*rel.Column{}, []*rel.Column{}
		for i, state := range a.States {
			c := s.t.Copy(state.Column)
			c.Def, c.Loose = rel.Cast(values[i], c.Type), state.Loose
			from, to = append(from, state.Column), append(to, c)
		}
		outer.States, outer.Final = slices.Clone(a.States), a.Final.Rename(from, to)
		for i, state := range a.States {
			outer.States[i] = rel.State{Column: to[i], Merge: state.Merge.Rename(from, to), Fold: state.Fold}
		}
		s.outer, s.states = append(s.outer, &outer), append(s.states, to...)
	}
	return true
}

// statesOf gives an aggregate's states from a row of the first sums. A condition that is known only afterwards has one value for
// all the rows in such a sum, so it chooses between whole states.
func (s *summing) statesOf(a *rel.Aggregate) (values []*rel.Expr, ok bool) {
	first, null := *a, rel.Constant("NULL", "")
	if a.Filter != nil && !a.Filter.Within(s.rows.Out) {
		if slices.ContainsFunc(a.States, func(state rel.State) bool { return state.Fold == "" }) { // NULL may not be its state for no rows
			return nil, false
		}
		first.Filter = nil
		values, ok = s.statesOf(&first)
		return rel.Each(values, func(value *rel.Expr) *rel.Expr { return rel.Choose(a.Filter, value, null) }), ok
	}
	at := slices.IndexFunc(a.Args, func(arg *rel.Expr) bool { return !arg.Within(s.rows.Out) })
	if at < 0 {
		return s.sum(first)
	}
	return s.statesWith(first, at, s.inlined(a.Args[at]), rel.True)
}

// statesWith is statesOf where one argument is computed too late. It is computed sooner, and is needed only where taken holds.
func (s *summing) statesWith(a rel.Aggregate, at int, arg, taken *rel.Expr) ([]*rel.Expr, bool) {
	typ := a.Args[at].Column.Type
	if arg.IsChoice() && (arg.Args[0].NamesDate() || !arg.Args[0].Within(s.rows.Out)) {
		cond := arg.Args[0]
		then, thenOK := s.statesWith(a, at, arg.Args[1], rel.And(taken, cond))
		otherwise, otherwiseOK := s.statesWith(a, at, arg.Args[2], rel.Choose(cond, rel.Constant("false", "false"), taken))
		for i := 0; i < len(then) && otherwiseOK; i++ {
			then[i] = rel.Choose(cond, then[i], otherwise[i])
		}
		return then, thenOK && otherwiseOK
	}
	if !arg.Within(s.rows.Out) || arg.NamesDate() || arg.EscapesTry() || arg.Raises() {
		return nil, false
	}
	if arg = rel.Cast(arg, typ); s.t.MayFail(arg) {
		s.putOffError(arg, taken)
		arg = rel.Call("try", arg)
	}
	c := s.t.Copy(a.Args[at].Column)
	c.Def, s.rows, a.Args = arg, rel.Extend(s.rows, c), slices.Clone(a.Args)
	a.Args[at] = rel.Ref(c)
	return s.statesOf(&a)
}

// inlined has an expression read no column that is computed after the sums.
func (s *summing) inlined(e *rel.Expr) *rel.Expr {
	return e.Replace(func(part *rel.Expr) *rel.Expr {
		def := s.defs[part.Column]
		if def == nil {
			return nil
		} else if def.IsConstant() { // a bare literal would take the type of what it meets
			return rel.Cast(def, part.Column.Type)
		}
		return s.inlined(def)
	})
}

// putOffError keeps, with each sum, the operands of a row on which an expression fails. It is tried on those again if the sum gets
// through the steps, and so raises the error that the query would.
func (s *summing) putOffError(e, taken *rel.Expr) {
	operands := rel.Uses(e)
	fails := s.t.Column("fails", rel.Postfix(rel.Call("try", rel.Postfix(e, rel.IsNull)), rel.IsNull))
	row := s.t.Column("failed", rel.Choose(rel.Ref(fails), rel.Struct(operands), rel.Constant("NULL", "")))
	kept := rel.Aggregate{Function: "any_value", Args: []*rel.Expr{rel.Ref(row)}, Out: s.t.Column("failed", rel.Call("any_value", rel.Ref(row)))}
	if s.t.Type(fails) != nil || s.t.Type(row) != nil || s.t.Type(kept.Out) != nil {
		s.gains = false
		return
	}
	row.Width, s.rows = 0, rel.Extend(rel.Extend(s.rows, fails), row)
	values, ok := s.sum(kept)
	if s.gains = s.gains && ok; ok {
		again := e.Replace(func(part *rel.Expr) *rel.Expr {
			if part.Column == nil {
				return nil
			}
			return rel.Field(values[0], slices.Index(operands, part.Column))
		})
		raise := rel.Call("error", rel.Call("concat", rel.Text("an aggregate's argument failed: "), again))
		s.checks = append(s.checks, rel.Late(rel.Choose(rel.And(rel.Postfix(values[0], rel.IsNotNull), taken), raise, rel.True)))
	}
}

// sum has the first Group compute the states of an aggregate over the scan's rows, and gives the columns that hold them.
func (s *summing) sum(a rel.Aggregate) (values []*rel.Expr, ok bool) {
	was := a.States
	a.States = nil
	s.t.Decompose(&a)
	if len(a.States) == 0 || was != nil && len(was) != len(a.States) {
		return nil, false
	}
	for i, state := range a.States {
		if s.t.Type(state.Column) != nil || was != nil && state.Type != was[i].Type {
			return nil, false
		}
		one := a
		one.Out, one.States, one.Final = s.t.Copy(state.Column), []rel.State{state}, rel.Ref(state.Column)
		state.Loose = was != nil && was[i].Loose
		one.Out.Loose = state.Loose
		s.inner, values = append(s.inner, &one), append(values, rel.Ref(one.Out))
	}
	return values, true
}

// findKeys leaves out the columns that nothing reads any more, and groups by the scan's that are read after the sums.
// The outer keys come first, so that both Groups can share a shuffle.
func (s *summing) findKeys() bool {
	read := rel.Merge(s.group.Keys, rel.Uses(rel.Defs(s.states)...), rel.Uses(s.checks...))
	for i := len(s.steps) - 1; i >= 0; i-- {
		one := &s.steps[i]
		one.Out, one.computed = read, rel.Keep(one.computed, func(c *rel.Column) bool { return s.defs[c] != nil && slices.Contains(read, c) })
		read = rel.Merge(read, rel.Uses(one.Conds...), rel.Uses(rel.Each(one.computed, func(c *rel.Column) *rel.Expr { return s.defs[c] })...))
	}
	s.keys = rel.Among(read, s.rows.Out)
	return s.gains && len(rel.Among(s.keys, s.group.Keys)) > 0 && rel.All(s.keys, func(c *rel.Column) bool { return rel.IsPlain(c.Type) })
}

func (s *summing) apply() {
	sums := rel.Each(s.inner, func(a *rel.Aggregate) *rel.Column { return a.Out })
	n := &rel.Node{Op: rel.Group, Inputs: []*rel.Node{s.rows}, Keys: s.keys, Out: slices.Concat(s.keys, sums), GroupSpec: &rel.GroupSpec{Aggregates: s.inner}}
	n = n.Sized()
	for _, one := range s.steps {
		n = one.over(n, s.defs)
	}
	n = rel.Extend(rel.NewFilter(n, s.checks...), s.states...)
	s.group.Inputs, s.group.GroupSpec = []*rel.Node{n}, &rel.GroupSpec{Aggregates: s.outer}
}

// dropStaleFilters takes away the dynamic filters whose values would come from rows that have now been summed.
func (s *summing) dropStaleFilters(q *rel.Query) {
	isStale := func(in rel.JoinInput) bool {
		return slices.ContainsFunc(s.steps, func(one step) bool { return one.was == in.Join && one.summed == in.Input })
	}
	q.Walk(func(n *rel.Node) {
		n.Dynamic = rel.Keep(n.Dynamic, func(f rel.DynamicFilter) bool { return !slices.ContainsFunc(f.Sources, isStale) })
	})
}

// over gives a step's node for another input.
func (one step) over(input *rel.Node, defs map[*rel.Column]*rel.Expr) *rel.Node {
	switch one.Op {
	case rel.Filter:
		return rel.NewFilter(input, one.Conds...)
	case rel.Project:
		for _, c := range one.computed {
			c.Def = defs[c]
		}
		return rel.Extend(input, one.computed...)
	}
	inputs := slices.Clone(one.Inputs)
	inputs[one.summed] = input
	n := rel.NewJoin(one.Kind, inputs[0], inputs[1], one.Mark, one.Conds...)
	n.Pairs, n.Out = one.Pairs, rel.Among(n.Out, one.Out)
	return n.Sized()
}
