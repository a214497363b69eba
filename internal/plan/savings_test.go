package plan_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

// shop has a hot customer, 0, and orders that lie at the site of their region.
const shop = `
CREATE MACRO draw(i, salt, n) AS (hash(i * 7919 + salt) % n)::BIGINT;
CREATE TABLE orders AS SELECT i AS id, 'region' || i % 3 AS region, draw(i, 1, 40) AS item, draw(i, 2, 10000) AS price,
	CASE WHEN draw(i, 3, 10) < 4 THEN 0 ELSE draw(i, 4, 6000) END AS customer,
	CASE WHEN draw(i, 5, 10) < 4 THEN NULL ELSE draw(i, 6, 6000) END AS agent,
	floor(pow(9000, draw(i, 7, 1000000) / 1e6))::BIGINT AS shelf, md5(i::VARCHAR) AS note FROM range(30000) t(i);
CREATE TABLE bills AS SELECT id, price + (draw(id, 8, 1000) = 0)::INT AS amount, draw(id, 9, 10) AS batch, md5(note) AS receipt FROM orders;
CREATE TABLE customers AS SELECT i AS customer, draw(i, 10, 10000) AS credit, md5(i::VARCHAR) AS name FROM range(6000) t(i);`

// Each way of sending less must be chosen where it is meant to be, give the
// right answer, and send no more than is given here. Orders alone are 700 KB.
func TestSavings(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, c := range []saving{
		{"copy a filtered input", "SELECT max(note), max(receipt) FROM orders o LEFT JOIN bills b ON o.id = b.id AND amount::VARCHAR LIKE '77%'", "gather bills", 30},
		{"sieve", "SELECT max(note), count(*) FROM orders o RIGHT JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt", "the keys of bills", 150},
		{"sieve below a group", `SELECT name, last FROM customers c LEFT JOIN (SELECT agent, max(note) AS last FROM orders GROUP BY ALL) ON agent = c.customer
			WHERE credit < 100`, "the keys of customers", 20},
		{"wide columns last", "SELECT id, note, amount FROM orders JOIN bills USING (id) WHERE amount <> price", "on a sample", 150},
		{"wide columns at once", "SELECT max(note || amount) FROM orders JOIN bills USING (id) WHERE amount >= price", "on a sample", 500},
		{"hot key", "SELECT count(*), max(name) FROM orders JOIN customers USING (customer) WHERE price > credit", "partners of hot keys", 150},
		{"hot NULL", "SELECT count(*), count(name), sum(price - credit), sum(id) FROM orders LEFT JOIN customers c ON agent = c.customer", "partners of hot keys", 160},
		{"hot key, outer", `SELECT count(*), count(id), sum(credit - price) FROM customers c LEFT JOIN orders o
			ON o.customer = c.customer AND credit < price`, "partners that matched", 200},
		{"hot NULL, full", `SELECT count(*), count(id), count(name), sum(credit - price) FROM customers c FULL JOIN orders
			ON agent = c.customer`, "partners that matched", 200},
		{"hot key, anti", `SELECT count(*), sum(credit) FROM customers c
			WHERE NOT EXISTS (FROM orders o WHERE o.customer = c.customer AND id = credit * 3 + price)`, "partners that matched", 200},
		{"hot distinct", "SELECT customer, count(DISTINCT note), sum(price) FROM orders GROUP BY ALL", "group by customer, note", 450},
		{"hot median", "SELECT agent, median(id), quantile_cont(price, 0.9), quantile_disc(id, 0) FROM orders GROUP BY ALL", "where the median", 120},
		{"one median", "SELECT median(price), median(note), quantile(id, 1) FROM orders", "where the median", 40},
		{"percentiles", "SELECT agent, quantile_disc(id, [0.99, 0.01, 0.5]), quantile_cont(id, 0.502) FROM orders GROUP BY ALL", "where the quantile", 35},
		{"top", "SELECT shelf, sum(price) AS total, max(note) FROM orders GROUP BY ALL ORDER BY total DESC, 1 LIMIT 10", "could qualify", 60},
		{"top with losses", "SELECT shelf, sum(price - 5000) AS total, max(note) FROM orders GROUP BY ALL ORDER BY total DESC, 1 LIMIT 10", "find a bar", 160},
		{"having", "SELECT shelf, max(note) FROM orders GROUP BY ALL HAVING count(*) >= 50", "could qualify", 60},
		{"distinct below a join", "SELECT DISTINCT shelf FROM orders WHERE shelf NOT IN (SELECT amount * 2 FROM bills)", "join on shelf, then group by shelf", 30},
		{"latest of each", "SELECT DISTINCT ON (item) item, note FROM orders ORDER BY item, id DESC", "compute windows", 10},
		{"key follows sites", "SELECT price, region, max(note) FROM orders GROUP BY ALL", "group by", 300},
		{"one exchange", `SELECT id, max(note), max(receipt), rank() OVER (PARTITION BY id ORDER BY max(note)) FROM orders JOIN bills USING (id)
			GROUP BY id ORDER BY id`, "join on id, then group by id, then compute windows by id, then order by id", 900},
	} {
		t.Run(c.name, func(t *testing.T) { c.try(t, w, 2000, 12) })
	}
}

// A copy too large for any task must still spare the large input its crossing.
func TestSavingsAtAnySize(t *testing.T) {
	t.Parallel()
	w := newShop(t)
	for _, c := range []saving{
		{"copy", "SELECT max(note), max(receipt) FROM orders o LEFT JOIN (FROM bills WHERE id < 300) b USING (id)", "join on id at each site", 100},
		{"sieve", "SELECT max(note), count(*) FROM orders o RIGHT JOIN (FROM bills WHERE batch = 3) b ON o.id = b.id AND note < receipt", "sift at each site", 200},
		{"sieve below a group", `SELECT name, last FROM customers c LEFT JOIN (SELECT agent, max(note) AS last FROM orders GROUP BY ALL) ON agent = c.customer
			WHERE credit < 5000`, "sift at each site", 200},
		{"wide columns last", "SELECT id, note, amount FROM orders JOIN bills USING (id) WHERE amount <> price", "the keys of rows", 200},
		{"having", "SELECT shelf, max(note) FROM orders GROUP BY ALL HAVING count(*) >= 50", "could qualify at each site", 100},
	} {
		t.Run(c.name, func(t *testing.T) { c.try(t, w, 1e6, 100) })
	}
}

func newShop(t *testing.T) *world {
	w := newWorld(t, 3, shop)
	w.spread(t, "orders", "id % 3", 2)
	w.spread(t, "bills", "draw(id, 11, 3)", 1)
	w.spread(t, "customers", "draw(customer, 12, 3)", 1)
	return w
}

// A saving is a query that should take some step, and so send few bytes.
type saving struct {
	name, sql, step string
	kilobytes       int64
}

func (c saving) try(t *testing.T, w *world, scale int64, groups int) {
	t.Parallel()
	r := w.newRun(t, 1, scale)
	r.groups = groups
	if !r.verify(t, c.sql, strings.Contains(c.sql, "LIMIT")) {
		t.Fatal("DuckDB gave no answer")
	}
	reached := slices.ContainsFunc(r.steps, func(title string) bool { return strings.Contains(title, c.step) })
	if !reached || r.sent > c.kilobytes<<10 {
		t.Errorf("sent %d KB in %q; want at most %d, and %q", r.sent>>10, r.steps, c.kilobytes, c.step)
	}
}

// The driver asks before sending only the columns that a stage names as its extremes.
func TestWideMinimumsAndMaximumsAreNamed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for aggregates, want := range map[string][]int{
		"count(*), max(note)":                 {2},
		"min(note), arg_max(note || 'x', id)": {1, 2},
		"max(item), bool_or(price > 9)":       nil, // too narrow
		"max(length(note) > 9), sum(price)":   nil,
		"max(note), count(DISTINCT item)":     nil, // two sides
		"max(note), max(price::FLOAT)":        nil, // only DuckDB orders those
		"max(note::BLOB)":                     {1},
		"max(note), max([id])":                nil,
	} {
		r := w.newRun(t, 1, 2000)
		r.verify(t, "SELECT shelf, "+aggregates+" FROM orders GROUP BY shelf", false)
		var got []int
		for _, x := range r.plan.Stages[0].Extremes {
			got = append(got, x.Column)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s: columns %v, want %v", aggregates, got, want)
		}
	}
}
