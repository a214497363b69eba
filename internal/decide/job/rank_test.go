package job_test

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestAShortStageIsNotRankedByTheLongOneThatWaitsForIt(t *testing.T) {
	c := newConversation()
	c.tell(t, "drive", nil)
	long := stage
	long.ID, long.Wholes, long.Bytes = piece.Name("long"), []piece.ID{stage.ID}, 1e9
	c.driver.Decide(0)
	c.driver.Planned([]piece.Stage{stage, long})
	if rank := c.driver.Decide(0).Orders[0].Rank; rank.Work > 22 {
		t.Errorf("the rank is %+v, want the least work", rank)
	}
}

func TestAStageIsRankedByThePlansGuessUntilABatchIsMapped(t *testing.T) {
	c := newConversation()
	c.tell(t, "drive", nil)
	large := stage
	large.Bytes = 1e9
	c.driver.Decide(0)
	c.driver.Planned([]piece.Stage{large})
	feed := c.driver.Decide(0).Orders[0].Feeds[0].ID
	for mapped, wantLarge := range []bool{true, false} {
		progress := order.Progress{Feed: feed, Batches: 2, Mapped: mapped, Bytes: int64(100 * mapped)}
		c.driver.Reported("a", order.Report{Epoch: c.epoch, Progress: []order.Progress{progress}})
		rank := c.driver.Decide(time.Duration(1+mapped) * order.RepeatEvery).Orders[0].Rank
		if rank.Work > piece.LongWork+1 != wantLarge {
			t.Errorf("with %d batches mapped, the work is %d", mapped, rank.Work)
		}
	}
}

func TestAJobIsRankedByWhatItCostsOnThisCluster(t *testing.T) {
	work := func(slots int, rate int64, p order.Progress) int {
		c := newConversation()
		for _, site := range sites {
			c.atlas.Heard(site, order.Bulletin{Slots: slots, Links: map[piece.Site]order.Link{"a": {Rate: rate}}}, 0)
		}
		c.tell(t, "drive", nil)
		c.decide()
		p.Feed = c.memo.Feeds[0].ID
		c.driver.Reported("a", order.Report{Epoch: c.epoch, Progress: []order.Progress{p}})
		return c.driver.Decide(order.RepeatEvery).Orders[0].Rank.Work
	}
	rollup := order.Progress{Mapped: 10, Batches: 20, Bytes: 500e6, Took: time.Second}
	scan := order.Progress{Mapped: 10, Batches: 1200, Bytes: 1000, Took: 2 * time.Millisecond}
	slowScan := order.Progress{Mapped: 10, Batches: 1200, Bytes: 1000, Took: time.Second}
	if few, many := work(4, 10e6, rollup), work(1000, 2e9, rollup); few < piece.LongWork || many > piece.SmallWork {
		t.Errorf("a gigabyte's work is %d on a small cluster and %d on a large one, want it long and then small", few, many)
	}
	if cheap, dear := work(4, 10e6, scan), work(4, 10e6, slowScan); cheap > piece.SmallWork || dear < piece.LongWork {
		t.Errorf("a scan's work is %d with quick maps and %d with slow ones, want it small and then long", cheap, dear)
	}
}
