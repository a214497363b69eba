package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

// A day that another table picks must cost the splits that the same day costs as a literal.
func TestADayFromAnotherTableSkipsTheOtherDays(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 2, `CREATE TABLE logs AS SELECT i AS id, DATE '2027-01-01' + (i // 1000)::INT AS day, day::VARCHAR AS spelled, (i // 1000)::INT AS number,
			TIMESTAMP '2027-01-01' + to_milliseconds(i * 86400) AS ts, ts::TIMESTAMPTZ AS instant FROM range(10000) t(i);
		CREATE TABLE model AS FROM logs WHERE id = 8999;
		CREATE TABLE calendar AS SELECT DISTINCT day, spelled, number::BIGINT AS number, day = '2027-01-10' AS closed FROM logs;`)
	w.spread(t, "logs", "id % 2", 10)
	w.spread(t, "model", "0", 1)
	w.spread(t, "calendar", "1", 1)
	for _, c := range []struct {
		rows   string
		splits int
		sliced bool
	}{
		{"logs WHERE ts > (SELECT max(ts) FROM model)", 2, true},
		{"logs WHERE instant > (SELECT coalesce(max(instant), '1900-01-01') FROM model)", 2, true},
		{"logs WHERE ts > (SELECT max(ts) FROM model) - INTERVAL 1 DAY", 4, true},
		{"logs WHERE day BETWEEN (SELECT max(day) FROM model) AND (SELECT max(day) FROM calendar)", 4, true},
		{"logs WHERE day = (SELECT day FROM calendar ORDER BY day DESC LIMIT 1)", 2, true},
		{"logs WHERE spelled = (SELECT max(spelled) FROM calendar)", 2, true},
		{"logs WHERE day IN (SELECT day FROM calendar WHERE closed OR number = 2)", 4, true},
		{"logs WHERE day IN (SELECT day FROM calendar WHERE closed AND number = 2)", 0, true},
		{"logs WHERE number IN (SELECT number FROM calendar WHERE closed OR number BETWEEN 7 AND 8)", 6, true},
		{"logs JOIN (SELECT spelled, closed FROM calendar) USING (spelled) WHERE closed", 2, false},
		{"logs WHERE ts::date = (SELECT max(day) FROM calendar)", 2, true},
		{"logs JOIN calendar c ON ts::DATE = c.day WHERE closed", 2, false},
		{"logs JOIN calendar c ON instant::DATE = c.day WHERE closed", 4, false},
		{"logs, (SELECT max(ts) AS mark FROM model) WHERE ts > mark", 2, false},
		{"(SELECT day, max(id) AS id FROM logs GROUP BY day) WHERE day > (SELECT max(day) FROM model)", 2, true},
		{"(SELECT day, max(id) AS id FROM logs GROUP BY day) JOIN calendar USING (day) WHERE closed", 2, true},
	} {
		t.Run(c.rows, func(t *testing.T) {
			t.Parallel()
			r, splits := w.newRun(t, 1, 1000), 0
			r.zone = "UTC"
			r.done = func(task kernel.Task, _ kernel.Result) {
				if task.Op != kernel.Map || task.Stage.Sides[task.Side].Scan == nil || task.Stage.Sides[task.Side].Scan.Table != "logs" {
					return
				}
				if splits += len(task.Inputs); c.sliced && slicing.WhyNot(task.Stage, task.Side) != "" {
					t.Errorf("it can have no slices: %s", slicing.WhyNot(task.Stage, task.Side))
				}
			}
			if r.verify(t, "SELECT id % 7, count(*), sum(id) FROM "+c.rows+" GROUP BY 1", false); splits != c.splits {
				t.Errorf("read %d of 20 splits, want %d\n%s", splits, c.splits, show(r.plan))
			}
		})
	}
}

// Lines that lie with their order must stay there, and the few that do not must still find it.
func TestRowsThatLieTogetherStayAtHome(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, shop+`CREATE TABLE lines AS SELECT if(i % 500 = 0, NULL, i // 2) AS id, md5(i::VARCHAR) AS line FROM range(60000) t(i);`)
	w.spread(t, "orders", "draw(id, 20, 3)", 2)
	w.spread(t, "lines", "(draw(coalesce(id, rowid), 20, 3) + (draw(rowid, 21, 100) = 0)::INT) % 3", 2)
	for i, query := range []string{
		"SELECT item, count(*), max(note || line) FROM orders JOIN lines USING (id) GROUP BY item",
		"SELECT id, note < line FROM orders JOIN lines USING (id)",
		"SELECT count(*), count(note), count(line), max(note || line) FROM orders FULL JOIN lines USING (id)",
		"SELECT count(*) FROM orders o WHERE NOT EXISTS (FROM lines l WHERE l.id = o.id AND line < note)",
		"SELECT count(*), max(n) FROM orders JOIN (SELECT id, count(*) AS n, max(line) AS line FROM lines GROUP BY id) USING (id) WHERE line > note",
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			scale := []int64{100, 1000}[i%2] // the larger is tried on a sample first
			home, plain := w.newRun(t, 1, scale), w.newRun(t, 1, scale)
			home.unbounded, plain.unbounded = true, true
			home.groups, plain.groups, plain.forgo = 40, 40, []piece.Saving{piece.Colocation}
			home.verify(t, query, false)
			if last := home.plan.Stages[len(home.plan.Stages)-1]; last.DividedBy == "id" {
				t.Error("an output that lies by site is said to be divided by its key")
			}
			if plain.verify(t, query, false); home.sent*3 > plain.sent {
				t.Errorf("sent %d KB in %q, and %d KB without the rule", home.sent>>10, home.steps, plain.sent>>10)
			}
		})
	}
}

// Where each site has its own range of one table's keys, a plain shuffle leaves the rows at home, whichever side that table is.
func TestKeysThatLieByRangeAreNotTracked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, `CREATE TABLE heads AS SELECT 'n' || 10000 + i AS id, md5(i::VARCHAR) AS note FROM range(6000) t(i);
		CREATE TABLE lines AS SELECT 'n' || 10000 + i // 2 AS id, md5('l' || i) AS line FROM range(12000) t(i);`)
	w.spread(t, "heads", "rowid // 2000", 1)
	w.spread(t, "lines", "if(rowid % 100 = 0, rowid // 100 % 3, rowid // 4000)", 1)
	for _, from := range []string{"heads JOIN lines", "lines JOIN heads", "lines LEFT JOIN heads"} {
		r := w.newRun(t, 1, 500)
		if r.verify(t, "SELECT count(*), max(note || line) FROM "+from+" USING (id)", false); slices.Contains(r.plan.Rules, "colocated-shuffle") {
			t.Errorf("%s tracks its keys\n%s", from, show(r.plan))
		}
	}
}

// TestStarQueries draws joins of large tables and small ones, whose keys may be NULL, repeated, or at another site than their partners.
// The other random tables are too alike in size for most of the rules that this is for.
func TestStarQueries(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+*randomWorlds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, applied := starWorld(t, rand.New(rand.NewPCG(seed, 0))), map[string]int{}
			for i := range uint64(queriesPerWorld) {
				g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
				query, r := g.star(), w.newRun(t, seed<<16+i, one(g, int64(1e3), 3e3, 1e4, 3e4))
				if r.forgiving, r.unbounded = true, true; !r.verify(t, query, false) {
					t.Errorf("DuckDB refuses %s", query)
					continue
				}
				for _, name := range r.plan.Rules {
					applied[name]++
				}
			}
			t.Log(applied)
		})
	}
}

func starWorld(t *testing.T, random *rand.Rand) *world {
	script := fmt.Sprintf("CREATE MACRO draw(i, salt, n) AS (hash(i * 7919 + salt + %d) %% n)::INT;", random.IntN(1<<30))
	sizes := map[string]int{"heads": 1500, "lines": 3000, "returns": 1000, "small": 10 + random.IntN(200), "tiny": random.IntN(6)}
	names := []string{"heads", "lines", "returns", "small", "tiny"}
	for n, name := range names {
		id := fmt.Sprintf("draw(i, %d, 1500)", n)
		if name == "heads" && random.IntN(2) == 0 {
			id = "i::INT"
		}
		script += fmt.Sprintf(`CREATE TABLE %s AS SELECT if(draw(i, 10 + %[2]d, 50) = 0, NULL, %[3]s) AS id, nullif(draw(i, 20 + %[2]d, 150), 7)::%[4]s AS k,
			DATE '2027-01-01' + nullif(i * 20 // %[5]d, 3)::INT AS d, 'n' || id AS s, draw(i, 30 + %[2]d, 100) AS v, md5(i::VARCHAR) AS wide FROM range(%[5]d) t(i);`,
			name, n, id, []string{"INT", "BIGINT"}[random.IntN(2)], sizes[name])
	}
	w := newWorld(t, 3, script)
	for _, name := range names {
		strays := []int{0, 1, 10}[random.IntN(3)]
		w.spread(t, name, fmt.Sprintf("(draw(coalesce(id, rowid), 40, 3) + (draw(rowid, 41, 100) < %d)::INT) %% 3", strays), 1+random.IntN(3))
	}
	return w
}

// star joins a few tables to a large one, each by a column of one before it.
func (g *generator) star() string {
	large := func() string {
		name := one(g, "heads", "lines", "returns")
		return one(g, name, name, name, "(FROM "+name+" WHERE v < 40)", "(FROM lines UNION ALL FROM returns)",
			"(SELECT id, s, min(k) AS k, max(d) AS d, sum(v) AS v, max(wide) AS wide FROM "+name+" GROUP BY id, s)",
			"(SELECT k, d, min(id) AS id, max(s) AS s, count(*) AS v, max(wide) AS wide FROM "+name+" GROUP BY "+one(g, "k, d", "k, ROLLUP (d)")+")",
			"(SELECT * REPLACE (sum(v) OVER (PARTITION BY "+one(g, "id", "k", "d")+") AS v) FROM "+name+")")
	}
	small := func() string {
		return one(g, "tiny", "(FROM small WHERE v < 5)", "(FROM small WHERE v % 2 = 0 AND v < 90)", "(FROM small WHERE k = 11)", "(FROM small WHERE d = '2027-01-06')")
	}
	from, aliases, where := large()+" a0", []string{"a0"}, []string{"true"}
	for i := range 1 + g.IntN(4) {
		alias, before, table, key := fmt.Sprint("a", i+1), one(g, aliases...), large(), one(g, "id", "id", "s")
		if g.IntN(2) == 0 {
			table, key = small(), one(g, "id", "k", "d", "s")
		}
		on := fmt.Sprintf("%[1]s.%[3]s = %[2]s.%[3]s", alias, before, key) + one(g, "", "", "", " AND "+alias+".v <= "+before+".v", " AND "+alias+".k = "+before+".k")
		switch kind := one(g, "", "", "", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI", "scalar"); kind {
		case "scalar":
			where = append(where, fmt.Sprintf("%s.%s %s (SELECT %s(%[2]s) FROM %[5]s)", before, key, one(g, "=", ">", "<=", "<>", "IS DISTINCT FROM"), one(g, "min", "max"), table))
		default:
			if from += fmt.Sprintf(" %s JOIN %s %s ON %s", kind, table, alias, on); !slices.Contains([]string{"SEMI", "ANTI"}, kind) {
				aliases = append(aliases, alias)
			}
		}
	}
	where = append(where, one(g, "true", "true", one(g, aliases...)+".id IS NULL", "coalesce("+one(g, aliases...)+".v, 0) < 50"))
	var items []string
	for _, alias := range aliases {
		items = append(items, fmt.Sprintf("count(%[1]s.v), sum(%[1]s.v), max(%[1]s.wide)", alias))
	}
	if g.IntN(3) == 0 { // which can be aggregated below the joins
		items = []string{fmt.Sprintf("sum(coalesce(%[1]s.v, 1) / 2), count(%[1]s.wide IS NULL), max(upper(%[1]s.wide))", one(g, aliases...))}
	}
	return fmt.Sprintf("SELECT %s, count(*), %s FROM %s WHERE %s GROUP BY ALL",
		one(g, "1", "a0.id", one(g, aliases...)+".id", one(g, aliases...)+".d"), strings.Join(items, ", "), from, strings.Join(where, " AND "))
}
