package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/lab/labtest"
)

func TestAWarningOfAMissingDayEndsOnlyWhenTheOutputGetsThatDay(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(2, 1)), t, t.TempDir()}
	day := func(ago int) string { return time.Now().UTC().AddDate(0, 0, -ago).Format(time.DateOnly) }
	load := func(ago int) {
		o.Load("a", "t/day="+day(ago), fmt.Sprintf("SELECT %d AS v, DATE '%s' AS seen", ago, day(ago)))
	}
	warns := func(want, sql string) {
		t.Helper()
		job := o.Wait(o.Submit("a", sql))
		if got := strings.Join(job.Warnings, "\n"); job.State.Word() != "finished" || !strings.Contains(got, want) || (want == "") != (got == "") {
			t.Errorf("%s is %s %s, and warns of %q; want %q", sql, job.State.Word(), job.Reason, got, want)
		}
	}
	adding := func(table, rows string) string {
		return fmt.Sprintf("CREATE OR REPLACE TABLE %s AS SELECT sum(v) AS v FROM (FROM %[1]s UNION ALL %s)", table, rows)
	}
	of := func(column string, ago int) string {
		return fmt.Sprintf("SELECT v FROM t WHERE %s = '%s'", column, day(ago))
	}
	notYet, neverRead := "no site has loaded day="+day(8)+" yet", "day="+day(8)+" came after an earlier run"

	for ago := 11; ago > 8; ago-- {
		load(ago)
	}
	for _, table := range []string{"whole", "staged", "skipping", "vague", "still"} {
		warns(notYet, "CREATE TABLE "+table+" AS SELECT sum(v) AS v FROM t")
	}
	o.Do("a", "submit", "--wait", "--name", "named", "SELECT sum(v) AS v FROM t")
	warns(notYet, adding("still", "SELECT 0"))
	load(8)
	load(7)

	warns("", adding("whole", of("day", 8)))
	warns("", "FROM whole")
	warns("", "CREATE TABLE staging AS "+of("day", 8))
	warns("", adding("staged", "FROM staging"))
	o.Do("a", "submit", "--wait", "--name", "named", "FROM named UNION ALL "+of("day", 8))
	warns("", "FROM named")

	warns(notYet, "CREATE TABLE other AS FROM skipping UNION ALL "+of("day", 8)) // nothing shows that this makes up for it
	warns(neverRead, adding("vague", of("seen", 7)))
	warns(neverRead, adding("skipping", of("day", 7)))
	warns(neverRead, "FROM skipping")
	warns("", adding("skipping", of("day", 8)))
}
