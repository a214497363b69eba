package service_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

const nextTotal = "SELECT v + 1 AS v FROM total"

func TestNightsThatAreSubmittedAtOnceEachReadAnotherRun(t *testing.T) {
	c := start(t, "a/0", "b/0")
	must(c.admin("a").Submit(c.ctx, &api.SubmitRequest{Name: "total", Sql: "SELECT 0 AS v"}))
	jobs := make([]*api.Job, 6)
	var all sync.WaitGroup
	for i := range jobs {
		by := c.admin([]piece.Site{"a", "b"}[i%2])
		all.Go(func() {
			jobs[i] = must(by.Submit(c.ctx, &api.SubmitRequest{RequestId: fmt.Sprint(i), Name: "total", Sql: nextTotal}))
		})
	}
	all.Wait()
	read := map[tabledb.JobID]bool{}
	for _, j := range jobs {
		read[must(c.ledger.Job(c.ctx, tabledb.JobID(j.Id))).BuildsOn()] = true
	}
	if len(read) != len(jobs) {
		t.Errorf("%d nights read %d runs", len(jobs), len(read))
	}
}

// M1302: request ids are each user's own, so the repeat would be another job.
func TestANightIsNotCountedAgainWhenAnotherUserRepeatsItsRequest(t *testing.T) {
	c := start(t, "a/0", "b/0")
	cron := c.user("cron", "submit")
	night := func() *api.SubmitRequest {
		return &api.SubmitRequest{RequestId: "night-2", Name: "total", Sql: nextTotal}
	}
	must(cron.Submit(c.ctx, &api.SubmitRequest{Name: "total", Sql: "SELECT 0 AS v"}))
	first := must(cron.Submit(c.ctx, night()))
	if _, err := c.admin("a").Submit(c.ctx, night()); err == nil || !strings.Contains(err.Error(), first.Id+", of user cron") {
		t.Errorf("the administrator's repeat gave %v", err)
	}
	if again := must(cron.Submit(c.ctx, night())); again.Id != first.Id || again.NameTakenBy != "" {
		t.Errorf("the scheduler's own repeat gave %v", again)
	}
}
