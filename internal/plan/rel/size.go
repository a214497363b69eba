package rel

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// A Size is a guess at a number of rows. Statistics say little about most
// filters, so it comes with the fewest rows that would be no surprise.
type Size struct{ Rows, Low float64 }

// Exactly is a size that is known.
func Exactly(rows float64) Size { return Size{rows, rows} }

// Times scales a size by a fraction that is itself a guess.
func (s Size) Times(by Size) Size { return Size{s.Rows * by.Rows, s.Low * by.Low} }

// Plus adds two sizes.
func (s Size) Plus(t Size) Size { return Size{s.Rows + t.Rows, s.Low + t.Low} }

// AtMost caps a size.
func (s Size) AtMost(rows float64) Size { return Size{min(s.Rows, rows), min(s.Low, rows)} }

// Sized sets the node's size from those of its inputs.
func (n *Node) Sized() *Node {
	n.Size = n.SizeFrom(Each(n.Inputs, func(input *Node) Size { return input.Size })...)
	return n
}

// SizeFrom guesses the node's size, had its inputs these.
func (n *Node) SizeFrom(inputs ...Size) (size Size) {
	switch n.Op {
	case Scan:
		return Exactly(n.Table.Rows)
	case Inline:
		return n.Size
	case Reuse:
		return n.Shared.Node.Size
	case Filter:
		return inputs[0].Times(Selectivity(n.Conds))
	case Join:
		return n.joinSize(inputs[0], inputs[1])
	case Group:
		size = Groups(inputs[0], n.Keys)
		if len(n.Sets) > 0 {
			size.Rows *= groupingSetsGrowth
		}
		return size
	case Sort:
		if n.Limit != NoLimit {
			return inputs[0].AtMost(float64(n.Limit))
		}
	}
	for _, input := range inputs {
		size = size.Plus(input)
	}
	return size
}

// Groups guesses how many values the keys take in so many rows.
func Groups(rows Size, keys []*Column) Size {
	if len(keys) == 0 {
		return Exactly(1)
	}
	values := 1.0
	for _, key := range keys {
		values = min(Unknown, values*max(1, key.Distinct))
	}
	drawn := func(rows float64) float64 { return -values * math.Expm1(-rows/values) }
	if len(keys) > 1 { // columns go together more often than not
		return Size{drawn(rows.Rows), drawn(rows.Low) / keyCorrelation}
	}
	if table := keys[0].TableRows; values <= table { // rows of a table are drawn without putting them back
		drawn = func(rows float64) float64 { return values * (1 - math.Pow(1-min(1, rows/table), table/values)) }
	}
	return Size{drawn(rows.Rows), drawn(rows.Low)}
}

func (n *Node) joinSize(left, right Size) Size {
	if n.Kind == Mark || n.Kind == Scalar || n.Kind == AsOf || n.Kind == AsOfLeft {
		return left
	}
	// A key of several columns has no more values than the smaller table has rows.
	values, widest, table := 1.0, 1.0, 0.0
	var rest []*Expr
	for _, cond := range n.Conds {
		l, r, ok := cond.Sides(n.Inputs[0].Out, n.Inputs[1].Out)
		if !ok {
			rest = append(rest, cond)
			continue
		}
		a, b := shapeOf(l), shapeOf(r)
		a, b = a.referringTo(b), b.referringTo(a)
		distinct := max(1, min(a.Distinct, left.Rows), min(b.Distinct, right.Rows))
		values, widest, table = values*distinct, max(widest, distinct), max(table, min(a.TableRows, b.TableRows))
	}
	partners := right.Times(Exactly(1 / min(values, max(widest, table)))).Times(Selectivity(rest))
	switch n.Kind {
	case Semi:
		return left.Times(partners.AtMost(1))
	case Anti:
		return left.Times(Size{max(leastUnmatched.Rows, 1-partners.Rows), max(leastUnmatched.Low, 1-partners.Rows)})
	case Left, Full:
		return left.Times(Size{max(1, partners.Rows), max(1, partners.Low)})
	}
	return left.Times(partners)
}

// referringTo takes a join's key that nobody has counted for a foreign key, which has no more values than the other table has rows.
// Outputs and Iceberg tables have no counts. Taken for unique, their keys would make a join with a table of seven rows give seven.
func (s Shape) referringTo(other Shape) Shape {
	if s.Uncounted && other.TableRows > 0 {
		s.Distinct = min(s.Distinct, other.TableRows)
	}
	return s
}

// Selectivity guesses the share of rows that pass all the conditions.
func Selectivity(conds []*Expr) Size {
	share := Exactly(1)
	var bounded []*Column
	spans := map[*Column][2]float64{}
	for _, cond := range slices.Concat(Each(conds, (*Expr).Bounds)...) {
		c, op, constant := cond.Comparison()
		// A job is planned from the loads that it reads. If those have one day, then day = '2027-01-04' keeps all their rows.
		if c != nil && c.Distinct == 1 && c.TableRows > 1 && c.Def == nil {
			continue
		}
		at, known := number(constant)
		if c == nil || !known || c.Min >= c.Max || op == "=" || op == "<>" {
			share = share.Times(selectivity(cond))
			continue
		}
		span, seen := spans[c]
		if !seen {
			span, bounded = [2]float64{c.Min, c.Max}, append(bounded, c)
		}
		if op[0] == '>' {
			span[0] = max(span[0], at)
		} else {
			span[1] = min(span[1], at)
		}
		spans[c] = span
	}
	for _, c := range bounded {
		part := max((spans[c][1]-spans[c][0])/(c.Max-c.Min), 1/max(1, c.Distinct))
		share = share.Times(Size{part, part * max(part, leastOfRange)})
	}
	return share
}

func selectivity(cond *Expr) (share Size) {
	switch cond.Op {
	case "=", Same, InOp:
		distinct := max(2, shapeOf(cond.Args[0]).Distinct, shapeOf(cond.Args[1]).Distinct)
		if distinct >= Unknown {
			break
		}
		part := min(1, float64(len(cond.Args)-1)/distinct)
		return Size{part, max(part/rarestValue, min(part/2, unforeseen.Low))}
	case EarlyOp:
		return Selectivity(cond.Args)
	case LateOp: // which drops no row that Early has kept
		return Exactly(1)
	case OrOp:
		for _, branch := range cond.Args {
			share = share.Plus(Selectivity(Conjuncts(branch)))
		}
		return share.AtMost(1)
	case "<>", NotOp, "!~~":
		return passesNegation
	case "<", "<=", ">", ">=":
		if cond.Args[0].Column != nil && cond.Args[1].Column != nil {
			return passesColumnComparison
		}
	case IsNotNull:
		return passesNotNull
	}
	return unforeseen
}

// Measure places a number, a date or a timestamp on one scale.
func Measure(text string) (float64, bool) {
	if x, err := strconv.ParseFloat(text, 64); err == nil {
		return x, !math.IsNaN(x) && !math.IsInf(x, 0)
	}
	for _, layout := range []string{time.DateTime, time.DateOnly} {
		if at, err := time.Parse(layout, text[:min(len(text), len(layout))]); err == nil {
			return float64(at.Unix()), true
		}
	}
	return 0, false
}

func shapeOf(e *Expr) Shape {
	if e.Column != nil {
		return e.Column.Shape
	}
	shape := Shape{Distinct: 1}
	for _, arg := range e.Args {
		s := shapeOf(arg)
		shape.Distinct = min(Unknown, shape.Distinct*max(1, s.Distinct))
		shape.Uncounted = shape.Uncounted || s.Uncounted
		shape.Width, shape.TableRows = max(shape.Width, s.Width), max(shape.TableRows, s.TableRows)
	}
	if most, ok := fewValued[e.Op]; ok {
		shape.Distinct = min(shape.Distinct, most)
	}
	return shape
}

// Uncounted reports whether e reads a column whose distinct values nobody has counted.
func (e *Expr) Uncounted() bool { return shapeOf(e).Uncounted }

func derive(c *Column) Shape {
	shape := shapeOf(c.Def)
	switch {
	case c.Type == "BOOLEAN":
		shape.Distinct, shape.Width = 2, TypeWidth(c.Type)
	case c.Def.IsConstant():
		shape.Width = 1
	case c.Type != "VARCHAR" || shape.Width == 0:
		shape.Width = TypeWidth(c.Type)
	}
	return shape
}

// Width guesses the bytes on a link of a row.
func Width(columns []*Column) float64 {
	width := 0.1
	for _, c := range columns {
		width += c.Width
	}
	return max(width, leastRowWidth)
}
