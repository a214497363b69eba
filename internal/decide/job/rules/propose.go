package rules

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

// This file has every way in which other code can steer a job. Each method checks what it is
// given, keeps no reference to anything that safety depends on, and changes nothing if it refuses.

// Feed gives a stage its input, in place of any that it has. All stages that it reads must be
// final. The proposal is home, which says at which site each of their parts is to be mapped, and the slices to read.
//
// Any site will do. The feed has a share for every site that holds pinned splits of its tables, and
// puts every earlier part in exactly one share, so the shares add up to the input wherever they lie.
// Its ID is derived from all of that, and from each part's fingerprint. So two feeds with one ID
// have the same rows in each share, whichever drivers made them.
func (j *Job) Feed(st *Stage, home func(*Group) int, choices ...Choice) error {
	if err := j.checkStage(st); err != nil {
		return err
	}
	if !st.InputIsFinal() {
		return fmt.Errorf("feed %q: an earlier stage is not final", st.spec.Title)
	}
	reads, used, err := j.readSlices(st, choices)
	if err != nil {
		return fmt.Errorf("feed %q: %w", st.spec.Title, err)
	}
	for _, side := range st.spec.Sides {
		if side.Scan != nil {
			for _, name := range j.config.Holders[side.Scan.Table] {
				used |= 1 << j.Number(name)
			}
		}
	}
	feed := &order.Feed{Stage: st.spec, Pin: j.config.Pin, Versions: j.config.Versions, Cuts: j.config.Cuts, Publish: st.output, Limits: j.config.Limits}
	feed.Slices, feed.MakesSlice = reads, j.config.MakesSlice
	for _, earlier := range st.sources {
		source := order.Source{Stage: earlier.spec.ID, Layout: earlier.layout.ID}
		maps, _ := Reads(st.spec, earlier.spec.ID)
		outside := st.CannotMap(earlier)
		for _, g := range earlier.groups {
			source.Rows, source.Sums = source.Rows+g.part.Rows, append(source.Sums, g.part.Sum)
			if !maps {
				continue
			}
			site := home(g)
			if !j.isSite(site) || j.barred.Has(site) && !g.holders.Has(site) || outside.Has(site) {
				return fmt.Errorf("feed %q: group %d cannot go to site number %d", st.spec.Title, g.number, site)
			}
			source.Homes, used = append(source.Homes, site), used|1<<site
		}
		feed.Sources = append(feed.Sources, source)
	}
	if st.feed != nil && used&^j.live != 0 {
		return nil // this input would wait for a dark site too
	}
	j.numberShares(feed, used)
	feed.ReadOnlyAt(j.config.Holders)
	feed.ID = piece.Name(st.spec.ID, feed.Pin, feed.Versions, feed.Sites, feed.Sources, feed.Publish, feed.Limits)
	if len(feed.Slices) > 0 || feed.MakesSlice {
		feed.ID = piece.Name(feed.ID, feed.Slices, feed.MakesSlice)
	}
	j.reset(st)
	j.setFeed(st, feed)
	j.settle()
	return nil
}

// numberShares makes a share for each of the sites, and turns the homes and readers from sites' numbers into shares'.
func (j *Job) numberShares(feed *order.Feed, used SiteSet) {
	for site, name := range j.sites {
		if used.Has(site) {
			feed.Sites = append(feed.Sites, name)
		}
	}
	for _, source := range feed.Sources {
		for g, site := range source.Homes {
			source.Homes[g] = (used & (1<<site - 1)).Len()
		}
	}
	for _, read := range feed.Slices {
		for part, site := range read.Readers {
			if site != order.NoReader {
				read.Readers[part] = byte((used & (1<<site - 1)).Len())
			}
		}
	}
}

// A Cut proposes a layout for a stage. If the stage has one, then its Bounds and Bands stay,
// and the proposal is to name the runs of some shares that were open.
type Cut struct {
	// Open has the shares whose runs are not to be named yet. It must have all that are not mapped.
	Open     piece.Cover
	Bounds   piece.Bounds
	Bands    [][]int
	Overlaps []sample.Overlap
	Ahead    int64 // as in order.Layout
	// Abandon, in place of all that, gives up the stage's layout and what was done under it.
	Abandon bool
}

// Cut takes a proposal for a stage that has been fed.
//
// A proposal never says what a share's run is: that comes from the site's own report. Naming an
// open share's run changes the meaning of no file that has been accepted, since none of them
// includes that share. A run that has been named is replaced only by checkRuns.
func (j *Job) Cut(st *Stage, c Cut) error {
	if err := j.checkStage(st); err != nil {
		return err
	}
	if st.feed == nil {
		return fmt.Errorf("cut %q: it has no input yet", st.spec.Title)
	}
	defer j.settle()
	if c.Abandon {
		j.uncut(st)
		return nil
	}
	layout := order.Layout{Stage: st.spec.ID, Feed: st.feed.ID, Runs: make([]piece.Fingerprint, len(st.shares)), Open: st.Whole()}
	if st.layout != nil {
		layout = *st.layout
	} else {
		layout.Bounds, layout.Bands, layout.Ahead = cloneAll(c.Bounds), cloneAll(c.Bands), c.Ahead
		layout.ID = piece.Name(layout.Feed, layout.Bounds, layout.Bands)
	}
	closing := layout.Open &^ c.Open
	if !layout.Open.Contains(c.Open) || closing&st.Unmapped() != 0 {
		return fmt.Errorf("cut %q: shares %v cannot be the open ones, after %v and while %v are not mapped", st.spec.Title, c.Open, layout.Open, st.Unmapped())
	}
	layout = st.named(layout, closing)
	layout.Open, layout.Overlaps = c.Open, slices.Clone(c.Overlaps)
	if err := st.checkCuts(&layout); err != nil {
		return fmt.Errorf("cut %q: %w", st.spec.Title, err)
	}
	if st.layout == nil {
		j.setLayout(st, &layout)
	} else {
		st.layout = &layout
		j.tellAll(func(o *order.Orders) { o.Layouts = append(o.Layouts, &layout) })
	}
	if p := &j.publishing; st.output && p.round == 0 && p.unasked == nil && c.Ahead > 0 {
		p.unasked, p.unaskedUntil = map[int]order.Confirmed{}, j.now+unaskedWithin
	}
	return nil
}

// checkCuts makes sure that every key falls into exactly one group, and every group into exactly one
// band of each share. A stage that is Single needs all its rows in one reduce. So does one with no side
// to read, such as SELECT 1, for each of its groups would write the same rows.
func (st *Stage) checkCuts(layout *order.Layout) error {
	var last piece.Key
	for i, bound := range layout.Bounds {
		if bytes.Compare(last, bound) >= 0 {
			return fmt.Errorf("bound %d is not above the one before", i)
		}
		last = bound
	}
	if (st.spec.Single || len(st.spec.Sides) == 0) && layout.Groups() > 1 {
		return fmt.Errorf("it must have one group, not %d", layout.Groups())
	}
	if !layout.Cuts(st.feed) || layout.Stage != st.spec.ID {
		return errors.New("the layout is not one of this input")
	}
	return layout.Check()
}

// Reset takes a stage back to unfed, with all that descends from it.
func (j *Job) Reset(st *Stage) {
	if j.checkStage(st) == nil {
		j.reset(st)
		j.settle()
	}
}

// A Route proposes all that sites should do for a group from now on, in place of the last.
type Route struct {
	Group *Group
	// Reducer is the site that should reduce it once all its pieces are there, or -1.
	Reducer int
	// AlsoAt has further sites that should reduce it.
	AlsoAt SiteSet
	Hops   []Hop
	// Seq orders the job's groups wherever they queue: the lower goes first.
	Seq int64
}

// A Hop is one file over one link: the piece with this cover, which the sender merges from
// smaller ones if it must, or the group's part if the cover is empty.
type Hop struct {
	From, To int
	Cover    piece.Cover
	// Packed has a part of the job's output sent without what the pieces in Bases have told the receiver.
	Packed bool
	Bases  []piece.Cover
	Via    SiteSet // the site that passes it on, if any
	// Ask has a piece sent without the minimums and maximums that lose. The receiver says which those are, so data goes both ways.
	Ask bool
}

// Route takes a proposal for a group.
//
// No route can make an answer wrong, so there is little to check. A route only has files copied and
// merged, and a site merges only what rule 2 allows. A piece that arrives twice is used once, a step
// whose pieces never come just waits, and a group that two sites reduce has two parts, of which
// choosePart takes one. What is checked is that the sites exist, and may be sent the stage's files.
func (j *Job) Route(r Route) error {
	g := r.Group
	if g == nil || j.checkStage(g.stage) != nil || !g.IsCurrent() {
		return errors.New("route: the job has no such group")
	}
	if r.Reducer != -1 && !j.isSite(r.Reducer) {
		return fmt.Errorf("route group %d: there is no site number %d", g.number, r.Reducer)
	}
	if r.Reducer != -1 && g.stage.noPieces.Has(r.Reducer) {
		return fmt.Errorf("route group %d: it may not be reduced at %s", g.number, j.sites[r.Reducer])
	}
	r.Hops, r.AlsoAt = slices.Clone(r.Hops), r.AlsoAt&j.live&^g.stage.noPieces
	for i, h := range r.Hops {
		switch {
		case !j.isSite(h.From) || !j.isSite(h.To) || h.From == h.To:
			return fmt.Errorf("route group %d: there is no link from site number %d to %d", g.number, h.From, h.To)
		case r.barredFrom(h).Has(h.To):
			return fmt.Errorf("route group %d: the job's data may not go to %s", g.number, j.sites[h.To])
		case h.Ask && g.stage.Barred().Has(h.From):
			return fmt.Errorf("route group %d: the job's data may not go to %s", g.number, j.sites[h.From])
		case !g.stage.Whole().Contains(h.Cover), h.Packed && (h.Cover != 0 || !g.stage.output):
			return fmt.Errorf("route group %d: there is no such file as %+v", g.number, h)
		}
		r.Hops[i].Bases, r.Hops[i].Via = slices.Clone(h.Bases), h.Via&j.live&^(r.barredFrom(h)|1<<h.From|1<<h.To)
	}
	g.route, j.reorder = r, append(j.reorder, g)
	return nil
}

// barredFrom is the sites that may not be sent a hop's file. A packed part is coded against pieces, so it stays where they do.
// A site that packs a part does so for all its receivers.
func (r Route) barredFrom(h Hop) SiteSet {
	if h.Cover == 0 && !slices.ContainsFunc(r.Hops, func(other Hop) bool { return other.Packed && other.From == h.From }) {
		return r.Group.stage.PartsBarred()
	}
	return r.Group.stage.Barred()
}

// Adopt takes up the feeds and layouts of an earlier driver, as sites remember them, so that the
// pieces that exist count for this driver too. It must follow the first plan at once.
//
// The memo may be old, or mix what several drivers chose, or come from a disk that has outlived the ledger.
// That is safe because feeds and layouts are named by their contents, and each feed is taken only if it is
// of this pin, and reads the same parts as those taken before it. This driver then believes nothing of what exists until sites report it.
func (j *Job) Adopt(memo order.Memo) {
	j.retractions++
	// A site that fell out of touch may not have heard of the last runs to be named.
	layouts := slices.SortedStableFunc(slices.Values(memo.Layouts), func(a, b *order.Layout) int { return a.Open.Len() - b.Open.Len() })
	for _, st := range j.stages {
		at := slices.IndexFunc(memo.Feeds, func(f *order.Feed) bool { return j.fits(st, f) })
		if at < 0 {
			continue
		}
		j.setFeed(st, memo.Feeds[at])
		for _, earlier := range st.sources {
			for i, sum := range st.feed.Source(earlier.spec.ID).Sums {
				earlier.groups[i].part = &order.HeldPart{Sum: sum}
			}
		}
		if at = slices.IndexFunc(layouts, func(l *order.Layout) bool { return st.checkCuts(l) == nil }); at >= 0 {
			j.setLayout(st, new(*layouts[at]))
		}
	}
}

// fits reports whether a feed is one of this stage and this pin, and reads the parts that the job goes by.
func (j *Job) fits(st *Stage, feed *order.Feed) bool {
	unknown := func(s piece.Site) bool { return j.Number(s) < 0 }
	if feed.Stage.ID != st.spec.ID || feed.Pin != j.config.Pin || feed.Publish != st.output || slices.ContainsFunc(feed.Sites, unknown) {
		return false
	}
	for _, earlier := range st.sources {
		source := feed.Source(earlier.spec.ID)
		if source == nil || earlier.layout == nil || earlier.layout.ID != source.Layout || len(earlier.groups) != len(source.Sums) {
			return false
		}
		differs := func(g *Group) bool { return g.part != nil && g.part.Sum != source.Sums[g.number] }
		if maps, _ := Reads(st.spec, earlier.spec.ID); maps && len(source.Homes) == 0 || slices.ContainsFunc(earlier.groups, differs) {
			return false
		}
	}
	return true
}

func (j *Job) checkStage(st *Stage) error {
	assert(!j.unsettled, "a proposal is made on news that no Tick has settled")
	if !slices.Contains(j.stages, st) {
		return errors.New("the job's plan has no such stage")
	}
	return nil
}

func (j *Job) isSite(number int) bool { return number >= 0 && number < len(j.sites) }

func cloneAll[All ~[]One, One ~[]E, E any](all All) (clone All) {
	for _, one := range all {
		clone = append(clone, slices.Clone(one))
	}
	return clone
}
