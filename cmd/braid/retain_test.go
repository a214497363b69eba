package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

func TestAJobThatReachesExpiredRowsSaysSo(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1))
	night := func(day int) {
		for _, site := range []piece.Site{"a", "b"} {
			c.Load(site, fmt.Sprintf("t/day=2024-03-0%d", day), fmt.Sprintf("SELECT '%s' AS site, TIMESTAMP '2024-03-0%d 12:00:00' AS seen", site, day))
			c.Do(site, "seal", "t", fmt.Sprintf("day=2024-03-0%d", day))
		}
	}
	night(1)
	night(2)
	c.Do("a", "declare", "t", "--sites", "a,b", "--seal-by", "day")
	if _, err := c.Braid(c.Context(), "a", "retain", "t", "--days", "1"); err == nil || !strings.Contains(err.Error(), "at once drop 2 rows") {
		t.Fatalf("a policy that drops rows at once gave %v", err)
	}
	// This one waits for a day that has not come, and is pinned only after the first has expired.
	waiting := c.Submit("a", "SELECT count(*) AS n FROM t WHERE day BETWEEN '2024-03-01' AND '2024-03-03'")
	c.Do("a", "retain", "t", "--days", "1", "--drop-now")
	if described := c.Do("b", "tables", "t"); !strings.Contains(described, "kept for 1 day\nRows up to day=2024-03-01 have expired") {
		t.Errorf("the table is described as:\n%s", described)
	}
	c.Do("a", "retain", "t", "--forever")
	night(3)

	check := func(job *api.Job, rows int, warned bool) {
		t.Helper()
		job = c.Wait(job)
		if got := c.Do("a", "get", job.Id, "-"); got != fmt.Sprintf("n\n%d\n", rows) || strings.Contains(fmt.Sprint(job.Warnings), "have expired") != warned {
			t.Errorf("%s gave %q, with the warnings %q", job.Sql, got, job.Warnings)
		}
	}
	for _, job := range []*api.Job{waiting, c.Submit("b", "SELECT count(*) AS n FROM t WHERE day = '2024-03-01'")} {
		if job = c.Wait(job); job.State != api.State_FAILED || !strings.Contains(job.Reason, "up to day=2024-03-01 have expired") {
			t.Fatalf("%s is %s: %s", job.Sql, job.State.Word(), job.Reason)
		}
	}
	c.Do("a", "retry", waiting.Id, "--allow-partial")
	check(waiting, 4, true)
	if status := c.Do("a", "status", waiting.Id); !strings.Contains(strings.ToLower(status), "partial") {
		t.Errorf("the job that went without them has the status:\n%s", status)
	}
	check(c.Submit("a", "SELECT count(*) AS n FROM t"), 4, true)
	check(c.Submit("a", "SELECT count(*) AS n FROM t WHERE day = '2024-03-02'"), 2, false)
	check(c.Submit("b", "SELECT count(*) AS n FROM t WHERE seen >= '2024-03-02'"), 4, false)
}

func TestAJobFailsForExpiredRowsJustIfItNamesTheirDates(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(2, 1))
	for day := 1; day <= 4; day++ {
		c.Load("a", fmt.Sprintf("t/year=2024/month=3/day=%d", day), fmt.Sprintf("SELECT %d AS kg", day))
	}
	c.Do("a", "retain", "t", "--days", "2", "--drop-now")
	const ranked = "SELECT n FROM (SELECT day, month, year, count(*) OVER () AS n FROM t) WHERE year = 2024 AND month = 3 AND "
	for sql, want := range map[string]api.State{
		"SELECT kg FROM t WHERE make_date(year, month, day) = '2024-03-04'":  api.State_FINISHED,
		"SELECT kg FROM t WHERE make_date(year, month, day) >= '2024-03-03'": api.State_FINISHED,
		"SELECT kg FROM t WHERE make_date(year, month, day) >= '2024-03-02'": api.State_FAILED,
		ranked + "day = 3": api.State_FINISHED,
		ranked + "day = 1": api.State_FAILED,
	} {
		if job := c.Wait(c.Submit("a", sql)); job.State != want || strings.Contains(job.Reason, "have expired") != (want == api.State_FAILED) {
			t.Errorf("%s is %s: %s", sql, job.State.Word(), job.Reason)
		}
	}
}

func TestALoadDoesNotClaimThatTheTableHasFilesWhichWouldExpire(t *testing.T) {
	t.Parallel()
	c, dir := labtest.Start(t, labtest.Sites(2, 1)), t.TempDir()
	load := func(day string) string {
		c.Must(os.Mkdir(filepath.Join(dir, day), 0o700))
		c.Must(os.WriteFile(filepath.Join(dir, day, "0.csv"), []byte("note\n"+day+"\n"), 0o600))
		return c.Do("a", "load", "t", dir)
	}
	load("day=2024-03-09")
	c.Do("a", "retain", "t", "--days", "3")
	if said := load("day=2024-01-01"); !strings.Contains(said, "1 file would expire at once") || !strings.Contains(said, "keeps 3 days") {
		t.Errorf("with nothing else that is new, the load said: %s", said)
	}
	if said := load("day=2024-03-10"); !strings.Contains(said, "passed over 1 file loaded before") {
		t.Errorf("with a new file, the load said: %s", said)
	}
}
