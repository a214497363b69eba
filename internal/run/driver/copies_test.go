package driver_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

// A copied cluster has three sites, and makes copies by itself.
type copied struct {
	*labtest.Cluster
	t *testing.T
}

func (c copied) run(name string, test func(copied)) {
	c.t.Run(name, func(t *testing.T) { test(copied{c.For(t), t}) })
}

func (c copied) loadDay(table string, day int, rows func(seed int) string) {
	for _, at := range []piece.Site{"a", "b", "c"} {
		c.Load(at, fmt.Sprintf("%s/day=2027-01-%02d", table, day), rows(len(c.Data)))
	}
}

// awaitCopy returns once all of a table is in its copy by a key.
func (c copied) awaitCopy(table, key string) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		sql := fmt.Sprintf("SELECT *, count(*) OVER (PARTITION BY %s) FROM %s", key, table)
		if text := c.Do("a", "explain", sql); !strings.Contains(text, "reads the copy of") || strings.Contains(text, "scans the rest") {
			return fmt.Errorf("%s is not all copied by %s:\n%s", table, key, text)
		}
		return nil
	})
}

// copiesRead checks a job's rows, and lists the copies that it read, as table.key.
func (c copied) copiesRead(job *api.Job) (read []string) {
	c.t.Helper()
	c.Check(job)
	return c.copiesOf(job)
}

func (c copied) copiesOf(job *api.Job) (read []string) {
	c.t.Helper()
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	for _, stage := range status.Stages {
		for _, side := range stage.Reuse {
			if side.CopyKey != "" && side.Slices > 0 {
				read = append(read, side.Table+"."+side.CopyKey)
			}
		}
	}
	return read
}

func (c copied) reads(sql, want string) {
	c.t.Helper()
	job := c.Submit("a", sql)
	if read := strings.Join(c.copiesRead(job), " "); read != want {
		c.t.Errorf("it read the copies %q, not %q:\n%s", read, want, c.Do("b", "explain", job.Id))
	}
}

func TestNewJobsReadTheCopiesOfTheirKeys(t *testing.T) {
	t.Parallel()
	c := copied{labtest.Start(t, labtest.Sites(3, 1)), t}
	for _, table := range []string{"scans", "bookings"} {
		c.Do("a", "declare", table, "--copy-by", "parcel")
		c.loadDay(table, 1, scans)
		c.awaitCopy(table, "parcel") // a copy begins with the newest date
		c.loadDay(table, 2, scans)

	}
	c.Load("b", "classes", "SELECT range::INTEGER AS class, 'class ' || range AS name FROM range(50)")
	c.awaitCopy("scans", "parcel")
	c.awaitCopy("bookings", "parcel")
	for name, query := range map[string]struct{ sql, reads string }{
		"an aggregate":       {strings.Replace(rollup, "01-03", "01-02", 1), "scans.parcel"},
		"a renamed key":      {"SELECT kg, max(note) FROM (SELECT parcel AS kg, note FROM scans) GROUP BY kg", "scans.parcel"},
		"a namesake":         {"SELECT parcel, max(note) FROM (SELECT parcel + 1 AS parcel, note FROM scans) GROUP BY parcel", ""},
		"a window":           {"SELECT parcel, note, lag(kg) OVER (PARTITION BY parcel ORDER BY note) FROM scans WHERE kg > 9", "scans.parcel"},
		"a join":             {"SELECT parcel, s.note, b.note FROM scans s FULL JOIN bookings b USING (parcel)", "scans.parcel bookings.parcel"},
		"behind a broadcast": {"SELECT parcel, max(name || note) FROM scans JOIN classes ON class = kg % 50 GROUP BY parcel", "scans.parcel"},
		"a date as a value":  {"SELECT parcel, max(day), max(note) FROM scans WHERE day = '2027-01-02' GROUP BY parcel", "scans.parcel"},
		"another key":        {"SELECT note, count(*) FROM scans GROUP BY note", ""},
	} {
		c.run(name, func(c copied) { c.reads(query.sql, query.reads) })
	}
	const why = "its table is copied by parcel, and this stage divides it by note"
	if text := c.Do("a", "explain", "SELECT note, count(*) FROM scans GROUP BY note"); !strings.Contains(text, why) {
		t.Errorf("explain does not say that %s:\n%s", why, text)
	}
}
