package plan_test

// These tests know nothing of how lineage is found. They give each column a mark of its own, and a rule of
// the same name. Then they run queries, and read every piece, part and sampled key for the marks.

import (
	"cmp"
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

var (
	// Only in the random tables are all other numbers small.
	anyMark  = regexp.MustCompile(`\b(77\d{5})\b`)
	textMark = regexp.MustCompile(`~(77\d{5})~`)
	hexKey   = regexp.MustCompile(`from_hex\('([0-9a-f]+)'\)`)
)

// markOf spaces the marks unevenly, so that a query's arithmetic does not turn one into another.
func markOf(column int) int { return 7_700_000 + column*column*7919%99991 }

type markedWorld struct {
	*world
	pattern *regexp.Regexp
	columns []plan.Origin
	found   atomic.Int64 // marks of restricted columns
}

// withMarks marks a quarter of the values of each column that can hold a mark, and spreads the tables anew.
func withMarks(t *testing.T, w *world, pattern *regexp.Regexp) *markedWorld {
	m := &markedWorld{world: w, pattern: pattern}
	w.tables = nil
	for _, name := range must(w.rows("SELECT table_name FROM duckdb_tables() ORDER BY ALL")) {
		var items []string
		for _, c := range w.describe(t, name[0]).Columns {
			mark, value := markOf(len(m.columns)), c.Name
			if c.Type == "VARCHAR" {
				value = fmt.Sprintf("%s || '~%d~'", c.Name, mark)
			} else if pattern == anyMark && c.Name != "j" && c.Name != "id" && c.Type != "DATE" && c.Type != "BOOLEAN" {
				value = fmt.Sprint(mark)
			}
			items = append(items, fmt.Sprintf("if(hash(%[1]s) %% 4 = 0, %[2]s, %[1]s)::%[3]s AS %[1]s", c.Name, value, c.Type))
			m.columns = append(m.columns, plan.Origin{Table: name[0], Column: c.Name})
		}
		must(w.db.Exec(fmt.Sprintf("CREATE OR REPLACE TABLE %[1]s AS SELECT %[2]s FROM %[1]s", name[0], strings.Join(items, ", "))))
		w.spread(t, name[0], "hash(rowid, '"+name[0]+"') % 3", 1)
	}
	t.Cleanup(func() {
		if t.Log(m.found.Load(), "restricted marks were found"); m.found.Load() == 0 {
			t.Error("so nothing was tested")
		}
	})
	return m
}

// An inspection is a run in which some of the columns are restricted.
type inspection struct {
	*run
	t          *testing.T
	marked     *markedWorld
	restricted map[string]plan.Origin // by mark
}

// inspect restricts about half of the columns. An even seed leaves the first site outside their region, and an odd one none.
func (m *markedWorld) inspect(t *testing.T, seed uint64, scale int64) *inspection {
	in := &inspection{run: m.newRun(t, seed, scale), t: t, marked: m, restricted: map[string]plan.Origin{}}
	in.regions, in.shelf, in.done = map[string]piece.Regions{}, nil, in.look
	in.unbounded = seed%4 > 1
	sites := []piece.Site{"site0", "site1", "site2", "site3"}[1-seed%2:]
	for i, c := range m.columns {
		if mark := fmt.Sprint(markOf(i)); in.random.IntN(2) == 0 {
			in.restricted[mark] = c
			rule := piece.Regions{Columns: map[string]piece.Region{c.Column: {Tables: []string{mark}, Sites: sites}}}
			in.regions[c.Table] = in.regions[c.Table].And(rule)
		}
	}
	return in
}

func (in *inspection) look(task kernel.Task, result kernel.Result) {
	stage := task.Stage
	switch task.Op {
	case kernel.Map:
		for _, sampled := range result.Sample {
			if !stage.Hashed {
				in.expect("a sampled key", stage, textOfKey(sampled.Key), piece.Region{})
			} else if bucket := int(sampled.Key[1])<<8 | int(sampled.Key[2]); !slices.Equal(sampled.Key[:3], piece.BucketStart(bucket)) {
				in.t.Errorf("the key %x does not begin with a bucket", sampled.Key)
			}
		}
		for _, key := range hexKey.FindAllStringSubmatch(stage.Sides[task.Side].Map+stage.Reduce, -1) {
			in.expect("the SQL", stage, textOfKey(must(hex.DecodeString(key[1]))), piece.Region{})
		}
	case kernel.Combine:
		var sides []string
		for i := range stage.Sides {
			sides = append(sides, fmt.Sprintf("SELECT whole_row::VARCHAR FROM side%d whole_row", i))
		}
		for _, out := range result.Outputs {
			task.Inputs = []string{out.Path}
			in.expect("a piece", stage, in.text(task, strings.Join(sides, " UNION ALL ")), stage.Region)
		}
	case kernel.Reduce:
		in.expect("a summary", stage, result.Summary, piece.Region{})
		in.expect("a part", stage, in.text(task, "SELECT whole_row::VARCHAR FROM ("+stage.Reduce+") whole_row"), stage.PartRegion)
	}
}

// text runs a query in place of a stage's Reduce, and gives the marks in its rows.
func (in *inspection) text(task kernel.Task, query string) string {
	stage := *task.Stage
	stage.Reduce = fmt.Sprintf("SELECT DISTINCT unnest(regexp_extract_all(x, '%s')) AS x FROM (%s) t(x)", in.marked.pattern, query)
	stage.ID, stage.Filter, stage.Summary, stage.Columns = piece.Name(stage.ID, query), nil, "", []piece.Column{{Name: "x", Type: "VARCHAR"}}
	read := kernel.Task{Op: kernel.Reduce, Stage: &stage, Inputs: task.Inputs, Wholes: task.Wholes, Publish: true, Dir: must(os.MkdirTemp(in.dir, ""))}
	var text strings.Builder
	must(0, pool.Read(in.ctx, []string{must(pool.Run(in.ctx, read)).Outputs[0].Path}, stage.Columns, func(cells []*string) error {
		_, err := text.WriteString(*cells[0] + " ")
		return err
	}))
	return text.String()
}

// textOfKey undoes the sort key's coding of text, which adds one to each byte.
func textOfKey(key piece.Key) string {
	text := slices.Clone(key)
	for i := range text {
		text[i]--
	}
	return string(text)
}

func (in *inspection) expect(what string, stage *piece.Stage, text string, known piece.Region) {
	for _, mark := range in.marked.pattern.FindAllStringSubmatch(text, -1) {
		if column, restricted := in.restricted[mark[1]]; restricted {
			if in.marked.found.Add(1); !slices.Contains(known.Tables, mark[1]) {
				in.t.Fatalf("%s of %q has a value of %v, and may go anywhere\n%s\n\n%s", what, stage.Title, column, in.query.SQL, show(in.plan))
			}
		}
	}
}

func markedRandomWorld(t *testing.T, seed uint64) *markedWorld {
	return withMarks(t, newWorld(t, 3, randomTables(rand.New(rand.NewPCG(seed, 2)))), anyMark)
}

func TestMarkedValuesInRandomQueries(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+*randomWorlds; seed++ {
		w := markedRandomWorld(t, 2)
		for i := range uint64(queriesPerWorld) {
			t.Run(fmt.Sprint(seed, "/", i), func(t *testing.T) {
				t.Parallel()
				g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
				query, ordered := g.job()
				in := w.inspect(t, seed<<16+i, one(g, int64(1), 1e3, 1e4, 1e5, 1e6, 1e8))
				in.forgiving = true
				in.verify(t, query, ordered)
			})
		}
	}
}

// Some of these queries have several right answers, so only their marks are checked.
func TestMarkedValuesInWrittenQueries(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := markedRandomWorld(t, 2)
	script := string(must(os.ReadFile("testdata/cases.sql"))) + string(must(os.ReadFile("testdata/seeds.sql")))
	for i, found := range statement.FindAllStringSubmatch(script, -1) {
		if i%*markedEvery != 0 {
			continue
		}
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			_, err := w.inspect(t, *randomSeed+uint64(i), 1e6).answer(found[1])
			if _, plainErr := w.rows(found[1]); err != nil && plainErr == nil {
				t.Errorf("%v\n%s", err, found[1])
			}
		})
	}
}

var markedEvery = flag.Int("marked-every", 5, "have the tests of marked values run one in so many of the written and TPC-DS queries")

func TestMarkedValuesInTPC(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, generate := range map[string]string{"tpch": "dbgen", "tpcds": "dsdgen"} {
		w := withMarks(t, newWorld(t, 3, "CALL "+generate+"(sf = 0.01)"), textMark)
		for i, query := range must(w.rows("FROM " + name + "_queries()")) {
			if name == "tpcds" && i%*markedEvery != 0 {
				continue
			}
			t.Run(name+"/q"+query[0], func(t *testing.T) {
				t.Parallel()
				in := w.inspect(t, *randomSeed+uint64(i), 300)
				in.groups = 2
				in.verify(t, query[1], true)
			})
		}
	}
}

// Each rule's example runs with and without a site outside the region, and with other columns restricted each time.
func TestMarkedValuesUnderEveryRule(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := withMarks(t, newShop(t), textMark)
	for _, r := range plan.Rules {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			for seed := range 2 * *randomWorlds {
				w.inspect(t, *randomSeed+seed, cmp.Or(ruleTests[r.Name].scale, usualScale)).verify(t, r.Before, false)
			}
		})
	}
}

// The rule's own example has no text, and so no marks. These have them in bounds, edges and carried totals.
func TestMarkedValuesInWindowsByRanges(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := withMarks(t, newShop(t), textMark)
	for _, window := range []string{"rank() OVER (ORDER BY note)", "max(note) OVER (ORDER BY id)", "lag(note) OVER (ORDER BY id)",
		"count(note) OVER (ORDER BY id ROWS 3 PRECEDING)", "count(*) OVER (PARTITION BY item % 2 ORDER BY note DESC)"} {
		t.Run(window, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				in := w.inspect(t, seed, usualScale)
				for next := seed + 2; !in.regions["orders"].Of("note").Restricts(); next += 2 {
					in = w.inspect(t, next, usualScale)
				}
				in.verify(t, "SELECT id, "+window+" FROM orders", false)
				if ranged, allInside := slices.Contains(in.plan.Rules, "window-by-ranges"), seed == 1; ranged != allInside {
					t.Errorf("a window is cut into ranges only if its bounds may go to all sites with input:\n%s", show(in.plan))
				}
			}
		})
	}
}
