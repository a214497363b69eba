package bind

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// readGroups reads GROUP BY, and returns its sets as places in k.groups.
func (k *block) readGroups() (sets [][]int) {
	if groupsByAll(k.tree) {
		k.groupByAll()
		return nil
	}
	for _, n := range k.tree.Children("group_expressions") {
		if place, ok := integer(n); ok {
			k.groups = append(k.groups, k.sortKey(k.itemAt(place)))
		} else {
			k.groups = append(k.groups, k.sortKey(collatedKeys{k}.groupTerm(n)))
		}
	}
	for _, set := range k.tree.List("group_sets") {
		members, _ := set.([]any)
		sets = append(sets, rel.Each(members, func(member any) int {
			place, err := strconv.Atoi(fmt.Sprint(member))
			must(err)
			return place
		}))
	}
	return sets
}

func groupsByAll(query syntax.Node) bool {
	return query.Text("aggregate_handling") == "FORCE_AGGREGATES"
}

func (k *block) groupByAll() {
	for _, it := range k.items {
		switch {
		case k.isCollated(it.expr):
			k.groups = append(k.groups, k.sortKey(it.expr))
		case !it.expr.IsConstant() && it.expr.Within(k.node.Out):
			k.groups = append(k.groups, it.expr)
		case slices.ContainsFunc(k.aggregates, func(a *rel.Aggregate) bool { return slices.Contains(rel.Uses(it.expr), a.Out) }):
		case k.waits(it.expr):
			giveUp("GROUP BY ALL with a subquery")
		}
	}
	if len(k.groups)+len(k.aggregates) == 0 {
		giveUp("GROUP BY ALL of constants")
	}
}

// repeatedKey finds the key of a GROUP BY ALL that a part of HAVING spells in the very same way, if no alias hides a name in it.
func (k *block) repeatedKey(n syntax.Node) *rel.Expr {
	if !k.inHaving || !groupsByAll(k.tree) || len(k.params) > 0 {
		return nil
	}
	isAlias := func(name string) bool { return k.alias(name) != nil }
	for _, it := range k.items {
		if it.tree != nil && slices.Contains(k.groups, it.expr) && spelledAlike(it.tree, n) &&
			!n.Any(func(m syntax.Node) bool { return slices.ContainsFunc(m.Texts("column_names"), isAlias) }) {
			return it.expr
		}
	}
	return nil
}

// spelledAlike compares two expressions but for their aliases and their places in the query.
func spelledAlike(a, b syntax.Node) bool {
	bare := func(n syntax.Node) syntax.Node {
		n = n.Clone()
		delete(n, "alias")
		n.Walk(func(m syntax.Node) bool {
			delete(m, "query_location")
			delete(m, "query_location_length")
			return true
		})
		return n
	}
	return a.Text("class") == b.Text("class") && reflect.DeepEqual(bare(a), bare(b))
}

// groupAlsoBy takes what any other name in HAVING stands for. DuckDB adds such a column to the keys, unless it
// stands in an expression that it takes for a key's. Only DuckDB can say which further spellings it takes so.
func (k *block) groupAlsoBy(e *rel.Expr) {
	if slices.ContainsFunc(k.groups, e.Equal) {
		return
	}
	columns := rel.Among(k.node.Out, rel.Uses(e))
	if len(rel.Among(rel.Uses(k.groups...), columns)) > 0 {
		giveUp("GROUP BY ALL with a HAVING that reads a key's column in another way")
	}
	k.groups = append(k.groups, rel.Refs(columns)...)
}

// aggregate reads a call of an aggregate function.
func (k *block) aggregate(n syntax.Node, name string) *rel.Expr {
	if len(k.params) > 0 {
		giveUp("an aggregate in a lambda")
	}
	defer func(was bool) { k.inHaving = was }(k.inHaving)
	k.inHaving = false
	a := &rel.Aggregate{Function: name, Distinct: n.Flag("distinct"), Order: k.order(n.Child("order_bys").Children("orders"))}
	for _, argument := range syntax.Arguments(n) {
		if argument.Text("name") != "" {
			giveUp("an aggregate with named arguments")
		}
		a.Args = append(a.Args, k.expr(argument.Child("expression")))
	}
	if filter := n.Child("filter"); filter != nil {
		a.Filter = rel.Cast(k.expr(filter), "BOOLEAN")
	}
	if quantiles[name] {
		return k.quantile(a)
	}
	return k.register(a)
}

var quantiles = syntax.Set("quantile quantile_cont quantile_disc")

// quantile reads the other ways to ask for quantiles as calls with a value and one
// fraction, which can be found without sending all values.
func (k *block) quantile(a *rel.Aggregate) *rel.Expr {
	if len(a.Args) == 1 && len(a.Order) == 1 && !a.Order[0].Descending { // WITHIN GROUP
		a.Args, a.Order = []*rel.Expr{a.Order[0].Expr, a.Args[0]}, nil
	}
	if len(a.Args) != 2 || len(a.Order) > 0 || a.Args[1].Op != "list_value" || len(a.Args[1].Args) == 0 || len(a.Args[1].Args) > maxQuantiles ||
		!rel.All(a.Args[1].Args, isFromBelow) {
		return k.register(a)
	}
	each := rel.Each(a.Args[1].Args, func(fraction *rel.Expr) *rel.Expr {
		one := *a
		one.Args = []*rel.Expr{a.Args[0], fraction}
		return k.register(&one)
	})
	return rel.SQL("CASE WHEN ? IS NOT NULL THEN ? END", each[0], rel.Call("list_value", each...))
}

// isFromBelow reports whether a fraction plainly counts from the least value. A negative one
// counts from the greatest, and makes the others of its list do so too.
func isFromBelow(fraction *rel.Expr) bool {
	return fraction.Op == rel.Literal && !strings.HasPrefix(fraction.Value, "-")
}

func (k *block) register(a *rel.Aggregate) *rel.Expr {
	if reads := rel.Uses(a.Call()); k.outer != nil && len(reads) > 0 && len(rel.Among(reads, k.node.Out)) == 0 && !k.waits(a.Call()) {
		giveUp("an aggregate of the enclosing query's rows")
	}
	for _, other := range k.aggregates {
		if other.Call().Equal(a.Call()) {
			return rel.Ref(other.Out)
		}
	}
	a.Out = k.Column(a.Function, nil)
	k.aggregates = append(k.aggregates, a)
	return rel.Ref(a.Out)
}

// aggregateMacros hide aggregates behind what looks like a scalar function.
var aggregateMacros = syntax.Set(`geomean geometric_mean wavg weighted_avg
	json_group_array json_group_object json_group_structure variant_group_array`)

func (k *block) aggregateMacro(n syntax.Node, name string) *rel.Expr {
	defer func(was bool) { k.inHaving = was }(k.inHaving)
	k.inHaving = false
	args, _ := k.arguments(n)
	of := func(function string, arg *rel.Expr) *rel.Expr {
		return k.register(&rel.Aggregate{Function: function, Args: []*rel.Expr{arg}})
	}
	switch {
	case slices.ContainsFunc(syntax.Arguments(n), func(argument syntax.Node) bool { return argument.Text("name") != "" }):
	case name == "geomean", name == "geometric_mean":
		return rel.Call("exp", of("avg", rel.Call("ln", args[0])))
	case name == "wavg", name == "weighted_avg":
		weight := rel.SQL("CASE WHEN ? IS NOT NULL THEN ? ELSE 0 END", args...)
		return rel.Infix("/", of("sum", rel.Infix("*", args...)), of("sum", weight))
	}
	panic(unfollowed(name + "()"))
}

// grouping reads GROUPING(a, b, ...) as bits of the set's id. Which bits is
// settled by group, as GROUP BY may not have been read yet.
func (k *block) grouping(args []*rel.Expr) *rel.Expr {
	if k.setID == nil {
		k.setID = k.Column("grouping", nil)
	}
	return k.postpone(func() *rel.Expr {
		if len(args) == 0 { // GROUPING() asks about all keys
			args = k.groups
		}
		bits := rel.Constant("0", "0")
		for _, arg := range args {
			place := slices.Index(rel.Merge(k.keys), k.resolve(arg).Column)
			if place < 0 {
				giveUp("GROUPING() of something else than a key")
			}
			bits = rel.SQL(fmt.Sprintf("(? * 2 + ((? >> %d) & 1))", len(rel.Merge(k.keys))-1-place), bits, rel.Ref(k.setID))
		}
		return rel.Cast(bits, "BIGINT")
	})
}

// operandsOf points to the aggregates' operands. Constants are left out, since some
// arguments must stay constant.
func operandsOf(aggregates []*rel.Aggregate) (operands []**rel.Expr) {
	for _, a := range aggregates {
		for i := range a.Args {
			operands = append(operands, &a.Args[i])
		}
		for i := range a.Order {
			operands = append(operands, &a.Order[i].Expr)
		}
		if a.Filter != nil {
			operands = append(operands, &a.Filter)
		}
	}
	return rel.Keep(operands, func(e **rel.Expr) bool { return !(*e).IsConstant() })
}

// group computes the keys and the aggregates' operands, and groups by them.
func (k *block) group(sets [][]int) {
	for _, a := range k.aggregates {
		if len(a.Order) == 0 && !a.Distinct {
			a.Order = k.itemOrder(a.Function)
		}
	}
	operands := operandsOf(k.aggregates)
	columns := k.compute(slices.Concat(k.groups, rel.Each(operands, func(e **rel.Expr) *rel.Expr { return *e }))...)
	k.keys = columns[:len(k.groups)]
	for i, operand := range operands {
		*operand = rel.Ref(columns[len(k.groups)+i])
	}
	k.node = k.newGroup(k.node, rel.Merge(k.keys), k.aggregates...)
	if len(sets) > 1 || k.setID != nil {
		k.groupingSets(sets)
	}
}

func (k *block) groupingSets(sets [][]int) {
	n := k.node
	if len(n.Keys) == 0 || len(n.Keys) > maxSetKeys || len(sets) == 0 || len(n.Keys) < len(k.keys) {
		giveUp("grouping sets of this form")
	}
	// Where a set lacks such a key, DuckDB makes it NULL wherever the query repeats it. Resolve would not.
	if len(sets) > 1 && slices.ContainsFunc(k.groups, func(e *rel.Expr) bool { return e.IsConstant() || k.waits(e) }) {
		giveUp("a constant or a subquery in grouping sets")
	}
	computed := rel.Keep(k.groups, func(e *rel.Expr) bool { return e.Column == nil })
	if slices.ContainsFunc(rel.Uses(computed...), func(c *rel.Column) bool { return hasTwoNames(k.fields, c) }) {
		giveUp("a column under two names in grouping sets")
	}
	// A subquery reads the outer row by its columns, so it would compute such a key anew where a set has made the column NULL.
	if len(sets) > 1 && len(k.postponed) > 0 && len(rel.Among(rel.Uses(computed...), n.Keys)) > 0 {
		giveUp("a subquery beside grouping sets with one key that is computed from another")
	}
	if len(sets) > 1 && slices.ContainsFunc(k.fields, func(f field) bool {
		return f.merge().coalesced && slices.Contains(n.Keys, f.column) && len(rel.Without(f.using.sources, n.Keys)) == 0
	}) {
		giveUp("a name of a FULL JOIN's USING beside its sources in grouping sets")
	}
	for _, places := range sets {
		set := rel.Among(n.Keys, rel.Each(places, func(place int) *rel.Column { return k.keys[place] }))
		if slices.ContainsFunc(n.Sets, func(other []*rel.Column) bool { return slices.Equal(other, set) }) {
			giveUp("a repeated grouping set")
		}
		n.Sets = append(n.Sets, set)
	}
	if n.SetID = k.setID; n.SetID == nil {
		n.SetID = k.Column("grouping", nil)
	}
	n.SetID.Type, n.SetID.Def = "BIGINT", rel.Call("grouping", rel.Refs(n.Keys)...)
	n.SetID.Shape = rel.Shape{Distinct: 2, Width: 0.1}
	n.Out = append(n.Out, n.SetID)
}

// newGroup groups a node. The aggregates' operands must be columns or constants.
func (b *binder) newGroup(input *rel.Node, keys []*rel.Column, aggregates ...*rel.Aggregate) *rel.Node {
	var values, states []*rel.Column
	for _, a := range aggregates {
		a.Out.Def, values = a.Call(), append(values, a.Out)
	}
	must(b.Type(values...))
	for _, a := range aggregates {
		a.Out.Distinct = rel.Unknown
		b.Decompose(a)
		states = append(states, rel.Each(a.States, func(s rel.State) *rel.Column { return s.Column })...)
	}
	must(b.Type(states...))
	n := &rel.Node{Op: rel.Group, Inputs: []*rel.Node{input}, Keys: keys, Out: slices.Concat(keys, values), GroupSpec: &rel.GroupSpec{Aggregates: aggregates}}
	return n.Sized()
}

// newAggregate makes an aggregate that the query did not ask for.
func (b *binder) newAggregate(function string, args ...*rel.Column) *rel.Aggregate {
	return &rel.Aggregate{Out: b.Column(function, nil), Function: function, Args: rel.Refs(args)}
}
