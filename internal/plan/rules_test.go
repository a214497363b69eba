package plan_test

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
	"braid/internal/plan/rule"
)

// A ruleTest completes a rule's own example with a query that is nearly the same, and to which
// the rule must not apply: where possible, one on which it would give a wrong answer.
type ruleTest struct {
	nearMiss string
	// scale says how many times larger the planner takes the tables to be for the example, if not usualScale.
	scale int64
	// copied names the column by which the planner takes orders to be copied, if any.
	copied string
}

// usualScale makes orders 60 million rows, and customers 12 million.
const usualScale = 2000

var ruleTests = map[string]ruleTest{
	"order-propagation":         {nearMiss: "SELECT item, list(id ORDER BY id) FROM (FROM orders ORDER BY price, id) GROUP BY item"},
	"sort-elimination":          {nearMiss: "SELECT sum(price) FROM (FROM orders ORDER BY note LIMIT 100)"},
	"predicate-pushdown":        {nearMiss: "FROM (SELECT item, sum(price) FROM orders GROUP BY item ORDER BY 2 LIMIT 20) WHERE item < 5"},
	"outer-join-simplification": {nearMiss: "SELECT count(*) FROM orders LEFT JOIN (FROM bills WHERE id < 900) USING (id) WHERE coalesce(batch, 3) = 3"},
	"transitive-predicates":     {nearMiss: "SELECT sum(price + amount) FROM orders o JOIN bills b ON o.id = b.id + 50 WHERE o.id > 100"},
	"disjunction-predicates":    {nearMiss: "SELECT count(*) FROM orders JOIN bills USING (id) WHERE item = 1 OR batch = 4"},
	"cte-predicates": {nearMiss: `WITH c AS (SELECT item, sum(price) AS total FROM orders GROUP BY item)
		SELECT total FROM c WHERE item = 1 UNION ALL SELECT -total FROM c`},
	"semi-join-pushdown":    {nearMiss: "SELECT sum(amount) FROM orders JOIN bills USING (id) WHERE price + batch IN (SELECT customer FROM customers WHERE credit < 70)"},
	"join-reordering":       {nearMiss: "SELECT sum(amount) FROM bills JOIN orders USING (id) LEFT JOIN (FROM customers WHERE credit = 7) USING (customer)"},
	"outer-join-reordering": {nearMiss: "SELECT sum(amount) FROM orders LEFT JOIN bills USING (id) JOIN customers c ON c.customer = coalesce(batch, 1) WHERE credit = 7"},
	"join-key-extraction":   {nearMiss: "SELECT count(*) FROM orders o JOIN (FROM bills WHERE id < 3) b ON o.id + b.id = 7"},
	"column-pruning":        {nearMiss: "FROM customers"},
	"constant-inlining":     {nearMiss: "WITH params AS (SELECT unnest([5, 6]) AS most) SELECT sum(price) FROM orders, params WHERE item < most"},
	"subquery-elimination":  {nearMiss: "SELECT sum(price) FROM (SELECT price, (SELECT min(amount) FROM bills) AS least FROM orders) WHERE price > least + 100"},

	"split-pruning":   {nearMiss: "SELECT sum(price) FROM (SELECT price, row_number() OVER (PARTITION BY item ORDER BY -id) AS n, id FROM orders) WHERE id < 100 AND n > 3"},
	"dynamic-pruning": {nearMiss: "SELECT sum(price), count(credit) FROM orders LEFT JOIN (FROM customers WHERE credit = 7) c ON orders.id = c.customer"},
	"dynamic-filter": {nearMiss: `SELECT sum(price * total) FROM orders JOIN (FROM customers WHERE credit = 7) c ON shelf = c.customer
		JOIN (SELECT amount, sum(batch) AS total FROM bills GROUP BY amount ORDER BY amount LIMIT 3000) ON amount = shelf`},
	"subquery-folding": {nearMiss: "SELECT sum(price) FROM orders WHERE id > (SELECT round(avg(customer / 7))::BIGINT FROM customers)"},
	"shuffle-reuse":    {nearMiss: "SELECT shelf, max(note), max(receipt) FROM orders JOIN bills USING (id) GROUP BY shelf"},
	"single-reducer":   {nearMiss: "SELECT max(total) FROM (SELECT note, sum(price) AS total FROM orders GROUP BY note)"},
	"copied-key-first": {nearMiss: "SELECT item, shelf + 1, max(note) FROM orders GROUP BY item, shelf + 1", copied: "shelf"},
	"local-key-first":  {nearMiss: "SELECT item, region[:6], max(note) FROM orders GROUP BY item, region[:6]"},

	"colocated-shuffle": {nearMiss: "SELECT count(*) FROM orders JOIN bills USING (id) WHERE note <= receipt || price"},

	"exists-limit": {nearMiss: "SELECT count(*) FROM customers WHERE EXISTS (FROM bills WHERE batch = 3 AND amount = credit)"},
	"inline-join":  {nearMiss: "SELECT item, sum(price * rate) FROM orders RIGHT JOIN (VALUES (1, 10), (77, 20)) v(item, rate) USING (item) GROUP BY item"},
	"semi-join-filter-below-aggregation": {nearMiss: `SELECT name, last FROM (FROM customers WHERE credit < 100) c
		RIGHT JOIN (SELECT agent, max(note) AS last FROM orders GROUP BY agent) ON agent = c.customer`},
	"broadcast-join":        {nearMiss: "SELECT count(*), max(note || receipt) FROM orders FULL JOIN (FROM bills WHERE id < 10) b USING (id)"},
	"semi-join-filter":      {nearMiss: "SELECT max(note), count(*) FROM orders o FULL JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt"},
	"eager-aggregation":     {nearMiss: "SELECT batch, sum(price), sum(amount) FROM orders JOIN bills ON shelf = bills.id GROUP BY batch"},
	"eager-distinct":        {nearMiss: "SELECT count(DISTINCT shelf), count(*) FROM orders WHERE shelf NOT IN (SELECT amount * 2 FROM bills)"},
	"late-materialization":  {nearMiss: "SELECT id, note, amount FROM orders JOIN bills USING (id) WHERE amount >= price"},
	"partitioned-broadcast": {nearMiss: "SELECT max(note || receipt) FROM orders LEFT JOIN (FROM bills WHERE id < 300) USING (id)", scale: 1e6},
	"copied-join":           {nearMiss: "SELECT max(note || name) FROM orders JOIN customers ON agent = customers.customer", copied: "shelf"},
	"skew-join":             {nearMiss: "SELECT id, name FROM orders JOIN customers USING (customer) WHERE price > credit AND customer > 0"},

	"shared-key":           {nearMiss: "SELECT item, mad(price), max(note) FROM orders GROUP BY item"},
	"partial-aggregation":  {nearMiss: "SELECT shelf, mad(price) FROM orders GROUP BY shelf"},
	"top-k-threshold":      {nearMiss: "SELECT shelf, sum(price) AS total, max(note) FROM orders GROUP BY shelf ORDER BY total, shelf LIMIT 10"},
	"having-threshold":     {nearMiss: "SELECT shelf, max(note) FROM orders GROUP BY shelf HAVING count(*) <= 50"},
	"grouping-sets-rollup": {nearMiss: "SELECT shelf, item, sum(price) FROM orders GROUP BY shelf, ROLLUP (item)"},
	"two-level-distinct":   {nearMiss: "SELECT price, count(DISTINCT note) FROM orders GROUP BY price"},
	"quantile-by-sorting":  {nearMiss: "SELECT shelf, median(DISTINCT price) FROM orders GROUP BY shelf"},
	"quantile-bracketing":  {nearMiss: "SELECT median(DISTINCT price) FROM orders"},

	"window-by-ranges":    {nearMiss: "SELECT id, lag(nullif(item, 3) IGNORE NULLS) OVER (ORDER BY id) FROM orders"},
	"rank-limit-pushdown": {nearMiss: "SELECT item, id FROM orders QUALIFY row_number(ORDER BY note) OVER (PARTITION BY item ORDER BY id DESC ROWS 5 PRECEDING) <= 2"},
	"limit-pushdown":      {nearMiss: "SELECT id FROM orders ORDER BY note OFFSET 29995"},

	"divided-output": {nearMiss: "SELECT shelf + 1, note FROM orders WHERE price > 10", copied: "shelf"},
	"rows-at-home":   {nearMiss: "SELECT DISTINCT id, note FROM orders WHERE price > 10"},
}

// TestRules shows of each rule that it applies to its example and not to its near miss, that both
// then have DuckDB's answer, and that the rule's own account of what it does has that answer too.
func TestRules(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, r := range plan.Rules {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			test, ok := ruleTests[r.Name]
			if !ok {
				t.Fatal("this rule has no test: give it a near miss in ruleTests")
			}
			example := w.expectRule(t, r, r.Before, cmp.Or(test.scale, usualScale), test.copied, true)
			w.expectRule(t, r, test.nearMiss, usualScale, test.copied, false)

			if problem := differ(must(w.rows(r.After)), must(w.rows(r.Before)), example.plan.Columns, false); problem != "" {
				t.Errorf("After does not have the answer of Before: %s", problem)
			}
			if r.Saving != "" {
				without := example.query
				without.Forgo = []piece.Saving{r.Saving}
				if slices.Contains(must(plan.Make(t.Context(), pool, without)).Rules, r.Name) {
					t.Errorf("it applies although the job forgoes %s", r.Saving)
				}
			}
		})
	}
}

// expectRule runs a query against DuckDB, and checks whether the plan that it ended with has the rule.
func (w *world) expectRule(t *testing.T, wanted *rule.Rule, sql string, scale int64, copied string, applies bool) *run {
	t.Helper()
	r := w.newRun(t, 1, scale)
	r.unbounded = wanted.Saving == piece.Colocation
	if copied != "" {
		r.copied = map[string][]string{"orders": {copied}}
	}
	if !r.verify(t, sql, false) || r.plan == nil {
		t.Fatalf("there is no answer to %s", sql)
	}
	if slices.Contains(r.plan.Rules, wanted.Name) != applies {
		t.Errorf("applies is %v, want %v, for %s\nrules: %v\n%s", !applies, applies, sql, r.plan.Rules, show(r.plan))
	}
	return r
}

// ruleSources parses the packages that hold rules.
func ruleSources(t *testing.T) (*token.FileSet, []*ast.File) {
	positions := token.NewFileSet()
	var files []*ast.File
	for _, path := range slices.Concat(must(filepath.Glob("rewrite/*.go")), must(filepath.Glob("split/*.go"))) {
		file, err := parser.ParseFile(positions, path, nil, 0)
		check(t, err)
		files = append(files, file)
	}
	return positions, files
}

func isSelector(node ast.Node, from string) (name string, ok bool) {
	if selector, ok := node.(*ast.SelectorExpr); ok {
		ident, ok := selector.X.(*ast.Ident)
		return selector.Sel.Name, ok && ident.Name == from
	}
	return "", false
}

func TestEveryRuleIsListedAndDocumented(t *testing.T) {
	var declared, listed []string
	_, files := ruleSources(t)
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.CompositeLit); ok {
				if name, ok := isSelector(literal.Type, "rule"); ok && name == "Rule" {
					declared = append(declared, must(strconv.Unquote(literal.Elts[0].(*ast.KeyValueExpr).Value.(*ast.BasicLit).Value)))
				}
			}
		}
	}
	guide := string(must(os.ReadFile("../../docs/planner.md")))
	for _, r := range plan.Rules {
		if listed = append(listed, r.Name); r.Why == "" || r.Before == r.After {
			t.Errorf("%s does not say what it does and why", r.Name)
		}
		if !strings.Contains(guide, "`"+r.Name+"`") {
			t.Errorf("docs/planner.md does not tell of %s, which `braid explain` may show", r.Name)
		}
	}
	slices.Sort(declared)
	if slices.Sort(listed); !slices.Equal(declared, listed) || len(listed) != len(ruleTests) {
		t.Errorf("declared: %v\nlisted:   %v\nwant each rule once in both, and no more tests than rules (%d)", declared, listed, len(ruleTests))
	}
}

// Package rewrite has no use for SQL text at all, and package split only writes it.
func TestRulesDoNotMatchOnText(t *testing.T) {
	writing := []string{"Join", "ReplaceAll"}
	positions, files := ruleSources(t)
	for _, file := range files {
		for node := range ast.Preorder(file) {
			function, ofStrings := isSelector(node, "strings")
			_, ofRegexp := isSelector(node, "regexp")
			prints := false
			if selector, ok := node.(*ast.SelectorExpr); ok && file.Name.Name == "rewrite" {
				prints = selector.Sel.Name == "String" || selector.Sel.Name == "SQL"
			}
			if prints || ofRegexp || ofStrings && !slices.Contains(writing, function) {
				t.Errorf("%v looks at text; ask the tree, or add a method to package rel", positions.Position(node.Pos()))
			}
		}
	}
}
