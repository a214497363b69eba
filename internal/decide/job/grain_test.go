package job_test

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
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

// Site c has told nothing, so it is taken to be like a, whose keys are all in the first half.
func TestADarkSitesBandsDoNotFollowAnotherSitesKeys(t *testing.T) {
	c := newConversation()
	c.driver = job.New(job.Config{Self: "a", Atlas: c.atlas, Options: job.Options{Rule: place.Priced}, Holders: map[string][]piece.Site{"t": sites}}, c.now)
	c.decide()
	for half, site := range sites[:2] {
		share := sample.Share{{Rows: 1e6, Bytes: 1000 << 20, Mapped: 1000 << 20}}
		for key := 1000 * half; key < 1000*(half+1); key++ {
			share[0].Marks = append(share[0].Marks, sample.Mark{Key: piece.Key{byte(key >> 8), byte(key)}, Rows: 1, Bytes: 1 << 20})
		}
		c.driver.Reported(site, order.Report{Progress: []order.Progress{{Feed: c.memo.Feeds[0].ID, Mapped: 8, Batches: 8, Sample: share}}})
	}
	c.tell(t, "dark", []string{"c"})
	c.now += 5 * time.Second
	c.decide()
	layout := c.memo.Layouts[0]
	for band := range len(layout.Bands[2]) + 1 {
		if lo, hi := layout.Span(2, band); hi-lo > layout.Groups()/10 {
			t.Errorf("one task at c would combine groups %d to %d of %d", lo, hi, layout.Groups())
		}
	}
}
