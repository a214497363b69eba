package rel

import (
	"slices"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// An Expr is an immutable scalar expression. The planner understands a few
// operators, and carries all others as text with holes for their arguments.
type Expr struct {
	Op     string  // an operator or a function's name; empty if of no interest
	Column *Column // set if the expression is just this column
	Args   []*Expr
	Value  string // of a Literal
	quoted bool   // it is a Literal of text
	form   string
	sql    string
}

// The operators that have no function of their own. Comparisons go by their SQL.
const (
	Literal   = "literal"
	CastOp    = "cast"
	AndOp     = "AND"
	OrOp      = "OR"
	NotOp     = "NOT"
	InOp      = "IN"
	Between   = "BETWEEN"
	IsNull    = "IS NULL"
	IsNotNull = "IS NOT NULL"
	Same      = "IS NOT DISTINCT FROM"
)

// Hole marks an argument's place in a form. No query holds this byte.
const Hole = "\x00"

// True is the condition that always holds.
var True = Constant("true", "true")

// Form makes an expression from text with one Hole for each argument.
func Form(op, form string, args ...*Expr) *Expr {
	var sql strings.Builder
	for i, text := range strings.Split(form, Hole) {
		if i > 0 {
			sql.WriteString(args[i-1].sql)
		}
		sql.WriteString(text)
	}
	return &Expr{Op: op, Args: args, form: form, sql: sql.String()}
}

// SQL is Form for the planner's own text, in which ? is the hole.
func SQL(text string, args ...*Expr) *Expr {
	return Form("", strings.ReplaceAll(text, "?", Hole), args...)
}

// Ref reads a column.
func Ref(c *Column) *Expr { return &Expr{Column: c, sql: c.Name} }

// Refs reads each of the columns.
func Refs(columns []*Column) []*Expr { return Each(columns, Ref) }

// Constant is a literal, given as SQL and as its bare value.
func Constant(sql, value string) *Expr { return &Expr{Op: Literal, Value: value, form: sql, sql: sql} }

// Text is a string literal.
func Text(value string) *Expr {
	e := Constant(sqltext.Quote(value), value)
	e.quoted = true
	return e
}

// IsText reports whether e is a string literal.
func (e *Expr) IsText() bool { return e.quoted }

// Over is a call of a window function. Its first argument is the call without its OVER.
func Over(function string, call, clauses, frame *Expr) *Expr {
	return Form(function, Hole+" OVER ("+Hole+Hole+")", call, clauses, frame)
}

// NamesFrame reports whether a window function has another frame than the default.
func (e *Expr) NamesFrame() bool { return e.Args[2].form != "" }

var rankings = syntax.Set("row_number rank dense_rank rank_dense")

// IsRanking reports whether a window function gives a row's rank in the window's own
// order, which more rows could only raise. One with an ORDER BY among its arguments does not.
func (e *Expr) IsRanking() bool { return rankings[e.Op] && len(e.Args[0].Args) == 0 }

// Holes is n holes with a separator between them.
func Holes(n int, separator string) string {
	return strings.Join(slices.Repeat([]string{Hole}, n), separator)
}

// Call calls a function whose name needs no quotes.
func Call(function string, args ...*Expr) *Expr {
	return Form(function, function+"("+Holes(len(args), ", ")+")", args...)
}

// Infix joins two or more operands by an operator.
func Infix(op string, args ...*Expr) *Expr {
	return Form(op, "("+Holes(len(args), " "+op+" ")+")", args...)
}

// Postfix applies IsNull or IsNotNull.
func Postfix(e *Expr, op string) *Expr { return Form(op, "("+Hole+" "+op+")", e) }

// In holds if x equals one of the values.
func In(x *Expr, values ...*Expr) *Expr {
	return Form(InOp, "("+Hole+" IN ("+Holes(len(values), ", ")+"))", append([]*Expr{x}, values...)...)
}

// Not negates a condition.
func Not(e *Expr) *Expr { return Form(NotOp, "(NOT "+Hole+")", e) }

// Cast converts to a type, unless e is a column that has it.
func Cast(e *Expr, to string) *Expr {
	if e.Column != nil && e.Column.Type == to {
		return e
	}
	return Form(CastOp, "CAST("+Hole+" AS "+to+")", e)
}

// DateOf gives the timestamp column that e casts to a date, or nil.
func (e *Expr) DateOf() *Column {
	if e.Op != CastOp || !strings.EqualFold(e.form, "CAST("+Hole+" AS DATE)") {
		return nil
	}
	if c := e.Args[0].Column; c != nil && IsInstant(c.Type) && c.Type != "DATE" {
		return c
	}
	return nil
}

// And holds if all the conditions do.
func And(conds ...*Expr) *Expr {
	switch len(conds) {
	case 0:
		return True
	case 1:
		return conds[0]
	}
	return Infix(AndOp, conds...)
}

// Or holds if any of one or more conditions does.
func Or(conds ...*Expr) *Expr {
	if len(conds) == 1 {
		return conds[0]
	}
	return Infix(OrOp, conds...)
}

// String is the expression as SQL. Expressions with equal SQL are equal.
func (e *Expr) String() string { return e.sql }

// Length is the size of the expression, in bytes of SQL.
func (e *Expr) Length() int { return len(e.sql) }

// Equal reports whether two expressions are the same.
func (e *Expr) Equal(other *Expr) bool { return e.sql == other.sql }

// Replace swaps the outermost parts for which with gives an expression.
func (e *Expr) Replace(with func(*Expr) *Expr) *Expr {
	if other := with(e); other != nil {
		return other
	}
	args := Each(e.Args, func(arg *Expr) *Expr { return arg.Replace(with) })
	if slices.Equal(args, e.Args) {
		return e
	}
	return Form(e.Op, e.form, args...)
}

// Rename reads the columns to in place of the columns from.
func (e *Expr) Rename(from, to []*Column) *Expr {
	return e.Replace(func(part *Expr) *Expr {
		if i := slices.Index(from, part.Column); i >= 0 {
			return Ref(to[i])
		}
		return nil
	})
}

// Any reports whether e or a part of it passes the test.
func (e *Expr) Any(test func(*Expr) bool) bool {
	return test(e) || slices.ContainsFunc(e.Args, func(arg *Expr) bool { return arg.Any(test) })
}

// Within reports whether e reads no columns but these.
func (e *Expr) Within(columns []*Column) bool {
	return !e.Any(func(part *Expr) bool { return part.Column != nil && !slices.Contains(columns, part.Column) })
}

// IsConstant reports whether e has one value for all rows. An unnest of a constant list has not.
func (e *Expr) IsConstant() bool { return e.Within(nil) && !e.Expands() && !e.CallsPython() }

// Expanders are the functions that turn one row into any number.
var Expanders = syntax.Set("unnest unlist generate_subscripts regexp_split_to_table")

// Expands reports whether e turns one row into any number.
func (e *Expr) Expands() bool { return e.Any(func(part *Expr) bool { return Expanders[part.Op] }) }

// Raises reports whether e fails on purpose for some rows, so that it must see
// no row that the query would not have shown it. Any Python function may.
func (e *Expr) Raises() bool {
	return e.Any(func(part *Expr) bool { return part.Op == "error" || part.Op == "assert_true" || part.IsPython() })
}

// TellsApart reports whether e might differ between equal values of one of the
// columns, as signbit does between 0.0 and -0.0. A comparison never does.
func (e *Expr) TellsApart(columns []*Column) bool {
	if e.Column != nil {
		return slices.Contains(columns, e.Column) && !IsPlain(e.Column.Type)
	}
	compares := mirrored[e.Op] != "" || e.Op == Same || e.Op == Between
	return slices.ContainsFunc(e.Args, func(arg *Expr) bool { return (!compares || arg.Column == nil) && arg.TellsApart(columns) })
}

// Uses lists the columns that the expressions read, each once.
func Uses(exprs ...*Expr) (columns []*Column) {
	for _, e := range exprs {
		e.Any(func(part *Expr) bool {
			if part.Column != nil && !slices.Contains(columns, part.Column) {
				columns = append(columns, part.Column)
			}
			return false
		})
	}
	return columns
}

// Conjuncts breaks a condition into ones that must all hold. What every branch
// of an OR demands comes out of it, since that is often a join's key.
func Conjuncts(e *Expr) (conds []*Expr) {
	switch e.Op {
	case AndOp:
		for _, arg := range e.Args {
			conds = append(conds, Conjuncts(arg)...)
		}
		return conds
	case OrOp:
		return factor(e)
	}
	if e.Equal(True) {
		return nil
	}
	return []*Expr{e}
}

func factor(or *Expr) []*Expr {
	branches := Each(or.Args, Conjuncts)
	common := Keep(branches[0], func(cond *Expr) bool {
		return !cond.Raises() && All(branches, func(branch []*Expr) bool { return slices.ContainsFunc(branch, cond.Equal) })
	})
	if len(common) == 0 {
		return []*Expr{or}
	}
	var rests []*Expr
	for _, branch := range branches {
		rest := Keep(branch, func(cond *Expr) bool { return !slices.ContainsFunc(common, cond.Equal) })
		if len(rest) == 0 {
			return common
		}
		rests = append(rests, And(rest...))
	}
	return append(common, Or(rests...))
}

// Sides returns the operands of an equality between two sets of columns, in
// the order of the sets.
func (e *Expr) Sides(left, right []*Column) (l, r *Expr, ok bool) {
	if e.Op != "=" && e.Op != Same || e.Args[0].IsConstant() || e.Args[1].IsConstant() || e.Raises() {
		return nil, nil, false
	}
	l, r = e.Args[0], e.Args[1]
	if !l.Within(left) {
		l, r = r, l
	}
	return l, r, l.Within(left) && r.Within(right)
}

var mirrored = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

// Comparison reads e as "column op constant".
func (e *Expr) Comparison() (c *Column, op string, constant *Expr) {
	switch {
	case mirrored[e.Op] == "":
	case e.Args[0].Column != nil && e.Args[1].IsConstant():
		return e.Args[0].Column, e.Op, e.Args[1]
	case e.Args[1].Column != nil && e.Args[0].IsConstant():
		return e.Args[1].Column, mirrored[e.Op], e.Args[0]
	}
	return nil, "", nil
}

// Bounds reads a BETWEEN as two comparisons, and any other condition as itself.
// DuckDB compares all three operands in one type, so this is only for guessing.
func (e *Expr) Bounds() []*Expr {
	if e.Op != Between {
		return []*Expr{e}
	}
	return []*Expr{Infix(">=", e.Args[0], e.Args[1]), Infix("<=", e.Args[0], e.Args[2])}
}
