package driver

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A zonedWorld is the model of waiting: two tables whose sites name their folders by their own clocks, and a job in a third zone.
// It judges a verdict by running the job's filter on the rows, and knows nothing of how braid finds a bound.
type zonedWorld struct {
	*rand.Rand
	now     time.Time
	jobZone *time.Location
	typ     string
	// rowZone is the clock of a column without a zone.
	rowZone *time.Location
	// folders has the clock by which each site names its partitions.
	folders []*time.Location
	layout  string
	tables  []tabledb.Table
	// withheld has, for each table, the rows that have not been delivered. Every site has delivered all that was made before sure.
	withheld [][]zonedRow
	sure     time.Time
}

// A zonedRow has the instant at which it was made, the value of its column, and its folder's date.
type zonedRow struct {
	made, ts time.Time
	day      string
}

var modelZones = []string{"UTC", "UTC", "Asia/Tokyo", "Asia/Kolkata", "Europe/Berlin", "America/Los_Angeles", "America/St_Johns", "Pacific/Auckland"}

func (w *zonedWorld) zone() *time.Location {
	zone, err := time.LoadLocation(oneOf(w.Rand, modelZones...))
	if err != nil {
		panic(err)
	}
	return zone
}

// shown writes what a zone's clocks show as a time in UTC.
func shown(at time.Time, zone *time.Location) time.Time {
	_, seconds := at.In(zone).Zone()
	return at.Add(time.Duration(seconds) * time.Second).UTC()
}

func randomZonedWorld(seed uint64) *zonedWorld {
	w := &zonedWorld{Rand: rand.New(rand.NewPCG(seed, 2)), rowZone: time.UTC}
	w.now = streamsNow.Add(time.Duration(w.IntN(24*60)) * time.Minute)
	w.jobZone, w.sure = w.zone(), w.now
	w.typ = oneOf(w.Rand, "TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS")
	if w.typ == "TIMESTAMP" && w.IntN(2) == 0 {
		w.rowZone = w.jobZone
	}
	w.layout = oneOf(w.Rand, "day=2006-01-02", "day=2006-01-02", "day=2006-01-02/hour=15")
	w.folders = []*time.Location{w.jobZone, w.zone()}
	isSound := w.IntN(3) == 0
	for _, name := range []string{"t", "u"} {
		table := tabledb.Table{Name: name, Through: map[piece.Site]time.Time{}, Columns: []piece.Column{
			{Name: "ts", Type: w.typ}, {Name: "day", Type: "DATE"}, {Name: "hour", Type: "BIGINT"},
		}}
		table.Watermark = tabledb.Watermark{Column: "ts", ByRows: w.IntN(2) == 0, Lateness: 15 * time.Minute}
		w.tables, w.withheld = append(w.tables, table), append(w.withheld, nil)
		for i, site := range []piece.Site{"a", "b"} {
			until := w.now
			if !isSound && w.IntN(2) == 0 {
				until = until.Add(-time.Duration(w.IntN(30*60)) * time.Minute)
			}
			w.deliver(site, w.folders[i], until)
		}
	}
	return w
}

// deliver has a site load the newest table's rows up to some time, in hourly batches.
func (w *zonedWorld) deliver(site piece.Site, folders *time.Location, until time.Time) {
	const pace = 5 * time.Minute
	n := len(w.tables) - 1
	table, batch := &w.tables[n], map[string][]time.Time{}
	for made := streamsNow.Add(-5 * 24 * time.Hour); made.Before(w.now.Add(72 * time.Hour)); made = made.Add(pace) {
		ts, name := shown(made, w.rowZone), made.In(folders).Format(w.layout)
		if !made.Before(until) {
			w.withheld[n] = append(w.withheld[n], zonedRow{made, ts, made.In(folders).Format(time.DateOnly)})
			continue
		}
		batch[name] = append(batch[name], ts)
		if next := made.Add(pace); next.Minute() == 0 || !next.Add(2*pace).Before(until) {
			w.load(table, site, batch, next)
			clear(batch)
		}
	}
	if !table.Watermark.ByRows {
		table.Through[site] = shown(until, w.rowZone)
	}
	w.sure = slices.MinFunc([]time.Time{w.sure, until}, time.Time.Compare)
}

func (w *zonedWorld) load(table *tabledb.Table, site piece.Site, batch map[string][]time.Time, arrived time.Time) {
	load, spelling := tabledb.Load{Site: site, Since: int64(len(table.Loads) + 1), Committed: arrived}, time.DateTime+"-07"
	if w.typ == "TIMESTAMP" {
		spelling = time.DateTime
	}
	var splits []piece.Split
	for _, name := range slices.Sorted(maps.Keys(batch)) {
		rows := batch[name]
		bounds := piece.Stats{Column: "ts", Min: rows[0].Format(spelling), Max: rows[len(rows)-1].Format(spelling)}
		splits = append(splits, piece.Split{Partition: name, Rows: int64(len(rows)), Stats: []piece.Stats{bounds}})
		load.Splits.Rows += int64(len(rows))
	}
	load.ID, load.Partitions = piece.Owner(fmt.Sprint(load.Since)), tabledb.PartitionsOf(nil, splits)
	load.Stats = splitlist.Merge(table.Columns, splits)
	table.Loads = append(table.Loads, load)
}

// asSeen is a row's time as the job's SQL shows it.
func (w *zonedWorld) asSeen(row zonedRow) time.Time {
	if w.typ == "TIMESTAMP" {
		return row.ts
	}
	return shown(row.made, w.jobZone)
}

// A zonedQuery has SQL, and says which rows it reads.
type zonedQuery struct {
	sql string
	// bounded says which rows its reading with an upper bound passes, if it has one.
	bounded func(zonedRow) bool
	// isOpen says that it has a reading without a bound, and mayBeOpen that braid may take it to have one.
	isOpen, mayBeOpen bool
}

func (w *zonedWorld) query() zonedQuery {
	at := shown(w.now, w.jobZone).Add(-time.Duration(w.IntN(40*60)) * time.Minute)
	text, date, eve := at.Format(time.DateTime), at.Format(time.DateOnly), at.AddDate(0, 0, -1).Format(time.DateOnly)
	before := func(row zonedRow) bool { return w.asSeen(row).Before(at) }
	onDate := func(row zonedRow) bool { return w.asSeen(row).Format(time.DateOnly) == date }
	ts, bound := "ts::TIMESTAMPTZ", "'"+text+"'::TIMESTAMPTZ" // braid refuses to compare nanoseconds with a time without a zone
	if w.typ == "TIMESTAMP" {
		ts, bound = "ts", "'"+text+"'::TIMESTAMP"
	}
	q := oneOf(w.Rand,
		zonedQuery{sql: "FROM t WHERE {ts} < {bound}", bounded: before},
		zonedQuery{sql: "FROM t WHERE {bound} - {ts} > INTERVAL 0 DAY", bounded: before},
		zonedQuery{sql: "FROM t WHERE {ts}::DATE = {date}", bounded: onDate},
		zonedQuery{sql: "FROM t WHERE {ts}::VARCHAR LIKE '" + text[:13] + "%'", mayBeOpen: true, bounded: func(row zonedRow) bool {
			return w.asSeen(row).Truncate(time.Hour).Equal(at.Truncate(time.Hour))
		}},
		zonedQuery{sql: "FROM t WHERE day = {date}", bounded: func(row zonedRow) bool { return row.day == date }},
		zonedQuery{sql: "FROM t WHERE day = {date} AND {ts} < {bound}", bounded: func(row zonedRow) bool { return row.day == date && before(row) }},
		zonedQuery{sql: "FROM t WHERE day = '" + eve + "' OR day = {date} AND {ts} < {bound}", bounded: func(row zonedRow) bool {
			return row.day == eve || row.day == date && before(row)
		}},
		zonedQuery{sql: "FROM t", isOpen: true},
		zonedQuery{sql: "FROM t UNION ALL FROM u", isOpen: true},
		zonedQuery{sql: "WITH p AS (SELECT {bound} AS e) SELECT count(*), (SELECT count(*) FROM t) FROM t, p WHERE {ts} < e", bounded: before, isOpen: true},
	)
	q.sql = strings.NewReplacer("{ts}", ts, "{bound}", bound, "{date}", "'"+date+"'").Replace(q.sql)
	return q
}

// fault says how a verdict that lets the job run is wrong, if it is.
func (w *zonedWorld) fault(q zonedQuery, tables []tabledb.Table, v MissingInput) string {
	cutoff, today := v.cutoffs["t"], shown(w.now, w.jobZone).Truncate(24*time.Hour)
	if isCut := !cutoff.IsZero(); isCut != q.isOpen && !q.mayBeOpen {
		return fmt.Sprintf("its cutoff is %v", cutoff)
	}
	for i, table := range tables {
		if own := v.cutoffs[table.Name]; !own.Equal(cutoff) {
			return fmt.Sprintf("its tables end at %v and at %v", cutoff, own)
		}
		for _, row := range w.withheld[i] {
			// A day that is over may not be cut short. Times in UTC without a zone have a day of their own.
			isDue := w.asSeen(row).Before(today) && (w.typ != "TIMESTAMP" || w.rowZone == w.jobZone)
			if q.bounded != nil && q.bounded(row) || q.isOpen && (isDue || row.ts.Before(cutoff)) {
				return fmt.Sprintf("it runs without %+v", row)
			}
		}
	}
	loading := tables[0]
	loading.Grants = []tabledb.Grant{{Site: "a"}}
	text := tabledb.CutoffAt(loading, cutoff).Before
	if strings.HasSuffix(text, "+00") == (w.typ == "TIMESTAMP") {
		return fmt.Sprintf("its cutoff is written as %s", text)
	}
	return ""
}

// mayWait reports whether the job reads a row that was made after every site was sure, or shortly before.
func (w *zonedWorld) mayWait(q zonedQuery) bool {
	const slack = 45 * time.Minute // the lateness, two rows, and a quarter hour by which an offset may be unknown
	today := shown(w.now, w.jobZone).Truncate(24 * time.Hour)
	midnights := []*time.Location{w.jobZone}
	if w.typ == "TIMESTAMP" { // such a column has a midnight of its own
		midnights = append(midnights, w.rowZone)
	}
	for _, zone := range midnights {
		if (q.isOpen || q.mayBeOpen) && shown(w.sure, zone).Before(today.Add(slack)) && (zone == w.jobZone || !shown(w.now, zone).Before(today)) {
			return true
		}
	}
	for _, folders := range w.folders {
		for made := w.sure.Add(-slack); q.bounded != nil && made.Before(w.now.Add(48*time.Hour)); made = made.Add(time.Minute) {
			if q.bounded(zonedRow{made, shown(made, w.rowZone), made.In(folders).Format(time.DateOnly)}) {
				return true
			}
		}
	}
	return false
}

func TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	seen, seeds := map[bool]int{}, uint64(300)
	if testing.Short() {
		seeds = 30
	}
	for seed := range seeds {
		w := randomZonedWorld(seed)
		q := w.query()
		tables := w.tables[:1+strings.Count(q.sql, "FROM u")]
		spec := ledger.Spec{SQL: q.sql, Now: w.now, TimeZone: w.jobZone.String()}
		v, err := Inspection{Pool: pool, Mesh: allServing{}, Spec: spec, Now: w.now}.Judge(t.Context(), tables)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		job := fmt.Sprintf("seed %d: at %v in %s, on %s by %s, %s", seed, w.now, w.jobZone, w.typ, w.rowZone, q.sql)
		waits := v.Why() != ""
		if seen[waits]++; waits && !w.mayWait(q) {
			t.Errorf("%s: every site is past %v, and %s", job, w.sure, v.Why())
		} else if fault := w.fault(q, tables, v); !waits && fault != "" {
			t.Errorf("%s: %s", job, fault)
		}
	}
	if seen[true] < int(seeds)/5 || seen[false] < int(seeds)/5 {
		t.Errorf("%d jobs waited, and %d ran", seen[true], seen[false])
	}
}
