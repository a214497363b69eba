package job_test

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// short begins a job, tells its driver that site a is short of space, and lets so much time pass.
func short(t *testing.T, shortage order.Shortage, wait time.Duration) (c *conversation, failure string) {
	c = newConversation()
	c.tell(t, "drive", nil)
	c.decide()
	c.driver.Reported("a", order.Report{Epoch: c.epoch, Shortage: &shortage})
	c.now += wait
	return c, c.driver.Decide(c.now).Fail
}

func TestWaitingForOtherJobsScratchIsShownAndFailsNoJobAtItsDeadline(t *testing.T) {
	c, failure := short(t, order.Shortage{State: order.Evicted, Need: 3e9, Room: 5e9}, 2*time.Hour)
	status := c.driver.Status(false)
	if want := "it waits for disk at site a: it needs about 3.0 GB of the 5.0 GB"; !strings.HasPrefix(status.Waiting, want) || status.Left != 0 {
		t.Errorf("its status is %q with %v left, want %q and no estimate", status.Waiting, status.Left, want)
	}
	if failure != "" || c.driver.Stalled() {
		t.Errorf("it has lost its place, or failed with %q", failure)
	}
}

func TestAJobThatCannotFitIsToldTheBytesTheSiteAndTheRemedy(t *testing.T) {
	for want, shortage := range map[string]order.Shortage{
		"at least 6.0 GB there, and has room for 5.0 GB (about 90 GB in all, to judge by its maps so far). Make the query": {
			State: order.TooLarge, Least: 6e9, Need: 90e9, Room: 5e9, Kept: 20e9},
		"more than the 5.0 GB that it has room for there. Other jobs' outputs and loaded tables take 20 GB there: drop some": {
			State: order.Exhausted, Least: 5e9, Need: 5e9, Room: 5e9, Kept: 20e9},
		"more than 1.0 GB on one node for its next file. Make the query": {State: order.Exhausted, Least: 1e9, Room: 5e9},
	} {
		if _, failure := short(t, shortage, 10*time.Second); !strings.Contains(failure, "does not fit on the disks at site a") || !strings.Contains(failure, want) {
			t.Errorf("it failed with %q, want %q", failure, want)
		}
	}
}

func TestAJobKeepsItsTurnForDiskUnderANewDriver(t *testing.T) {
	c := newConversation()
	c.tell(t, "drive", []string{"b"})
	c.driver.Rank.Turn = 900
	for _, site := range sites {
		c.driver.Reported(site, order.Report{Epoch: c.epoch, Recalled: &order.Memo{Turn: 7}})
	}
	c.driver.Decide(0)
	c.driver.Planned([]piece.Stage{stage})
	if turn := c.driver.Decide(0).Orders[0].Rank.Turn; turn != 7 {
		t.Errorf("its turn is %d, want the 7 that the sites remember", turn)
	}
}
