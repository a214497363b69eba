package driver

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

type allServing struct{}

func (allServing) SiteStanding(piece.Site) mesh.Standing { return mesh.Serving }
func (allServing) Reachable(piece.Site) bool             { return true }

var streamsNow = time.Date(2027, 1, 5, 2, 0, 0, 0, time.UTC)

// streams is the plain model: every row that some sites will ever deliver, and how far each has come.
type streams struct {
	*rand.Rand
	table  tabledb.Table
	layout string
	// coming are the times of the rows that have not been delivered. Every site has shown or said that it is past sure.
	coming []time.Time
	sure   time.Time
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func randomStreams(seed uint64) *streams {
	s := &streams{Rand: rand.New(rand.NewPCG(seed, 1)), sure: streamsNow}
	s.layout = oneOf(s.Rand, "", "day=2006-01-02", "day=2006-01-02/hour=15", "ts_day=2006-01-02", "ts_hour=2006-01-02-15", "ts_month=2006-01", "dt=2006-01-02-15")
	s.table = tabledb.Table{Name: "t", Through: map[piece.Site]time.Time{}, Columns: []piece.Column{
		{Name: "ts", Type: oneOf(s.Rand, "TIMESTAMP", "TIMESTAMP WITH TIME ZONE")}, {Name: "day", Type: "DATE"}, {Name: "hour", Type: "BIGINT"}, {Name: "dt", Type: "VARCHAR"},
	}}
	s.table.Watermark = tabledb.Watermark{Column: "ts", ByRows: s.IntN(4) > 0, Lateness: oneOf(s.Rand, 0, 15*time.Minute, 2*time.Hour)}
	for _, site := range []piece.Site{"a", "b", "c"}[:1+s.IntN(3)] {
		s.deliver(site, streamsNow.Add(-oneOf(s.Rand, 0, 0, 0, time.Hour, 3*time.Hour, 14*time.Hour, 30*time.Hour)))
	}
	return s
}

// deliver has a site load, in batches, the rows that reach it by some time. Each is late by up to the lateness, and one has a wrong clock.
func (s *streams) deliver(site piece.Site, until time.Time) {
	const batch = 50 * time.Minute
	begin, lateness := streamsNow.Add(-72*time.Hour), s.table.Watermark.Lateness
	batches, newest := map[int][]time.Time{}, []time.Time{}
	for at := begin; at.Before(streamsNow.Add(48 * time.Hour)); at = at.Add(time.Duration(1+s.IntN(600)) * time.Second) {
		if arrives := at.Add(time.Duration(s.Int64N(int64(lateness) + 1))); arrives.Before(until) {
			batches[int(arrives.Sub(begin)/batch)] = append(batches[int(arrives.Sub(begin)/batch)], at)
		} else {
			s.coming = append(s.coming, at)
		}
	}
	numbers := slices.Sorted(maps.Keys(batches))
	for i, n := range numbers {
		if newest = append(newest, slices.MaxFunc(batches[n], time.Time.Compare)); i == len(numbers)-4 {
			batches[n] = append(batches[n], until.Add(oneOf(s.Rand, time.Hour, 13*time.Hour, 40*time.Hour, 9000*time.Hour, -9000*time.Hour)))
		}
		s.load(site, batches[n])
	}
	slices.SortFunc(newest, time.Time.Compare)
	sure := newest[len(newest)-2].Add(-lateness)
	if !s.table.Watermark.ByRows || s.IntN(4) == 0 {
		sure = until.Add(-lateness)
		s.table.Through[site] = sure
	}
	s.sure = slices.MinFunc([]time.Time{s.sure, sure}, time.Time.Compare)
}

// load makes a split of each partition's rows, and sums up their bounds as a real load does. It arrives late, so that a wrong clock is not seen by that.
func (s *streams) load(site piece.Site, rows []time.Time) {
	byPartition, spelling := map[string][]time.Time{}, map[string]string{"TIMESTAMP": time.DateTime}[s.table.Columns[0].Type]
	for _, at := range rows {
		byPartition[at.Format(s.layout)] = append(byPartition[at.Format(s.layout)], at)
	}
	var splits []piece.Split
	for name, own := range byPartition {
		slices.SortFunc(own, time.Time.Compare)
		spell := func(at time.Time) string { return at.Format(cmp.Or(spelling, time.DateTime+"-07")) }
		splits = append(splits, piece.Split{Partition: name, Rows: int64(len(own)), Stats: []piece.Stats{{Column: "ts", Min: spell(own[0]), Max: spell(own[len(own)-1])}}})
	}
	load := tabledb.Load{Site: site, Since: int64(len(s.table.Loads) + 1), Committed: streamsNow, Partitions: tabledb.PartitionsOf(nil, splits), Stats: splitlist.Merge(s.table.Columns, splits)}
	load.ID, load.Splits.Rows = piece.Owner(fmt.Sprint(load.Since)), int64(len(rows))
	s.table.Loads = append(s.table.Loads, load)
}

// question gives a filter, and the end of the times that it passes. That is zero if it has no upper bound.
func (s *streams) question() (filter string, bound time.Time) {
	at := streamsNow.Add(-time.Duration(s.IntN(30*60)) * time.Minute)
	text, date, midnight := at.Format(time.DateTime), at.Format(time.DateOnly), at.Truncate(24*time.Hour).Add(24*time.Hour)
	bounds := map[string]time.Time{
		"true": {}, "ts >= '" + text + "'": {}, "hour(ts) = 6": {}, "ts > (SELECT max(ts) - INTERVAL 1 DAY FROM t)": {}, "ts < '2031-01-01'": {},
		"NOT ts >= '" + text + "'": at, "coalesce(ts, '2000-01-01') < '" + text + "'": at,
		"ts < '" + text + "'": at, "ts BETWEEN '2027-01-01' AND '" + text + "'": at.Add(time.Minute), "ts::DATE = '" + date + "'": midnight,
		"date_trunc('hour', ts) = '" + at.Truncate(time.Hour).Format(time.DateTime) + "'": at.Truncate(time.Hour).Add(time.Hour),
	}
	switch s.layout {
	case "day=2006-01-02/hour=15":
		bounds[fmt.Sprintf("day = '%s' AND hour <= %d", date, at.Hour())] = at.Truncate(time.Hour).Add(time.Hour)
		fallthrough
	case "day=2006-01-02":
		bounds["day = '"+date+"'"], bounds["day >= '"+date+"'"] = midnight, time.Time{}
	case "dt=2006-01-02-15":
		bounds["dt LIKE '"+date+"%'"] = midnight
	}
	filter = oneOf(s.Rand, slices.Sorted(maps.Keys(bounds))...)
	return filter, bounds[filter]
}

func TestWatermarksNeverLetAJobMissARowAndHoldNoneThatAllHavePassed(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	seen, seeds := map[string]int{}, uint64(400)
	if testing.Short() {
		seeds = 30
	}
	for seed := range seeds {
		s := randomStreams(seed)
		filter, bound := s.question()
		in := Inspection{Pool: pool, Mesh: allServing{}, Spec: ledger.Spec{SQL: "SELECT count(*) FROM t WHERE " + filter, Now: streamsNow}, Now: streamsNow}
		v, err := in.Judge(t.Context(), []tabledb.Table{s.table})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		firstMissing, cutoff := slices.MinFunc(s.coming, time.Time.Compare), v.cutoffs["t"]
		// A watermark goes by whole minutes, and a partition's last one passes only with two rows beyond it.
		sure, midnight := s.sure.Add(-22*time.Minute), streamsNow.Truncate(24*time.Hour)
		switch {
		case v.Why() != "":
			if seen["waits"]++; cmp.Or(bound, midnight).Before(sure) {
				t.Errorf("seed %d: every site is past %v, and %s waits: %s", seed, s.sure, filter, v.Why())
			}
		case bound.IsZero():
			if seen["is cut off"]++; cutoff.Before(sure) || cutoff.Before(midnight) || firstMissing.Before(cutoff) || len(v.Warnings) != 1 {
				t.Errorf("seed %d: %s reads up to %v, of rows that are sure until %v and lack %v; it warns %q", seed, filter, cutoff, s.sure, firstMissing, v.Warnings)
			}
		default:
			if seen["runs"]++; firstMissing.Before(bound) || !cutoff.IsZero() {
				t.Errorf("seed %d: %s runs up to %v, without the row of %v", seed, filter, cutoff, firstMissing)
			}
		}
	}
	if len(seen) < 3 {
		t.Errorf("the seeds gave only %v", seen)
	}
}

func TestALoadDoesNotMoveTheWatermarkPastOneThatIsUnderWay(t *testing.T) {
	s := &streams{layout: "day=2006-01-02", table: tabledb.Table{Name: "t", Columns: []piece.Column{{Name: "ts", Type: "TIMESTAMP"}}}}
	s.table.Watermark = tabledb.Watermark{Column: "ts", ByRows: true}
	noon, one := streamsNow.Add(-14*time.Hour), streamsNow.Add(-time.Hour)
	s.load("a", []time.Time{noon, noon})
	s.load("a", []time.Time{one, one})
	for partition, want := range map[string]time.Time{"day=2027-01-04": noon, "": noon, "day=2026-03-01": one} {
		s.table.Loading = []tabledb.Load{{ID: tabledb.LoadID("t", 1), Site: "a", Announces: true, Partitions: []tabledb.Partition{{Name: partition}}}}
		if got := tabledb.WatermarksOf(s.table).Sites[0].Time; !got.Equal(want) {
			t.Errorf("beside a load into %q the watermark is %v, and not %v", partition, got, want)
		}
	}
}

func TestALocalDateBesideTimesInUTCIsGivenItsLateness(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	whyYesterdayWaits := func(table tabledb.Table) string {
		spec := ledger.Spec{SQL: "FROM t WHERE day = '2027-01-03'", Now: streamsNow}
		v, err := Inspection{Pool: pool, Mesh: allServing{}, Spec: spec, Now: streamsNow}.Judge(t.Context(), []tabledb.Table{table})
		if err != nil {
			t.Fatal(err)
		}
		return v.Why()
	}
	s := &streams{table: tabledb.Table{Name: "t", Columns: []piece.Column{{Name: "ts", Type: "TIMESTAMP"}, {Name: "day", Type: "DATE"}}}}
	s.table.Watermark = tabledb.Watermark{Column: "ts", ByRows: true, Lateness: 15 * time.Minute}
	midnight := streamsNow.Truncate(24 * time.Hour).Add(-24 * time.Hour)
	for minute := -10; minute <= 20; minute += 5 {
		local := midnight.Add(time.Duration(minute) * time.Minute)
		s.load("a", slices.Repeat([]time.Time{local.Add(8 * time.Hour)}, 2))
		s.table.Loads[len(s.table.Loads)-1].Partitions[0].Name = local.Format("day=2006-01-02")
		if why := whyYesterdayWaits(s.table); (why != "") != (minute < 15) {
			t.Errorf("%d minutes after its own midnight, a job on the day before waits for %q", minute, why)
		}
		together := s.table // as a site that was dark publishes them
		together.Loads = slices.Clone(s.table.Loads)
		for i := range together.Loads {
			together.Loads[i].Since, together.Loads[i].Positions = 9, tabledb.Positions{First: piece.Position(i + 1), Last: piece.Position(i + 1)}
		}
		if minute < 15 && whyYesterdayWaits(together) == "" {
			t.Errorf("%d minutes after its own midnight, loads of one write release the day before", minute)
		}
	}
}

func TestASealOfAnEasternDateEndsAtItsOwnMidnight(t *testing.T) {
	s := &streams{table: tabledb.Table{Name: "t", Columns: []piece.Column{{Name: "ts", Type: "TIMESTAMP"}}}}
	s.table.Watermark = tabledb.Watermark{Column: "ts"}
	begins := time.Date(2027, 1, 2, 15, 0, 0, 0, time.UTC)
	s.load("a", []time.Time{begins, begins.Add(20 * time.Hour)})
	s.table.Loads[0].Partitions[0].Name = "day=2027-01-03"
	s.table.Seals = []tabledb.Seal{{Site: "a", Partition: "day=2027-01-03"}, {Site: "a", Partition: "day=2027-01-04"}, {Site: "a", Partition: "day=2027-01-06"}}
	if got, want := tabledb.WatermarksOf(s.table).Sites[0].Time, begins.Add(48*time.Hour); !got.Equal(want) {
		t.Errorf("the watermark is %v, and not %v", got, want)
	}
}
