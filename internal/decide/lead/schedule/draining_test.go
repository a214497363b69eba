package schedule_test

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
)

func TestALongTaskLeavesADrainingNodeAndAShortOneEndsThere(t *testing.T) {
	r := newRace(2, 2)
	r.enterWith("endless", piece.Rank{Work: 30, Seq: 1}, time.Hour, 2)
	r.enterWith("short", piece.Rank{Work: 30, Seq: 2}, 5*time.Second, 2)
	r.run(time.Second)
	tasksOn := func(node piece.Node) (owners []piece.Owner) {
		for _, task := range r.tasks {
			if task.node == node && !task.paused {
				owners = append(owners, task.Owner)
			}
		}
		return owners
	}
	if before := tasksOn("a/0"); len(before) != 2 || before[0] == before[1] {
		t.Fatalf("the node should have a task of each job, and has %v", before)
	}
	r.Drain([]piece.Node{"a/0"})
	if r.run(5 * time.Second); r.finished["short"] != 2 {
		t.Errorf("the short tasks should both have finished: %q", r.events)
	}
	r.Ended("short")
	r.run(15 * time.Second)
	if left, moved := tasksOn("a/0"), tasksOn("a/1"); len(left) > 0 || !slices.Equal(moved, []piece.Owner{"endless", "endless"}) {
		t.Errorf("the draining node runs %v, and the other %v: %q", left, moved, r.events)
	}
}
