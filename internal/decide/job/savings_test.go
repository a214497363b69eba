package job_test

import (
	"encoding/binary"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// A rollup is a job whose rows are mostly a maximum, with 200 MB of the same keys at each of four sites.
type rollup struct {
	*job.Driver
	atlas *job.Atlas
	now   time.Duration
	// These are of its orders so far.
	rank        piece.Rank
	asks, packs bool
	routes      map[int]map[int64]bool // by group, each Seq that it has had
}

var rollupSites = []piece.Site{"a", "b", "c", "d"}

func startRollup(slots int, options job.Options, rate func(from, to piece.Site) int64) *rollup {
	r := &rollup{atlas: job.NewAtlas(), routes: map[int]map[int64]bool{}}
	for _, site := range rollupSites {
		r.atlas.Add(site, 0)
		r.atlas.Connected(site)
	}
	r.measure(slots, rate)
	options.Rule = place.Priced
	r.Driver = job.New(job.Config{Self: "a", Atlas: r.atlas, Options: options, Holders: map[string][]piece.Site{"t": rollupSites}}, 0)
	r.Decide(0)
	spec := stage
	spec.Sides = []piece.Side{{Scan: stage.Sides[0].Scan, Combine: "combine"}}
	spec.Extremes = []piece.Extreme{{Bytes: 16, Share: 0.7}}
	r.Planned([]piece.Stage{spec})
	feed := r.Decide(0).Orders[0].Feeds[0]
	side := sample.Side{Rows: 1000, Bytes: 200e6}
	for key := range uint32(1000) {
		side.Marks = append(side.Marks, sample.Mark{Key: binary.BigEndian.AppendUint32(nil, key), Rows: 1, Bytes: 200e3})
	}
	for _, site := range rollupSites {
		r.Reported(site, order.Report{Progress: []order.Progress{{Feed: feed.ID, Mapped: 1, Batches: 1, Sample: sample.Share{side}}}})
	}
	layout := r.Decide(0).Orders[0].Layouts[0]
	for share, site := range rollupSites {
		var report order.Report
		for g := range layout.Groups() {
			pieces := []order.HeldPiece{{Cover: piece.Share(share), Size: 200e6 / int64(layout.Groups())}}
			report.Holdings = append(report.Holdings, order.Holding{Layout: layout.ID, Group: g, Pieces: pieces})
		}
		r.Reported(site, report)
	}
	r.run(time.Second)
	return r
}

func (r *rollup) measure(slots int, rate func(from, to piece.Site) int64) {
	for _, from := range rollupSites {
		b := order.Bulletin{Slots: slots, Links: map[piece.Site]order.Link{}}
		for _, to := range rollupSites {
			b.Links[to] = order.Link{Rate: rate(from, to), RTT: 100 * time.Millisecond}
		}
		r.atlas.Heard(from, b, r.now)
	}
}

func (r *rollup) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += 100 * time.Millisecond {
		for _, o := range r.Decide(r.now).Orders {
			r.rank = o.Rank
			for _, steps := range o.Steps {
				r.packs = r.packs || steps.Pack
				for _, send := range steps.Sends {
					if r.asks = r.asks || send.Ask; r.routes[steps.Group] == nil {
						r.routes[steps.Group] = map[int64]bool{}
					}
					r.routes[steps.Group][steps.Seq] = true
				}
			}
		}
	}
}

func everyLink(rate int64) func(_, _ piece.Site) int64 {
	return func(_, _ piece.Site) int64 { return rate }
}

// No one link is too fast for any saving here. It is all of them together that the slots cannot keep up with.
func TestASavingIsBoughtOnlyWhileItSparesMoreThanTheLinksCarryMeanwhile(t *testing.T) {
	slowSite := func(from, _ piece.Site) int64 {
		if from == "d" {
			return 300e3
		}
		return 3e6
	}
	for name, c := range map[string]struct {
		rate        func(_, _ piece.Site) int64
		asks, packs bool
	}{
		"slow links":           {everyLink(200e3), true, true},
		"middling links":       {everyLink(800e3), false, true},
		"fast links":           {everyLink(3e6), false, false},
		"fast but at one site": {slowSite, true, true},
	} {
		if r := startRollup(1, job.Options{}, c.rate); r.asks != c.asks || r.packs != c.packs || (r.rank.HeadStart > 0) != c.asks {
			t.Errorf("with %s, asks=%t, packs=%t and the head start is %d", name, r.asks, r.packs, r.rank.HeadStart)
		}
	}
}

func TestAGroupThatAsksIsRoutedAgainOnlyIfItWouldBeFarTooLate(t *testing.T) {
	rerouted := func(options job.Options, fallenTo int64) (groups int) {
		r := startRollup(8, options, everyLink(4e6/2))
		r.measure(8, func(from, to piece.Site) int64 {
			if from == "b" && to == "a" {
				return fallenTo
			}
			return 4e6 / 2
		})
		r.run(3 * time.Second)
		for _, seqs := range r.routes {
			groups += min(1, len(seqs)-1)
		}
		return groups
	}
	if dipped, collapsed := rerouted(job.Options{}, 1.1e6), rerouted(job.Options{}, 50e3); dipped > 0 || collapsed == 0 {
		t.Errorf("%d groups were routed again when a link dipped, and %d when it collapsed", dipped, collapsed)
	}
}
