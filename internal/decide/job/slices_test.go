package job

import (
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/order"
	"braid/internal/decide/slicing"
)

// A slicedJob has its table at a, and one slice of all of that at b and c.
type slicedJob struct {
	*Driver
	t    *testing.T
	feed *order.Feed
}

func newSlicedJob(t *testing.T) *slicedJob {
	a := NewAtlas()
	for _, name := range []piece.Site{"a", "b", "c"} {
		a.Add(name, 0)
		a.Connected(name)
		a.Heard(name, order.Bulletin{Slots: 1}, 0)
	}
	j := &slicedJob{Driver: New(Config{Self: "a", Atlas: a, Holders: map[string][]piece.Site{"t": {"a"}}}, 0), t: t}
	j.Decide(0)
	stage := piece.Stage{ID: piece.Name("scan"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}
	offer, unit := NewOffer(slicing.Recipe{ID: stage.ID}), piece.Unit{Load: "load"}
	offer.Pin(unit, 100, piece.FilterMatch{})
	offer.Slices = []Published{{
		Slice: piece.Slice{Recipe: stage.ID, Attempt: "slice", Units: []piece.Unit{unit}},
		Parts: []piece.Part{{File: piece.File{Size: 10}, Rows: 1, Sites: []piece.Site{"b", "c"}}},
	}}
	j.Offered(stage.ID, []Offer{offer})
	j.Planned([]piece.Stage{stage})
	j.after(0)
	return j
}

// after decides once, and returns the sites besides a that then have a share.
func (j *slicedJob) after(wait time.Duration) []piece.Site {
	decisions := j.Decide(j.rules.Now() + wait)
	if decisions.Fail != "" || len(decisions.Refused) > 0 {
		j.t.Fatal(decisions.Fail, decisions.Refused)
	}
	for _, o := range decisions.Orders {
		if len(o.Feeds) > 0 {
			j.feed = o.Feeds[0]
		}
	}
	return j.feed.Sites[1:]
}

func (j *slicedJob) lacks(site piece.Site, what order.Lacks) {
	j.Reported(site, order.Report{Progress: []order.Progress{{Feed: j.feed.ID, Batches: 1, Lacks: &what}}})
}

func (j *slicedJob) expectNoSlices(readers []piece.Site, why string) {
	j.t.Helper()
	if reuse := j.Status(false).Stages[0].Reuse[0]; len(readers)+len(j.feed.Slices) > 0 || !strings.Contains(reuse.WhyNot, why) {
		j.t.Errorf("it reads %v at %v, and says %+v", j.feed.Slices, readers, reuse)
	}
}

func TestALostPartIsReadAtItsTwinAtOnceAndThenNotAtAll(t *testing.T) {
	j := newSlicedJob(t)
	home, lost := j.feed.Sites[1], order.Lacks{Parts: []piece.Owner{"slice"}}
	j.lacks(home, lost)
	twin := j.after(0)
	if len(twin) != 1 || twin[0] == home || !slices.Equal(j.rules.Output().Slices()[0].Parts[0].Sites, twin) {
		t.Fatalf("after %s, it is read at %v, and the router sees %+v", home, twin, j.rules.Output().Slices())
	}
	j.lacks(twin[0], lost)
	j.expectNoSlices(j.after(0), "could not be read")
}

func TestASliceThatOneSiteCannotLookUpIsReadAtNone(t *testing.T) {
	j := newSlicedJob(t)
	j.lacks("a", order.Lacks{Records: []piece.Owner{"slice"}})
	j.expectNoSlices(j.after(0), "could not be read")
}

func TestADarkHomeIsNotWaitedFor(t *testing.T) {
	j := newSlicedJob(t)
	home := j.feed.Sites[1]
	j.Atlas.Disconnected(home, 0)
	if twin := j.after(atlas.DarkAfter); len(twin) != 1 || twin[0] == home || j.Waiting() != "" {
		t.Errorf("after %s, it is read at %v, and the job waits for %q", home, twin, j.Waiting())
	}
}

func TestAJobThatDoesNotFitWithSlicesGoesOnWithout(t *testing.T) {
	j := newSlicedJob(t)
	j.Reported(j.feed.Sites[1], order.Report{Shortage: &order.Shortage{State: order.TooLarge, Least: 6e9, Room: 5e9}})
	j.after(reviewEvery)
	j.expectNoSlices(j.after(reviewEvery), "did not fit")
}
