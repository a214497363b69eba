package await_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/decide/await"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

// nightsOf has a site load some nights of January, each at 01:00 on the next day, with the partitions that a function spells.
func nightsOf(first int, skipped []int, partitions func(night int) []string) (site await.Site) {
	for night := first; night <= 4; night++ {
		if slices.Contains(skipped, night) {
			continue
		}
		for _, partition := range partitions(night) {
			site.Loaded, site.Arrived = append(site.Loaded, partition), append(site.Arrived, time.Date(2027, 1, night+1, 1, 0, 0, 0, time.UTC))
		}
	}
	return site
}

func dayOf(day int) string { return days(time.DateOnly, day, day)[0] }

// pairs spells a night's partitions. The layout takes the night, and another date from so many days after it to so many.
func pairs(layout string, from, to int) func(int) []string {
	return func(night int) (partitions []string) {
		for other := night + from; other <= night+to; other++ {
			partitions = append(partitions, fmt.Sprintf(layout, dayOf(night), dayOf(other)))
		}
		return partitions
	}
}

const dueMade = "due=%[2]s/made=%[1]s"

// unfiltered is what a job without a filter waits for.
func (tr trial) unfiltered(t *testing.T) string {
	dates := tr.dates(t)
	all, _ := dates.Candidates()
	return strings.Join(waits(dates.Judge(await.Filters{Read: [][]string{all}, Asked: [][]string{all}}, tr.hasExpired)), "; ")
}

// However far the nights reach, and whenever they were loaded, a site that lacks one holds the job (M262, M291, M393, M506, M546, M547).
func TestAnotherDateNeverHidesAMissingNight(t *testing.T) {
	tier.Slow(t)
	reaches := map[string]func(night int) (from, to int){
		"its own day":           func(int) (int, int) { return 0, 0 },
		"the next day too":      func(int) (int, int) { return 0, 1 },
		"two days ahead":        func(int) (int, int) { return 0, 2 },
		"a week ahead":          func(int) (int, int) { return 0, 7 },
		"the last two days":     func(int) (int, int) { return -1, 0 },
		"the last three days":   func(int) (int, int) { return -2, 0 },
		"unevenly far ahead":    func(night int) (int, int) { return 0, 1 + night&1 },
		"unevenly near":         func(night int) (int, int) { return -2, -(night & 1) },
		"one night falls short": func(night int) (int, int) { return -2, min(0, (night-1)*(night-1)-1) },
	}
	arrivals := map[string]func(i int, usual time.Time) time.Time{
		"nightly":     func(_ int, usual time.Time) time.Time { return usual },
		"attached":    func(int, time.Time) time.Time { return time.Time{} },
		"all at once": func(int, time.Time) time.Time { return now },
		"after a backfill": func(_ int, usual time.Time) time.Time {
			return slices.MaxFunc([]time.Time{usual, now.AddDate(0, 0, -3)}, time.Time.Compare)
		},
		"across midnight": func(i int, usual time.Time) time.Time { return usual.Add(time.Duration(i%2*10-65) * time.Minute) },
	}
	for _, layout := range []string{dueMade, "made=%[1]s/due=%[2]s", "made=%[1]s/day=%[2]s"} {
		for shape, reach := range reaches {
			for schedule, arrival := range arrivals {
				site := func(skipped ...int) await.Site {
					site := nightsOf(-30, skipped, func(night int) []string { from, to := reach(night); return pairs(layout, from, to)(night) })
					for i, usual := range site.Arrived {
						site.Arrived[i] = arrival(i, usual)
					}
					return site
				}
				for skipped, want := range map[int]string{-20: "c: made=2026-12-11", 3: "c: made=2027-01-03", 4: "c: made=2027-01-04", 99: ""} {
					tr := trial{a: site(), c: site(skipped), later: 15 * time.Hour}
					undeclared := tr.unfiltered(t)
					tr.declared = "MADE"
					if got := tr.unfiltered(t); got != want || (undeclared == "") != (want == "") {
						t.Errorf("%s, %s, %s: the job waits for %q, and before the declaration for %q; want %q", layout, shape, schedule, got, undeclared, want)
					}
				}
			}
		}
	}
}

func TestANightIsAwaitedInANewOrSparseTable(t *testing.T) {
	for name, nights := range map[string][]int{"new": {3, 4}, "weekdays": {-3, -2, -1, 0, 1, 4}, "Mondays": {-10, -3, 4}, "a week old": {-2, -1}} {
		var sites [2]await.Site
		for i := range sites {
			for _, night := range nights[:len(nights)-i] {
				sites[i].Loaded = append(sites[i].Loaded, pairs("made=%s/due=%s", 0, 7)(night)...)
			}
		}
		if got, want := (trial{a: sites[0], c: sites[1]}).unfiltered(t), "c: made="+dayOf(nights[len(nights)-1]); got != want {
			t.Errorf("%s: the job waits for %q, want %q", name, got, want)
		}
	}
}

// A date that is nearer the present is not the nights' for that reason.
func TestLastYearsNightsAreAwaitedBesideADateOfExpiry(t *testing.T) {
	for _, layout := range []string{dueMade, "made=%[1]s/due=%[2]s"} {
		lastYear := func(night int) []string { return pairs(layout, 364, 365)(night - 365) }
		if got := (trial{a: nightsOf(-5, nil, lastYear), c: nightsOf(-5, []int{2}, lastYear)}).unfiltered(t); got != "c: made=2026-01-02" {
			t.Errorf("%s: the job waits for %q", layout, got)
		}
	}
}

// Each of these tables is complete, but has the partitions of one that lacks a night (M135, M594).
func TestASiteOwesBothDatesUntilOneIsDeclared(t *testing.T) {
	lacking := func(value string, partitions func(int) []string) await.Site {
		return nightsOf(-30, nil, func(night int) []string {
			return slices.DeleteFunc(partitions(night), func(p string) bool { return strings.Contains(p, value) })
		})
	}
	cohorts, forecasts := pairs("day=%s/cohort=%s", -4, 0), pairs("day=%s/shipped=%s", 0, 1)
	pastDeliveries := func(night int) []string {
		if (night+1)%3 == 0 {
			return pairs("ordered=%s/delivered=%s", 2, min(4, 4-night))(night)
		}
		return pairs("ordered=%s/delivered=%s", 0, min(3, 4-night))(night)
	}
	oldCohorts := func(cohorts ...string) await.Site {
		return nightsOf(3, nil, func(night int) (partitions []string) {
			for _, cohort := range cohorts {
				partitions = append(partitions, "cohort="+cohort+"/shipped="+dayOf(night))
			}
			return partitions
		})
	}
	for until, tr := range map[string]trial{
		"c: cohort=2026-12-11":    {a: lacking("none", cohorts), c: lacking("cohort=2026-12-11", cohorts), declared: "day"},
		"c: cohort=2027-01-02":    {a: lacking("none", cohorts), c: lacking("cohort=2027-01-02", cohorts), declared: "day"},
		"c: shipped=2026-12-11":   {a: lacking("none", forecasts), c: lacking("shipped=2026-12-11", forecasts), declared: "day"},
		"c: delivered=2026-12-23": {a: lacking("none", pastDeliveries), c: lacking("delivered=2026-12-23", pastDeliveries), declared: "ordered"},
		"c: cohort=2019-04-01":    {a: oldCohorts("2019-03-01", "2019-04-01"), c: oldCohorts("2019-03-01"), declared: "shipped"},
	} {
		if got, open := tr.unfiltered(t), tr.dates(t).Undeclared(); got != "" || open != nil {
			t.Errorf("with --date %s the job waits for %q, and a choice of %q is asked for", tr.declared, got, open)
		}
		for _, tr.declared = range []string{"", "mistyped"} {
			if got, open := tr.unfiltered(t), tr.dates(t).Undeclared(); got != until || len(open) != 2 {
				t.Errorf("the job waits for %q, want %q, and a choice of %q is asked for", got, until, open)
			}
		}
	}
}

func TestANumberForEachSiteIsNoDate(t *testing.T) {
	tr := trial{a: loaded(days("depot=20190310/"+date, 1, 4)), c: loaded(days("depot=20190411/"+date, 1, 4))}
	if got, open := tr.unfiltered(t), tr.dates(t).Undeclared(); got != "" || open != nil {
		t.Errorf("the job waits for %q, and a choice of %q is asked for", got, open)
	}
}

// Retention goes by due, so the site that looks farther ahead keeps older nights (M316).
func TestANightWhoseRowsHaveExpiredIsNotTakenForSkipped(t *testing.T) {
	const oldestKept = -30
	site := func(ahead int, skipped ...int) await.Site {
		site := nightsOf(oldestKept-ahead, skipped, func(night int) []string { return pairs(dueMade, max(0, oldestKept-night), ahead)(night) })
		site.Empty = only("due=2026-10-01/made=2026-10-01") // the first that it has lost
		return site
	}
	for skipped, want := range map[int]string{0: "c: made=2026-12-31", -25: "c: made=2026-12-06", 99: ""} {
		for _, declared := range []string{"", "made"} {
			if got := (trial{a: site(7), c: site(3, skipped), declared: declared, expired: "due=" + dayOf(oldestKept-1)}).unfiltered(t); got != want {
				t.Errorf("with --date %q the job waits for %q, want %q", declared, got, want)
			}
		}
	}
}

func (tr trial) expect(t *testing.T, wants map[string]string) {
	t.Helper()
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	for filter, want := range wants {
		if got := strings.Join(waits(tr.judge(t, pool, filter)), "; "); got != want {
			t.Errorf("with --date %q, WHERE %s: got %q, want %q", tr.declared, filter, got, want)
		}
	}
}

func TestTheOtherDateCountsOnlyWhereAFilterBoundsIt(t *testing.T) {
	a, c := nightsOf(1, nil, pairs(dueMade, 0, 3)), nightsOf(1, nil, pairs(dueMade, 0, 1))
	trial{a: a, c: c, declared: "made"}.expect(t, map[string]string{
		"true": "", "made = '2027-01-04'": "", "due = '2027-01-05'": "", "due = '2027-01-06'": "c: due=2027-01-06",
	})
	trial{a: a, c: nightsOf(1, []int{3}, pairs(dueMade, 0, 3)), declared: "made"}.expect(t, map[string]string{
		"due = '2027-01-04'": "c: made=2027-01-03", "made = '2027-01-04'": "",
	})
	old := func(values ...string) (site await.Site) {
		for _, value := range values {
			for _, partition := range days(date+"/cohort=", 1, 4) {
				site.Loaded = append(site.Loaded, partition+value)
			}
		}
		return site
	}
	trial{a: old("2019-03-01", "2019-04-01"), c: old("2019-03-01"), declared: "day"}.expect(t, map[string]string{"cohort = '2019-04-01'": ""})
}

// hourly spells three hours of each of three days, without so many of the last. The layout takes the day, the hour and the next day.
func hourly(layout string, without int) (site await.Site) {
	for day := 1; day <= 3; day++ {
		for hour := 21; hour <= 23; hour++ {
			site.Loaded = append(site.Loaded, fmt.Sprintf(layout, dayOf(day), hour, dayOf(day+1)))
		}
	}
	site.Loaded = site.Loaded[:len(site.Loaded)-without]
	return site
}

// M930
func TestAFilterOnTheOtherDateNeedsTheUsualHoursOfItsNights(t *testing.T) {
	const layout, lastHour = "day=%s/hour=%d/billed=%s", "a: day=2027-01-03/hour=23; c: day=2027-01-03/hour=23"
	for _, declared := range []string{"", "day"} {
		trial{a: hourly(layout, 1), c: hourly(layout, 1), declared: declared}.expect(t, map[string]string{
			"billed = '2027-01-04'": lastHour, "billed <= '2027-01-04'": lastHour, "billed = '2027-01-03'": "", "billed = '2027-01-04' AND hour < 23": "",
		})
		trial{a: hourly(layout, 0), c: hourly(layout, 0), declared: declared}.expect(t, map[string]string{"billed = '2027-01-04'": "", "day = '2027-01-03'": ""})
	}
}

func TestTheHoursGoWithTheDeclaredDate(t *testing.T) {
	const layout = "due=%[3]s/made=%[1]s/hour=%[2]d"
	trial{a: hourly(layout, 0), c: hourly(layout, 1), declared: "made"}.expect(t, map[string]string{
		"true": "c: made=2027-01-03/hour=23", "due = '2027-01-04'": "c: made=2027-01-03/hour=23", "made = '2027-01-02'": "",
	})
}

// M1220
func TestASkippedNightThatRetentionHasPassedHoldsTheJobsThatMayReadIt(t *testing.T) {
	a, c := nightsOf(1, nil, pairs(dueMade, 0, 3)), nightsOf(1, nil, pairs(dueMade, 0, 3))
	c.Skipped = only("made=2026-12-20")
	const late = "c: made=2026-12-20"
	trial{a: a, c: c, declared: "made", expired: "due=2026-12-31"}.expect(t, map[string]string{
		"true": late, "due = '2027-01-04'": late, "made < '2027-01-03'": late, "made >= '2027-01-01'": "",
	})
	c.Excused = true
	trial{a: a, c: c, declared: "made", expired: "due=2026-12-31"}.expect(t, map[string]string{"true": ""})
}

// M1222. In some partitions the other date only seems to repeat the first, or its year and month.
func TestADateThatSometimesEqualsTheOtherIsStillASecondDate(t *testing.T) {
	for _, table := range []struct {
		spell                   func(night, other time.Time) string
		column, skipped, isLate string
	}{
		{spelling("due=2006-01-02", "made=2006-01-02", "/hour=%d"), "made", "made=2026-12-30/hour=12", "c: made=2026-12-30/hour=12"},
		{spelling("due=2006-01-02", "year=2006/month=01/day=02", "/hour=%d"), "day", "day=30/hour=12", "c: year=2026/month=12/day=30/hour=12"},
		{spelling("dt=2006-01-02", "year=2006/month=01/day=02", "/part=%d"), "day", "day=30/", "c: year=2026/month=12/day=30"},
		{spelling("billed=2006-01", "made=2006-01-02", "/part=%d"), "made", "made=2026-12-30/", "c: made=2026-12-30"},
	} {
		var whole await.Site
		for night := now.AddDate(0, 0, -9); night.Before(now); night = night.AddDate(0, 0, 1) {
			for i := range 9 {
				whole.Loaded = append(whole.Loaded, fmt.Sprintf(table.spell(night, night.AddDate(0, 0, i/3)), 6+6*(i%3)))
			}
		}
		short := loaded(slices.DeleteFunc(slices.Clone(whole.Loaded), func(p string) bool { return strings.Contains(p, table.skipped) }))
		for _, declared := range []string{"", table.column} {
			sound, late := trial{a: whole, c: whole, declared: declared}.unfiltered(t), trial{a: whole, c: short, declared: declared}.unfiltered(t)
			if sound != "" || late != table.isLate {
				t.Errorf("%s with --date %q: a job waits for %q, and for %q once c lacks %s", whole.Loaded[0], declared, sound, late, table.skipped)
			}
		}
	}
}

func spelling(ofOther, ofNight, rest string) func(night, other time.Time) string {
	return func(night, other time.Time) string { return other.Format(ofOther) + "/" + night.Format(ofNight) + rest }
}
