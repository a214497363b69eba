package await_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

const (
	icebergDay        = "seen_day=2006-01-02"
	bothLackYesterday = "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
	bothLackFromToday = "a: seen_day=2027-01-05 seen_day=2027-01-06; c: seen_day=2027-01-05 seen_day=2027-01-06"
	bothLackAll       = "a: seen_day=2027-01-04 seen_day=2027-01-05 seen_day=2027-01-06; c: seen_day=2027-01-04 seen_day=2027-01-05 seen_day=2027-01-06"

	toTheMinute, toTheMilli = "strftime(seen, '%d.%m.%Y %H.%M')", "strftime(seen, '%d.%m.%Y %H.%M.%S.%g')"
)

// M265, M290, M404 and M703
func TestAPatternOfIcebergsTimeNamesEveryDayThatTheRestOfTheFilterPasses(t *testing.T) {
	tier.Slow(t)
	late, sound := map[string]string{}, map[string]string{}
	for _, filter := range []string{
		"replace(seen::VARCHAR, ':', '') = '2027-01-04 123456.789+00'", "replace(seen::VARCHAR, ':', '') = '2027-01-04 123456+00'",
		"seen::VARCHAR LIKE '2027-01-04 12:%'", "(seen::VARCHAR)[1:10] = '2027-01-04'", "seen::VARCHAR LIKE '2027-01-04 12:2%'",
		"seen::VARCHAR LIKE (current_date - 1)::VARCHAR || ' 23:59:58%'", "regexp_matches(seen::VARCHAR, '^2027-01-0[34] 0[6-9]')",
		"strftime(seen, '%d/%m/%Y %H') IN ('03/01/2027 05', '04/01/2027 05')", "split_part(seen::VARCHAR, ' ', 1) = '2027-01-04' AND second(seen) = 7",
		"seen >= '2027-01-01' AND (seen >= '2027-01-05') IS FALSE", "seen::VARCHAR LIKE (SELECT '2027-01-04 12:%')",
		"strftime(seen, '%d.%m.%Y %H:%M') = '04.01.2027 12:34'", toTheMinute + " = '04.01.2027 12.34'", toTheMinute + " IN ('03.01.2027 12.30', '04.01.2027 23.59')",
		"strftime(seen, '%S%M%H%d%m%y') = '563412040127'", "strftime(seen, '%f%S%M%H%d%m%y') = '000001563412040127'", "seen::VARCHAR LIKE '2027-01-04 12:34:56.789%'",
		toTheMilli + " = '04.01.2027 12.34.56.789'", toTheMilli + " IN ('03.01.2027 12.00.00.000', '04.01.2027 23.59.59.999')",
		"md5(seen::VARCHAR) = md5('2027-01-04 12:34:56+00')", "replace((seen::VARCHAR)[1:10], '2027-01-04', '1')::INT = 1",
		"WITH p(wanted) AS (VALUES ('2027-01-04 12')) FROM t, p WHERE contains(seen::VARCHAR, wanted)",
		"WITH q(c) AS (FROM range(100)), r(e) AS (FROM range(100)) FROM t, q, r WHERE contains(seen::VARCHAR, concat('2027-01-04 ', c * e - 9789))",
		"EXISTS (FROM range(3000) r(i) WHERE " + strings.Repeat("seen::VARCHAR LIKE i::VARCHAR || '-01-04 12%' AND ", 20) + "true)",
		// These name no day, but no probe shows it.
		"strftime(seen, '%H.%M.%S') = '12.34.56'", "strftime(seen, '%S.%g') = '56.789'", "seen::VARCHAR LIKE '%12:34:56.789%'", toTheMilli + " = 'never'",
		"WITH h(h) AS (FROM range(24)), m(m) AS (FROM range(60)), s(s) AS (FROM range(60)), w(w) AS (FROM range(7)) " +
			"FROM t, h, m, s, w WHERE strftime(seen, '%w %-H %-M %-S') LIKE concat_ws(' ', w, h, m, s)",
	} {
		bounded := filter + " AND seen < current_date"
		late[filter], late[bounded], sound[filter], sound[bounded] = bothLackAll, bothLackYesterday, bothLackFromToday, ""
	}
	lateSite, soundSite := loaded(days(icebergDay+"/region=eu", -9, 3)), loaded(days(icebergDay, -9, 4))
	judge(t, []story{{"nobody has yesterday", lateSite, lateSite, late}, {"a sound night", soundSite, soundSite, sound}}, waits)
	judgeIn(t, "Asia/Kathmandu", []story{{"nobody has yesterday", lateSite, lateSite, map[string]string{"seen::VARCHAR LIKE '2027-01-04 12:34%'": bothLackAll}}}, waits)
}

func TestAConditionThatHoldsOnFarOffDaysAsksForWhatHasCome(t *testing.T) {
	none, late := map[string]string{}, map[string]string{}
	for _, filter := range []string{
		"hour(seen) = 5", "minute(seen) = 7", "second(seen) = 7", "seen::VARCHAR LIKE '% 12:30%'", "strftime(seen, '%a %H') = 'Tue 05'", "epoch(seen) % 86400 = 7200",
		"now() - seen < INTERVAL 7 DAY", "hash(seen) % 100 = 0", "seen IS NULL", "seen IS NOT NULL", "seen <> date_trunc('second', seen)",
		"hour(seen) = 5 AND seen < '2030-01-01'",
	} {
		none[filter], late[filter] = "", "c: seen_day=2027-01-04"
	}
	upTo3, upTo4 := loaded(days(icebergDay, -9, 3)), loaded(days(icebergDay, -9, 4))
	judge(t, []story{{"nobody has yesterday", upTo3, upTo3, none}, {"c is late", upTo4, upTo3, late}}, waits)
}

func TestAPatternNamesIcebergsHoursAndMonthsToo(t *testing.T) {
	const filter = toTheMinute + " = '04.01.2027 12.34'"
	hourly, monthly := loaded(only("seen_hour=2027-01-03-11", "seen_hour=2027-01-03-12", "seen_hour=2027-01-04-10", "seen_hour=2027-01-04-11")), loaded(only("seen_month=2026-11", "seen_month=2026-12"))
	judge(t, []story{
		{"by hours", hourly, hourly, map[string]string{
			filter + " AND seen < current_date": "a: seen_hour=2027-01-04-12; c: seen_hour=2027-01-04-12", "minute(seen) = 7": "",
		}},
		{"by months", monthly, monthly, map[string]string{filter: "a: seen_month=2027-01; c: seen_month=2027-01", "hour(seen) = 5": ""}},
	}, waits)
}

// It goes by the CPU time of the planner's processes, which a busy machine does not stretch. So it must not run beside other tests.
func TestACostlyConditionOnAThousandDaysIsPlannedInFiveSeconds(t *testing.T) {
	const sql = "FROM t WHERE EXISTS (FROM range(2000) r(i) WHERE seen::VARCHAR LIKE '%' || i::VARCHAR || '%')"
	before := childrensCPU(t)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	query := plan.Query{SQL: sql, Now: now, Tables: []plan.Table{{Name: "t", Columns: columns}}}
	candidates, beyond := trial{a: loaded(days(icebergDay, -995, 4))}.dates(t).Candidates()
	_, err := plan.Partitions(t.Context(), pool, query, []plan.PartitionQuestion{{Table: "t", Partitions: candidates, Asked: true, Beyond: beyond}})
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
