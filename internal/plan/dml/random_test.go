package dml_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random statements")
	seeds     = flag.Uint64("seeds", 0, "how many seeds to play, if not the usual number")
)

// A column of the random tables has few values, so that rows match and repeat.
type column struct {
	name, typ string
	values    []string
	// tests and changes are expressions, in which @ is the column.
	tests, changes []string
}

var columns = []column{
	{"k", "INTEGER", []string{"1", "2", "3", "4", "'5'", "5.5"}, []string{"@ % 2 = 0", "@ BETWEEN 2 AND 4", "@ NOT IN (1, NULL)"}, []string{"@ + 1", "@ / 2"}},
	{"day", "DATE", []string{"'2027-01-01'", "DATE '2027-01-02'", "TIMESTAMPTZ '2027-01-02 23:30:00+00'"},
		[]string{"@ >= '2027-01-02'", "day(@) = 1"}, []string{"@ + 1", "@ - INTERVAL 1 HOUR"}},
	{"site", "VARCHAR", []string{"'a'", "'A'", "''", "'NULL'", "'x/y=''z'"}, []string{"@ COLLATE nocase = 'a'", "@.upper() = 'A'", "@ < 'a'"},
		[]string{"upper(@)", "@ COLLATE nocase", "length(@)"}},
	{"x", "DOUBLE", []string{"0", "'-0.0'", "1.5", "'nan'"}, []string{"signbit(@)", "@ > 1"}, []string{"@ * 2", "CASE WHEN signbit(@) THEN 1 ELSE 2. END"}},
	{"price", "DECIMAL(4,1)", []string{"1.25", "2", "'3.35'", "900"}, []string{"@ > 1.3"}, []string{"@ * 0.85"}},
	{"span", "INTERVAL", []string{"INTERVAL 1 MONTH", "'30 days'"}, []string{"month(@) = 1"}, []string{"@ * 2"}},
	{"tags", "INTEGER[]", []string{"[1, NULL]", "[]", "[2.5]"}, []string{"len(@) > 0"}, []string{"list_transform(@, lambda e: e + 1)"}},
}

// A writer makes up a table t, two tables u and v to change it by, and statements.
type writer struct {
	*rand.Rand
	partitionedBy []string
	zone          string
}

func newWriter(seed uint64) *writer {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 45))}
	w.partitionedBy = [][]string{nil, {"day"}, {"site", "day"}, {"k"}}[seed%4]
	w.zone = pick(w, "UTC", "Asia/Tokyo")
	return w
}

func pick[T any](w *writer, items ...T) T { return items[w.IntN(len(items))] }

func join[T any](items []T, text func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = text(item)
	}
	return strings.Join(texts, ", ")
}

func nameOf(c column) string { return c.name }

func (w *writer) literal(c column) string {
	if w.IntN(6) == 0 {
		return "NULL"
	}
	return pick(w, c.values...)
}

// table is a query for so many rows, of which the first comes twice.
func (w *writer) table(rows int) string {
	var all []string
	for range rows {
		all = append(all, "("+join(columns, func(c column) string { return "CAST(" + w.literal(c) + " AS " + c.typ + ")" })+")")
	}
	return fmt.Sprintf("SELECT * FROM (VALUES %s, %s) AS given(%s)", all[0], strings.Join(all, ", "), join(columns, nameOf))
}

// some gives at least one of some columns, in any order.
func (w *writer) some(among []column) (some []column) {
	for _, i := range w.Perm(len(among))[:1+w.IntN(len(among))] {
		some = append(some, among[i])
	}
	return some
}

// value and condition may qualify a column by any of the prefixes.
func (w *writer) value(c column, prefixes ...string) string {
	switch n := w.IntN(16); {
	case n == 0:
		return fmt.Sprintf("(SELECT %s FROM v ORDER BY %[1]s::VARCHAR LIMIT 1)", c.name)
	case n < 5:
		return w.literal(c)
	}
	return strings.ReplaceAll(pick(w, append([]string{"@", "@", "@"}, c.changes...)...), "@", pick(w, prefixes...)+c.name)
}

func (w *writer) condition(prefixes ...string) string {
	c, prefix := pick(w, append(columns[:3:3], columns...)...), pick(w, prefixes...)
	switch name := prefix + c.name; w.IntN(12) {
	case 0, 1:
		return "(" + w.condition(prefixes...) + " OR " + w.condition(prefixes...) + ")"
	case 2:
		return w.condition(prefixes...) + " AND " + w.condition(prefixes...)
	case 3:
		return "NOT (" + w.condition(prefixes...) + ")"
	case 4:
		return name + pick(w, " IS NULL", " IS NOT NULL")
	case 5:
		return fmt.Sprintf("%s %s (SELECT v.%s FROM v WHERE %s)", name, pick(w, "IN", "NOT IN"), c.name, w.condition("v."))
	case 6:
		return fmt.Sprintf("%s (FROM (SELECT k AS other FROM v) WHERE other = %sk)", pick(w, "EXISTS", "NOT EXISTS"), prefix)
	case 7, 8:
		return fmt.Sprintf("%s %s CAST(%s AS %s)", name, pick(w, "=", "<>", "IS DISTINCT FROM"), w.literal(c), c.typ)
	default:
		return strings.ReplaceAll(pick(w, c.tests...), "@", name)
	}
}

func (w *writer) assignments(prefixes ...string) string {
	return "SET " + join(w.some(w.some(columns)), func(c column) string { return c.name + " = " + w.value(c, prefixes...) })
}

// source is known as s. If it is unique, no two of its rows have the same k.
func (w *writer) source() (sql string, unique bool) {
	from := pick(w, "u", "u", "t")
	if w.IntN(3) == 0 {
		return from + " AS s", false
	}
	return fmt.Sprintf("(FROM %s QUALIFY row_number() OVER (PARTITION BY k ORDER BY %s) = 1) s", from,
		join(columns, func(c column) string { return c.name + "::VARCHAR" })), true
}

func (w *writer) on(target string) string {
	on := target + "k " + pick(w, "=", "=", "IS NOT DISTINCT FROM") + " s.k"
	if w.IntN(2) == 0 {
		on += " AND " + w.condition(target, "s.")
	}
	return on
}

func (w *writer) statement() statement {
	table, target := "t", "t."
	if w.IntN(3) == 0 {
		table, target = "t AS old", "old."
	}
	switch source, unique := w.source(); w.IntN(13) {
	case 12: // which may overflow. No value in a MERGE does, since DuckDB also computes those of clauses that do not apply
		return statement{sql: "UPDATE t SET price = price * 2 WHERE " + w.condition("")}
	case 0, 1, 2:
		return statement{sql: "INSERT INTO t " + w.rowsFor(columns)}
	case 3, 4:
		return w.overwrite()
	case 5:
		return statement{sql: fmt.Sprintf("DELETE FROM %s WHERE %s", table, w.condition("", target))}
	case 6:
		return statement{sql: fmt.Sprintf("DELETE FROM %s USING %s WHERE %s", table, source, w.on(target))}
	case 7:
		return statement{sql: fmt.Sprintf("UPDATE %s %s WHERE %s", table, w.assignments("", target), w.condition("", target))}
	case 8:
		return statement{sql: fmt.Sprintf("UPDATE %s %s FROM %s WHERE %s", table, w.assignments("s.", target), source, w.on(target)), mayBeAmbiguous: !unique}
	default:
		on, kinds := pick(w, "ON "+w.on(target), "ON "+w.on(target), "USING (k)", "ON false"), 1+w.IntN(3)
		if strings.Contains(on, "SELECT") { // more are refused
			kinds = 1
		}
		return statement{sql: fmt.Sprintf("MERGE INTO %s USING %s %s%s", table, source, on, w.clauses(target, kinds)), mayBeAmbiguous: !unique}
	}
}

func (w *writer) clauses(target string, kinds int) (sql string) {
	for _, kind := range w.Perm(3)[:kinds] {
		prefixes := [][]string{{target, "s."}, {target, ""}, {"s.", ""}}[kind]
		for left := pick(w, 1, 1, 2, 3); left > 0; left-- {
			if sql += "\nWHEN " + []string{"MATCHED", "NOT MATCHED BY SOURCE", "NOT MATCHED"}[kind]; left > 1 || w.IntN(2) == 0 {
				sql += " AND " + w.condition(prefixes...)
			}
			update, filled := "UPDATE "+w.assignments(prefixes...), w.some(columns)
			insert := fmt.Sprintf("INSERT (%s) VALUES (%s)", join(filled, nameOf), join(filled, func(c column) string { return w.value(c, prefixes...) }))
			actions := [][]string{{update, update, "UPDATE SET *", "DELETE"}, {update, update, "DELETE"}, {insert, "INSERT *", "INSERT BY NAME"}}[kind]
			sql += " THEN " + pick(w, append(actions, "DO NOTHING")...)
		}
	}
	return sql
}

// rowsFor is the rest of an INSERT that may fill some columns.
func (w *writer) rowsFor(open []column) string {
	filled, into, kind := open, "", w.IntN(3)
	if kind > 0 {
		filled = w.some(open)
		into = []string{"(" + join(filled, nameOf) + ") ", "BY NAME "}[kind-1]
	}
	if kind < 2 && w.IntN(2) == 0 {
		return into + "VALUES " + join(w.Perm(1+w.IntN(6)), func(int) string { return "(" + join(filled, w.literal) + ")" })
	}
	selected := join(filled, func(c column) string { return w.value(c, "r.") + " AS " + c.name })
	return fmt.Sprintf("%sSELECT %s FROM %s r WHERE %s", into, selected, pick(w, "u", "u", "t"), w.condition("r."))
}

func (w *writer) overwrite() statement {
	var named, fix []string
	open, same, fixed := slices.Clone(columns), "true", "true"
	for _, c := range columns {
		if !slices.Contains(w.partitionedBy, c.name) {
			continue
		}
		if len(fix) > 0 && w.IntN(3) == 0 { // the first column alone says what is replaced
			continue
		}
		if same += fmt.Sprintf(" AND new.%s IS NOT DISTINCT FROM t.%[1]s", c.name); w.IntN(5) < 2 {
			named = append(named, c.name)
			continue
		}
		value := w.literal(c)
		named, fix = append(named, c.name+" = "+value), append(fix, fmt.Sprintf("ALTER TABLE new ADD %s %s; UPDATE new SET %[1]s = %[3]s", c.name, c.typ, value))
		fixed += fmt.Sprintf(" AND %s IS NOT DISTINCT FROM CAST(%s AS %s)", c.name, value, c.typ)
		open = slices.DeleteFunc(open, func(other column) bool { return other.name == c.name })
	}
	rows, partition, replaced := w.rowsFor(open), "", "EXISTS (FROM new WHERE "+same+")"
	if len(named) > 0 {
		partition = "PARTITION (" + strings.Join(named, ", ") + ") "
	}
	if len(fix) == len(named) {
		replaced = fixed
	}
	return statement{sql: "INSERT OVERWRITE t " + partition + rows, plain: slices.Concat(
		[]string{"CREATE OR REPLACE TABLE new AS SELECT " + join(open, nameOf) + " FROM t LIMIT 0", "INSERT INTO new " + rows}, fix,
		[]string{"DELETE FROM t WHERE " + replaced, "INSERT INTO t BY NAME FROM new"})}
}

// tables gives the statements that make them, without partitions.
func (w *writer) tables() []string {
	return []string{"CREATE OR REPLACE TABLE t AS " + w.table(16), "CREATE OR REPLACE TABLE u AS " + w.table(9), "CREATE OR REPLACE TABLE v AS " + w.table(3)}
}

// playMany counts the outcomes of so many statements, and stops at the first difference.
func (w *writer) playMany(t *testing.T, subject subject, tables []string, statements int, outcomes map[string]int) error {
	// DuckDB skips an update to an equal value, as of 0.0 to -0.0, unless the column has an index.
	oracle := newOracle(t, w.script(tables)+"; CREATE INDEX exact ON t (x, (span::VARCHAR))")
	for range statements {
		outcome, err := play(subject, oracle, w.statement())
		if err != nil {
			return err
		}
		outcomes[outcome]++
	}
	return nil
}

func (w *writer) script(tables []string) string {
	return "SET TimeZone = '" + w.zone + "';" + strings.Join(tables, ";")
}

func playOnModel(t *testing.T, seed uint64, spoil *strings.Replacer, outcomes map[string]int) (err error) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) { // which closes the databases
		w := newWriter(seed)
		tables := w.tables()
		err = w.playMany(t, &model{db: open(t, w.script(tables)), partitionedBy: w.partitionedBy, spoil: spoil}, tables, 25, outcomes)
	})
	return err
}

func TestRandomStatementsEqualDuckDBs(t *testing.T) {
	tier.Slow(t)
	outcomes := map[string]int{}
	for seed := range cmp.Or(*seeds, 12) {
		if err := playOnModel(t, *firstSeed+seed, nil, outcomes); err != nil {
			t.Errorf("-seed %d -seeds 1: %v", *firstSeed+seed, err)
		}
	}
	t.Log(outcomes)
	for _, outcome := range []string{"INSERT", "INSERT OVERWRITE", "UPDATE", "DELETE", "MERGE", "ambiguous", "failed", "changed nothing"} {
		if outcomes[outcome] == 0 && *seeds == 0 {
			t.Errorf("no statement's outcome was %q", outcome)
		}
	}
}

func TestRandomStatementsFindPlantedBugs(t *testing.T) {
	tier.Slow(t)
	for bug, spoil := range map[string]*strings.Replacer{
		"a row that is matched twice is written twice": strings.NewReplacer("ELSE row_number()", "ELSE true OR row_number()"),
		"a deleted row stays as one of NULLs":          strings.NewReplacer("clause = 0 AS", "false AS"),
		"duplicate rows become one":                    strings.NewReplacer("\nUNION ALL ", "\nUNION ", "WHEN dead IS NULL THEN true ", ""),
		"a column that is not set gets lost":           strings.NewReplacer("CASE WHEN clause IN (", "CASE WHEN false AND clause IN ("),
		"a row with a NULL key is unchanged":           strings.NewReplacer("IS NOT DISTINCT FROM s.k", "= s.k"),
		"the NULL partition has another name":          strings.NewReplacer("AS VARCHAR), 'NULL')", "AS VARCHAR), '')"),
		"a row names its new partition":                strings.NewReplacer("CAST(CAST(old", "CAST(CAST(new"),
	} {
		found := false
		for seed := uint64(1); seed <= 24 && !found; seed++ {
			found = playOnModel(t, seed, spoil, map[string]int{}) != nil
		}
		if !found {
			t.Errorf("no seed finds that %s", bug)
		}
	}
}
