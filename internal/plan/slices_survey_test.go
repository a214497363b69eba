package plan_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

var (
	surveyed = flag.String("survey", "", "for TestSurveyRecipes: a folder from bench/make_days.py, two scenario folders with a comma between, tpch or tpcds")
	surveyOf = flag.String("jobs", "*", "a pattern for the names of the jobs that -survey runs")
)

// expectedKept is the share of a side that the survey takes slices to stand for.
const expectedKept = 0.9

// A night is tables, and jobs by their names.
type night struct {
	*world
	jobs map[string]string
}

// TestSurveyRecipes runs the jobs of two nights without a cluster. After the first, each job names the recipes that it should have
// had slices of. The test logs how many of the second night's bytes are sent by sides that have a recipe, and by those that were named.
func TestSurveyRecipes(t *testing.T) {
	if *surveyed == "" {
		t.Skip("needs -survey")
	}
	nights, sums := surveyedNights(t), map[string][4]int64{}
	for _, name := range slices.Sorted(maps.Keys(nights[1].jobs)) {
		if nights[0].jobs[name] == "" || !must(filepath.Match(*surveyOf, name)) {
			continue
		}
		first, named := nights[0].survey(t, name, nil), map[piece.ID]float64{}
		wanted, _, err := plan.ForSlices(t.Context(), pool, first.query, func(*piece.Stage, int) float64 { return expectedKept })
		check(t, err)
		eachRecipe(wanted, func(_ *piece.Stage, _ int, id piece.ID) { named[id] = expectedKept })
		second := nights[1].survey(t, name, named)
		bytes := [4]int64{second.sent, second.sent}
		if len(second.forgo) > 0 {
			bytes[0] = nights[1].survey(t, name, nil).sent
		}
		eachRecipe(second.plan, func(stage *piece.Stage, side int, id piece.ID) {
			if bytes[2] += second.sentBy(stage, side); named[id] > 0 {
				bytes[3] += second.sentBy(stage, side)
			}
		})
		t.Logf("%-28s "+surveyLine, name, bytes[0]>>10, bytes[1]>>10, bytes[2]>>10, bytes[3]>>10)
		class := strings.TrimRight(strings.Split(name, "-")[0], "0123456789")
		for i, sum := range sums[class] {
			bytes[i] += sum
		}
		sums[class] = bytes
	}
	for class, bytes := range sums {
		t.Logf("all of %-21s "+surveyLine, class, bytes[0]>>10, bytes[1]>>10, bytes[2]>>10, bytes[3]>>10)
	}
}

const surveyLine = "KB: ordinary plan %6d, chosen plan %6d, with a recipe %6d, that was named %6d"

// survey runs a job by the plan that it would have with so much of each recipe in slices, but reads none.
func (n night) survey(t *testing.T, job string, kept map[piece.ID]float64) *run {
	r := n.narrowed(t, n.jobs[job]).newRun(t, 1, 1)
	_, forgo, err := plan.ForSlices(t.Context(), pool, plan.Query{SQL: n.jobs[job], Now: now, Tables: r.tables}, func(stage *piece.Stage, side int) float64 {
		recipe, _ := recipeOf(stage, side)
		return kept[recipe.ID]
	})
	check(t, err)
	r.steady, r.forgo = true, forgo
	check(t, r.play(n.jobs[job], func([]string) error { return nil }))
	if *showPlans {
		t.Log(show(r.plan))
	}
	return r
}

// sentBy divides what a stage sent among its sides, by their sizes.
func (r *run) sentBy(stage *piece.Stage, side int) int64 {
	sides, all := r.query.Observed[stage.ID].Sides, 0.0
	for _, seen := range sides {
		all += float64(seen.Bytes)
	}
	return int64(float64(r.mapped[stage.ID].sent) * float64(sides[side].Bytes) / max(1, all))
}

func eachRecipe(p *plan.Plan, visit func(stage *piece.Stage, side int, id piece.ID)) {
	for i := range p.Stages {
		for side := range p.Stages[i].Sides {
			if recipe, why := recipeOf(&p.Stages[i], side); why == "" {
				visit(&p.Stages[i], side, recipe.ID)
			}
		}
	}
}

// narrowed has only the statistics of the splits that a query reads, as a driver has.
func (w *world) narrowed(t *testing.T, query string) *world {
	narrow, read := *w, map[piece.Hash]bool{}
	for _, stage := range must(plan.Make(t.Context(), pool, plan.Query{SQL: query, Now: now, Tables: w.tables})).Stages {
		for _, side := range stage.Sides {
			if side.Scan != nil {
				for _, split := range must(plan.Prune(t.Context(), pool, side.Scan, slices.Concat(w.splits[side.Scan.Table]...))) {
					read[split.Hash] = true
				}
			}
		}
	}
	narrow.tables = nil
	for _, table := range w.tables {
		table.Sites = nil
		for site, splits := range w.splits[table.Name] {
			if splits = slices.DeleteFunc(slices.Clone(splits), func(s piece.Split) bool { return !read[s.Hash] }); len(splits) > 0 {
				table.Sites = append(table.Sites, plan.Summarize(piece.Site(fmt.Sprint("site", site)), splits))
			}
		}
		narrow.tables = append(narrow.tables, table)
	}
	return &narrow
}

func surveyedNights(t *testing.T) (nights [2]night) {
	folders := strings.Split(*surveyed, ",")
	for i := range nights {
		switch generator := map[string]string{"tpch": "dbgen", "tpcds": "dsdgen"}[*surveyed]; {
		case generator != "": // the second night has a third more rows, at other sites
			nights[i] = night{newWorld(t, 3, fmt.Sprintf("CALL %s(sf = %g)", generator, []float64{0.3, 0.4}[i])), map[string]string{}}
			for _, name := range must(nights[i].rows("SELECT table_name FROM duckdb_tables()")) {
				nights[i].spread(t, name[0], fmt.Sprintf("hash(rowid, '%s', %d) %% 3", name[0], i), 1)
			}
			for _, query := range must(nights[i].rows("FROM " + *surveyed + "_queries()")) {
				nights[i].jobs["q"+query[0]] = query[1]
			}
		case len(folders) == 2: // the first one's jobs, on the rows of each
			nights[i] = night{folderWorld(t, folders[i]), jobsIn(folders[0] + "/jobs")}
		default:
			if nights[i].world = nights[0].world; i == 0 {
				nights[i].world = folderWorld(t, folders[0])
			}
			nights[i].jobs = jobsIn(fmt.Sprint(folders[0], "/nights/", i+2))
		}
	}
	return nights
}

func jobsIn(folder string) map[string]string {
	jobs := map[string]string{}
	for _, path := range must(filepath.Glob(folder + "/*.sql")) {
		jobs[strings.TrimSuffix(filepath.Base(path), ".sql")] = string(must(os.ReadFile(path)))
	}
	return jobs
}

// folderWorld loads a scenario's tables, each site's day by itself.
func folderWorld(t *testing.T, folder string) *world {
	sites := must(filepath.Glob(folder + "/data/*"))
	w := newWorld(t, len(sites), "")
	for site, dir := range sites {
		for _, table := range must(filepath.Glob(folder + "/*/" + filepath.Base(dir) + "/*")) {
			name, days := filepath.Base(table), must(filepath.Glob(table+"/day=*"))
			if len(days) == 0 {
				days = []string{table}
			}
			if w.splits[name] == nil {
				must(w.db.Exec(fmt.Sprintf("CREATE VIEW %s AS FROM '%s/**/*.parquet'", name, table)))
				w.tables, w.splits[name] = append(w.tables, w.describe(t, name)), make([][]piece.Split, w.sites)
			}
			columns := w.describe(t, name).Columns
			for _, day := range days {
				w.splits[name][site] = append(w.splits[name][site], w.convert(t, "FROM '"+day+"/**/*.parquet'", columns)...)
			}
		}
	}
	return w
}
