package job_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
)

// A copying is a night whose parts are reduced and packed at one of the homes a and b, and go no further by themselves.
type copying struct {
	*night
	steps map[piece.Site]order.Steps // the latest for the first group
}

func startCopying(t *testing.T, direct int64) copying {
	n := startNight(t, 1, nil, func(site piece.Site, b *order.Bulletin) {
		for to := range b.Links {
			b.Links[to] = order.Link{Rate: 200e3}
		}
		if site == "a" || site == "b" {
			b.Links["a"], b.Links["b"] = order.Link{Rate: direct}, order.Link{Rate: direct}
		}
	})
	n.packs = true
	c := copying{n, map[piece.Site]order.Steps{}}
	n.onSteps = func(site piece.Site, s order.Steps) {
		if s.Group == 0 {
			c.steps[site] = s
		}
	}
	n.play(1e6, []piece.Part{{File: piece.File{Size: nightKeys * keptBytes}, Rows: 1, Sites: []piece.Site{"a", "b"}}}, combining)
	return c.goOn()
}

func (c copying) goOn() copying {
	for end := c.now + 20*job.Tick; c.now < end; {
		c.decide()
	}
	return c
}

// via is the first group's relay. Only that site may pass the part on, and only the twin may unpack it.
func (c copying) via() piece.Site {
	c.t.Helper()
	from := c.steps[c.reducers[0]]
	for site, s := range c.steps {
		if len(from.PartTo) != 1 || (s.PassTo == from.PartTo[0]) != (site == from.Via) || s.Unpack != (from.Pack && site == from.PartTo[0]) {
			c.t.Fatalf("the sender has the steps %+v, and %s has %+v", from, site, s)
		}
	}
	return from.Via
}

func TestAPackedPartGoesRoundASlowLinkToItsTwin(t *testing.T) {
	if via := startCopying(t, 400e3).via(); via != "" {
		t.Errorf("beside a fast link, the part goes via %s", via)
	}
	c := startCopying(t, 20e3)
	first := c.via()
	if first == "" {
		t.Fatal("the part takes the slow link")
	}
	if c.holds(first, order.Holding{Packed: packedBytes}); c.goOn().via() != first {
		t.Errorf("having reached %s, the part goes via %q", first, c.via())
	}
	c.Atlas.Disconnected(first, 0)
	if delete(c.goOn().steps, first); c.via() == first || c.via() == "" {
		t.Errorf("with %s dark, the part goes via %q", first, c.via())
	}
	if c.holds(c.steps[c.reducers[0]].PartTo[0], order.Holding{Plain: true}); c.goOn().via() != "" {
		t.Errorf("though the twin cannot unpack it, the part goes via %s", c.via())
	}
}
