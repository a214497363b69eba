package job_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/homes"
	"braid/internal/decide/job"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
	"braid/internal/decide/slicing"
)

var (
	sevenSites  = []piece.Site{"a", "b", "c", "d", "e", "f", "g"}
	sevenShares = []int64{40, 20, 15, 10, 9, 6, 0} // of each load, in percent
	combining   = piece.Stage{ID: piece.Name("combining"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}, Combine: "FROM input"}}}
)

// A night is one stage on seven sites, with links of 0.5 to 4 Mbps. Each group is done as soon as it is committed.
type night struct {
	*job.Driver
	t      *testing.T
	now    time.Duration
	plan   []piece.Stage
	layout *order.Layout
	homes  *piece.Homes
	rank   piece.Rank // when it was cut

	readers          []piece.Site // by part of the slice
	reducers, copies map[int]piece.Site
	relayed          int // pieces
	withLayout       int // groups that were committed before any piece existed

	packs   bool // parts stay at their reducers, packed
	onSteps func(piece.Site, order.Steps)
}

const packedBytes = 100e3

func startNight(t *testing.T, seed uint64, family *homes.Family, change func(piece.Site, *order.Bulletin)) *night {
	rng, atlas := rand.New(rand.NewPCG(seed, 1)), job.NewAtlas()
	for i, site := range sevenSites {
		b := order.Bulletin{Slots: 2 + int(sevenShares[i])/5, Links: map[piece.Site]order.Link{}}
		for _, to := range sevenSites {
			b.Links[to] = order.Link{Rate: int64(62500 * math.Pow(8, rng.Float64()))}
		}
		if change != nil {
			change(site, &b)
		}
		atlas.Add(site, 0)
		atlas.Connected(site)
		atlas.Heard(site, b, 0)
	}
	config := job.Config{Self: "a", Atlas: atlas, Family: family, Holders: map[string][]piece.Site{"t": sevenSites[:6]}}
	config.Rule = place.Priced
	return &night{Driver: job.New(config, 0), t: t, now: time.Minute, reducers: map[int]piece.Site{}, copies: map[int]piece.Site{}}
}

// play runs the first of the stages over a load of so many bytes, and a slice if there is one.
func (n *night) play(load int64, slice []piece.Part, plan ...piece.Stage) *night {
	if slice != nil {
		unit, offer := piece.Unit{Load: "early"}, job.NewOffer(slicing.Recipe{ID: piece.Name("recipe")})
		offer.Pin(unit, 1, piece.FilterMatch{})
		offer.Pin(piece.Unit{Load: "last"}, 1, piece.FilterMatch{})
		offer.Slices = []rules.Published{{Slice: piece.Slice{Recipe: offer.Recipe, Attempt: "slice", Units: []piece.Unit{unit}}, Parts: slice}}
		n.Offered(combining.ID, []job.Offer{offer})
	}
	n.Decide(n.now)
	n.plan = plan
	n.Planned(plan)
	feed := n.Decide(n.now).Orders[0].Feeds[0]
	for i := range slice {
		n.readers = append(n.readers, feed.Sites[feed.Slices[0].Readers[i]])
	}
	var samples []sample.Share
	for _, site := range feed.Sites {
		samples = append(samples, n.sample(site, load, slice))
		n.Reported(site, order.Report{Progress: []order.Progress{{Feed: feed.ID, Mapped: 1, Batches: 1, Sample: samples[len(samples)-1]}}})
	}
	n.decide()
	n.withLayout = len(n.reducers)
	for g, held := range sample.Held(samples, n.layout.Bounds) {
		for share, site := range feed.Sites {
			if n.reducers[g] == "" {
				n.holds(site, order.Holding{Group: g, Pieces: []order.HeldPiece{{Cover: piece.Share(share), Size: held[share] + 1}}})
			}
		}
	}
	for len(n.reducers) < n.layout.Groups() {
		if n.decide(); n.now > 2*time.Minute {
			n.t.Fatalf("only %d of %d groups were committed", len(n.reducers), n.layout.Groups())
		}
	}
	return n
}

const nightKeys = 1000

func nightKey(k int) piece.Key { return piece.Key{1, byte(k >> 8), byte(k)} }

func partOf(slice []piece.Part, key piece.Key) int {
	return slices.IndexFunc(slice, func(p piece.Part) bool { return p.Range.Before == nil || string(key) < string(p.Range.Before) })
}

// keptBytes is the size of each key in a slice.
const keptBytes = 100e3

func (n *night) sample(site piece.Site, load int64, slice []piece.Part) sample.Share {
	side := sample.Side{Rows: nightKeys}
	for k := range nightKeys {
		size := load * sevenShares[slices.Index(sevenSites, site)] / 100 / nightKeys
		if slice != nil && n.readers[partOf(slice, nightKey(k))] == site {
			size += keptBytes
		}
		if size > 0 {
			side.Marks, side.Bytes = append(side.Marks, sample.Mark{Key: nightKey(k), Rows: 2, Bytes: size}), side.Bytes+size
		}
	}
	return sample.Share{side}
}

func (n *night) holds(site piece.Site, h order.Holding) {
	h.Layout = n.layout.ID
	n.Reported(site, order.Report{Holdings: []order.Holding{h}})
}

func (n *night) decide() {
	n.now += job.Tick
	decisions := n.Decide(n.now)
	if decisions.Plan != nil {
		n.Planned(n.plan)
		decisions = n.Decide(n.now)
	}
	if decisions.Homes != nil {
		n.homes = decisions.Homes
	}
	var steps []order.Steps
	for _, o := range decisions.Orders {
		if n.layout == nil && len(o.Layouts) > 0 {
			n.layout, n.rank = o.Layouts[0], o.Rank
		}
		for _, s := range o.Steps {
			if n.onSteps != nil {
				n.onSteps(o.To, s)
			}
			if steps = append(steps, s); !s.Reduce {
				continue
			}
			if n.reducers[s.Group] = o.To; n.packs {
				n.holds(o.To, order.Holding{Group: s.Group, Packed: packedBytes, Parts: []order.HeldPart{{File: piece.File{Size: 1e6}, Kept: true}}})
				continue
			}
			for _, site := range append([]piece.Site{o.To}, s.PartTo...) {
				n.copies[s.Group] = site
				n.holds(site, order.Holding{Group: s.Group, Parts: []order.HeldPart{{File: piece.File{Size: 1e6}, Kept: true}}})
			}
		}
	}
	for _, s := range steps {
		for _, send := range s.Sends {
			if send.To != n.reducers[s.Group] {
				n.relayed++
			}
		}
	}
}

// parts describes the stage's output.
func (n *night) parts() (parts []piece.Part) {
	for g := range n.layout.Groups() {
		sites := slices.Sorted(slices.Values([]piece.Site{n.reducers[g], n.copies[g]}))
		parts = append(parts, piece.Part{Range: n.layout.Bounds.Range(g), Rows: 1, Sites: sites})
	}
	for k := range nightKeys {
		parts[partOf(parts, nightKey(k))].Size += keptBytes
	}
	return parts
}

// astray counts the keys that were reduced away from their reader, and those that ended at other sites than the slice has them at.
func (n *night) astray(slice []piece.Part) (moved, elsewhere int) {
	parts := n.parts()
	for k := range nightKeys {
		g, p := partOf(parts, nightKey(k)), partOf(slice, nightKey(k))
		if n.readers != nil && n.reducers[g] != n.readers[p] {
			moved++
		}
		if !slices.Equal(parts[g].Sites, slice[p].Sites) {
			elsewhere++
		}
	}
	return moved, elsewhere
}

func firstSlice(t *testing.T, seed uint64) *night {
	return startNight(t, seed, &homes.Family{}, nil).play(100e6, nil, combining)
}

func TestLaterSlicesAndJobsKeepToTheFirstSlicesHomesOnOtherLinks(t *testing.T) {
	for seed := range uint64(3) {
		first := firstSlice(t, seed)
		second := startNight(t, seed+100, &homes.Family{Homes: *first.homes}, nil).play(4e6, nil, combining)
		if _, elsewhere := second.astray(first.parts()); elsewhere > 0 || second.homes != nil {
			t.Errorf("seed %d: a second slice has %d keys elsewhere, and would store the homes %v", seed, elsewhere, second.homes)
		}
		real := startNight(t, seed+200, nil, nil).play(8e6, first.parts(), combining)
		if moved, elsewhere := real.astray(first.parts()); moved+elsewhere > 0 || real.relayed == 0 {
			t.Errorf("seed %d: a job moved %d keys, left %d elsewhere and relayed %d pieces", seed, moved, elsewhere, real.relayed)
		}
	}
}

func TestAStageThatIsNotTheLastReducesAtItsReadersAndSendsNoCopy(t *testing.T) {
	slice := firstSlice(t, 1).parts()
	n := startNight(t, 2, nil, nil).play(8e6, slice, combining, piece.Stage{ID: lookup.ID, Sides: []piece.Side{{From: combining.ID}}})
	if moved, _ := n.astray(slice); moved > 0 || slices.ContainsFunc(n.parts(), func(p piece.Part) bool { return p.Sites[0] != p.Sites[1] }) {
		t.Errorf("%d keys moved, and the parts are %v", moved, n.parts())
	}
}

func TestAStageWithFewNewRowsIsRoutedWithItsLayoutAndRelaysNoEmptyPiece(t *testing.T) {
	slice := firstSlice(t, 1).parts()
	if n := startNight(t, 2, nil, nil).play(0, slice, combining); n.withLayout != n.layout.Groups() || n.relayed > 0 {
		t.Errorf("%d of %d groups were routed with the layout, and %d pieces are relayed", n.withLayout, n.layout.Groups(), n.relayed)
	}
	if n := startNight(t, 2, nil, nil).play(60e6, slice, combining); n.withLayout > 0 {
		t.Errorf("with many new rows, %d groups were routed before their pieces existed", n.withLayout)
	}
}

func TestNoJobWaitsForAHome(t *testing.T) {
	family := &homes.Family{Homes: piece.Homes{Sites: [][]piece.Site{{"a", "g"}}, Rows: 1e9, Among: 7}}
	slice := startNight(t, 1, family, nil).play(100e6, nil, combining).parts()
	for name, change := range map[string]func(piece.Site, *order.Bulletin){
		"dark":                nil,
		"full":                func(site piece.Site, b *order.Bulletin) { b.Full = site == "g" },
		"no link leads to it": func(_ piece.Site, b *order.Bulletin) { b.Links["g"] = order.Link{Down: true} },
	} {
		making, reading := startNight(t, 2, family, change), startNight(t, 2, nil, change)
		if change == nil {
			making.Atlas.Disconnected("g", 0)
			reading.Atlas.Disconnected("g", 0)
		}
		for _, part := range slices.Concat(making.play(8e6, nil, combining).parts(), reading.play(8e6, slice, combining).parts()) {
			if part.Sites[0] != "a" || part.Sites[1] == "a" || part.Sites[1] == "g" {
				t.Fatalf("%s: a part went to %v", name, part.Sites)
			}
		}
	}
}

func TestACopyGivesUpATwinBehindALinkThatHasCollapsed(t *testing.T) {
	slice := []piece.Part{{File: piece.File{Size: nightKeys * keptBytes}, Rows: 1, Sites: []piece.Site{"a", "b"}}}
	for rate, want := range map[int64]int{62500: 0, 500: nightKeys} {
		n := startNight(t, 1, nil, func(site piece.Site, b *order.Bulletin) {
			if site == "a" || site == "b" {
				b.Links["a"], b.Links["b"] = order.Link{Rate: rate}, order.Link{Rate: rate}
			}
		})
		if _, elsewhere := n.play(8e6, slice, combining).astray(slice); elsewhere != want {
			t.Errorf("with %d bytes a second between the homes, %d keys were copied elsewhere", rate, elsewhere)
		}
	}
}

func TestASmallSliceDoesNotOvertakeALargeOne(t *testing.T) {
	large, small := firstSlice(t, 1).rank, startNight(t, 1, &homes.Family{}, nil).play(1e6, nil, combining).rank
	if small.Seq = large.Seq + 1; large.Compare(small) >= 0 {
		t.Errorf("%+v goes after %+v", large, small)
	}
}

func TestASliceTakesFewerDetoursThanAJob(t *testing.T) {
	alike := func(_ piece.Site, b *order.Bulletin) {
		for to := range b.Links {
			b.Links[to] = order.Link{Rate: 62500}
		}
	}
	uncombined := piece.Stage{ID: combining.ID, Sides: []piece.Side{{Scan: combining.Sides[0].Scan}}} // so no relay saves bytes
	detours := func(family *homes.Family) float64 {
		n := startNight(t, 1, family, alike).play(100e6, nil, uncombined)
		return float64(n.relayed) / float64(n.layout.Groups())
	}
	slice, ordinary := detours(&homes.Family{}), detours(nil)
	if 3*slice >= 2*ordinary {
		t.Errorf("a slice relays %.2f pieces of each group, and a job %.2f", slice, ordinary)
	}
}

func TestAJobIsNotRankedAsIfItsSlicesHadToCross(t *testing.T) {
	warm := startNight(t, 1, nil, nil).play(4e6, firstSlice(t, 1).parts(), combining).rank
	if cold := startNight(t, 1, nil, nil).play(30e6, nil, combining).rank; warm.Work >= cold.Work {
		t.Errorf("4 MB beside slices count as %d, and 30 MB alone as %d", warm.Work, cold.Work)
	}
}
