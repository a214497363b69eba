package survey

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestTonightsWorkBeginsAfterALullAndIsWeighedByTime(t *testing.T) {
	p, past := sound(), history{jobs: map[tabledb.JobID]ledger.Job{}}
	add := func(id tabledb.JobID, name string, submitted, ran time.Duration) {
		j := ledger.Job{Spec: ledger.Spec{Name: name, Now: p.Now.Add(-submitted)}, ID: id, State: ledger.Running, Driver: "a", Seq: int64(len(past.jobs) + 1)}
		if ran > 0 {
			j.State, j.Ended, j.Histories = ledger.Finished, j.Now.Add(ran), piece.Histories{{Stages: []piece.StageTimes{{}}}}
		}
		past.jobs[id] = j
	}
	add("last night's", "join", 23*time.Hour, time.Hour)
	add("rollup", "rollup", 70*time.Minute, 20*time.Minute)
	add("join", "join", 30*time.Minute, 0)
	p.Jobs = nil
	p.addJobs(past, []report{{Jobs: map[tabledb.JobID]brief{"join": {Runs: true, Percent: 50}}}, {}, {}})
	p.addTonight(past)
	if n := p.Tonight; fmt.Sprint(p.Now.Sub(n.Since), n.Jobs, n.Ended, n.Done) != "1h10m0s 2 1 0.625" {
		t.Errorf("tonight is %+v", n)
	}
}

func TestAWithheldJobStillNamesTheDarkSitesThatItWaitsFor(t *testing.T) {
	for note, want := range map[string]string{
		`site b has been dark for 9m, and its input to "group by secret" is not mapped`: "site b is dark",
		"site bc has not loaded secret=1; site c has not loaded secret=1":               withheld,
	} {
		j := Job{Held: true, Note: note, Warnings: []string{"secret"}}
		if j.withhold([]piece.Site{"b"}); j.Note != want || j.Warnings[0] != withheld {
			t.Errorf("%s is shown as %+v", note, j)
		}
	}
}
