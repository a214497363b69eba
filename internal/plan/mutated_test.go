package plan_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

var onlyQuery = flag.String("query", "", "have TestMutatedQueries check this query in each world, and not its own")

const mutantsPerWorld = 100

// TestMutatedQueries changes hand-written queries at random, and compares braid's answer to each
// that DuckDB accepts with DuckDB's own: the names, the types, the rows and their order.
// A difference is excused only if DuckDB itself differs in the same respect when
// what the query leaves open is varied (see otherAnswers).
func TestMutatedQueries(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	tally := &tally{outcomes: map[string]outcome{}}
	t.Cleanup(func() { t.Log(tally) })
	for seed := *randomSeed; seed < *randomSeed+*randomWorlds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := &fuzzer{T: t, world: randomWorld(t, rand.New(rand.NewPCG(seed, 0))), seed: seed, tally: tally}
			f.oracle = startOracle(f.world.script)
			defer func() { f.oracle.stop() }()
			if *onlyQuery != "" {
				for number := range uint64(10) { // for the sizes and places that each draws
					f.check(number)
				}
				return
			}
			for number := range uint64(mutantsPerWorld) {
				f.check(number)
			}
			if f.compared < mutantsPerWorld/2 {
				t.Errorf("DuckDB accepted only %d of %d mutated queries", f.compared, mutantsPerWorld)
			}
		})
	}
}

// An outcome is how an answer compared with DuckDB's.
type outcome string

const (
	equal       outcome = "equal"                                                      // and in the same order, as far as the query fixes one
	undecidable outcome = "with several right answers, and equal in all that is fixed" // such as a LIMIT without ORDER BY
	alsoFails   outcome = "failed, as DuckDB does on other rows"
	refused     outcome = "refused, as docs/sql.md says"
	wrong       outcome = "WRONG"
)

// A tally counts each text of a query once.
type tally struct {
	sync.Mutex
	outcomes map[string]outcome
}

func (t *tally) add(query string, o outcome) {
	t.Lock()
	defer t.Unlock()
	if t.outcomes[query] != wrong {
		t.outcomes[query] = o
	}
}

func (t *tally) String() string {
	counts := map[outcome]int{}
	for _, o := range t.outcomes {
		counts[o]++
	}
	text := fmt.Sprintf("%d distinct queries", len(t.outcomes))
	for _, o := range []outcome{equal, undecidable, alsoFails, refused, wrong} {
		text += fmt.Sprintf("; %d %s", counts[o], o)
	}
	return text
}

// A fuzzer checks the queries of one world.
type fuzzer struct {
	*testing.T
	world    *world
	oracle   oracle
	seed     uint64
	tally    *tally
	compared int
}

var corpus = sync.OnceValue(func() (queries []syntax.Node) {
	o := startOracle("SELECT 1")
	defer o.stop()
	for _, file := range []string{"testdata/cases.sql", "testdata/seeds.sql"} {
		for _, found := range statement.FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
			queries = append(queries, must(syntax.Parse(o.ask, found[1])))
		}
	}
	return queries
})

// mutate makes one to four changes to a query of the corpus, each of which DuckDB can bind.
func (f *fuzzer) mutate(o oracle, m *mutator) (sql string) {
	tree := pick(m, m.corpus)
	original, _ := syntax.Print(o.ask, tree) // some print rightly only once a change has taken a modifier away
	for changes, tries := 1+m.IntN(4), 40; changes > 0 && tries > 0; tries-- {
		changed := tree.Clone()
		pick(m, mutations)(m, changed)
		text, err := syntax.Print(o.ask, changed)
		if err != nil || text == sql || text == original {
			continue
		}
		if _, err := o.columns(text); err == nil {
			tree, sql, changes = must(syntax.Parse(o.ask, text)), text, changes-1
		}
	}
	return sql
}

// check draws a query and judges braid's answer. Each query has its own seed, so
// one that DuckDB rejects or dies of does not change those that follow.
func (f *fuzzer) check(number uint64) {
	var query, problem string
	var result outcome
	m := &mutator{Rand: rand.New(rand.NewPCG(f.seed, number+1)), ask: f.oracle.ask, corpus: corpus()}
	r := f.world.newRun(f, f.seed<<16+number, pick(m, []int64{1, 1e3, 1e5, 1e6, 1e8}))
	r.unbounded = number%2 == 1
	defer func() {
		if cause := recover(); cause == (oracleLost{}) {
			f.oracle.stop()
			f.oracle = startOracle(f.world.script)
		} else if cause != nil {
			panic(fmt.Sprintf("%v\nin %s", cause, query))
		}
		if result != "" {
			f.compared++
			f.tally.add(query, result)
		}
		if result == wrong {
			f.Errorf("query %d, at scale %d: %s\n%s;\nreplay: go test ./internal/plan -run Mutated -seed %d -plans", number, r.scale, problem, query, f.seed)
		}
		if *showPlans && result == wrong {
			f.Log(show(r.plan))
		}
	}()
	if query = *onlyQuery; query == "" {
		query = f.mutate(f.oracle, m)
	}
	if want, err := f.oracle.rows(query); err == nil && len(want) <= mostRows {
		result, problem = wrong, "the answer differs, and DuckDB died while it was asked for others"
		result, problem = compare(f.oracle, r, query, want)
	}
}

var (
	namesFields  = regexp.MustCompile(`(?i)struct_(pack|insert|update)|union_value`)
	countsRowsOf = regexp.MustCompile(`^count\((\w+)\.\*\) after a join cannot stand beside`)
	twoUnions    = regexp.MustCompile(`(?s)UNION\(.*UNION\(`)
)

// earnsRefusal reports whether a refusal is one of those in docs/sql.md that a mutation
// can earn, and the query has what it speaks of. Any other is a fault.
func earnsRefusal(o oracle, query, reason string) bool {
	switch {
	case strings.HasPrefix(reason, "a struct's field needs a name"):
		return namesFields.MatchString(query) && strings.Contains(strings.ToUpper(query), "GROUP BY")
	case strings.HasPrefix(reason, "a column with both alias() and a subquery"):
		return must(syntax.Parse(o.ask, query)).Any(func(n syntax.Node) bool {
			return slices.ContainsFunc(n.Children("select_list"), func(item syntax.Node) bool {
				callsAlias := item.Any(func(part syntax.Node) bool { return strings.EqualFold(part.Text("function_name"), "alias") })
				return item.Text("alias") == "" && callsAlias && item.Any(isTable)
			})
		})
	case countsRowsOf.MatchString(reason):
		table := countsRowsOf.FindStringSubmatch(reason)[1]
		return strings.Contains(query, " JOIN ") && strings.Contains(query, "count("+table+".*)") && must(syntax.Parse(o.ask, query)).Any(func(n syntax.Node) bool {
			return syntax.WordOf(n) == table || n.Text("class") == "STAR" && n["expr"] != nil
		})
	case strings.HasPrefix(reason, "an output cannot hold a UNION within a UNION"):
		return slices.ContainsFunc(must(o.columns(query)), func(c piece.Column) bool { return twoUnions.MatchString(c.Type) })
	case strings.HasPrefix(reason, "an output cannot hold"):
		return o.store(query) != nil
	}
	return false
}

func compare(o oracle, r *run, query string, want [][]string) (outcome, string) {
	got, err := r.answerOrPanic(query)
	if err != nil {
		if r.plan != nil && failsAlike(o, query, err) {
			return alsoFails, ""
		}
		if errors.As(err, new(*plan.Refusal)) && earnsRefusal(o, query, err.Error()) {
			return refused, ""
		}
		return wrong, "failed: " + err.Error()
	}
	columns := must(o.columns(query))
	switch {
	case !slices.EqualFunc(r.plan.Columns, columns, func(got, want piece.Column) bool { got.Collation = ""; return got == want }): // DESCRIBE shows none
		return wrong, fmt.Sprintf("the columns are %v, want %v", r.plan.Columns, columns)
	case strings.Contains(fmt.Sprint(r.plan.Warnings), "could not take apart"):
		return wrong, fmt.Sprint("the planner made a plan that DuckDB refused: ", r.plan.Warnings)
	}
	broken := slices.DeleteFunc(properties(want, columns), func(p property) bool { return p(got) == "" })
	if len(broken) > 0 {
		for other, err := range o.otherAnswers(query) {
			if broken = slices.DeleteFunc(broken, func(p property) bool { return err == nil && p(other) != "" }); len(broken) == 0 {
				break
			}
		}
	}
	switch {
	case len(broken) > 0:
		return wrong, broken[0](got)
	case differ(got, want, columns, false) != "":
		return undecidable, ""
	}
	return equal, ""
}

// failsAlike reports whether DuckDB can fail a query with the same kind of error. A bad
// cast fails a query only if it is tried on a row, and DuckDB does not try it where it has
// found another table to be empty. So it is also asked in a world where no table is.
// It is asked for Parquet, which is what a job gives and which cannot hold every type.
func failsAlike(o oracle, query string, err error) bool {
	alike := func(other error) bool {
		kind, _, _ := strings.Cut(fmt.Sprint(other), ":")
		return other != nil && strings.HasPrefix(err.Error(), kind)
	}
	full := startOracle(randomTables(rand.New(rand.NewPCG(2, 2))))
	defer full.stop()
	for _, table := range tableNames { // many queries empty a table with "id < 0", or with "false"
		full.exec(fmt.Sprintf("INSERT INTO %s SELECT * REPLACE (-id AS id) FROM %[1]s", table))
	}
	if o.store(query) != nil || alike(full.store(query)) || alike(full.store(strings.ReplaceAll(query, "WHERE false", "WHERE true"))) {
		return true
	}
	for _, other := range o.otherAnswers(query) {
		if alike(other) {
			return true
		}
	}
	// These queries are not the user's, so more must agree: the whole message, but for the value and its column.
	for _, looser := range slices.Concat(loosened(o, query), beforeSemiJoins(o, query), subqueriesAlone(o, query)) {
		for _, other := range []error{o.store(looser), full.store(looser)} {
			if other != nil && gist(other) == gist(err) {
				return true
			}
		}
	}
	// A subquery that keeps only repeated ids is empty even in the full world, and then spares the other input its casts.
	for _, table := range tableNames {
		full.exec(fmt.Sprintf("INSERT INTO %s FROM %[1]s", table))
	}
	other := full.store(query)
	return other != nil && strings.HasPrefix(err.Error(), "Conversion Error") && gist(other) == gist(err)
}

var particulars = regexp.MustCompile(`'.*'|".*"| when casting from source column .*|(?s:\n.*)`)

func gist(err error) string { return particulars.ReplaceAllString(err.Error(), "") }

// loosened lists queries that try an expression on rows on which docs/sql.md allows braid to try
// it, and plain DuckDB need not. Each changes one WHERE: one part of its AND is tried first, since
// those run in any order; or an aggregate loses the parts that read the outer row.
func loosened(o oracle, query string) (queries []string) {
	tree := must(syntax.Parse(o.ask, query))
	with := func(block syntax.Node, conds ...any) syntax.Node {
		block["where_clause"] = map[string]any{"class": "CONJUNCTION", "type": "CONJUNCTION_AND", "alias": "", "children": append(conds, always(o), always(o))}
		return block
	}
	for _, block := range findAll(tree, func(n syntax.Node) bool { return isSelect(n) && n["where_clause"] != nil }) {
		where := block["where_clause"]
		parts := []any{where}
		if block.Child("where_clause")["type"] == "CONJUNCTION_AND" {
			parts = block.Child("where_clause").List("children")
		}
		standsAlone := func(conds ...any) bool {
			alone := must(syntax.Parse(o.ask, "SELECT 1 FROM t"))
			alone["from_table"], alone["cte_map"] = block["from_table"], tree["cte_map"]
			_, err := o.columns(must(syntax.Print(o.ask, with(alone, conds...))))
			return err == nil
		}
		// A part is tried on every row, but passes only those that the whole WHERE would have.
		choices := rel.Each(parts, func(part any) []any {
			first := fill(o.ask, "SELECT CASE WHEN x THEN y ELSE false END", map[string]syntax.Node{"x": part.(map[string]any), "y": where.(map[string]any)})
			return first.List("select_list")
		})
		aggregates := slices.ContainsFunc(block.Children("select_list"), func(item syntax.Node) bool {
			return item.Any(func(n syntax.Node) bool { return n["class"] == "FUNCTION" && rel.Aggregators[n.Text("function_name")] })
		})
		if aggregates && standsAlone() {
			choices = append(choices, rel.Keep(parts, func(part any) bool { return standsAlone(part) }))
		}
		for _, conds := range choices {
			with(block, conds...)
			queries = append(queries, must(syntax.Print(o.ask, tree)))
		}
		block["where_clause"] = where
		// A WHERE may run after its join. So the join is tried alone, for no column, which excuses nothing in the select list.
		if block.Child("from_table")["type"] == "JOIN" {
			join := must(syntax.Parse(o.ask, "SELECT count(*) FROM t"))
			join["from_table"], join["cte_map"] = block["from_table"], tree["cte_map"]
			queries = append(queries, must(syntax.Print(o.ask, join)))
		}
	}
	return queries
}

// beforeSemiJoins lists queries that try a WHERE, and no select list, on the rows that a SEMI
// or ANTI join below it would drop. A filter may be tried before a join.
func beforeSemiJoins(o oracle, query string) (queries []string) {
	tree := must(syntax.Parse(o.ask, query))
	for _, block := range findAll(tree, func(n syntax.Node) bool { return isSelect(n) && n["where_clause"] != nil }) {
		for i := range semiJoins(block.Child("from_table")) {
			alone, copied := must(syntax.Parse(o.ask, "SELECT 1 FROM t")), block.Clone()
			join := semiJoins(copied.Child("from_table"))[i]
			overwrite(join, join.Child("left"))
			alone["from_table"], alone["where_clause"], alone["cte_map"] = copied["from_table"], copied["where_clause"], tree["cte_map"]
			queries = append(queries, must(syntax.Print(o.ask, alone)))
		}
	}
	return queries
}

// subqueriesAlone lists a query for each subquery in an expression, since braid computes one that reads
// no outer column even if the outer query has no rows. The others do not bind, which excuses nothing.
func subqueriesAlone(o oracle, query string) (queries []string) {
	tree := must(syntax.Parse(o.ask, query))
	for _, subquery := range findAll(tree, func(n syntax.Node) bool { return n["class"] == "SUBQUERY" }) {
		alone := fill(o.ask, "SELECT x", map[string]syntax.Node{"x": subquery})
		alone["cte_map"] = tree["cte_map"]
		queries = append(queries, must(syntax.Print(o.ask, alone)))
	}
	return queries
}

// semiJoins lists the SEMI and ANTI joins of a FROM that have only joins and plain select lists above them.
func semiJoins(from syntax.Node) []syntax.Node {
	switch {
	case from["join_type"] == "SEMI", from["join_type"] == "ANTI":
		return append(semiJoins(from.Child("left")), from)
	case from["type"] == "JOIN":
		return append(semiJoins(from.Child("left")), semiJoins(from.Child("right"))...)
	case from["type"] == "SUBQUERY":
		inner := from.Child("subquery").Child("node")
		computes := slices.ContainsFunc(inner.Children("select_list"), func(item syntax.Node) bool {
			return item["class"] != "COLUMN_REF" && item["class"] != "CONSTANT"
		})
		if isSelect(inner) && !computes && len(inner.List("modifiers"))+len(inner.List("group_sets")) == 0 && inner["qualify"] == nil {
			return semiJoins(inner.Child("from_table"))
		}
	}
	return nil
}

func always(o oracle) any { return must(syntax.Parse(o.ask, "SELECT true")).List("select_list")[0] }

// The oracle must excuse what a query leaves open, and nothing else.
func TestOracleExcusesOnlyWhatIsOpen(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	o := startOracle(randomTables(rand.New(rand.NewPCG(2, 2))))
	defer o.stop()
	for query, open := range map[string]bool{
		"SELECT id, ntile(3) OVER (PARTITION BY b ORDER BY j), rank() OVER (ORDER BY id) FROM t1": true,
		`SELECT id, ntile(3) OVER w, row_number() OVER w, lag(k) OVER w, lead(k, 2, 7) OVER w, rank() OVER (ORDER BY j)
			FROM t1 WINDOW w AS (PARTITION BY b ORDER BY j DESC NULLS FIRST, id)`: false,
		"SELECT id, sum(k) OVER (ORDER BY b ROWS 1 PRECEDING) FROM t1":                                      true,
		"SELECT id, sum(k) OVER (ORDER BY id ROWS 1 PRECEDING), sum(k) OVER (ORDER BY b) FROM t1":           false,
		"SELECT id, lead(k ORDER BY b) OVER (ORDER BY id) FROM t1":                                          true,
		"SELECT id, lead(k ORDER BY id DESC) OVER (ORDER BY b), nth_value(k, 2) OVER (ORDER BY id) FROM t1": false,
		"SELECT count(DISTINCT j) FROM (SELECT j FROM t1 LIMIT 3)":                                          true,
		"SELECT sum(id) FROM (SELECT j, id FROM (FROM t1 ORDER BY id) LIMIT 3)":                             false,
	} {
		want, columns, varies := must(o.rows(query)), must(o.columns(query)), false
		for other, err := range o.otherAnswers(query) {
			if varies = err == nil && differ(other, want, columns, false) != ""; varies {
				break
			}
		}
		if varies != open {
			t.Errorf("has several answers: %v, want %v, for %s", varies, open, query)
		}
	}
	for query, promised := range map[string]bool{
		"SELECT id FROM t1, range(2)":                    false,
		"SELECT DISTINCT ON (b) * FROM t1":               false,
		"SELECT DISTINCT ON (b) * FROM t1 ORDER BY b, k": true,
		"FROM (FROM t1 ORDER BY id) WHERE b":             true,
		"WITH w AS (FROM t1 ORDER BY id) FROM w":         true,
		"(FROM t1 LIMIT 9) ORDER BY id":                  true,
		"FROM t1 UNION ALL FROM t2 ORDER BY id":          true,
	} {
		if got := promisesOrder(o.ask, must(syntax.Parse(o.ask, query))); got != promised {
			t.Errorf("has an order: %v, want %v, for %s", got, promised, query)
		}
	}
	badCast := errors.New("Conversion Error: Could not convert string 'a' to INT32 when casting from source column s_6")
	for query, allowed := range map[string]bool{
		"SELECT (SELECT max(s::INT) FROM t2 WHERE t2.id = t1.id + 5000) FROM t1":        true,
		"SELECT id FROM t1 WHERE id IN (SELECT 5000 + id FROM t2) AND s::INT + k > j":   true,
		"SELECT (SELECT max(s::INT) FROM t2 WHERE t2.id = t1.id AND s = '9') FROM t1":   false,
		"SELECT n FROM t1, (SELECT count(*) n FROM t2 WHERE k = t1.s::INT) WHERE k - k": true,
		"SELECT t1.s::INT FROM t1 JOIN t2 USING (id) WHERE t1.s = '9'":                  false,
		"SELECT s::INT FROM t1 ANTI JOIN t1 b USING (id) WHERE k > 0":                   false,
		"FROM (SELECT id, s FROM t1 ANTI JOIN t1 b USING (id)) WHERE s::INT > random()": true,
		"SELECT 'a' IN (SELECT k::INT FROM t2) FROM t1 ANTI JOIN t1 b USING (id)":       true,
		"SELECT s::INT IN (SELECT k FROM t2) FROM t1 ANTI JOIN t1 b USING (id)":         false,
		"SELECT max(s::INT) FROM t1 WHERE s = '9'":                                      false,
		"SELECT s::INT FROM t1 WHERE s = '9' AND k > 0":                                 false,
	} {
		if got := failsAlike(o, query, badCast); got != allowed {
			t.Errorf("may fail: %v, want %v, for %s", got, allowed, query)
		}
	}
}

func (r *run) answerOrPanic(query string) (rows [][]string, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return r.answer(query)
}
