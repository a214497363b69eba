package plan_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

var (
	scenario  = flag.String("scenario", "", "a scenario folder of Parquet files, whose jobs TestScenario runs")
	times     = flag.Int64("times", 1, "plan -scenario's jobs as if its tables were so many times as large")
	rate      = flag.Int64("rate", 0, "plan -scenario's jobs for links of so many bytes a second")
	forgo     = flag.String("forgo", "", "savings that -scenario's jobs do without, with commas between")
	showPlans = flag.Bool("plans", false, "log the final plan of each job of -scenario or -tpc")
)

// TestScenario checks a scenario's jobs without a cluster, and logs the bytes
// that they send when every group is reduced where most of it lies.
func TestScenario(t *testing.T) {
	w := scenarioWorld(t)
	for _, path := range must(filepath.Glob(*scenario + "/jobs/*.sql")) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sql"), func(t *testing.T) {
			t.Parallel()
			query := string(must(os.ReadFile(path)))
			r := w.newRun(t, 1, *times)
			r.steady, r.rate = true, *rate
			for saving := range strings.FieldsFuncSeq(*forgo, func(c rune) bool { return c == ',' }) {
				r.forgo = append(r.forgo, piece.Saving(saving))
			}
			r.verify(t, query, strings.Contains(query, " LIMIT "))
			r.report(t)
		})
	}
}

func scenarioWorld(t *testing.T) *world {
	if *scenario == "" {
		t.Skip("needs -scenario")
	}
	sites := must(filepath.Glob(*scenario + "/data/*"))
	w := newWorld(t, len(sites), "")
	for site, dir := range sites {
		for _, folder := range must(filepath.Glob(dir + "/*")) {
			w.adopt(t, site, folder)
		}
	}
	return w
}

// adopt loads one site's folder of a table.
func (w *world) adopt(t *testing.T, site int, folder string) {
	name := filepath.Base(folder)
	if w.splits[name] == nil {
		_, err := w.db.Exec(fmt.Sprintf("CREATE VIEW %s AS FROM '%s/data/*/%[1]s/**/*.parquet'", name, *scenario))
		check(t, err)
		w.tables, w.splits[name] = append(w.tables, w.describe(t, name)), make([][]piece.Split, w.sites)
	}
	table := &w.tables[slices.IndexFunc(w.tables, func(table plan.Table) bool { return table.Name == name })]
	w.splits[name][site] = w.convert(t, "FROM '"+folder+"/**/*.parquet'", table.Columns)
	table.Sites = append(table.Sites, plan.Summarize(piece.Site(fmt.Sprint("site", site)), w.splits[name][site]))
}

func (r *run) report(t *testing.T) {
	if r.plan == nil {
		return
	}
	t.Logf("%s: %d bytes, %d stages, %d more mapped, %d more reduced, %.2f s of CPU, warnings %q",
		t.Name(), r.sent, len(r.plan.Stages), len(r.mapped)-len(r.parts), r.undone, r.cpu.Seconds(), r.plan.Warnings)
	if *showPlans {
		t.Logf("mapped: %q\n%s", r.steps, show(r.plan))
	}
}
