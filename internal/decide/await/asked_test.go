package await_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/decide/await"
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
	judge(t, []story{{"a sound night", sound, sound, map[string]string{month: "no site has loaded day=2027-01-05 yet, which is usual at this hour"}}}, doubts)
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
		"date_diff('hour', seen, '2027-01-02 09:00:00') = 4": "c: seen_day=2027-01-02", "seen::VARCHAR LIKE '2027-01-02 05%' AND seen < '2027-01-04'": "c: seen_day=2027-01-02",
		"strftime(seen, '%H %d') = '05 02'": "c: seen_day=2027-01-02", "substr(seen::VARCHAR, 12, 2) = '05'": "c: seen_day=2027-01-02",
		"starts_with(seen::VARCHAR, '2027-01-04')": both, "starts_with(seen::VARCHAR, '2027-01-02 05') AND seen < '2027-01-04'": "c: seen_day=2027-01-02",
		"substring(seen::VARCHAR, 1, 13) = '2027-01-04 05'": both, "left(seen::VARCHAR, 13) = '2027-01-02 05'": "c: seen_day=2027-01-02",
		"epoch(seen)::BIGINT // 86400 = 20822": both, "epoch(seen) % 86400 = 7200": "c: seen_day=2027-01-02",
	}}}, waits)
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
