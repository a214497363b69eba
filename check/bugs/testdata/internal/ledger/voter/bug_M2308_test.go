package voter

import (
	"slices"
	"testing"
)

// Site b's voter is dead, and its successor has caught up. No step on the way may give a site half of the votes.
func TestBugM2308(t *testing.T) {
	sites, members := parse("a/0* b/0- b/1? c/0")
	for step, _ := seating(sites, members); step.Act != 0; step, _ = seating(sites, members) {
		members = take(step, members)
		if !balanced(slices.DeleteFunc(slices.Clone(members), func(h health) bool { return h.Learner })) {
			t.Fatalf("after the step %v %s, one site has half of the votes", step.Act, step.Member.Node)
		}
	}
}

// Shows as: one site has half of the votes
