package keep

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/piece"
)

func TestRepairs(t *testing.T) {
	part := piece.Part{Sites: []piece.Site{"a", "b"}}
	well := peer{serving: true, linked: true}
	lacking := peer{serving: true, linked: true, lacks: map[piece.Hash]bool{part.Hash: true}}
	dark, lost := peer{serving: true, silent: true}, peer{serving: true, silent: true, lost: true}
	draining, cut := peer{linked: true}, peer{serving: true}
	for name, c := range map[string]struct {
		sites map[piece.Site]peer
		want  string
	}{
		"all is well":                {map[piece.Site]peer{"a": well, "b": well, "c": well}, ""},
		"a holder is only dark":      {map[piece.Site]peer{"a": dark, "b": well, "c": well}, ""},
		"a holder is lost":           {map[piece.Site]peer{"a": lost, "b": well, "c": well}, "b>c"},
		"a holder was removed":       {map[piece.Site]peer{"b": well, "c": well}, "b>c"},
		"a holder was wiped":         {map[piece.Site]peer{"a": lacking, "b": well, "c": well, "d": well}, "b>a"},
		"the nearest link is cut":    {map[piece.Site]peer{"a": lost, "b": well, "c": cut, "d": well}, "b>d"},
		"both holders are drained":   {map[piece.Site]peer{"a": draining, "b": draining, "c": well, "d": well}, "a>c a>d"},
		"the drained holder is dark": {map[piece.Site]peer{"a": {silent: true}, "b": well, "c": well}, "b>c"},
		"no other site is left":      {map[piece.Site]peer{"a": lost, "b": well}, ""},
		"no holder is left":          {map[piece.Site]peer{"a": lost, "b": lacking, "c": well}, ""},
	} {
		var got []string
		for self := range maps.Keys(c.sites) {
			for _, r := range repairs(self, c.sites, piece.Manifest{Parts: []piece.Part{part}}) {
				got = append(got, fmt.Sprint(self, ">", r.to))
			}
		}
		if slices.Sort(got); strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %q", name, got, c.want)
		}
	}
}

func TestExpiry(t *testing.T) {
	ended := time.Unix(0, 0)
	named := ledger.Job{Spec: ledger.Spec{Name: "out"}, ID: "old", State: ledger.Finished, Ended: ended}
	unnamed := ledger.Job{State: ledger.Finished, Ended: ended}
	for _, c := range []struct {
		job           ledger.Job
		age, replaced time.Duration
		goes          bool
	}{
		{named, 29 * day, time.Second, false}, {named, 31 * day, 0, true}, {named, time.Hour, time.Hour, true},
		{unnamed, time.Hour, 0, false}, {unnamed, 2 * day, 0, true}, {unnamed, -time.Hour, 0, false},
	} {
		if reason := defaults.expiry(c.job, ended.Add(c.age), c.replaced); (reason != "") != c.goes {
			t.Errorf("%q at %v, replaced for %v: %q", c.job.Name, c.age, c.replaced, reason)
		}
	}
	if later := ended.Add(99 * day); defaults.forgets(named, later) || defaults.forgets(ledger.Job{State: ledger.Running}, later) {
		t.Error("a job with an output, or one that runs, would be forgotten")
	}
	jobs := []ledger.Job{named, unnamed}
	if got := fmt.Sprint(superseded(jobs, map[string]ledger.JobID{"out": "old"}), superseded(jobs, map[string]ledger.JobID{"out": "new"})); got != "[] [old]" {
		t.Errorf("superseded: %s", got)
	}
}

func TestAFailedJobOutdatesTheOutputBeforeIt(t *testing.T) {
	job := func(id ledger.JobID, name string, seq int64) ledger.Job {
		return ledger.Job{ID: id, Seq: seq, Spec: ledger.Spec{Name: name}}
	}
	jobs := []ledger.Job{job("before", "rollup", 1), job("kept", "rollup", 2), job("after", "rollup", 3), job("other", "fraud", 4)}
	for _, j := range jobs {
		if got := outdates(j, jobs, map[string]ledger.JobID{"rollup": "kept"}); got != (j.ID == "after") {
			t.Errorf("job %s: got %v", j.ID, got)
		}
	}
}
