package await_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/decide/await"
)

func lacking(partitions []string, missing ...string) await.Site {
	return loaded(slices.DeleteFunc(slices.Clone(partitions), func(name string) bool { return slices.Contains(missing, name) }))
}

// alone is a story of one site.
func alone(name string, site await.Site, waits map[string]string) story {
	return story{name: name, a: site, waits: waits}
}

func TestAPeriodThatEverySiteSkippedIsOwedIfTheTableKeepsThatBeat(t *testing.T) {
	var weekdays, mondays []string
	for day := -27; day <= 4; day++ {
		if weekday := (day + 32) % 7; weekday == 1 {
			mondays = append(mondays, "day="+dayOf(day))
		} else if weekday != 0 && weekday != 6 {
			weekdays = append(weekdays, "day="+dayOf(day))
		}
	}
	weekdays = append(weekdays, mondays...)
	const december = "day BETWEEN '2026-12-01' AND '2026-12-31'"
	judge(t, []story{
		alone("an old day", lacking(days(date, -500, 4), "day=2025-10-01"), map[string]string{"true": "a: day=2025-10-01", "day = '2025-10-01'": "a: day=2025-10-01", december: ""}),
		alone("weekends", loaded(weekdays), map[string]string{"true": "", december: "", "day = '2026-12-20'": "a: day=2026-12-20"}),
		alone("a weekday", lacking(weekdays, "day=2026-12-21"), map[string]string{"true": "a: day=2026-12-21", december: "a: day=2026-12-21"}),
		alone("a week", lacking(mondays, "day=2026-12-21"), map[string]string{"true": "a: day=2026-12-21", december: "a: day=2026-12-21"}),
		alone("a month", loaded(only("ym=2026-09", "ym=2026-10", "ym=2026-12")), map[string]string{"true": "a: ym=2026-11", "ym = '2026-12'": ""}),
		alone("no rhythm", loaded(days(date, -20, -19), days(date, -9, -9), days(date, 4, 4)), map[string]string{"true": ""}),
		alone("a backfill", loaded(days(date, -400, -390), days(date, -9, 4)), map[string]string{"true": "", "day = '2026-06-01'": "a: day=2026-06-01"}),
	}, waits)
}

func TestAnOpenFilterNeedsTheDayThatIsDueOfATableThatIsLoadedNightByNight(t *testing.T) {
	late, sound, slow := nightly(3, 25*time.Hour), nightly(4, 25*time.Hour), nightly(3, 40*time.Hour)
	judge(t, []story{
		{"all are late", late, late, map[string]string{"true": bothLack4, "day >= current_date - 7": bothLack4, "day < '2027-01-04'": ""}},
		{"a sound night", sound, sound, map[string]string{"true": ""}},
		{"the day never comes so soon", slow, slow, map[string]string{"true": ""}},
	}, waits)
}

func TestALabelIsOwedUntilThreeDaysInARowAreSealedWithoutIt(t *testing.T) {
	closed := func(sealed ...string) await.Site {
		return await.Site{Loaded: slices.Concat(days(date+"/region=eu", -9, 4), days(date+"/region=us", -9, 0)), Sealed: sealed}
	}
	judge(t, []story{
		alone("two are sealed", closed(days(date, 1, 2)...), map[string]string{"true": "a: day=2027-01-03 day=2027-01-04", "region = 'eu'": ""}),
		alone("three are sealed", closed(days(date, 1, 3)...), map[string]string{"true": "", "region = 'us'": ""}),
	}, waits)
}

func TestValuesThatComeAndGoAreNotOwed(t *testing.T) {
	var customers, weeks []string
	for day := -20; day <= 4; day++ {
		weeks = append(weeks, fmt.Sprintf("day=%s/kg=%d", dayOf(day), (day+24)/7))
		for customer := range 9 {
			if (customer+day+20)%6 != 0 {
				customers = append(customers, fmt.Sprintf("day=%s/kg=%d", dayOf(day), customer))
			}
		}
	}
	judge(t, []story{
		alone("customers", loaded(customers), map[string]string{"true": "", "kg = 1": "", "kg = 6": "a: day=2027-01-04"}),
		alone("numbers of weeks", loaded(weeks), map[string]string{"true": "", "kg = 3": ""}),
	}, waits)
}

func TestASiteThatNamesItsDaysInAnotherZoneOrColumnIsAwaited(t *testing.T) {
	var osaka []string
	for day := -5; day <= 3; day++ {
		osaka = append(osaka, "seen="+dayOf(day)+"T00%3A00%3A00%2B09%3A00")
	}
	judgeIn(t, "Asia/Tokyo", []story{
		alone("an offset", loaded(osaka), map[string]string{"seen::DATE = '2027-01-03'": "", "seen::DATE = '2027-01-04'": "a: seen=2027-01-04T00:00:00+09:00"}),
		{"two columns", loaded(days(date, -5, 3)), loaded(days(number, -5, 3)), map[string]string{"day = '2027-01-03'": "", "day = '2027-01-04'": bothLack4}},
	}, waits)
}

func TestAPauseThatSitesHaveInCommonHoldsOnlyTheJobsThatNameIt(t *testing.T) {
	const three = "day=2026-12-30 day=2026-12-31 day=2027-01-01"
	site := loaded(days(date, -20, -2), days(date, 2, 4))
	judge(t, []story{
		{"both paused", site, site, map[string]string{"true": "", "day BETWEEN '2026-12-20' AND '2027-01-04'": "a: " + three + "; c: " + three}},
		alone("no other site has", site, map[string]string{"true": "a: " + three}),
	}, waits)
	judge(t, []story{{"both paused", site, site, map[string]string{"true": "no site has loaded day=2026-12-30"}}}, doubts)
}

func TestASealOfOneLabelSaysNothingOfAnother(t *testing.T) {
	const eu, us = date + "/region=eu", date + "/region=us"
	upTo := func(euLoaded, usSealed int) await.Site {
		return await.Site{Loaded: slices.Concat(days(eu, -9, euLoaded), days(us, -9, 3)), Sealed: slices.Concat(days(eu, -9, 4), days(us, -9, usSealed))}
	}
	judge(t, []story{
		alone("one is loaded and sealed", upTo(4, 3), map[string]string{"true": "a: day=2027-01-04", "region = 'eu'": ""}),
		alone("one is sealed without rows", upTo(3, 3), map[string]string{"day >= '2027-01-03'": "a: day=2027-01-04", "region = 'eu'": ""}),
		alone("both are sealed", upTo(4, 4), map[string]string{"true": ""}),
	}, waits)
}
