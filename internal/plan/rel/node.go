// Package rel is the planner's algebra: a tree of operators over columns, with
// every name resolved and every type known.
//
// A tree says what rows are wanted and nothing of where they are computed. It
// is made by package bind, improved by rewrite, and cut into stages by split.
package rel

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// An Op is what a node does to its inputs' rows.
type Op int

const (
	// Scan reads the columns Out of Table. Rows that fail Conds are of no use.
	Scan Op = iota + 1
	// Inline is SQL that reads no table, so any node can run it for itself.
	Inline
	// Opaque is SQL that the planner does not follow. It reads input i as the
	// view Views[i], and must see all rows at once unless it is RowByRow.
	Opaque
	// Filter keeps the rows that pass all Conds.
	Filter
	// Project computes those of Out that its input lacks.
	Project
	// Join pairs rows that pass all Conds, in the way that Kind says.
	Join
	// Group makes a row of Keys and Aggregates for each value of Keys, or of
	// each of Sets if there are any.
	Group
	// Window computes those of Out that its input lacks, over the rows that
	// share Keys.
	Window
	// Sort orders rows by Order, if there is one, then applies Offset and Limit.
	Sort
	// Union puts its inputs' rows together. Out[j] is From[i][j] of input i.
	Union
	// Reuse reads the rows of Shared. Out[j] is From[0][j] of them.
	Reuse
)

// A Node is one operator. What only one kind of operator needs is in a spec, which is nil
// in all others. So code that forgets to check Op panics, and does not read a zero.
type Node struct {
	Op     Op
	Inputs []*Node
	Out    []*Column
	Size   Size

	Conds  []*Expr     // of a Scan, a Filter or a Join
	Keys   []*Column   // of a Group or a Window
	From   [][]*Column // of a Union or a Reuse
	Table  *Table      // of a Scan
	Shared *Shared     // of a Reuse

	Dynamic []DynamicFilter // of a Scan

	*JoinSpec
	*GroupSpec
	*WindowSpec
	*SortSpec
	*SQLSpec // of an Inline or an Opaque
}

// A JoinSpec says how a Join pairs rows.
type JoinSpec struct {
	Kind  Kind
	Pairs []Pair  // those of Conds that equate two columns of one type
	Mark  *Column // of a Mark join
	// DuplicatesIgnored says that nothing above the join counts how often a row comes.
	DuplicatesIgnored bool
	// ByAllPairs says that DuckDB would get this Semi or Anti join wrong, so that it must be written as a join that gives all matching pairs.
	ByAllPairs bool
}

// A GroupSpec says what a Group computes.
type GroupSpec struct {
	Aggregates []*Aggregate
	Sets       [][]*Column
	SetID      *Column    // GROUPING() of all Keys
	Threshold  *Threshold // or nil
}

// A WindowSpec says what a Window needs of its rows.
type WindowSpec struct {
	// OwnOrder says that no function depends on the order of the rows: each
	// has an ORDER BY, or is a total of its partition.
	OwnOrder bool
	// MaxRank, if it is positive, is the rank beyond which no row is of use.
	MaxRank int64
	// Reaches has those of the computed columns whose functions have an ORDER BY and a simple frame.
	Reaches map[*Column]Reach
}

// A Reach says which rows a window function reads: so many Before and After a row, or, if it is Running, all up to the row or its last peer.
type Reach struct {
	Before, After int64
	Running       bool
	Tiles         int64 // of ntile
	// Order is as it was bound. Read it with OrderOf.
	Order []Order
}

// OrderOf gives the ORDER BY of the function's present definition, in which terms may have been rewritten.
func (r Reach) OrderOf(def *Expr) []Order {
	order, terms := slices.Clone(r.Order), def.Args[1].Args
	for i := range order {
		order[i].Expr = terms[len(terms)-len(order)+i]
	}
	return order
}

// A SortSpec is an ORDER BY, an OFFSET and a LIMIT.
type SortSpec struct {
	Order         []Order
	Offset, Limit int64 // Limit is NoLimit if there is none
	// Together keeps the rows in one place, for an operator above that depends on their order.
	Together bool
}

// A SQLSpec is a query that the planner passes on without looking into it.
type SQLSpec struct {
	SQL     string
	Columns []*Column // that SQL gives, of which Out may be only some
	Views   []View
	Reason  string // why the node is Opaque
	// RowByRow says that the SQL may see its one input's rows in any portions.
	RowByRow bool
}

// NoLimit is the Limit of a Sort that keeps all rows.
const NoLimit = -1

// A Table is a table with the shapes of its columns.
type Table struct {
	Name    string
	Columns []piece.Column
	Shapes  []Shape
	Rows    float64
	// Numbered says that one of the columns is piece.RowColumn, which no file has.
	Numbered bool
}

// A View is how Opaque SQL sees an input.
type View struct {
	Name    string
	Columns []*Column
	Names   []string
}

// Over defines the view over a query that gives its columns, for a WITH.
func (v View) Over(query string) string {
	names := strings.Join(Each(v.Names, sqltext.Name), ", ")
	return fmt.Sprintf("%s(%s) AS (SELECT %s FROM (%s))", v.Name, names, List(v.Columns), query)
}

// A Threshold says which of a Group's rows are of use: those in which an exact sum
// or count is at least Least or, if that is nil, among the Top greatest.
type Threshold struct {
	Aggregate *Aggregate
	Least     *Expr // a positive DOUBLE
	Top       int64
}

// A Shared tree is computed once, and read in several places.
type Shared struct{ Node *Node }

// A Kind of join says which rows come out.
type Kind string

// The kinds of join. All but the last two are spelled as in SQL.
const (
	Inner    Kind = "INNER"
	Left     Kind = "LEFT"
	Full     Kind = "FULL"
	Semi     Kind = "SEMI"
	Anti     Kind = "ANTI"
	AsOf     Kind = "ASOF"
	AsOfLeft Kind = "ASOF LEFT"
	// Mark gives each left row once, and says in Mark whether it has a partner.
	Mark Kind = "MARK"
	// Scalar adds the right's only row to each left row: NULLs if there is none,
	// an error if there are more.
	Scalar Kind = "SCALAR"
)

// Tests reports whether the join only asks if a left row has a partner.
func (k Kind) Tests() bool { return k == Semi || k == Anti || k == Mark }

// BreaksTies reports whether the join picks any one of several equal partners.
func (k Kind) BreaksTies() bool { return k == AsOf || k == AsOfLeft }

// DropsLeft reports whether left rows without a partner are left out.
func (k Kind) DropsLeft() bool { return k == Inner || k == Semi || k == AsOf }

// A Pair is one column of a join's key.
type Pair struct {
	Left, Right *Column
	Nulls       bool // NULL is a partner of NULL
}

// Of gives the pair's column of the left or the right input.
func (p Pair) Of(input int) *Column { return [2]*Column{p.Left, p.Right}[input] }

// DropsUnmatched reports whether an input's rows without a partner are of no use.
func (j *JoinSpec) DropsUnmatched(input int) bool {
	return j.Kind.DropsLeft() || input == 1 && j.Kind != Full
}

// An Order is one term of an ORDER BY.
type Order struct {
	Expr                   *Expr
	Descending, NullsFirst bool
}

// Form is the term's SQL with a hole for its expression.
func (o Order) Form() string {
	form := Hole
	if o.Descending {
		form += " DESC"
	}
	if o.NullsFirst {
		form += " NULLS FIRST"
	}
	return form
}

func (o Order) String() string { return Form("", o.Form(), o.Expr).String() }

// Terms lists the expressions of an ORDER BY.
func Terms(order []Order) []*Expr { return Each(order, func(o Order) *Expr { return o.Expr }) }

// NewFilter filters a node, if there are conditions.
func NewFilter(input *Node, conds ...*Expr) *Node {
	if len(conds) == 0 {
		return input
	}
	return (&Node{Op: Filter, Inputs: []*Node{input}, Out: input.Out, Conds: conds}).Sized()
}

// Extend adds those of the columns that a node lacks.
func Extend(input *Node, columns ...*Column) *Node {
	out := Merge(input.Out, columns)
	if len(out) == len(input.Out) {
		return input
	}
	return (&Node{Op: Project, Inputs: []*Node{input}, Out: out}).Sized()
}

// InOrder sorts a node, if there is an order.
func InOrder(input *Node, order []Order) *Node {
	if len(order) == 0 {
		return input
	}
	return NewSort(input, SortSpec{Order: order, Limit: NoLimit})
}

// NewSort orders a node's rows, or limits them, or both.
func NewSort(input *Node, spec SortSpec) *Node {
	return (&Node{Op: Sort, Inputs: []*Node{input}, Out: input.Out, SortSpec: &spec}).Sized()
}

// OneRow is a row without columns, as a SELECT without FROM reads.
func OneRow() *Node { return &Node{Op: Inline, Size: Exactly(1), SQLSpec: &SQLSpec{}} }

// IsOneRow reports whether OneRow made the node.
func (n *Node) IsOneRow() bool { return n.Op == Inline && n.SQL == "" }

// RowOrder gives the order in which DuckDB would give a node's rows, if they have one.
func (n *Node) RowOrder() []Order {
	switch {
	case n.Op == Sort && n.Order != nil:
		return n.Order
	case n.Op == Sort, n.Op == Project, n.Op == Filter:
		return n.Inputs[0].RowOrder()
	}
	return nil
}

// NewJoin joins two nodes. Only a Mark join has a mark.
func NewJoin(kind Kind, left, right *Node, mark *Column, conds ...*Expr) *Node {
	n := &Node{Op: Join, Inputs: []*Node{left, right}, Conds: conds, Out: left.Out, JoinSpec: &JoinSpec{Kind: kind, Mark: mark}}
	switch {
	case kind == Mark:
		n.Out = slices.Concat(left.Out, []*Column{mark})
	case !kind.Tests():
		n.Out = slices.Concat(left.Out, right.Out)
	}
	return n.Sized()
}

// Cuts reports whether the node is a Sort that leaves out rows.
func (n *Node) Cuts() bool { return n.Op == Sort && (n.Limit != NoLimit || n.Offset > 0) }

// Computed lists the columns that a Project or a Window makes.
func (n *Node) Computed() []*Column { return Without(n.Out, n.Inputs[0].Out) }

// Position defines a column that numbers a Project's rows, after any unnest in it. The numbers
// rise in the order in which a task gives its rows. They may have gaps.
var Position = SQL("row_number() OVER ()")

// IsPosition reports whether Position defines the column.
func (c *Column) IsPosition() bool { return c.Def == Position }

// Position gives the column by which a node numbers its rows, or nil.
func (n *Node) Position() *Column {
	if n.Op == Project {
		for _, c := range n.Computed() {
			if c.IsPosition() {
				return c
			}
		}
	}
	return nil
}

// CommonKeys lists a Window's keys, or those of a Group that all its sets have.
func (n *Node) CommonKeys() []*Column {
	keys := n.Keys
	if n.Op == Group {
		for _, set := range n.Sets {
			keys = Among(keys, set)
		}
	}
	return keys
}

// Controls lists the columns whose values may decide which rows a node gives, or in what order.
func (n *Node) Controls() []*Column {
	columns := slices.Concat(Uses(n.Conds...), n.Keys)
	switch n.Op {
	case Sort:
		columns = append(columns, Uses(Terms(n.Order)...)...)
	case Opaque:
		for _, view := range n.Views {
			columns = append(columns, view.Columns...)
		}
	}
	return columns
}

// Walk visits n and the nodes below it, parents first, but no Shared tree.
func (n *Node) Walk(visit func(*Node)) {
	visit(n)
	for _, input := range n.Inputs {
		input.Walk(visit)
	}
}

// Defs lists the definitions of columns.
func Defs(columns []*Column) []*Expr { return Each(columns, func(c *Column) *Expr { return c.Def }) }

// A Query is a tree and the columns that it outputs.
type Query struct {
	Root    *Node
	Columns []*Column
	Shared  []*Shared // each before those that read it
}

// Walk visits every node of the query.
func (q *Query) Walk(visit func(*Node)) {
	q.Root.Walk(visit)
	for _, shared := range q.Shared {
		shared.Node.Walk(visit)
	}
}
