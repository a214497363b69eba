package bind

import (
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A window is one call of a window function.
type window struct {
	out       *rel.Column
	name      string
	call      *rel.Expr
	partition []*rel.Expr
	order     []rel.Order
	frame     *rel.Expr
	framed    bool           // the function reads its frame, which an ORDER BY would change
	byPlace   bool           // see goesByPlace
	reach     *rel.Reach     // or nil
	total     *rel.Aggregate // the same call, if its window is all rows
}

func (k *block) window(n syntax.Node) *rel.Expr {
	name := syntax.Fold(n.Text("function_name"))
	if aggregateMacros[name] || !simpleName.MatchString(name) || len(k.params) > 0 {
		giveUp("%s() as a window", name)
	}
	args, form := k.namedArguments(n)
	if n.Flag("distinct") {
		form = "DISTINCT " + form
	}
	if order := k.order(n.Children("arg_orders")); len(order) > 0 {
		form, args = form+" ORDER BY "+strings.Join(rel.Each(order, rel.Order.Form), ", "), append(args, rel.Terms(order)...)
	}
	if n.Flag("ignore_nulls") {
		form += " IGNORE NULLS"
	}
	w := &window{name: name, call: rel.Form("", name+"("+form+")", args...), frame: k.frame(n)}
	total := &rel.Aggregate{Function: name, Distinct: n.Flag("distinct"), Args: args}
	if filter := n.Child("filter_expr"); filter != nil {
		total.Filter = rel.Cast(k.expr(filter), "BOOLEAN") // or DISTINCT would count a value for each way of being true
		w.call = rel.SQL("? FILTER (WHERE ?)", w.call, total.Filter)
	}
	w.partition, w.order = rel.Each(n.Children("partitions"), k.expr), k.order(n.Children("orders"))
	w.framed = rel.Aggregators[name] || len(n.List("arg_orders")) > 0
	if form == rel.Holes(len(args), ", ") {
		w.reach = reachOf(n, name, args, w.frame)
	}
	w.byPlace = goesByPlace(n, name, w.frame)
	if rel.Aggregators[name] && !rel.Orderly[name] && total.Call().Equal(w.call) && len(w.partition)+len(w.order) == 0 && w.frame == defaultFrame {
		w.total = total
	}
	for _, other := range k.windows {
		if other.over(other.partition).Equal(w.over(w.partition)) {
			return rel.Ref(other.out)
		}
	}
	w.out = k.Column(name, nil)
	k.windows = append(k.windows, w)
	return rel.Ref(w.out)
}

var (
	placeFunctions = syntax.Set("row_number ntile lag lead")
	valueFunctions = syntax.Set("first_value last_value nth_value")
)

// goesByPlace reports whether further terms of a window's ORDER BY would only decide its ties.
// They would change a rank, or a frame that is made of peers.
func goesByPlace(n syntax.Node, name string, frame *rel.Expr) bool {
	isPlace := func(edge string) bool {
		return strings.HasPrefix(n.Text(edge), "UNBOUNDED") || strings.HasSuffix(n.Text(edge), "_ROWS")
	}
	switch exclusion := n.Text("exclude_clause"); {
	case len(n.List("arg_orders")) > 0, exclusion == "GROUP", exclusion == "TIES":
		return false
	case frame == defaultFrame:
		return placeFunctions[name] || name == "first_value" && !n.Flag("ignore_nulls")
	}
	return (placeFunctions[name] || valueFunctions[name] || rel.Aggregators[name]) && isPlace("start") && isPlace("end")
}

// ignoresOrder reports whether a window without ORDER BY gives the same whatever the order of its rows.
func (w *window) ignoresOrder() bool {
	return rel.Aggregators[w.name] && !rel.Orderly[w.name] && w.frame == defaultFrame
}

func (w *window) over(partition []*rel.Expr) *rel.Expr {
	return rel.Over(w.name, w.call, overClause(partition, w.order), w.frame)
}

func overClause(partition []*rel.Expr, order []rel.Order) *rel.Expr {
	var clauses []string
	if len(partition) > 0 {
		clauses = append(clauses, "PARTITION BY "+rel.Holes(len(partition), ", "))
	}
	if len(order) > 0 {
		clauses = append(clauses, "ORDER BY "+strings.Join(rel.Each(order, rel.Order.Form), ", "))
	}
	return rel.Form("", strings.Join(clauses, " "), slices.Concat(partition, rel.Terms(order))...)
}

// defaultFrame is the frame of a window that names none.
var defaultFrame = rel.SQL("")

var exclusions = map[string]string{"NO_OTHER": "", "CURRENT_ROW": " EXCLUDE CURRENT ROW", "GROUP": " EXCLUDE GROUP", "TIES": " EXCLUDE TIES"}

func (k *block) frame(n syntax.Node) *rel.Expr {
	exclusion := exclusions[n.Text("exclude_clause")]
	if n.Text("start") == "UNBOUNDED_PRECEDING" && n.Text("end") == "CURRENT_ROW_RANGE" && exclusion == "" {
		return defaultFrame
	}
	unit := "ROWS"
	bound := func(edge string) *rel.Expr {
		words := strings.Split(n.Text(edge), "_") // such as EXPR_PRECEDING_ROWS
		if len(words) == 3 {
			unit = words[2]
		}
		if words[0] == "EXPR" {
			return rel.SQL("? "+words[1], k.expr(n.Child(edge+"_expr")))
		}
		return rel.SQL(words[0] + " " + words[1])
	}
	start, end := bound("start"), bound("end")
	return rel.SQL(" "+unit+" BETWEEN ? AND ?"+exclusion, start, end)
}

// placeWindows adds one Window node for each different partition, the finest
// first: rows that were exchanged for it often suit a coarser one too.
func (k *block) placeWindows() {
	for _, w := range k.windows {
		if len(w.order) == 0 && !w.framed {
			w.order = k.itemOrder(w.name)
		}
	}
	k.joinTotals()
	var partitions []*rel.Expr
	for _, w := range k.windows {
		partitions = append(partitions, w.partition...)
	}
	columns := k.compute(partitions...)
	keys := map[*window][]*rel.Column{}
	for _, w := range k.windows {
		keys[w], columns = rel.Merge(columns[:len(w.partition)]), columns[len(w.partition):]
		w.partition = nil
		w.call, w.frame = k.resolve(w.call), k.resolve(w.frame)
		for i := range w.order {
			w.order[i].Expr = k.resolve(w.order[i].Expr)
		}
		if w.byPlace && len(w.order) > 0 {
			w.order = slices.Concat(w.order, k.node.RowOrder())
		}
		w.out.Def = w.over(rel.Refs(keys[w]))
		need(k.node.Out, w.out.Def)
	}
	outs := func(windows []*window) []*rel.Column {
		return rel.Each(windows, func(w *window) *rel.Column { return w.out })
	}
	must(k.Type(outs(k.windows)...))
	rest, order := slices.Clone(k.windows), k.node.RowOrder()
	sorts := func(w *window) bool { return len(keys[w])+len(w.order) > 0 }
	hasOwnOrder := func(w *window) bool { return len(w.order) > 0 || len(keys[w]) > 0 && w.ignoresOrder() }
	if order != nil && len(rest) > 1 && slices.ContainsFunc(rest, sorts) && !rel.All(rest, hasOwnOrder) {
		// Which order the others then see depends on the sequence in which DuckDB computes them.
		giveUp("windows that sort beside windows that follow a subquery's ORDER BY")
	}
	slices.SortStableFunc(rest, func(a, b *window) int { return len(keys[b]) - len(keys[a]) })
	for len(rest) > 0 {
		var same []*window
		key := keys[rest[0]]
		same, rest = rel.Part(rest, func(w *window) bool { return len(keys[w]) == len(key) && len(rel.Without(keys[w], key)) == 0 })
		k.node = newWindow(k.node, key, outs(same)...)
		k.node.OwnOrder, k.node.Reaches = rel.All(same, hasOwnOrder), reachesOf(same)
	}
	if order != nil && len(k.windows) > 0 && !slices.ContainsFunc(k.windows, sorts) {
		k.node = k.asTheyCome(k.node)
	}
}

// joinTotals computes aggregates OVER () by themselves, and adds them to every row.
func (k *block) joinTotals() {
	totals, others := rel.Part(k.windows, func(w *window) bool { return w.total != nil })
	if len(totals) == 0 || k.node.Sized().Size.Rows < manyRows {
		return
	}
	all := &block{binder: k.binder}
	for _, w := range totals {
		w.total.Out, all.aggregates = w.out, append(all.aggregates, w.total)
	}
	for _, operand := range operandsOf(all.aggregates) {
		*operand = k.resolve(*operand)
	}
	read := rel.Among(k.node.Out, rel.Uses(rel.Each(all.aggregates, (*rel.Aggregate).Call)...))
	again := k.reread(read)
	for _, operand := range operandsOf(all.aggregates) {
		*operand = (*operand).Rename(read, again.columns())
	}
	all.node = again.node
	all.group(nil)
	k.joinInner(rel.Scalar, inner{node: all.node}, nil)
	k.windows = others
}

func newWindow(input *rel.Node, keys []*rel.Column, columns ...*rel.Column) *rel.Node {
	for _, c := range columns {
		c.Distinct = rel.Unknown
	}
	return (&rel.Node{Op: rel.Window, Inputs: []*rel.Node{input}, Keys: keys, Out: slices.Concat(input.Out, columns), WindowSpec: &rel.WindowSpec{}}).Sized()
}
