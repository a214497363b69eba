package main

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

func (o operator) isHeld(sql, reason string) {
	o.t.Helper()
	job, err := o.At("a").Submit(o.Context(), &api.SubmitRequest{Sql: sql})
	if o.Must(err); job.State != api.State_WAITING || !strings.Contains(job.Reason, reason) {
		o.t.Fatalf("%s is %s: %q; want it to wait, since %s", sql, job.State.Word(), job.Reason, reason)
	}
}

func TestAFailedLoadHoldsEveryJobThatMayReadItsPartition(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("dated/day=2024-03-01/x.csv", "n\n1\n", "dated/day=2024-03-05/x.csv", "n\n2\n", "bad/day=2024-03-01/y.csv", "n\n3\n4,5\n")
	o.Do("c", "load", "dated", o.dir+"/dated")
	if _, err := o.Braid(o.Context(), "c", "load", "dated", o.dir+"/bad"); err == nil {
		t.Fatal("a bad file was loaded")
	}
	o.isHeld("SELECT sum(n) FROM dated", "site c gave up a load of day=2024-03-01")
	o.answer("SELECT sum(n) FROM dated WHERE day = '2024-03-05'", "2")
}

func TestADrainDoesNotExcuseALateSite(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(4, 1)), t, t.TempDir()}
	o.Load("a", "t/day=2024-03-01", "SELECT 1 AS n")
	o.Load("d", "t/day=2024-03-01", "SELECT 2 AS n")
	o.Load("a", "t/day=2024-03-02", "SELECT 3 AS n")
	draining, stop := context.WithTimeout(o.Context(), time.Minute)
	defer stop()
	go o.Braid(draining, "a", "drain", "d") // which cannot end while d has rows
	labtest.Eventually(t, func() error {
		if nodes := o.Do("a", "nodes"); !strings.Contains(nodes, "draining") {
			return fmt.Errorf("the drain has not begun:\n%s", nodes)
		}
		return nil
	})
	o.isHeld("SELECT sum(n) FROM t", "site d has not loaded day=2024-03-02")
}

func TestAJobThatHadToWaitIsWarnedToo(t *testing.T) {
	t.Parallel()
	c, today := labtest.Start(t, labtest.Sites(2, 1)), time.Now().UTC()
	date := func(day int) string { return today.AddDate(0, 0, day-9).Format(time.DateOnly) }
	load := func(day int) {
		for _, site := range []piece.Site{"a", "b"} {
			c.Load(site, "t/day="+date(day), fmt.Sprintf("SELECT '%s' AS site, %d AS n", site, day))
		}
	}
	load(1)
	job := c.Submit("a", "SELECT count(*) AS n FROM t WHERE day >= '"+date(2)+"'")
	reader := c.Submit("a", fmt.Sprintf(`FROM "%s"`, job.Id))
	load(2)
	for _, job := range []*api.Job{job, reader} {
		if job = c.Wait(job); !strings.Contains(fmt.Sprint(job.Warnings), "no site has loaded day="+date(3)) {
			t.Errorf("%s is %s, with the warnings %q", job.Sql, job.State.Word(), job.Warnings)
		}
	}
}
