package await_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/await"
	"braid/internal/piece"
)

const bothLack4 = "a: day=2027-01-04; c: day=2027-01-04"

// nobodyHas4 shows what a query asks for: no site has the day, so only a filter that names it makes the job wait.
func nobodyHas4(queries ...string) []story {
	waits := map[string]string{}
	for _, query := range queries {
		waits[query] = bothLack4
	}
	return []story{{"nobody has loaded yet", loaded(days(date, -40, 3)), loaded(days(date, -40, 3)), waits}}
}

func TestADateMayBeTextOrOptional(t *testing.T) {
	judge(t, nobodyHas4(
		"day = strftime(current_date - 1, '%Y-%m-%d')", "day = '2027-01-04'::VARCHAR", "day = '2027-01-04' AND kg = '1'::VARCHAR",
		"'x' IS NULL OR day = '2027-01-04'", "'some' = 'all' OR day = '2027-01-04'", "day = '2027-01-04' AND region::INT = 3",
	), waits)
}

func TestAFilterNamesItsDatesWhereverItStands(t *testing.T) {
	const params, daily = "WITH params(wanted) AS (VALUES (DATE '2027-01-04')) ", "WITH daily AS (SELECT day AS d, sum(kg) AS kg FROM t GROUP BY day) "
	judge(t, nobodyHas4(
		"day = ANY ([DATE '2027-01-04'])", "day IN (SELECT unnest(generate_series(DATE '2027-01-01', DATE '2027-01-04', INTERVAL 1 DAY)))",
		params+"FROM t WHERE day IN (SELECT wanted FROM params)", params+"FROM t LEFT JOIN params ON true WHERE day = wanted",
		params+"FROM t JOIN params p(day) USING (day)", params+"SELECT json_group_array(kg) FROM t, params WHERE day = wanted",
		params+"FROM t, params WHERE day = ANY ([wanted])", params+"FROM t, params WHERE day IN (VALUES (wanted))",
		params+"FROM t WHERE EXISTS (FROM params WHERE wanted = day)",
		params+"SELECT (SELECT max(kg) FROM t WHERE day = wanted) FROM params",
		"SELECT eu FROM t PIVOT (sum(kg) FOR region IN ('eu') GROUP BY day) WHERE day = '2027-01-04'",
		"SELECT count(*) FROM t x FULL JOIN t y USING (day, kg) WHERE day = '2027-01-04'",
		daily+"FROM daily new JOIN daily old ON old.d = new.d - 1 WHERE new.d = '2027-01-04'",
		daily+"FROM (SELECT d + 1 AS due, kg - lag(kg) OVER (ORDER BY d) AS change FROM daily) WHERE due = '2027-01-05'",
		"SELECT * FROM (SELECT day, count(*) OVER () FROM t WHERE day BETWEEN '2027-01-01' AND '2027-01-04') WHERE day = '2027-01-02'",
	), waits)
	all := loaded(days(fields, -5, 4))
	judge(t, []story{{"only a part of the filter reaches the scan", all, all, map[string]string{
		"year = 2027 AND month = 1 AND d IN (VALUES (4))":    "",
		"d IN (SELECT max(range) FROM range(1000000000000))": "",
	}}}, waits)
}

func TestAnUpperBoundNeedsEveryDateUpToTomorrow(t *testing.T) {
	judge(t, []story{
		{"a is already in tomorrow", loaded(days(date, 1, 6)), loaded(days(date, 1, 5)), map[string]string{
			"day IN ('2027-01-05', '2027-01-06')": "c: day=2027-01-06", "day <= '2027-01-09'": "c: day=2027-01-06", "day < '2030-01-01'": "",
		}},
		{"nobody has today", punctual, punctual, map[string]string{
			"day BETWEEN '2027-01-01' AND '2027-01-06'": "a: day=2027-01-05 day=2027-01-06; c: day=2027-01-05 day=2027-01-06",
			"year(day) = 2027":                          "", "day < current_date": "",
		}},
	}, waits)
}

func TestNoPauseEndsTheWait(t *testing.T) {
	judge(t, []story{
		{"the first day after a shutdown", loaded(days(date, -15, -12), days(date, 4, 4)), loaded(days(date, -15, -12)), map[string]string{
			"day = '2027-01-04'": cLacks4, "true": cLacks4,
		}},
		{"every loader broke long ago", loaded(days(date, -203, -200)), loaded(days(date, -203, -200)), map[string]string{"day = '2027-01-04'": bothLack4, "true": ""}},
		{"c's loader broke long ago", punctual, loaded(days(date, -203, -200)), map[string]string{"day = '2027-01-04'": cLacks4}},
	}, waits)
}

func TestAGapHoldsEveryJobThatMayReadIt(t *testing.T) {
	const gap = "c: day=2027-01-02"
	judge(t, []story{{"c skipped a day", punctual, loaded(days(date, -40, 1), days(date, 3, 4)), map[string]string{
		"true": gap, "ts::DATE = '2027-01-02'": gap, "day <> '2027-01-02'": "",
	}}}, waits)
}

func TestAnOddTimeDoesNotEndTheWaitForHours(t *testing.T) {
	var hourly, minutes []string
	for hour := range 6 {
		hourly = append(hourly, fmt.Sprintf("ts=2027-01-04 %02d:00:00", hour))
		minutes = append(minutes, fmt.Sprintf("day=2027-01-04/hour=%d/minute=%d", 4+hour/3, hour%3))
	}
	judge(t, []story{
		{"a once loaded by hand", loaded(hourly, only("ts=2027-01-04 02:37:00")), loaded(hourly[:5]), map[string]string{
			"ts = '2027-01-04 05:00:00'": "c: ts=2027-01-04 05:00:00", "ts < '2027-01-04 05:00:00'": "",
		}},
		{"a folder for each minute", loaded(minutes), loaded(minutes[:5]), map[string]string{"true": "c: day=2027-01-04/hour=5/minute=2"}},
	}, waits)
}

func TestATimeZoneDoesNotShiftPartitions(t *testing.T) {
	hourly := only("seen=2027-01-04 09:00:00", "seen=2027-01-04 10:00:00", "seen=2027-01-04 11:00:00")
	judgeIn(t, "America/New_York", []story{{"c lacks the last hour", loaded(hourly), loaded(hourly[:2]), map[string]string{
		"seen = TIMESTAMPTZ '2027-01-04 11:00:00+00'": "c: seen=2027-01-04 11:00:00", "seen = '2027-01-04 05:00:00'": "",
	}}}, waits)
}

func TestAFilterNamesIcebergsDaysByAnyFunctionOfTheDate(t *testing.T) {
	const hidden, both = "seen_day=2006-01-02", "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
	judge(t, []story{{"c skipped a day, and nobody has yesterday", loaded(days(hidden, 0, 3)), loaded(days(hidden, 0, 1), days(hidden, 3, 3)), map[string]string{
		"seen::DATE = '2027-01-04'": both, "date_trunc('day', seen) = '2027-01-04'": both, "strftime(seen, '%Y%m%d') = '20270104'": both,
		"seen = '2027-01-04 03:04:05'": both, "seen::DATE IN ('2027-01-01', '2027-01-03')": "", "hour(seen) = 5": "c: seen_day=2027-01-02",
	}}}, waits)
}

func TestAnIdentifierIsNotADate(t *testing.T) {
	judge(t, []story{{"c is late", loaded(days(fields, 1, 4), only("year=2027/month=1/d=4/depot=20100315")), loaded(days(fields, 1, 3)), map[string]string{
		"true": "c: year=2027/month=1/d=4",
	}}}, waits)
}

// nightly has loaded each day up to one of January, so long after that day's start.
func nightly(last int, lag time.Duration) await.Site {
	site := loaded(days(date, -40, last))
	for day := -40; day <= last; day++ {
		site.Arrived = append(site.Arrived, time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC).Add(lag))
	}
	return site
}

func TestAMonthToDateNeedsNoDayThatTheTableNeverHasSoSoon(t *testing.T) {
	const month, week, bothLack5 = "day BETWEEN '2027-01-01' AND '2027-01-31'", "day BETWEEN current_date - 6 AND current_date", "a: day=2027-01-05; c: day=2027-01-05"
	const bothLackRest = "a: day=2027-01-05 day=2027-01-06; c: day=2027-01-05 day=2027-01-06"
	sound, atOnce, replaced := nightly(4, 25*time.Hour), nightly(4, 0), nightly(4, 25*time.Hour)
	for i := range atOnce.Arrived {
		atOnce.Arrived[i] = now
	}
	replaced.Arrived[42] = time.Time{}
	judge(t, []story{
		{"a sound night", sound, sound, map[string]string{month: "", week: "", "day = current_date": bothLack5}},
		{"c is late", sound, nightly(3, 25*time.Hour), map[string]string{month: cLacks4}},
		{"all are late, as they often are", nightly(3, 40*time.Hour), nightly(3, 40*time.Hour), map[string]string{month: bothLack4}},
		{"c loads each day as it goes", sound, nightly(4, 2*time.Hour), map[string]string{month: bothLack5, week: bothLack5}},
		{"the history was loaded at once", atOnce, atOnce, map[string]string{month: bothLackRest}},
		{"a day may have had rows sooner", sound, replaced, map[string]string{month: bothLackRest}},
	}, waits)
	judge(t, []story{{"a sound night", sound, sound, map[string]string{month: "no site has loaded day=2027-01-05 yet, which is usual at this hour"}}}, (*await.Calendar).Doubts)
}

func TestAConditionOnOtherColumnsTooStillNamesItsDates(t *testing.T) {
	judge(t, nobodyHas4(
		"NOT (day <> '2027-01-04' OR kg < 0)", "(day = '2027-01-04' AND kg > 0) IS TRUE", "coalesce(day = '2027-01-04' AND kg > 0, false)",
		"CASE WHEN region = 'eu' THEN day = '2027-01-04' ELSE day = '2027-01-03' END", "day BETWEEN (SELECT min(day) FROM t) AND '2027-01-04'",
		"(day, region) = (DATE '2027-01-04', 'eu')", "(day, kg) IN ((DATE '2027-01-04', 1), (DATE '2027-01-02', 2))",
		"SELECT * FROM (SELECT * RENAME (day AS z), count(*) OVER () FROM t) WHERE z = '2027-01-04'",
	), waits)
	judge(t, []story{{"c is late", punctual, loaded(days(date, -40, 3)), map[string]string{
		"NOT (day = '2027-01-04' AND kg < 0)": cLacks4, "(day = '2027-01-03' AND kg > 0) IS FALSE": cLacks4, "coalesce(kg > 0, day = '2027-01-03')": cLacks4,
		"CASE WHEN day = '2027-01-03' THEN kg > 0 ELSE kg < 0 END": cLacks4, "CASE WHEN day = '2027-01-03' THEN kg > 0 END": "",
		"NOT ((day, kg) = (DATE '2027-01-04', 1))": cLacks4, "day NOT BETWEEN '2027-01-04' AND ts": cLacks4,
	}}}, waits)
}

func TestMonthsMayBeNamedByTheirFirstDays(t *testing.T) {
	all := loaded(only("day=2026-09-01", "day=2026-10-01", "day=2026-11-01", "day=2026-12-01"))
	judge(t, []story{{"all have December", all, all, map[string]string{
		"year(day) = 2026": "", "day = '2027-01-01'": "a: day=2027-01-01; c: day=2027-01-01",
	}}}, waits)
}

func TestNoSiteOwesAnotherSitesCohorts(t *testing.T) {
	for second, want := range map[string]bool{"cohort=2019-03-02": false, "billed=2006-01-02": true} {
		var partitions []string
		for i, day := range days(date, 1, 4) {
			partitions = append(partitions, day+"/"+strings.Replace(second, "2006-01-02", days(time.DateOnly, 2, 5)[i], 1))
		}
		calendar, _ := await.NewCalendar([]await.Site{{Name: "a", Loaded: partitions}}, now)
		if _, got := calendar.BySecondDate(); got != want {
			t.Errorf("%s is awaited: %v", second, got)
		}
	}
}

func TestOfTwoDatesTheOneThatComesWithTheNightsIsAwaited(t *testing.T) {
	shipped := func(cohort string, from, to int) (partitions []string) {
		for _, day := range days("shipped=2006-01-02", from, to) {
			partitions = append(partitions, "cohort="+cohort+"/"+day)
		}
		return partitions
	}
	turned := func(from, to int) (partitions []string) {
		for _, day := range days("shipped=2006-01-02", from, to) {
			partitions = append(partitions, day+"/cohort=2027-01-01")
		}
		return partitions
	}
	const lacks4 = "c: shipped=2027-01-04"
	judge(t, []story{
		{"c is late", loaded(shipped("2027-01-01", 1, 4)), loaded(shipped("2027-01-01", 1, 3)), map[string]string{"true": lacks4, "cohort = '2027-01-01'": lacks4}},
		{"c is late with the second night", loaded(shipped("2019-03-01", 3, 4)), loaded(shipped("2019-03-01", 3, 3)), map[string]string{"true": lacks4}},
		{"the sites have other cohorts", loaded(shipped("2019-03-01", 4, 4), shipped("2019-04-01", 4, 4)), loaded(shipped("2019-03-01", 4, 4)), map[string]string{"true": ""}},
		{"the first date is the nights'", loaded(turned(1, 4)), loaded(turned(1, 3)), map[string]string{"true": lacks4}},
	}, waits)
}

// every spells so many times from the start of 2 January, a step apart and each so much later.
func every(step, later time.Duration, n int) (partitions []string) {
	for i := range n {
		partitions = append(partitions, time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC).Add(time.Duration(i)*step+later).Format(stamp))
	}
	return partitions
}

func TestATableMayKeepAnyBeatAndEachSiteItsOwnMinute(t *testing.T) {
	const hour, minute = time.Hour, time.Minute
	judge(t, []story{
		{"every other minute", loaded(every(2*minute, 0, 90)), loaded(every(2*minute, 0, 89)), map[string]string{"true": "c: ts=2027-01-02 02:58:00"}},
		{"each at its own minutes", loaded(every(10*minute, minute, 30)), loaded(every(10*minute, 3*minute, 30)), map[string]string{"true": ""}},
		{"c lacks the last of those", loaded(every(10*minute, minute, 30)), loaded(every(10*minute, 3*minute, 29)), map[string]string{"true": "c: ts=2027-01-02 04:51:00"}},
		{"c lacks an hour at its own minute", loaded(every(hour, 7*minute, 72)), loaded(every(hour, 9*minute, 71)), map[string]string{
			"ts IN ('2027-01-04 22:09:00', '2027-01-04 23:09:00')": "c: ts=2027-01-04 23:09:00", "ts = '2027-01-04 22:09:00'": "", "ts < '2027-01-04 23:00:00'": "",
		}},
		{"c lacks a day at its own minute", loaded(every(24*hour, 7*minute, 3)), loaded(every(24*hour, 9*minute, 2)), map[string]string{
			"ts = '2027-01-04 00:09:00'": "c: ts=2027-01-04 00:09:00", "ts < '2027-01-04'": "",
		}},
		{"c keeps the half hours", loaded(every(hour, 0, 72)), loaded(every(hour, 30*minute, 71)), map[string]string{"ts::DATE = '2027-01-04'": "c: ts=2027-01-04 23:30:00"}},
	}, waits)
}

func TestARunByHandAtARoundTimeIsOwedByNobody(t *testing.T) {
	hourly, daily := every(time.Hour, 0, 72), days(stamp, -9, 4)
	judge(t, []story{
		{"on the half hour", loaded(hourly, only("ts=2027-01-03 02:30:00")), loaded(hourly), map[string]string{"true": ""}},
		{"in the afternoon", loaded(daily, only("ts=2027-01-03 14:00:00")), loaded(daily), map[string]string{"ts::DATE = '2027-01-04'": ""}},
		{"the table has just gone over to half hours", loaded(hourly, only("ts=2027-01-04 23:30:00")), loaded(hourly), map[string]string{"true": "c: ts=2027-01-04 23:30:00"}},
		{"it did so a while ago", loaded(hourly, only("ts=2027-01-04 21:30:00", "ts=2027-01-04 22:30:00")), loaded(hourly, only("ts=2027-01-04 21:30:00")), map[string]string{
			"true": "c: ts=2027-01-04 22:30:00",
		}},
	}, waits)
}

func TestAFilterNamesIcebergsDaysAsTextOrAsANumber(t *testing.T) {
	const hidden, both = "seen_day=2006-01-02", "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
	judge(t, []story{{"c skipped a day, and nobody has yesterday", loaded(days(hidden, 0, 3)), loaded(days(hidden, 0, 1), days(hidden, 3, 3)), map[string]string{
		"date_diff('day', seen, now()) = 1": both, "epoch(seen) BETWEEN 1799020800 AND 1799107199": both, "strftime(seen, '%Y-%m-%d %H') = '2027-01-04 05'": both,
		"left(seen::VARCHAR, 10) = '2027-01-04'": both, "substr(seen::VARCHAR, 1, 10) = '2027-01-04'": both, "seen::VARCHAR LIKE '2027-01-04%'": both,
		"date_diff('hour', seen, '2027-01-02 09:00:00') = 4": "c: seen_day=2027-01-02", "seen::VARCHAR LIKE '2027-01-02 05%'": "c: seen_day=2027-01-02",
		"strftime(seen, '%H %d') = '05 02'": "c: seen_day=2027-01-02", "substr(seen::VARCHAR, 12, 2) = '05'": "c: seen_day=2027-01-02",
		"starts_with(seen::VARCHAR, '2027-01-04')": both, "starts_with(seen::VARCHAR, '2027-01-02 05')": "c: seen_day=2027-01-02",
		"substring(seen::VARCHAR, 1, 13) = '2027-01-04 05'": both, "left(seen::VARCHAR, 13) = '2027-01-02 05'": "c: seen_day=2027-01-02",
		"epoch(seen)::BIGINT // 86400 = 20822": both, "epoch(seen) % 86400 = 7200": "c: seen_day=2027-01-02",
	}}}, waits)
}

func TestAFilterNamesIcebergsDaysByAnyPatternOfTheTime(t *testing.T) {
	const hidden, both = "seen_day=2006-01-02", "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
	late, sound := map[string]string{}, map[string]string{}
	for _, filter := range []string{
		"seen::VARCHAR LIKE '2027-01-04 12:%'", "(seen::VARCHAR)[1:10] = '2027-01-04'", "seen::VARCHAR LIKE '2027-01-04 12:2%'",
		"seen::VARCHAR LIKE (current_date - 1)::VARCHAR || ' 23:59:58%'", "regexp_matches(seen::VARCHAR, '^2027-01-0[34] 0[6-9]')",
		"strftime(seen, '%d/%m/%Y %H') IN ('03/01/2027 05', '04/01/2027 05')", "split_part(seen::VARCHAR, ' ', 1) = '2027-01-04' AND second(seen) = 7",
		"seen >= '2027-01-01' AND NOT (seen >= '2027-01-05')", "seen::VARCHAR LIKE (SELECT '2027-01-04 12:%')",
		"WITH p(wanted) AS (VALUES ('2027-01-04 12')) FROM t, p WHERE contains(seen::VARCHAR, wanted)",
	} {
		late[filter], sound[filter] = both, ""
	}
	for _, namesNoDay := range []string{
		"hour(seen) = 5", "second(seen) = 7", "seen::TIME BETWEEN '09:07' AND '09:08'", "seen::VARCHAR LIKE '% 12:34%'", "strftime(seen, '%a %H') = 'Tue 05'",
		"epoch(seen) % 86400 = 7200", "now() - seen < INTERVAL 7 DAY", "hash(seen) % 100000 = hash(TIMESTAMPTZ '2027-01-05 12:00:00') % 100000", // a sample that happens to hit today
	} {
		late[namesNoDay], sound[namesNoDay] = "", ""
	}
	stories := []story{
		{"nobody has yesterday", loaded(days(hidden, -9, 3)), loaded(days(hidden, -9, 3)), late},
		{"a sound night", loaded(days(hidden, -9, 4)), loaded(days(hidden, -9, 4)), sound},
	}
	judge(t, stories, waits)
	stories[0].waits = map[string]string{"seen::VARCHAR LIKE '2027-01-04 12:34%'": both}
	judgeIn(t, "Asia/Kathmandu", stories[:1], waits)
}

func TestASecondDateThatLooksAheadIsNotTakenForTheNights(t *testing.T) {
	orders := func(nights ...int) (site await.Site) {
		for _, night := range nights {
			for _, due := range days("/shipped=2006-01-02", night, night+7) {
				site.Loaded = append(site.Loaded, days("cohort=2006-01-02", night, night)[0]+due)
			}
		}
		return site
	}
	lacks4 := map[string]string{"true": "c: cohort=2027-01-04"}
	judge(t, []story{
		{"the table is new", orders(3, 4), orders(3), lacks4},
		{"it is loaded on weekdays", orders(-3, -2, -1, 0, 1, 4), orders(-3, -2, -1, 0, 1), lacks4},
		{"it is loaded on Mondays", orders(-10, -3, 4), orders(-10, -3), lacks4},
		{"a small site has nothing due on some days", orders(3, 4), loaded(only("cohort=2027-01-03/shipped=2027-01-03", "cohort=2027-01-04/shipped=2027-01-09")), map[string]string{"true": ""}},
	}, waits)
}

func TestADateThatLooksAheadDoesNotHideALateNight(t *testing.T) {
	for name, story := range map[string]struct {
		layout string // of the night and the day that is forecast
		nights []int
		late   string
	}{
		"the forecast's date comes first":           {"due=%[2]s/made=%[1]s", []int{1, 2, 3, 4}, "made=2027-01-04"},
		"little of the newest night is still ahead": {"made=%[1]s/due=%[2]s", []int{-2, -1}, "made=2026-12-30"},
		"the other date's name is the usual one":    {"made=%[1]s/day=%[2]s", []int{1, 2, 3, 4}, "made=2027-01-04"},
	} {
		forecasts := func(name piece.Site, nights []int) await.Site {
			site := await.Site{Name: name}
			for _, night := range nights {
				for _, due := range days(time.DateOnly, night, night+7) {
					site.Loaded = append(site.Loaded, fmt.Sprintf(story.layout, days(time.DateOnly, night, night)[0], due))
				}
			}
			return site
		}
		for missing, want := range []string{"", story.late} {
			first, _ := await.NewCalendar([]await.Site{forecasts("a", story.nights), forecasts("c", story.nights[:len(story.nights)-missing])}, now)
			first = first.Nightly()
			second, _ := first.BySecondDate()
			late := second.LateBeside(first, await.Filters{Asked: [][]string{second.Candidates()}})
			if got := strings.Join(slices.Concat(late["a"], late["c"]), " "); got != want {
				t.Errorf("%s: a job without a filter waits for %q, want %q", name, got, want)
			}
		}
	}
}

func TestADateThatLooksAheadDoesNotHideASkippedNight(t *testing.T) {
	for name, story := range map[string]struct {
		ahead, skipped int
		late           string
	}{
		"the night before last": {7, 3, "made=2027-01-03"},
		"weeks ago":             {7, -20, "made=2026-12-11"},
		"the date may be only another zone's morning": {2, 3, "made=2027-01-03"},
		"that was weeks ago":                          {2, -20, "made=2026-12-11"},
	} {
		sites := []await.Site{{Name: "a"}, {Name: "c"}}
		for night := -30; night <= 4; night++ {
			partitions := days("due=2006-01-02", night, night+story.ahead)
			for i := range partitions {
				partitions[i] += days("/made=2006-01-02", night, night)[0]
			}
			if sites[0].Loaded = append(sites[0].Loaded, partitions...); night != story.skipped {
				sites[1].Loaded = append(sites[1].Loaded, partitions...)
			}
		}
		first, _ := await.NewCalendar(sites, now.Add(15*time.Hour))
		first = first.Nightly()
		second, _ := first.BySecondDate()
		late := second.LateBeside(first, await.Filters{Asked: [][]string{second.Candidates()}})
		if got := strings.Join(slices.Concat(late["a"], late["c"]), " "); got != story.late {
			t.Errorf("%s: a job without a filter waits for %q, want %q", name, got, story.late)
		}
	}
}

func TestARareRunThatSitesHaveInCommonIsNotOneByHand(t *testing.T) {
	daily, earlier, last := days(stamp, -20, 4), only("ts=2026-12-20 12:00:00", "ts=2026-12-27 12:00:00"), only("ts=2027-01-03 12:00:00")
	judge(t, []story{
		{"c lacks Sunday's", loaded(daily, earlier, last), loaded(daily, earlier), map[string]string{"true": "c: " + last[0], "ts::DATE = '2027-01-03'": "c: " + last[0]}},
		{"c has Sunday's, but not that night's", loaded(daily, earlier, last), loaded(days(stamp, -20, 2), days(stamp, 4, 4), earlier, last), map[string]string{"true": "c: ts=2027-01-03 00:00:00"}},
		{"it has come", loaded(daily, earlier, last), loaded(daily, earlier, last), map[string]string{"true": "", "ts::DATE = '2027-01-04'": ""}},
	}, waits)
}

func TestARunThatBeganAMinuteLateLeavesNoGap(t *testing.T) {
	const pace = 10 * time.Minute
	a, c := loaded(every(pace, time.Minute, 30)), every(pace, 9*time.Minute, 30)
	judge(t, []story{
		{"it fell into the next period", a, loaded(c[:4], only("ts=2027-01-02 00:50:00"), c[5:]), map[string]string{"true": ""}},
		{"it has not come", a, loaded(c[:4], c[5:]), map[string]string{"true": "c: ts=2027-01-02 00:41:00"}},
		{"the next has not come", a, loaded(c[:4], only("ts=2027-01-02 00:50:00"), c[6:]), map[string]string{"true": "c: ts=2027-01-02 00:41:00"}},
	}, waits)
}

func TestANightWhoseRowsHaveExpiredIsNotTakenForSkipped(t *testing.T) {
	const oldestKept = -30
	for skipped, want := range map[int]string{0: "made=2026-12-31", -25: "made=2026-12-06", 99: ""} {
		sites := []await.Site{{Name: "a"}, {Name: "c"}}
		for i, ahead := range []int{7, 3} {
			sites[i].Empty = only("due=2026-10-01/made=2026-10-01") // the first that it has lost
			for night := oldestKept - ahead; night <= 4; night++ {
				for _, due := range days("due=2006-01-02", max(night, oldestKept), night+ahead) {
					if i == 0 || night != skipped {
						sites[i].Loaded = append(sites[i].Loaded, due+days("/made=2006-01-02", night, night)[0])
					}
				}
			}
		}
		first, _ := await.NewCalendar(sites, now)
		first = first.Nightly()
		second, _ := first.BySecondDate()
		late := second.LateBeside(first, await.Filters{Asked: [][]string{second.Candidates()}})
		if got := slices.Concat(late["a"], late["c"]); want == "" && len(got) > 0 || want != "" && !slices.Contains(got, want) {
			t.Errorf("a job without a filter waits for %q, want %q", got, want)
		}
	}
}

// With 31 rows of each list, the planner ran out of memory and the job was refused.
func TestAConditionOnIcebergsTimeMayReadSeveralListsOfConstants(t *testing.T) {
	const query = "WITH h(h) AS (FROM range(24)), m(m) AS (FROM range(60)), s(s) AS (FROM range(60)), w(w) AS (FROM range(7)) " +
		"FROM t, h, m, s, w WHERE strftime(seen, '%w %-H %-M %-S') LIKE concat_ws(' ', w, h, m, s)"
	sound := loaded(days("seen_day=2006-01-02", -9, 4))
	judge(t, []story{{"a sound night", sound, sound, map[string]string{query: ""}}}, waits)
}

func TestARunInCommonDoesNotStandInForTheUsualOneOfASiteThatLoadsOnceADay(t *testing.T) {
	daily, gap := days(stamp, -20, 4), slices.Concat(days(stamp, -20, 2), days(stamp, 4, 4))
	const hour9, lacks3 = "day=2006-01-02/hour=9", "c: ts=2027-01-03 00:00:00"
	var hourly []string
	for _, day := range days(time.DateOnly, -5, 4) {
		hourly = append(hourly, hours(day, 0, 23)...)
	}
	round, odd, hour14 := only("ts=2027-01-03 14:00:00"), only("ts=2027-01-03 14:07:00"), only("day=2027-01-03/hour=14")
	moved, sealed := loaded(days(hour9, -5, 2), hour14, days(hour9, 4, 4)), loaded(gap, round)
	sealed.Sealed = only("ts=2027-01-03 00:00:00")
	sound := map[string]string{"true": "", "ts::DATE = '2027-01-03'": ""}
	judge(t, []story{
		{"c has only the run in common", loaded(daily, round), loaded(gap, round), map[string]string{"true": lacks3, "ts::DATE = '2027-01-03'": lacks3}},
		{"it was not at a round time", loaded(daily, odd), loaded(gap, odd), map[string]string{"true": lacks3}},
		{"it was minutes after the usual one", loaded(daily, only("ts=2027-01-03 00:02:00")), loaded(gap, only("ts=2027-01-03 00:02:00")), map[string]string{"true": lacks3}},
		{"the folders are hours", loaded(days(hour9, -5, 4), hour14), moved, map[string]string{"true": "c: day=2027-01-03/hour=9"}},
		{"c has sealed the usual one", loaded(daily, round), sealed, sound},
		{"both have both", loaded(daily, odd), loaded(daily, odd), sound},
		{"both ran late", loaded(gap, round), loaded(gap, round), sound},
		{"c alone ran late", loaded(daily), loaded(gap, round), sound},
		{"c ran late, and a has every hour", loaded(hourly), moved, map[string]string{"true": ""}},
	}, waits)
}

// nightsOf has a site load some nights of January, each at 01:00 on the next day, with the partitions that a function spells.
func nightsOf(name piece.Site, first int, skips func(night int) bool, partitions func(night int) []string) await.Site {
	site := await.Site{Name: name}
	for night := first; night <= 4; night++ {
		if skips(night) {
			continue
		}
		for _, partition := range partitions(night) {
			site.Loaded, site.Arrived = append(site.Loaded, partition), append(site.Arrived, time.Date(2027, 1, night+1, 1, 0, 0, 0, time.UTC))
		}
	}
	return site
}

func onlyOn(nights ...int) func(int) bool {
	return func(night int) bool { return slices.Contains(nights, night) }
}

// reaching spells a night's partitions, whose first date is from so many days after the night to so many.
func reaching(from, to int) func(int) []string {
	return func(night int) []string {
		partitions := days("due=2006-01-02", night+from, night+to)
		for i := range partitions {
			partitions[i] += days("/made=2006-01-02", night, night)[0]
		}
		return partitions
	}
}

// lateByTheOtherDate lists what a job without a filter waits for by the date that is not awaited first.
func lateByTheOtherDate(a, c await.Site) string {
	first, _ := await.NewCalendar([]await.Site{a, c}, now)
	first = first.Nightly()
	second, _ := first.BySecondDate()
	late := second.LateBeside(first, await.Filters{Asked: [][]string{second.Candidates()}})
	return strings.Join(slices.Concat(late["a"], late["c"]), " ")
}

func TestNightsThatShareTheirDatesDoNotHideASkippedOne(t *testing.T) {
	uneven := func(night int) []string { return reaching(0, 1+night&1)(night) }
	for name, story := range map[string]struct {
		partitions func(int) []string
		attached   bool
	}{
		"each night has the next day too":    {partitions: reaching(0, 1)},
		"each night has the last three days": {partitions: reaching(-2, 0)},
		"the nights do not reach equally":    {partitions: uneven},
		"the times of the loads are unknown": {partitions: reaching(0, 1), attached: true},
	} {
		for skipped, want := range map[int]string{-20: "made=2026-12-11", 2: "made=2027-01-02", 3: "made=2027-01-03", 99: ""} {
			a, c := nightsOf("a", -30, onlyOn(), story.partitions), nightsOf("c", -30, onlyOn(skipped), story.partitions)
			if story.attached {
				a.Arrived, c.Arrived = nil, nil
			}
			if got := lateByTheOtherDate(a, c); got != want {
				t.Errorf("%s: a job without a filter waits for %q, want %q", name, got, want)
			}
		}
	}
}

func TestASoundTableWithTwoDatesWaitsByNeither(t *testing.T) {
	cohorts := func(without int) func(int) []string { // each has rows for five days
		return func(night int) (partitions []string) {
			for cohort := night - 4; cohort <= night; cohort++ {
				if cohort != without {
					partitions = append(partitions, days(date, night, night)[0]+days("/cohort=2006-01-02", cohort, cohort)[0])
				}
			}
			return partitions
		}
	}
	ahead := nightsOf("a", -30, onlyOn(), cohorts(99))
	ahead.Loaded, ahead.Arrived = append(ahead.Loaded, "day=2027-01-05/cohort=2027-01-04"), append(ahead.Arrived, now)
	mistyped := nightsOf("a", -30, onlyOn(), reaching(0, 0))
	mistyped.Loaded, mistyped.Arrived = append(mistyped.Loaded, "due=2027-01-24/made=2027-01-04"), append(mistyped.Arrived, now)
	caughtUp := func(night int) []string {
		if night == -19 {
			return reaching(-1, 0)(night)
		}
		return reaching(0, 0)(night)
	}
	weekends := func(night int) bool { return (night+35)%7 == 2 || (night+35)%7 == 3 }
	expired := func(name piece.Site, to int) await.Site {
		site := nightsOf(name, -30, onlyOn(), func(night int) []string { return reaching(max(-3, -20-night), to)(night) })
		site.Empty = only("due=2026-10-01/made=2026-10-01")
		return site
	}
	for name, sites := range map[string][2]await.Site{
		"c has no old cohort, and a is a day ahead":      {ahead, nightsOf("c", -30, onlyOn(), cohorts(-20))},
		"c has no recent cohort":                         {nightsOf("a", -30, onlyOn(), cohorts(99)), nightsOf("c", -30, onlyOn(), cohorts(2))},
		"c once caught up, and one date is weeks ahead":  {mistyped, nightsOf("c", -30, onlyOn(-20), caughtUp)},
		"c never loads at weekends":                      {nightsOf("a", -30, onlyOn(), reaching(-3, 0)), nightsOf("c", -30, weekends, reaching(-3, 0))},
		"c's oldest nights have expired sooner than a's": {expired("a", 0), expired("c", -1)},
	} {
		for _, times := range []string{"known", "unknown"} {
			if got := lateByTheOtherDate(sites[0], sites[1]); got != "" {
				t.Errorf("%s, and the times of the loads are %s: a job without a filter waits for %q", name, times, got)
			}
			sites[0].Arrived, sites[1].Arrived = nil, nil
		}
	}
}

// arriving changes when a site's partitions were loaded. The function gets each one's place and its usual time.
func arriving(site await.Site, when func(i int, usual time.Time) time.Time) await.Site {
	for i, usual := range site.Arrived {
		site.Arrived[i] = when(i, usual)
	}
	return site
}

func TestWhenTheNightsWereLoadedDoesNotHideASkippedOne(t *testing.T) {
	lastNight := time.Date(2027, 1, 5, 1, 0, 0, 0, time.UTC)
	backfilled := func(nightsSince int) func(int, time.Time) time.Time {
		return func(_ int, usual time.Time) time.Time {
			return slices.MaxFunc([]time.Time{usual, lastNight.AddDate(0, 0, -nightsSince)}, time.Time.Compare)
		}
	}
	straddling := func(i int, usual time.Time) time.Time { return usual.Add(time.Duration(i%2*10-65) * time.Minute) }
	uneven := func(night int) []string { return reaching(-2, -(night & 1))(night) }
	for name, story := range map[string]struct {
		partitions func(int) []string
		when       func(int, time.Time) time.Time
	}{
		"a night has followed a backfill":          {reaching(-2, 0), backfilled(1)},
		"three have, and they do not reach alike":  {uneven, backfilled(3)},
		"each load straddles midnight":             {reaching(-1, 0), straddling},
		"so it does, and they do not reach alike":  {uneven, straddling},
		"each night comes in two parts, far apart": {reaching(-1, 0), func(i int, usual time.Time) time.Time { return usual.Add(time.Duration(i%2-1) * 14 * time.Hour) }},
		"a backfill took two days, by the first date": {reaching(-2, 0), func(i int, _ time.Time) time.Time {
			if i/3+i%3 < 20 {
				return lastNight.AddDate(0, 0, -1)
			}
			return lastNight
		}},
	} {
		for skipped, want := range map[int]string{-20: "made=2026-12-11", 99: ""} {
			a, c := nightsOf("a", -30, onlyOn(), story.partitions), nightsOf("c", -30, onlyOn(skipped), story.partitions)
			if got := lateByTheOtherDate(arriving(a, story.when), arriving(c, story.when)); got != want {
				t.Errorf("%s: a job without a filter waits for %q, want %q", name, got, want)
			}
		}
	}
	cohorts := func(name piece.Site, without int) await.Site { // each has rows for five days
		return nightsOf(name, -30, onlyOn(), func(night int) (partitions []string) {
			for _, cohort := range days("/cohort=2006-01-02", night-4, night) {
				if cohort != days("/cohort=2006-01-02", without, without)[0] {
					partitions = append(partitions, days(date, night, night)[0]+cohort)
				}
			}
			return partitions
		})
	}
	for i, when := range []func(int, time.Time) time.Time{backfilled(1), backfilled(3), straddling} {
		if got := lateByTheOtherDate(arriving(cohorts("a", 99), when), arriving(cohorts("c", -20), when)); got != "" {
			t.Errorf("schedule %d: a job without a filter waits for the cohort %q", i, got)
		}
	}
}

func TestANightThatFallsShortDoesNotMakeAnAttachedTableSeemOneOfCohorts(t *testing.T) {
	attached := func(name piece.Site, skips func(int) bool, partitions func(int) []string) await.Site {
		site := nightsOf(name, -30, skips, partitions)
		site.Arrived = nil
		return site
	}
	quiet := func(night int) []string { // the first of January has no rows of its own day
		if night == 1 {
			return reaching(-2, -1)(night)
		}
		return reaching(-2, 0)(night)
	}
	for skipped, want := range map[int]string{-20: "made=2026-12-11", 99: ""} {
		if got := lateByTheOtherDate(attached("a", onlyOn(), quiet), attached("c", onlyOn(skipped), quiet)); got != want {
			t.Errorf("a job without a filter waits for %q, want %q", got, want)
		}
	}
	deliveries := func(without int) func(int) []string { // each day's orders are delivered on that day or the next
		return func(night int) (partitions []string) {
			for delivered := night; delivered <= night+1; delivered++ {
				if delivered != without {
					partitions = append(partitions, days(date, night, night)[0]+days("/delivered=2006-01-02", delivered, delivered)[0])
				}
			}
			return partitions
		}
	}
	if got := lateByTheOtherDate(attached("a", onlyOn(), deliveries(99)), attached("c", onlyOn(), deliveries(-20))); got != "" {
		t.Errorf("a job without a filter waits for %q, on which c delivered nothing", got)
	}
}
