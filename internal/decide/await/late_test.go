package await_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/kernel"
	"braid/internal/plan"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

// now is the night on which 4 January's logs arrive.
var now = time.Date(2027, 1, 5, 1, 30, 0, 0, time.UTC)

// days spells days of January 2027 as partitions. Day 0 is 31 December.
func days(layout string, from, to int) (partitions []string) {
	for day := from; day <= to; day++ {
		partitions = append(partitions, time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC).Format(layout))
	}
	return partitions
}

const (
	date   = "day=2006-01-02"
	number = "dt=20060102"
	fields = "year=2006/month=1/d=2"
	stamp  = "ts=2006-01-02 15:04:05"
)

func hours(day string, from, to int) (partitions []string) {
	for hour := from; hour <= to; hour++ {
		partitions = append(partitions, fmt.Sprintf("day=%s/hour=%02d", day, hour))
	}
	return partitions
}

func loaded(partitions ...[]string) await.Site {
	return await.Site{Loaded: slices.Concat(partitions...)}
}

func only(partitions ...string) []string { return partitions }

var columns = []piece.Column{
	{Name: "day", Type: "DATE"}, {Name: "hour", Type: "BIGINT"}, {Name: "dt", Type: "BIGINT"}, {Name: "ts", Type: "TIMESTAMP"}, {Name: "ym", Type: "VARCHAR"},
	{Name: "year", Type: "BIGINT"}, {Name: "month", Type: "BIGINT"}, {Name: "d", Type: "BIGINT"}, {Name: "region", Type: "VARCHAR"}, {Name: "kg", Type: "BIGINT"},
	{Name: "seen", Type: "TIMESTAMP WITH TIME ZONE"}, {Name: "cohort", Type: "DATE"}, {Name: "shipped", Type: "DATE"},
	{Name: "billed", Type: "DATE"}, {Name: "due", Type: "DATE"}, {Name: "made", Type: "DATE"},
}

// A story is two sites, a and c, and for each of some filters whom a job waits for.
type story struct {
	name  string
	a, c  await.Site
	waits map[string]string
}

var (
	punctual  = loaded(days(date, -40, 4))
	cLacks4   = "c: day=2027-01-04"
	bothLack3 = "a: day=2027-01-03; c: day=2027-01-03"
	// A filter with an upper bound needs today and tomorrow too.
	restOfMonth = "a: day=2027-01-05 day=2027-01-06; c: day=2027-01-04 day=2027-01-05 day=2027-01-06"
	cStopped    = "c: " + strings.Join(days(date, -19, 4), " ")
)

var stories = []story{
	{"c is a day late", punctual, loaded(days(date, -40, 3)), map[string]string{
		"true":                                cLacks4,
		"kg > 5":                              cLacks4,
		"day = '2027-01-04'":                  cLacks4,
		"day = current_date - 1":              cLacks4,
		"day IN ('2027-01-03', '2027-01-04')": cLacks4,
		"day BETWEEN '2027-01-01' AND '2027-01-04'": cLacks4,
		"day BETWEEN '2027-01-01' AND '2027-01-31'": restOfMonth,
		"day >= current_date - 7":                   cLacks4,
		"day <= '2027-01-04'":                       cLacks4,
		"day::VARCHAR = '2027-01-04'":               cLacks4,
		"day >= TIMESTAMP '2027-01-03 12:00:00'":    cLacks4,
		"strftime(day, '%Y-%m') = '2027-01'":        restOfMonth,
		"day = (SELECT max(day) FROM t)":            cLacks4,
		"day = '2027-01-02' OR kg > 5":              cLacks4,
		"day = '2027-01-03'":                        "",
		"day < '2027-01-04'":                        "",
		"day IN ('2027-01-04', '2072-01-04')":       cLacks4,
		"day = '2072-01-04'":                        "",
		"dayofweek(day) = 3":                        "",
		"dayofweek(day) = 1":                        cLacks4,
		"day = '2017-01-04'":                        "",
		"day = '2027-01-14'":                        "",
		"day > current_date":                        "",
		"day IN (SELECT day + 1 FROM t WHERE day = '2027-01-02') AND day < '2027-01-04'": "",
	}},
	{"c lacks yesterday, and all have begun today", loaded(days(date, -40, 5)), loaded(days(date, -40, 3), days(date, 5, 5)), map[string]string{
		"true": cLacks4, "day = (SELECT max(day) - 1 FROM t)": cLacks4, "day = current_date": "",
	}},
	{"c's older days were dropped", loaded(days(date, 4, 4)), await.Site{Empty: days(date, 3, 3)}, map[string]string{"true": cLacks4}},
	{"nobody has loaded yet", loaded(days(date, -40, 3)), loaded(days(date, -40, 3)), map[string]string{
		"day = '2027-01-04'":              "a: day=2027-01-04; " + cLacks4,
		"day = (SELECT current_date - 1)": "a: day=2027-01-04; " + cLacks4,
		"day = (WITH p AS (SELECT current_date AS today) SELECT today - 1 FROM p)": "a: day=2027-01-04; " + cLacks4,
		"day >= current_date - 1":                   "a: day=2027-01-04; " + cLacks4,
		"day BETWEEN '2027-01-01' AND '2027-01-04'": "a: day=2027-01-04; " + cLacks4,
		"day = current_date + 1":                    "a: day=2027-01-06; c: day=2027-01-06",
		"day >= '2027-01-01'":                       "",
		"true":                                      "",
	}},
	{"a skipped the day that c is late with", loaded(days(date, 1, 2), days(date, 4, 4)), loaded(days(date, 1, 2)), map[string]string{
		"day = '2027-01-03'": "a: day=2027-01-03; c: day=2027-01-03",
	}},
	{"c has nothing today", punctual, await.Site{Loaded: days(date, -40, 3), Sealed: only("day=2027-01-04", "day=2027-01-05")}, map[string]string{
		"true": "", "day = '2027-01-04'": "", "day = '2027-01-05'": "a: day=2027-01-05",
	}},
	{"c has had nothing for weeks, and said so", punctual, await.Site{Loaded: days(date, -40, -30), Sealed: days(date, -29, 3)}, map[string]string{"true": cLacks4}},
	{"c's history begins later", punctual, loaded(days(date, 2, 4)), map[string]string{
		"day >= '2026-12-01'": "", "day = '2027-01-01'": "",
	}},
	{"c began later, and mistyped a year", punctual, loaded(only("day=2026-01-03"), days(date, 2, 4)), map[string]string{
		"day >= '2020-01-01'": "",
	}},
	{"c has a gap", punctual, loaded(days(date, -40, -21), days(date, -19, 4)), map[string]string{
		"day = '2026-12-11'": "c: day=2026-12-11", "day >= '2026-12-01'": "c: day=2026-12-11", "day >= '2026-12-12'": "", "true": "c: day=2026-12-11",
	}},
	{"c is back after two weeks", punctual, loaded(days(date, -40, -11), days(date, 4, 4)), map[string]string{"day = '2027-01-03'": "c: day=2027-01-03"}},
	{"c stopped weeks ago", punctual, loaded(days(date, -40, -20)), map[string]string{
		"true": cStopped, "day = '2027-01-04'": cLacks4, "day >= '2026-12-01'": cStopped,
	}},
	{"c stopped weeks ago, after a mistyped year", punctual, loaded(days(date, -40, -20), only("day=2072-01-04")), map[string]string{"true": cStopped}},
	{"c is retired", punctual, await.Site{Loaded: days(date, -40, 3), Excused: true}, map[string]string{"true": ""}},
	{"c is declared and has never loaded", punctual, await.Site{Declared: true}, map[string]string{"day >= '2027-01-01'": cLacks4}},
	{"a mistyped years, and c is late", loaded(punctual.Loaded, only("day=2072-01-04", "day=2017-01-04", "day=NULL")), loaded(days(date, -40, 3)), map[string]string{
		"true": cLacks4, "day >= '2000-01-01'": cLacks4, "day = '2072-01-04'": "", "day < '2020-01-01'": "",
	}},
	{"a is already in tomorrow", loaded(days(date, 1, 6)), loaded(days(date, 1, 5)), map[string]string{
		"true": "", "day >= '2027-01-01'": "", "day = '2027-01-06'": "c: day=2027-01-06",
	}},
	{"the data is years old", loaded(only("day=2020-03-01", "day=2020-03-02")), loaded(only("day=2020-03-01")), map[string]string{
		"true": "c: day=2020-03-02", "year(day) = 2020": "c: day=2020-03-02", "day = current_date": "a: day=2027-01-05; c: day=2027-01-05",
	}},
	{"the data is years old, and a mistyped a later year", loaded(only("day=2020-03-01", "day=2020-03-02", "day=2022-03-02")), loaded(only("day=2020-03-01")), map[string]string{
		"true": "c: day=2020-03-02 day=2022-03-02", "day >= '2020-03-01'": "c: day=2020-03-02 day=2022-03-02", "day = '2022-03-02'": "c: day=2022-03-02",
		"day = '2020-03-03'": "a: day=2020-03-03; c: day=2020-03-03",
	}},
	{"the clock is years behind", loaded(only("day=2040-03-01", "day=2040-03-02")), loaded(only("day=2040-03-01")), map[string]string{
		"true": "c: day=2040-03-02", "day = '2040-03-02'": "c: day=2040-03-02",
	}},
	{"regions differ", loaded(days(date+"/region=eu", 1, 4)), loaded(days(date+"/region=asia", 1, 4)), map[string]string{"true": "", "region = 'eu'": ""}},
	{"regions differ, and c is late", loaded(days("region=eu/"+date, 1, 4)), loaded(days("region=asia/"+date, 1, 3)), map[string]string{
		"true": cLacks4, "region = 'asia'": cLacks4, "region = 'eu' AND day = '2027-01-04'": "",
	}},
	{"c has one of its two regions", punctual, loaded(days(date+"/region=eu", 1, 4), days(date+"/region=us", 1, 3), days(date+"/region=rare", 3, 3)), map[string]string{
		"day = '2027-01-04' AND region = 'us'": cLacks4, "region = 'us'": cLacks4, "day = '2027-01-04'": cLacks4, "day = '2027-01-04' AND region = 'rare'": "",
	}},
	{"c skipped a region on one day", punctual, loaded(days(date+"/region=eu", 0, 4), days(date+"/region=us", 0, 2), days(date+"/region=us", 4, 4)), map[string]string{
		"day = '2027-01-03' AND region = 'us'": "c: day=2027-01-03",
	}},
	{"every site skipped a day", loaded(days(date, 1, 2), days(date, 4, 4)), loaded(days(date, 1, 2), days(date, 4, 4)), map[string]string{
		"day = '2027-01-03'": bothLack3, "day BETWEEN '2027-01-01' AND '2027-01-04'": bothLack3, "day >= '2027-01-01'": bothLack3,
	}},
	{"c is dark", punctual, await.Site{Loaded: days(date, 1, 4), Dark: true}, map[string]string{"day = '2027-01-04'": cLacks4, "day = '2027-01-03'": ""}},
	{"c is dark, and had sealed", punctual, await.Site{Loaded: days(date, 1, 4), Sealed: days(date, 4, 4), Dark: true}, map[string]string{"true": ""}},
	{"dates as numbers", loaded(days(number, -5, 4)), loaded(days(number, -5, 3)), map[string]string{
		"true": "c: dt=20270104", "dt = 20270104": "c: dt=20270104", "dt = 20270103": "", "dt = 20270105": "a: dt=20270105; c: dt=20270105",
	}},
	{"dates as fields", loaded(days(fields, -5, 1)), loaded(days(fields, -5, 0)), map[string]string{
		"year = 2027 AND month = 1 AND d = 1": "c: year=2027/month=1/d=1", "year = 2027": "c: year=2027/month=1/d=1", "year = 2026": "",
		"make_date(year, month, d) = '2027-01-02'": "a: year=2027/month=1/d=2; c: year=2027/month=1/d=2",
	}},
	{"dates as timestamps", loaded(days(stamp, 1, 4)), loaded(days(stamp, 1, 3)), map[string]string{
		"ts = '2027-01-04'": "c: ts=2027-01-04 00:00:00", "ts::DATE = '2027-01-04'": "c: ts=2027-01-04 00:00:00", "ts < '2027-01-04'": "",
	}},
	{"each site stamps its own export", loaded(only("ts=2027-01-03 01:02:03", "ts=2027-01-04 01:07:00")), loaded(only("ts=2027-01-03 04:11:19")), map[string]string{
		"ts::DATE = '2027-01-03'": "", "true": "c: ts=2027-01-04 01:07:00",
	}},
	{"c stopped in the middle of a day", loaded(hours("2027-01-04", 0, 3)), loaded(hours("2027-01-04", 0, 1)), map[string]string{
		"day = '2027-01-04'": "c: day=2027-01-04/hour=02 day=2027-01-04/hour=03", "day = '2027-01-04' AND hour < 2": "", "true": "c: day=2027-01-04/hour=02 day=2027-01-04/hour=03",
		"hour = 1": "", "hour = 3": "c: day=2027-01-04/hour=03",
		"day = '2027-01-04' AND hour = 4": "a: day=2027-01-04/hour=04; c: day=2027-01-04/hour=04",
	}},
	{"every site has only the morning", loaded(hours("2027-01-03", 9, 14), hours("2027-01-04", 9, 12)), loaded(hours("2027-01-03", 9, 14), hours("2027-01-04", 9, 12)), map[string]string{
		"day = '2027-01-04'": "a: day=2027-01-04/hour=13 day=2027-01-04/hour=14; c: day=2027-01-04/hour=13 day=2027-01-04/hour=14", "day = '2027-01-03'": "", "true": "",
	}},
	{"each site exports at its own hour, and c is late", loaded(hours("2027-01-02", 1, 1), hours("2027-01-03", 1, 1), hours("2027-01-04", 1, 1)), loaded(hours("2027-01-02", 9, 9), hours("2027-01-03", 9, 9)), map[string]string{
		"day = '2027-01-03'": "", "day = '2027-01-02'": "", "true": "c: day=2027-01-04/hour=01",
	}},
	{"a day's seal covers its hours", loaded(hours("2027-01-04", 0, 3)), await.Site{Loaded: hours("2027-01-04", 0, 1), Sealed: only("day=2027-01-04")}, map[string]string{
		"day = '2027-01-04'": "",
	}},
	{"months", loaded(only("ym=2026-10", "ym=2026-11", "ym=2026-12")), loaded(only("ym=2026-10", "ym=2026-11")), map[string]string{
		"true": "c: ym=2026-12", "ym = '2026-11'": "", "ym = '2027-01'": "a: ym=2027-01; c: ym=2027-01",
	}},
	{"weeks", loaded(only("day=2026-12-14", "day=2026-12-21", "day=2026-12-28")), loaded(only("day=2026-12-14", "day=2026-12-21")), map[string]string{
		"day BETWEEN '2026-12-01' AND '2026-12-31'": "c: day=2026-12-28",
	}},
}

// These stories give, for each filter, the warnings in place of the waits.
var doubtful = []story{
	{"all is there", punctual, punctual, map[string]string{"true": "", "day = '2027-01-04'": "", "day >= '2026-01-01'": ""}},
	{"c is late, which is no doubt", punctual, loaded(days(date, -40, 3)), map[string]string{"true": ""}},
	{"c's history begins later", punctual, loaded(days(date, 2, 4)), map[string]string{"day >= '2026-12-01'": ""}},
	{"nobody has loaded yet", loaded(days(date, -40, 3)), loaded(days(date, -40, 3)), map[string]string{
		"day = (SELECT max(day) + 1 FROM t)": "no site has loaded day=2027-01-04 yet", "day >= current_date - 7": "no site has loaded day=2027-01-04 yet",
		"day = '2027-01-04'": "", "day < '2027-01-04'": "",
	}},
	{"c has one of its first day's two regions", punctual, loaded(days(date+"/region=eu", 3, 4), days(date+"/region=us", 3, 3)), map[string]string{
		"day = '2027-01-04'": "site c usually has region=us, but not in day=2027-01-04", "day = '2027-01-04' AND region = 'eu'": "", "day = '2027-01-03'": "",
	}},
}

// judge tries real filters, since what a filter names is half of the decision.
func judge(t *testing.T, stories []story, verdict func(await.Judgement) []string) {
	judgeIn(t, "", stories, verdict)
}

func judgeIn(t *testing.T, zone string, stories []story, verdict func(await.Judgement) []string) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	for _, s := range stories {
		for filter, want := range s.waits {
			if got := strings.Join(verdict(trial{a: s.a, c: s.c, zone: zone}.judge(t, pool, filter)), "; "); got != want {
				t.Errorf("%s, WHERE %s: got %q, want %q", s.name, filter, got, want)
			}
		}
	}
}

// A trial is a table at two sites, as a job finds it.
type trial struct {
	a, c           await.Site
	zone, declared string
	// later is added to the job's clock.
	later time.Duration
	// expired is the newest partition that retention has passed.
	expired string
}

func (tr trial) dates(t *testing.T) await.Dates {
	tr.a.Name, tr.c.Name = "a", "c"
	dates, dated := await.NewDates([]await.Site{tr.a, tr.c}, now.Add(tr.later), tr.declared)
	if !dated {
		t.Fatalf("a table of %q is not taken for dated", tr.a.Loaded)
	}
	return dates
}

func (tr trial) hasExpired(partition string) bool { return partition <= tr.expired }

func (tr trial) judge(t *testing.T, pool *kernel.Pool, filter string) await.Judgement {
	query := plan.Query{SQL: filter, Now: now.Add(tr.later), TimeZone: tr.zone, Tables: []plan.Table{{Name: "t", Columns: columns}}}
	if !strings.HasPrefix(filter, "SELECT") && !strings.HasPrefix(filter, "WITH") {
		query.SQL = "SELECT count(*) FROM t WHERE " + filter
	}
	dates := tr.dates(t)
	candidates, beyond := dates.Candidates()
	answers, err := plan.Partitions(t.Context(), pool, query, []plan.PartitionQuestion{
		{Table: "t", Partitions: candidates}, {Table: "t", Partitions: candidates, Asked: true, Beyond: beyond},
	})
	if err != nil {
		t.Fatal(err)
	}
	return dates.Judge(await.Filters{Read: answers[0], Asked: answers[1], Until: query.Now.Add(6 * time.Hour)}, tr.hasExpired)
}

func TestLate(t *testing.T) { judge(t, stories, waits) }

func doubts(found await.Judgement) []string { return found.Doubts }

func waits(found await.Judgement) (waits []string) {
	late := found.LateLabels
	maps.Copy(late, found.Unreached)
	maps.Copy(late, found.Late)
	for _, site := range slices.Sorted(maps.Keys(late)) {
		waits = append(waits, fmt.Sprintf("%s: %s", site, strings.Join(late[site], " ")))
	}
	return waits
}

func TestDoubts(t *testing.T) { judge(t, doubtful, doubts) }

func TestATableWithoutDatesHasNoCalendar(t *testing.T) {
	for _, partitions := range [][]string{nil, {""}, {"day=1", "day=2"}, {"region=eu"}, {"id=20110304", "id=20119999", "id=7"}} {
		if _, dated := await.NewCalendar([]await.Site{{Name: "a", Loaded: partitions}}, now); dated {
			t.Errorf("%q is taken for dated", partitions)
		}
	}
}

// BenchmarkNinetiethNight judges seven sites' hourly partitions of ninety days.
func BenchmarkNinetiethNight(b *testing.B) {
	var sites []await.Site
	for i := range 7 {
		site := await.Site{Name: piece.Site(rune('a' + i))}
		for _, day := range days(time.DateOnly, -85, 4) {
			site.Loaded = append(site.Loaded, hours(day, 0, 23)...)
		}
		sites = append(sites, site)
	}
	for b.Loop() {
		calendar, _ := await.NewCalendar(sites, now)
		calendar.Late(await.Filters{Asked: [][]string{calendar.Candidates()[1:]}})
	}
}

func TestADeclaredSiteOwesItsFirstNightBeforeThatHasBegunInUTC(t *testing.T) {
	judge(t, []story{{"a is already in tomorrow", loaded(days(date, 5, 6)), await.Site{Declared: true}, map[string]string{
		"day = '2027-01-06'": "c: day=2027-01-06", "day >= '2027-01-06'": "c: day=2027-01-06", "day >= '2027-01-05'": "c: day=2027-01-05",
	}}}, waits)
}

func TestADateThatNoSiteIsLeftToLoadIsDoubted(t *testing.T) {
	const lacks4 = "no site has loaded day=2027-01-04 yet"
	retired := await.Site{Loaded: days(date+"/region=us", -40, 3), Excused: true}
	judge(t, []story{
		{"the only site is retired", await.Site{}, retired, map[string]string{
			"day = '2027-01-04'": lacks4, "day >= '2027-01-04'": lacks4, "true": lacks4, "day = '2027-01-03'": "",
		}},
		{"the only site of a region is retired", loaded(days(date+"/region=eu", -40, 3)), retired, map[string]string{
			"day = '2027-01-04' AND region = 'us'": lacks4, "day = '2027-01-04'": "",
		}},
	}, doubts)
}
