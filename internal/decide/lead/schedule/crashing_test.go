package schedule_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// crashAt plays some minutes in which the victim's tasks crash at once on some nodes, and reports whether it failed.
func (r *race) crashAt(nodes ...piece.Node) (failed bool) {
	for range 5 * time.Minute / lead.Tick {
		r.run(lead.Tick)
		if slices.ContainsFunc(r.events, func(event string) bool { return strings.HasPrefix(event, "victim fails") }) {
			return true
		}
		if r.finished["victim"] > 0 {
			return false
		}
		for _, task := range r.tasks {
			if task.Owner == "victim" && slices.Contains(nodes, task.node) {
				task.fault = lead.Crashed
			}
		}
	}
	return false
}

// The other job's tasks need little memory, so they live at the node that kills the victim's.
func TestAtABusySiteWorkTakesNoSlotWhereItHasCrashed(t *testing.T) {
	nodes := []piece.Node{"a/0", "a/1", "a/2"}
	for name, ranks := range map[string][2]piece.Rank{
		"an urgent job":  {{Work: 30, Seq: 1}, {Priority: 1, Work: 30, Seq: 2}},
		"another user's": {{Work: 30, Seq: 1}, {User: "other", Work: 30, Seq: 2}},
		"a starving job": {{Priority: 1, Work: 30, Seq: 1}, {Work: 30, Seq: 2}},
	} {
		for _, sick := range [][]piece.Node{nodes[:1], nodes[1:2], nodes[2:], nodes[1:], nodes} {
			r := newRace(1, 1, 1)
			r.enter("hog", ranks[0], time.Hour)
			r.run(10 * time.Second)
			r.enterWith("victim", ranks[1], time.Second, 1)
			everywhere := len(sick) == len(nodes)
			if failed := r.crashAt(sick...); failed != everywhere || !failed && r.finished["victim"] == 0 {
				t.Errorf("%s that crashes at %v: it is %v that it failed, and %d tasks finished", name, sick, failed, r.finished["victim"])
			}
		}
	}
}
