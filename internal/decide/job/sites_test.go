package job_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
)

func TestAJobInAClusterOfSeventySites(t *testing.T) {
	atlas := job.NewAtlas()
	for i := range 70 {
		name := piece.Site(fmt.Sprintf("s%02d", i))
		atlas.Add(name, 0)
		atlas.Connected(name)
	}
	drive := func(holders []piece.Site) *job.Driver {
		return job.New(job.Config{Self: "s00", Atlas: atlas, Options: job.Options{Rule: place.Priced}, Holders: map[string][]piece.Site{"t": holders}}, 0)
	}
	if why := drive(atlas.Sites()[:65]).Decide(0).Fail; !strings.Contains(why, "it needs 65 sites") {
		t.Errorf("with input at 65 sites, it failed with %q", why)
	}

	d := drive([]piece.Site{"s69"})
	d.Decide(0)
	d.Planned([]piece.Stage{stage})
	feed := d.Decide(0).Orders[0].Feeds[0]
	d.Reported("s69", order.Report{Progress: []order.Progress{{Feed: feed.ID, Mapped: 1, Batches: 1, Sample: shareOf(1, 1000)}}})
	if !slices.ContainsFunc(d.Decide(0).Orders, func(o job.Orders) bool { return len(o.Steps) > 0 && o.Steps[0].Reduce }) {
		t.Error("with input at the seventieth site, no site was told to reduce it")
	}
}
