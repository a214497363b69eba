package await_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/kernel"
	"braid/internal/plan"
)

const (
	icebergDay        = "seen_day=2006-01-02"
	bothLackYesterday = "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
)

func TestAFilterNamesIcebergsDayByOneSecondInAnySpelling(t *testing.T) {
	const minute, second = "strftime(seen, '%d.%m.%Y %H.%M')", "strftime(seen, '%S%M%H%d%m%y')"
	late, sound := map[string]string{}, map[string]string{}
	for _, filter := range []string{
		"strftime(seen, '%d.%m.%Y %H:%M') = '04.01.2027 12:34'",
		minute + " = '04.01.2027 12.34'", minute + " IN ('03.01.2027 12.30', '04.01.2027 23.59')", second + " = '563412040127'",
		"WITH p(wanted) AS (SELECT strftime(TIMESTAMP '2027-01-04 12:34' - to_days(99 - i::INT), '%d.%m.%Y %H.%M') FROM range(100) r(i)) FROM t, p WHERE contains(" + minute + ", wanted)",
	} {
		late[filter], sound[filter] = bothLackYesterday, ""
	}
	for _, namesNoDay := range []string{"minute(seen) = 7", "strftime(seen, '%H.%M.%S') = '12.34.56'", "epoch(seen) % 1000 = 7", "seen IS NULL", "seen <> date_trunc('second', seen)"} {
		late[namesNoDay], sound[namesNoDay] = "", ""
	}
	sound[minute+" = '05.01.2027 00.34'"] = "a: seen_day=2027-01-05; c: seen_day=2027-01-05"
	lateSite, soundSite, weekdays := loaded(days(icebergDay, -9, 3)), loaded(days(icebergDay, -9, 4)), loaded(days(icebergDay, -10, -6), days(icebergDay, -3, 1))
	stories := []story{
		{"nobody has yesterday", lateSite, lateSite, late},
		{"a sound night", soundSite, soundSite, sound},
		{"nobody loads at weekends", weekdays, weekdays, map[string]string{minute + " = '01.01.2027 12.34'": "", "seen IS NULL": ""}},
	}
	judge(t, stories, waits)
	stories[0].waits = map[string]string{second + " = '563412040127'": bothLackYesterday}
	judgeIn(t, "Asia/Kathmandu", stories[:1], waits)
}

func TestAFilterNamesIcebergsDayByAFractionOfASecond(t *testing.T) {
	const milli = "strftime(seen, '%d.%m.%Y %H.%M.%S.%g')"
	late, sound := map[string]string{}, map[string]string{}
	for _, filter := range []string{
		milli + " = '04.01.2027 12.34.56.789'", milli + " IN ('03.01.2027 12.00.00.000', '04.01.2027 23.59.59.999')", "strftime(seen, '%f%S%M%H%d%m%y') = '000001563412040127'",
		"seen::VARCHAR LIKE '2027-01-04 12:34:56.789%'",
	} {
		late[filter], sound[filter] = bothLackYesterday, ""
	}
	for _, namesNoDay := range []string{"strftime(seen, '%S.%g') = '56.789'", "seen::VARCHAR LIKE '%12:34:56.789%'", milli + " = 'never'"} {
		late[namesNoDay], sound[namesNoDay] = "", ""
	}
	lateSite, soundSite, monthly := loaded(days(icebergDay, -9, 3)), loaded(days(icebergDay, -9, 4)), loaded(only("seen_month=2026-11", "seen_month=2026-12"))
	judge(t, []story{
		{"nobody has yesterday", lateSite, lateSite, late},
		{"a sound night", soundSite, soundSite, sound},
		{"by months", monthly, monthly, map[string]string{"strftime(seen, '%d.%m.%Y %H.%M.%S') = '04.01.2027 12.34.56'": "a: seen_month=2027-01; c: seen_month=2027-01"}},
	}, waits)
}

func TestAFilterNamesIcebergsHourOrMonthByOneMinuteInAnySpelling(t *testing.T) {
	const filter = "strftime(seen, '%d.%m.%Y %H.%M') = '04.01.2027 12.34'"
	hourly, monthly := loaded(only("seen_hour=2027-01-04-09", "seen_hour=2027-01-04-10", "seen_hour=2027-01-04-11")), loaded(only("seen_month=2026-11", "seen_month=2026-12"))
	judge(t, []story{
		{"by hours", hourly, hourly, map[string]string{filter: "a: seen_hour=2027-01-04-12; c: seen_hour=2027-01-04-12"}},
		{"by months", monthly, monthly, map[string]string{filter: "a: seen_month=2027-01; c: seen_month=2027-01"}},
	}, waits)
}

// A scan of every day took more than the planner's 30 s of CPU time, and the job was refused.
func TestACostlyConditionOnIcebergsTimeIsScannedOnlyWhereItMatters(t *testing.T) {
	const patterns = "EXISTS (FROM range(2000) r(i) WHERE seen::VARCHAR LIKE "
	late, sound := loaded(days(icebergDay, -995, 3)), loaded(days(icebergDay, -995, 4))
	judge(t, []story{
		{"a sound night", sound, sound, map[string]string{patterns + "'%' || i::VARCHAR || '%')": "", patterns + "'2026-01-04 ' || i::VARCHAR || '%')": ""}},
		{"nobody has yesterday", late, late, map[string]string{patterns + "'2027-01-04 ' || i::VARCHAR || '%')": bothLackYesterday}},
	}, waits)
}

// It goes by the CPU time of the planner's processes, which a busy machine does not stretch. So it must not run beside other tests.
func TestACostlyConditionOnAThousandDaysIsPlannedInFiveSeconds(t *testing.T) {
	const sql = "FROM t WHERE EXISTS (FROM range(2000) r(i) WHERE seen::VARCHAR LIKE '%' || i::VARCHAR || '%')"
	before := childrensCPU(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	query := plan.Query{SQL: sql, Now: now, Tables: []plan.Table{{Name: "t", Columns: columns}}}
	_, err := plan.Partitions(t.Context(), pool, query, []plan.PartitionQuestion{{Table: "t", Partitions: days(icebergDay, -995, 4), Asked: true}})
	pool.Close()
	if took := childrensCPU(t) - before; err != nil || took == 0 || took > 5*time.Second {
		t.Errorf("the planner took %v, and gave %v", took, err)
	}
}

func childrensCPU(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestADayThatIsTooCostlyToScanIsAwaited(t *testing.T) {
	const all = "a: seen_day=2027-01-04 seen_day=2027-01-05 seen_day=2027-01-06; c: seen_day=2027-01-04 seen_day=2027-01-05 seen_day=2027-01-06"
	site := loaded(days(icebergDay+"/region=eu", -9, 3))
	judge(t, []story{{"nobody has yesterday", site, site, map[string]string{
		"WITH q(c) AS (FROM range(100)), r(e) AS (FROM range(100)) FROM t, q, r WHERE contains(seen::VARCHAR, concat('2027-01-04 ', c * e - 9789))": all,
		"EXISTS (FROM range(3000) r(i) WHERE " + strings.Repeat("seen::VARCHAR LIKE i::VARCHAR || '-01-04 12%' AND ", 20) + "true)":                 all,
	}}}, waits)
}
