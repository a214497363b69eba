package lead_test

import (
	"testing"
	"time"

	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
)

const mb = 1 << 20

func TestARepairThatWouldTakeJobsRoomWaitsForTheNodeToReturn(t *testing.T) {
	const soon, late = 10 * time.Second, 610 * time.Second
	for name, c := range map[string]struct {
		keepers int
		free    int64
		busy    bool
		absent  int
		within  time.Duration
	}{
		"small beside the room": {keepers: 2, free: 1000 * mb, busy: true, within: soon},
		"no job runs":           {keepers: 2, free: 200 * mb, within: soon},
		"the last copy":         {keepers: 1, free: 200 * mb, busy: true, within: soon},
		"half the site is away": {keepers: 1, free: 200 * mb, absent: 3, within: 70 * time.Second},
		"costly":                {keepers: 2, free: 200 * mb, busy: true, within: late},
	} {
		l := newLead(3)
		roster := []piece.Node{"a/0", "a/1", "a/2", "a/3", "a/4", "a/5"}
		l.Members(roster[:3+c.absent], nil, nil)
		for i, node := range roster[:3] {
			news := lead.News{Slots: 1, Disk: &lead.Disk{Free: c.free, Size: 2000 * mb}}
			if i < c.keepers {
				news.Gained = []lead.Hold{{Owner: "load", File: piece.File{Hash: piece.Hash{1}, Size: 100 * mb}, Durable: true}}
			}
			l.Heard(node, news)
		}
		if c.busy {
			l.Ordered("b", order.Orders{Attempt: "job", Fresh: true})
		}
		if at := firstTask(l, late); at >= c.within || at < c.within-soon {
			t.Errorf("%s: the file was copied after %v, want shortly before %v", name, at, c.within)
		}
	}
}

func TestDrainingANodeDoesNotCopyItsScratch(t *testing.T) {
	for _, synced := range []bool{true, false} {
		l := newLead(1)
		l.Heard("a/0", lead.News{Slots: 1, Gained: []lead.Hold{{Owner: "job", File: splits[0].File, Durable: synced}}})
		l.Heard("a/1", lead.News{Slots: 1})
		l.Ordered("b", order.Orders{Attempt: "job", Fresh: true})
		l.Drain([]piece.Node{"a/0"})
		if copied := firstTask(l, time.Minute) < time.Minute; copied != synced {
			t.Errorf("a file that is synced (%t) was copied (%t)", synced, copied)
		}
	}
}

// firstTask is when the lead first starts a task, or else the limit.
func firstTask(l *lead.Lead, limit time.Duration) (now time.Duration) {
	for ; now < limit; now += time.Second {
		for _, directive := range l.Decide(now).Directives {
			if len(directive.Start) > 0 {
				return now
			}
		}
	}
	return limit
}
