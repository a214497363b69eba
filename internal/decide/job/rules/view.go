package rules

import (
	"iter"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/sample"
)

// This file is all that other packages can read. Whatever a promise depends on is returned as a
// copy, but for the plan and the offers of slices, which nobody changes once they are made.

// Now is the time of the latest decision.
func (v *View) Now() time.Duration { return v.now }

// Sites lists the job's sites. A site's number is its place in the list.
func (v *View) Sites() []piece.Site { return slices.Clone(v.sites) }

// Number is a site's place in Sites, or -1.
func (v *View) Number(name piece.Site) int { return slices.Index(v.sites, name) }

// Live is the sites that are in touch, or were a moment ago.
func (v *View) Live() SiteSet { return v.live }

// Barred is the sites that may be sent none of the job's data.
func (v *View) Barred() SiteSet { return v.barred }

// Copies says how many sites must keep each part of the output.
func (v *View) Copies() int { return min(2, len(v.sites)) }

// Stages lists the plan's stages in an order in which they can run.
func (v *View) Stages() []*Stage { return slices.Clone(v.stages) }

// Output is the last stage, whose parts are the job's. It is nil until there is a plan.
func (v *View) Output() *Stage {
	if len(v.stages) == 0 {
		return nil
	}
	return v.stages[len(v.stages)-1]
}

// IsPublishing reports whether a manifest is being confirmed or written.
func (v *View) IsPublishing() bool { return v.confirming }

// Reads says whether a stage maps an earlier one's parts, and whether it reads them all as a broadcast table.
func Reads(spec *piece.Stage, earlier piece.ID) (maps, whole bool) {
	whole = slices.Contains(spec.Wholes, earlier)
	for _, side := range spec.Sides {
		maps = maps || side.Scan == nil && side.From == earlier
		whole = whole || slices.Contains(side.Wholes, earlier)
	}
	return maps, whole
}

// Spec is the stage as it was planned.
func (st *Stage) Spec() *piece.Stage { return st.spec }

// outside is the sites that a region does not allow.
func (v *View) outside(region piece.Region) (sites SiteSet) {
	for number, name := range v.sites {
		if !region.Allows(name) {
			sites |= 1 << number
		}
	}
	return sites
}

// Barred is the sites that may neither be sent the stage's pieces nor reduce them. They still map their own input, and send the result.
func (st *Stage) Barred() SiteSet { return st.view.barred | st.noPieces }

// PartsBarred is the sites that may not be sent its parts. They are among those that are Barred.
func (st *Stage) PartsBarred() SiteSet { return st.view.barred | st.noParts }

// CannotMap is the sites that the regions keep from mapping an earlier stage's parts for this one: they may not have
// those parts, or a broadcast that the map reads.
func (st *Stage) CannotMap(earlier *Stage) SiteSet {
	sites := earlier.noParts
	for _, side := range st.spec.Sides {
		for _, source := range st.sources {
			if side.Scan == nil && side.From == earlier.spec.ID && slices.Contains(side.Wholes, source.spec.ID) {
				sites |= source.noParts
			}
		}
	}
	return sites
}

// IsOutput reports whether the stage's parts are the job's.
func (st *Stage) IsOutput() bool { return st.output }

// Follows reports whether the stage reads an earlier one in any way.
func (st *Stage) Follows(earlier *Stage) bool {
	maps, whole := Reads(st.spec, earlier.spec.ID)
	return maps || whole
}

// Sources lists the stages that it reads.
func (st *Stage) Sources() []*Stage { return slices.Clone(st.sources) }

// InputIsFinal reports whether all of those are final.
func (st *Stage) InputIsFinal() bool {
	return !slices.ContainsFunc(st.sources, func(earlier *Stage) bool { return !earlier.IsFinal() })
}

// IsNeeded reports whether its parts are wanted: by the job, or by a stage that is under way.
func (st *Stage) IsNeeded() bool { return st.needed }

// UnderWay reports whether it is needed and not final.
func (st *Stage) UnderWay() bool { return st.needed && !st.IsFinal() }

// IsFed reports whether it has its input.
func (st *Stage) IsFed() bool { return st.feed != nil }

// FedAt is when it got that input.
func (st *Stage) FedAt() time.Duration { return st.fedAt }

// Limits are those of a stage that is fed.
func (st *Stage) Limits() order.Limits { return st.feed.Limited() }

// Shares lists the shares of its input. It is empty until the stage is fed.
func (st *Stage) Shares() []Share { return slices.Clone(st.shares) }

// ReadsSlices reports whether it is fed with any.
func (st *Stage) ReadsSlices() bool { return st.feed != nil && len(st.feed.Slices) > 0 }

// A Read is a slice that a side reads. Readers has the number of each part's site, or -1 if the part has no rows.
type Read struct {
	Side int
	Published
	Readers []int
}

// Slices lists those that it reads, but for any that an earlier driver chose and that have since been dropped.
func (st *Stage) Slices() (reads []Read) {
	if st.feed == nil {
		return nil
	}
	for _, read := range st.feed.Slices {
		var sites []int
		for _, share := range read.Readers {
			site := -1
			if share != order.NoReader {
				site = st.shares[share].Site
			}
			sites = append(sites, site)
		}
		if slice := st.offered(read.Side, read.Attempt); slice != nil && len(slice.Parts) == len(sites) {
			reads = append(reads, Read{read.Side, *slice, sites})
		}
	}
	return reads
}

// Whole is the cover of all its shares.
func (st *Stage) Whole() piece.Cover { return piece.Whole(len(st.shares)) }

// Own is the cover of a site's own share, which is empty if it has none.
func (st *Stage) Own(site int) piece.Cover {
	if i := st.shareAt(site); i >= 0 {
		return piece.Share(i)
	}
	return 0
}

func (st *Stage) shareAt(site int) int {
	for i := range st.shares {
		if st.shares[i].Site == site {
			return i
		}
	}
	return -1
}

// Unmapped is the shares whose sites have not reported a whole map.
func (st *Stage) Unmapped() (shares piece.Cover) {
	for i := range st.shares {
		if !st.shares[i].IsMapped() {
			shares |= piece.Share(i)
		}
	}
	return shares
}

// IsMapped reports whether all of the share's batches are, so that its Run is known.
func (sh *Share) IsMapped() bool { return sh.Feed != piece.ID{} && sh.Mapped == sh.Batches }

// MapsAt is the site where a stage that is fed maps the part of an earlier stage's group.
func (st *Stage) MapsAt(g *Group) int {
	return st.shares[st.feed.Source(g.stage.spec.ID).Homes[g.number]].Site
}

// IsCut reports whether the stage has a layout, and so has groups.
func (st *Stage) IsCut() bool { return st.layout != nil }

// Open is the shares whose runs have not been named: all, until the stage is cut.
func (st *Stage) Open() piece.Cover {
	if st.layout == nil {
		return st.Whole()
	}
	return st.layout.Open
}

// LayoutID is that of a stage that is cut. It stays the same when a run is named or replaced.
func (st *Stage) LayoutID() piece.ID { return st.layout.ID }

// Bounds are those of a stage that is cut.
func (st *Stage) Bounds() piece.Bounds { return cloneAll(st.layout.Bounds) }

// Overlaps are those that were last proposed for a stage that is cut.
func (st *Stage) Overlaps() []sample.Overlap { return slices.Clone(st.layout.Overlaps) }

// HasFewGroups is as for the layout of a stage that is cut.
func (st *Stage) HasFewGroups() bool { return st.layout.HasFewGroups() }

// Groups yields the groups in the order of their keys.
func (st *Stage) Groups() iter.Seq[*Group] { return slices.Values(st.groups) }

// Progress counts the groups that are done, and all groups.
func (st *Stage) Progress() (done, all int) { return st.done, len(st.groups) }

// IsFinal reports whether some live site holds the part of every group.
func (st *Stage) IsFinal() bool { return st.layout != nil && st.final == len(st.groups) }

// WasFinal reports whether that has ever been so under the present layout.
func (st *Stage) WasFinal() bool { return st.rested }

// Stage is the one that the group belongs to.
func (g *Group) Stage() *Stage { return g.stage }

// Number is the group's place among its stage's.
func (g *Group) Number() int { return g.number }

// IsCurrent reports whether it is still one of them. All are replaced when a layout or a run is.
func (g *Group) IsCurrent() bool {
	return g.number < len(g.stage.groups) && g.stage.groups[g.number] == g
}

// Pieces yields the pieces that a site last reported, even if it is dark now.
func (g *Group) Pieces(site int) iter.Seq[order.HeldPiece] { return slices.Values(g.held[site].Pieces) }

// Seen is the shares that have been in some piece or part, if only for a moment. A site makes its own
// piece unasked only once, so one that has been seen and lost comes back only if a route needs it.
func (g *Group) Seen() piece.Cover { return g.seen }

// Packed is the size of a packed part at a site, or 0. Plain says that packing or unpacking has failed there.
func (g *Group) Packed(site int) (size int64, plain bool) {
	return g.held[site].Packed, g.held[site].Plain
}

// Part is the one that the job goes by. Its size is 0 until some site has reported it.
func (g *Group) Part() (part order.HeldPart, known bool) {
	if g.part == nil {
		return order.HeldPart{}, false
	}
	return *g.part, true
}

// Holders is the live sites that have that part.
func (g *Group) Holders() SiteSet { return g.holders }

// IsDone reports whether it has holders and, if it is the job's output, is synced at enough of them.
func (g *Group) IsDone() bool { return g.done }
