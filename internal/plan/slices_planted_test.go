package plan_test

import (
	"cmp"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
)

// A change comes between two nights. The second must get DuckDB's answer, although all the first one's slices are still there.
type change struct {
	first, second string // the queries, if not rollupOfTwoDays and the first again
	between       func(t *testing.T, w *world)
	zone          string // of the second night
	reuses        bool   // it must read some of the first night's slices
	// planted, if set, is a bug in recipes by which the second night must go wrong.
	planted func(r *slicing.Recipe)
}

const rollupOfTwoDays = "SELECT k, sum(kg), max(kg::VARCHAR) FROM events WHERE day >= '2027-01-03' AND kg > 2 GROUP BY k"

// forgetting plants the bug that a recipe's ID leaves something of its stage out.
func forgetting(forget func(*piece.Stage, *piece.Side)) func(*slicing.Recipe) {
	return func(r *slicing.Recipe) {
		stage, side := r.Stage, r.Stage.Sides[0]
		side.Scan = new(*side.Scan)
		forget(&stage, &side)
		r.ID = piece.Name(stage.TimeZone, side)
	}
}

func (w *world) alter(t *testing.T, statement string) {
	must(w.db.Exec(statement))
	w.tables[0].Columns = w.describe(t, "events").Columns
}

var changes = map[string]change{
	"a wider window": {second: "SELECT k, sum(kg), max(kg::VARCHAR) FROM events WHERE kg > 2 GROUP BY k", reuses: true},
	"a later window": {
		second:  "SELECT k, sum(kg), max(kg::VARCHAR) FROM events WHERE day >= '2027-01-04' AND kg > 2 GROUP BY k",
		planted: func(r *slicing.Recipe) { r.Needs = 0 },
	},
	"a window that cuts through a load": {
		second:  "SELECT k, sum(kg), max(kg::VARCHAR) FROM events WHERE day >= '2027-01-03' AND seen < '2027-01-04 12:00' AND kg > 2 GROUP BY k",
		planted: func(r *slicing.Recipe) { r.Needs &= 1 },
	},
	"a late load": {reuses: true, between: func(t *testing.T, w *world) {
		w.alter(t, "INSERT INTO events SELECT * REPLACE (id + 1000 AS id) FROM events WHERE id > 90")
		w.load(t, "events", 1, "id > 1000")
	}},
	"a replaced load": {reuses: true, between: func(t *testing.T, w *world) {
		const rows = "day = '2027-01-04' AND id % 2 = 0"
		w.alter(t, "UPDATE events SET kg = kg + 100 WHERE "+rows)
		w.splits["events"][0] = slices.Delete(w.splits["events"][0], 3, 4)
		w.load(t, "events", 0, rows)
	}},
	"a new column": {reuses: true, between: func(t *testing.T, w *world) {
		w.alter(t, "CREATE OR REPLACE TABLE events AS SELECT NULL::INT AS added, * FROM events")
	}},
	"a widened column": {
		first:   "SELECT k, max(kg::VARCHAR) FROM events GROUP BY k",
		between: func(t *testing.T, w *world) { w.alter(t, "ALTER TABLE events ALTER kg TYPE DOUBLE") },
		planted: forgetting(func(_ *piece.Stage, s *piece.Side) { s.Scan.Columns = nil }),
	},
	"an edited filter": {
		second:  "SELECT k, sum(kg), max(kg::VARCHAR) FROM events WHERE day >= '2027-01-03' AND kg > 3 GROUP BY k",
		planted: forgetting(func(_ *piece.Stage, s *piece.Side) { s.Map = "" }),
	},
	"another table": {
		second: "SELECT k, sum(kg), max(kg::VARCHAR) FROM others WHERE day >= '2027-01-03' AND kg > 2 GROUP BY k",
		between: func(t *testing.T, w *world) {
			w.alter(t, "CREATE TABLE others AS SELECT * REPLACE (kg + 1 AS kg) FROM events")
			w.loadDays(t, "others")
		},
	},
	"another time zone": {
		first: "SELECT day(instant), count(*) FROM events GROUP BY 1", zone: "Asia/Tokyo",
		planted: forgetting(func(st *piece.Stage, s *piece.Side) { st.TimeZone, s.Scan.TimeZone = "", "" }),
	},
	"a slice job in another time zone": {
		first: "SELECT hour(instant) // 6, sum(kg) FROM events WHERE instant >= '2027-01-03' GROUP BY 1", zone: "America/Lima",
		planted: func(r *slicing.Recipe) { r.Stage.TimeZone = "" },
	},
}

func TestSlicesOutliveAChangeOnlyIfTheyAreStillRight(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := thoroughShelf()
			if problem := c.play(t, s); problem != "" || s.read == 0 || c.reuses && s.reused == 0 {
				t.Errorf("after reading %d slices, %d of them old: %s", s.read, s.reused, problem)
			}
			if c.planted == nil {
				return
			}
			s = thoroughShelf()
			s.recipeOf = func(stage *piece.Stage, side int) (slicing.Recipe, string) {
				recipe, why := recipeOf(stage, side)
				c.planted(&recipe)
				return recipe, why
			}
			if c.play(t, s) == "" {
				t.Error("the planted bug changed no answer")
			}
		})
	}
}

// play says how the second night's answer differs from DuckDB's.
func (c change) play(t *testing.T, s *shelf) (problem string) {
	w, first := eventsWorld(t), cmp.Or(c.first, rollupOfTwoDays)
	must(w.sliced(t, s).answer(first))
	if c.between != nil {
		c.between(t, w)
	}
	must(w.db.Exec("SET GLOBAL TimeZone = '" + cmp.Or(c.zone, "UTC") + "'"))
	r, second := w.sliced(t, s), cmp.Or(c.second, first)
	r.zone = c.zone
	got := must(r.answer(second))
	return differ(got, must(w.rows(second)), r.plan.Columns, false)
}
