package rel

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/syntax"
)

// An Aggregate is one call of an aggregate function. Its arguments, order and
// filter are columns or constants.
type Aggregate struct {
	Out      *Column
	Function string
	Distinct bool
	Args     []*Expr
	Order    []Order
	Filter   *Expr // or nil

	// States sum up any part of the rows, Distinct aside, and Final gives the
	// value from the states of all. There are none if only the rows will do.
	States []State
	Final  *Expr
}

// A State is a column whose Def aggregates rows, and whose Merge aggregates the
// column itself. Merge passes over NULLs.
type State struct {
	*Column
	Merge *Expr
	// Fold names Merge, if that is of a simple kind.
	Fold piece.Fold
	// OfRow, if it is set, gives without aggregating what Def would for a single row, once it is cast to the column's type.
	OfRow *Expr
}

// folds are the merges that a task can do on sorted rows, without DuckDB. A count's coalesce
// may be left out there, since every state is merged once more in the end.
var folds = map[string]piece.Fold{
	"sum(?)": piece.Sum, mergeCounts: piece.Sum, "min(?)": piece.Min, "max(?)": piece.Max, "bool_and(?)": piece.Min, "bool_or(?)": piece.Max,
	"any_value(?)": piece.AnyValue, "arg_min(?, (?).k)": piece.ArgMin, "arg_max(?, (?).k)": piece.ArgMax,
}

const mergeCounts = "CAST(coalesce(sum(?), 0) AS BIGINT)"

// Call is the aggregate as the query has it.
func (a *Aggregate) Call() *Expr { return a.CallWhere(a.Filter) }

// CallWhere is the aggregate with another filter, or none.
func (a *Aggregate) CallWhere(filter *Expr) *Expr {
	form := Holes(len(a.Args), ", ")
	if a.Distinct {
		form = "DISTINCT " + form
	}
	if len(a.Order) > 0 {
		form += " ORDER BY " + strings.Join(Each(a.Order, Order.Form), ", ")
	}
	return filtered(Form("", a.Function+"("+form+")", slices.Concat(a.Args, Terms(a.Order))...), filter)
}

func filtered(call, filter *Expr) *Expr {
	if filter == nil {
		return call
	}
	return SQL("? FILTER (WHERE ?)", call, filter)
}

var (
	// Aggregators are DuckDB's aggregate functions.
	Aggregators = syntax.Set(`any_value approx_count_distinct approx_quantile approx_top_k arbitrary arg_max arg_max_null
		arg_max_nulls_last arg_min arg_min_null arg_min_nulls_last argmax argmin array_agg avg bit_and bit_or bit_xor
		bitstring_agg bool_and bool_or combine_aggr corr count count_if count_star countif covar_pop covar_samp
		decimal_average entropy favg first fsum group_concat histogram histogram_exact kahan_sum kurtosis kurtosis_pop
		last list listagg lttb mad max max_by mean median min min_by mode product quantile quantile_cont quantile_disc
		regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy reservoir_quantile
		sem skewness stddev stddev_pop stddev_samp string_agg sum sum_no_overflow sumkahan var_pop var_samp variance
		variant_group_object`)

	// Orderly aggregates may depend on the order of their rows.
	Orderly = syntax.Set(`any_value arbitrary first last array_agg list group_concat listagg string_agg mode lttb
		arg_max arg_max_null arg_max_nulls_last arg_min arg_min_null arg_min_nulls_last argmax argmin max_by min_by`)

	// Counters give 0 for no rows, where all others give NULL.
	Counters = syntax.Set("count count_star approx_count_distinct regr_count entropy")

	// selfMerging aggregates of one argument merge by being applied again.
	selfMerging = syntax.Set("sum min max bool_and bool_or bit_and bit_or bit_xor any_value product")
)

const (
	spread     = "STRUCT(count UBIGINT, mean DOUBLE, dsquared DOUBLE)"
	covariance = "STRUCT(count UBIGINT, meanx DOUBLE, meany DOUBLE, co_moment DOUBLE)"
	slope      = "STRUCT(cov_pop " + covariance + ", var_pop " + spread + ")"
	correlated = "STRUCT(cov_pop " + covariance + ", dev_pop_x " + spread + ", dev_pop_y " + spread + ")"
	digest     = "STRUCT(count UBIGINT, min DOUBLE, max DOUBLE, centroids STRUCT(mean DOUBLE, weight DOUBLE)[])"
	kahan      = "STRUCT(value DOUBLE, err DOUBLE)"
	moments    = "STRUCT(n UBIGINT, mean DOUBLE, m2 DOUBLE, m3 DOUBLE"
)

// exported gives the layout of DuckDB's own state, for the aggregates of
// doubles that travel as that.
var exported = map[string]string{
	"stddev": spread, "stddev_samp": spread, "stddev_pop": spread, "sem": spread,
	"variance": spread, "var_samp": spread, "var_pop": spread,
	"fsum": kahan, "kahan_sum": kahan, "sumkahan": kahan, "favg": "STRUCT(count UBIGINT, value DOUBLE, err DOUBLE)",
	"covar_pop": covariance, "covar_samp": covariance, "corr": correlated,
	"skewness": moments + ")", "kurtosis": moments + ", m4 DOUBLE)", "kurtosis_pop": moments + ", m4 DOUBLE)",
	"regr_slope":     slope,
	"regr_intercept": "STRUCT(count UBIGINT, sum_x DOUBLE, sum_y DOUBLE, slope " + slope + ")",
	"regr_r2":        "STRUCT(corr " + correlated + ", var_pop_x " + spread + ", var_pop_y " + spread + ")",
	"regr_sxx":       "STRUCT(count UBIGINT, var_pop " + spread + ")",
	"regr_syy":       "STRUCT(count UBIGINT, var_pop " + spread + ")",
	"regr_sxy":       "STRUCT(count UBIGINT, cov_pop " + covariance + ")",
	"regr_avgx":      "STRUCT(sum DOUBLE, count UBIGINT)",
	"regr_avgy":      "STRUCT(sum DOUBLE, count UBIGINT)",
}

// Decompose gives a typed aggregate its states, if it can have any. They must
// then be typed.
func (t *Typist) Decompose(a *Aggregate) {
	d := decomposer{t, a}
	name, one := a.Function, len(a.Args) == 1
	switch {
	case len(a.Order) > 0 && (Orderly[name] || IsFloat(a.Out.Type)):
		d.firstInOrder()
	case name == "count", name == "count_star", name == "regr_count":
		a.Final = Cast(d.count(name, a.Args...), a.Out.Type)
	case name == "count_if", name == "countif":
		a.Final = d.state(d.call(name, a.Args...), "sum(?)")
		d.ofRow(Cast(a.Args[0], "BOOLEAN"), "NULL")
	case one && selfMerging[name]:
		a.Final = d.state(d.call(name, a.Args...), name+"(?)")
		d.ofRow(a.Args[0], "NULL")
	case one && (name == "first" || name == "last" || name == "arbitrary"):
		row := SQL("{?}", d.packed())
		a.Final = d.unpacked(d.state(d.call("any_value", row), "any_value(?)"))
		d.ofRow(row, "NULL")
	case len(a.Args) == 2 && extremes[name] != "":
		d.extreme(extremes[name])
	case len(a.Args) == 3 && extremes[name] != "":
		d.best(strings.TrimPrefix(extremes[name], "arg_"))
	case len(a.Args) == 2 && (name == "min" || name == "max"):
		d.best(name)
	case name == "avg", name == "mean":
		d.average()
	case name == "approx_count_distinct":
		d.export("STRUCT(precision UTINYINT, registers UTINYINT[])", "'BIGINT'")
	case name == "approx_quantile" && len(a.Args) == 2 && a.Args[1].IsConstant():
		d.digest()
	case exported[name] != "":
		d.export(exported[name], strings.Join(slices.Repeat([]string{"'DOUBLE'"}, len(a.Args)), ", "))
	}
}

type decomposer struct {
	*Typist
	*Aggregate
}

func (d decomposer) call(function string, args ...*Expr) *Expr {
	return filtered(Call(function, args...), d.Filter)
}

// state adds a state, and returns a reference to it.
func (d decomposer) state(partial *Expr, merge string) *Expr {
	c := d.Column(d.Function, partial)
	d.States = append(d.States, State{c, SQL(merge, slices.Repeat([]*Expr{Ref(c)}, strings.Count(merge, "?"))...), folds[merge], nil})
	return Ref(c)
}

// ofRow says that a single row's last state is the value, if the row passes the filter and none of the operands is NULL.
func (d decomposer) ofRow(value *Expr, otherwise string, operands ...*Expr) {
	conds := Each(operands, func(e *Expr) *Expr { return Postfix(e, IsNotNull) })
	if d.Filter != nil {
		conds = append(conds, d.Filter)
	}
	if len(conds) > 0 {
		value = SQL("CASE WHEN ? THEN ? ELSE "+otherwise+" END", And(conds...), value)
	}
	d.States[len(d.States)-1].OfRow = value
}

// packed gives the fields of a struct that carry the aggregate's first argument. DuckDB's aggregates keep
// a struct as a sort key, in which -0.0 is 0.0, so a float's sign has a field of its own.
func (d decomposer) packed() *Expr {
	if IsFloat(d.Out.Type) {
		return SQL("v: ?, minus: signbit(?)", d.Args[0], d.Args[0])
	}
	return SQL("v: ?", d.Args[0])
}

// unpacked undoes packed.
func (d decomposer) unpacked(row *Expr) *Expr {
	if IsFloat(d.Out.Type) {
		return SQL("CASE WHEN (?).minus THEN -abs((?).v) ELSE (?).v END", row, row, row)
	}
	return SQL("(?).v", row)
}

func (d decomposer) count(function string, args ...*Expr) *Expr {
	count := d.state(Cast(d.call(function, args...), "BIGINT"), mergeCounts)
	d.ofRow(SQL("1"), "0", args...)
	return count
}

var extremes = map[string]string{
	"arg_max": "arg_max", "argmax": "arg_max", "max_by": "arg_max",
	"arg_min": "arg_min", "argmin": "arg_min", "min_by": "arg_min",
}

// extreme keeps the best row of those that have a value.
func (d decomposer) extreme(function string) {
	value, by := d.Args[0], d.Args[1]
	row := SQL("CASE WHEN ? IS NOT NULL THEN {?, k: ?} END", value, d.packed(), by)
	d.Final = d.unpacked(d.state(d.call(function, row, by), function+"(?, (?).k)"))
	d.ofRow(row, "NULL", by)
}

// best keeps the n best rows of max(k, n) or arg_max(v, k, n), or of their twins with min. The state has a list of keys
// and a list of values, both best first. One list of structs would lose the sign of a zero.
func (d decomposer) best(function string) {
	value, by, n := d.Args[0], d.Args[len(d.Args)-2], d.Args[len(d.Args)-1]
	if value.Column == nil || by.Column == nil || !n.IsConstant() || !IsPlain(by.Column.Type) && !IsFloat(by.Column.Type) {
		return
	}
	own, counts := d.call(d.Function, d.Args...), Postfix(value, IsNotNull)
	if d.Filter != nil {
		counts = And(counts, d.Filter)
	}
	c := d.Column(d.Function, SQL("{k: ?}", own))
	all := func(field string) *Expr {
		return SQL("flatten(list_transform(list(?) FILTER (WHERE (?).k IS NOT NULL), lambda part: part."+field+"))", Ref(c), Ref(c))
	}
	direction := map[string]string{"min": "ASC", "max": "DESC"}[function]
	places := SQL("list_grade_up(?, '"+direction+"')[:TRY_CAST(? AS BIGINT)]", all("k"), n)
	keys := Call("list_select", all("k"), places)
	state := State{Column: c, Merge: SQL("{k: ?}", keys)}
	d.Final = SQL("(?).k", Ref(c))
	if len(d.Args) == 3 {
		c.Def = SQL("{k: ?, v: ?}", filtered(Call(function, by, n), counts), own)
		state.Merge, d.Final = SQL("{k: ?, v: ?}", keys, Call("list_select", all("v"), places)), SQL("(?).v", Ref(c))
	}
	d.States = []State{state}
}

// firstInOrder keeps the one row that first(x ORDER BY ...) or last would pick.
func (d decomposer) firstInOrder() {
	if d.Distinct || len(d.Args) != 1 || d.Function != "first" && d.Function != "last" {
		return
	}
	fields, terms := "{?", []string{}
	for i, o := range d.Order {
		fields += fmt.Sprintf(", k%d: ?", i)
		terms = append(terms, strings.Replace(o.Form(), Hole, fmt.Sprintf("(?).k%d", i), 1))
	}
	row := Aggregate{Function: d.Function, Order: d.Order, Filter: d.Filter}
	row.Args = []*Expr{SQL(fields+"}", append([]*Expr{d.packed()}, Terms(d.Order)...)...)}
	merge := fmt.Sprintf("%s(? ORDER BY %s) FILTER (WHERE ? IS NOT NULL)", d.Function, strings.Join(terms, ", "))
	d.Final = d.unpacked(d.state(row.Call(), merge))
}

const ticks = "STRUCT(count UBIGINT, value HUGEINT)"

// timeAverages gives the layout of DuckDB's own state for an average of each type of time.
var timeAverages = map[string]string{
	"INTERVAL": "STRUCT(count BIGINT, value INTERVAL)",
	"DATE":     ticks, "TIME": ticks, "TIMESTAMP": ticks, "TIMESTAMP WITH TIME ZONE": ticks,
}

// average sends a sum and a count. DuckDB divides exact sums in more precision
// than a DOUBLE has, so the last step rebuilds its state and lets it do that.
func (d decomposer) average() {
	if d.Args[0].Column == nil {
		return
	}
	typ := d.Args[0].Column.Type
	if layout := timeAverages[typ]; layout != "" {
		d.export(layout, "'"+d.Out.Type+"'") // DuckDB averages dates as timestamps
	}
	if !IsFloat(typ) && !IsInteger(typ) && !IsDecimal(typ) {
		return
	}
	sum := d.state(d.call("sum", d.Args...), "sum(?)")
	d.ofRow(d.Args[0], "NULL")
	count := d.count("count", d.Args...)
	switch {
	case IsFloat(typ):
		d.Final = Infix("/", sum, count)
		return
	case IsDecimal(typ):
		sum = SQL("CAST(replace(CAST(? AS VARCHAR), '.', '') AS HUGEINT)", sum)
	case typ == "TINYINT", typ == "UTINYINT", typ == "SMALLINT":
		typ = "SMALLINT"
	default:
		typ = "HUGEINT"
	}
	d.Final = SQL("finalize(to_aggregate_state({count: CAST(? AS UBIGINT), value: ?}, 'avg', ['"+typ+"']))", count, sum)
}

// digest sends DuckDB's t-digest, which is the same for one fraction as for a list of them.
func (d decomposer) digest() {
	typ, listed := strings.CutSuffix(d.Out.Type, "[]")
	fractions := "FLOAT"
	if listed {
		fractions += "[]"
	}
	if family(typ) != "" || typ == "TIME" {
		d.export(digest, "'"+typ+"', '"+fractions+"'", SQL("NULL"), Cast(d.Args[1], fractions))
	}
}

func (d decomposer) export(layout, signature string, constants ...*Expr) {
	bound := ""
	if len(constants) > 0 {
		bound = ", [" + List(constants) + "]"
	}
	restore := fmt.Sprintf("to_aggregate_state(?, '%s', [%s]%s)", d.Function, signature, bound)
	partial := Cast(SQL("? EXPORT_STATE", d.call(d.Function, d.Args...)), layout)
	d.Final = SQL("finalize("+restore+")", d.state(partial, "CAST(combine_aggr("+restore+") AS "+layout+")"))
}

// Merged is the aggregate's value, computed over rows of states.
func (a *Aggregate) Merged() *Expr {
	return a.Final.Replace(func(e *Expr) *Expr {
		if i := slices.IndexFunc(a.States, func(s State) bool { return s.Column == e.Column }); i >= 0 {
			return a.States[i].Merge
		}
		return nil
	})
}
