package job_test

import (
	"testing"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

func TestFewSlotsAreNotSpentOnFineGroupsAmongRivals(t *testing.T) {
	groups := func(rivals bool) int {
		c := newConversation()
		c.tell(t, "drive", nil)
		c.decide()
		share := sample.Share{{Rows: 1e6, Bytes: 100 << 20}}
		for key := range 1000 {
			share[0].Marks = append(share[0].Marks, sample.Mark{Key: piece.Key{byte(key >> 8), byte(key)}, Rows: 1, Bytes: 100 << 10})
		}
		for _, site := range sites[:2] {
			progress := order.Progress{Feed: c.memo.Feeds[0].ID, Mapped: 1, Batches: 1, Rivals: rivals, Sample: share}
			c.driver.Reported(site, order.Report{Epoch: c.epoch, Progress: []order.Progress{progress}})
		}
		c.decide()
		return c.memo.Layouts[0].Groups()
	}
	if alone, among := groups(false), groups(true); 2*among > alone {
		t.Errorf("slow links and three slots gave %d groups alone, and %d among rivals; want far fewer", alone, among)
	}
}
