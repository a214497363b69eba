package job

import (
	"fmt"
	"math"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/place"
)

// Status is what a driver knows of its job. The last one is kept with the
// manifest, so that a finished job can still be explained.
type Status struct {
	Driver piece.Site
	// Sites names the sites that a Market numbers.
	Sites []piece.Site
	// Waiting is one sentence on what holds the job up, if anything does.
	Waiting string
	// Remedy says how to go on, if it waits for a site's late input.
	Remedy string `cbor:",omitempty"`
	// Left and Pace are the Outlook's. Left is zero until there is an estimate.
	Left   time.Duration
	Pace   string `cbor:",omitempty"`
	Stages []StageStatus
	// Usage is the disk space that the job takes at each of Sites. A story that an older braid kept has none.
	Usage []order.Usage `cbor:",omitempty"`
}

// Check says why a reader could not follow a status that came over a link or from the ledger.
func (s Status) Check() error {
	noSite := func(site int) bool { return site >= len(s.Sites) }
	for i, stage := range s.Stages {
		m := stage.Market
		if len(stage.Groups) > 0 && len(stage.Sites) < len(s.Sites) ||
			m != nil && (len(m.Reducers) < max(len(m.Bids), len(stage.Groups)) || slices.ContainsFunc(m.Reducers, noSite)) {
			return fmt.Errorf("stage %d of a job's status names sites or groups that it does not have", i+1)
		}
	}
	return nil
}

// StageStatus is one stage's progress.
type StageStatus struct {
	ID     piece.ID
	Title  string
	Single bool
	Sites  []SiteProgress
	// Total counts the groups, and is 0 until the stage is laid out.
	Total  int
	Groups []GroupStatus
	Done   int // groups that are final and, in the last stage, copied
	// Market is the stage's first matching, if its rule makes one.
	Market *Market
	// Key has the terms that the groups' ranges go by, where there are several groups.
	Key []KeyTerm `cbor:",omitempty"`
}

// A KeyTerm has a Type if it is a plain column.
type KeyTerm struct {
	piece.KeyTerm
	Type string
}

// SiteProgress is one site's part in a stage.
type SiteProgress struct {
	Site            piece.Site
	Mapped, Batches int
	Held            int64 // bytes of its own pieces
	Placed, Reduced int   // groups
}

// GroupStatus says where a group went.
type GroupStatus struct {
	Range   piece.Range
	Held    []int64    // bytes of each site's own piece, in the order of Sites
	Reducer piece.Site // empty until the group is committed
	Copy    piece.Site
	Via     uint64 `cbor:",omitempty"` // a bit for each site, but the reducer, that has held another's piece
	Why     string
	Moves   []Move
	Done    bool
	Detour  *Detour `cbor:",omitempty"` // the latest
	// Offered is the reducer in the latest matching, until the group is committed.
	Offered piece.Site `cbor:",omitempty"`
	// Rematched is when it was committed, if that was not to its reducer in the first matching.
	Rematched time.Duration `cbor:",omitempty"`
}

// A Move is a change of reducer after a group was committed.
type Move struct {
	After    time.Duration // since the driver began
	From, To piece.Site
	Why      string
}

// A Detour is a new route to the same reducer.
type Detour struct {
	After time.Duration
	Why   string
}

// A Market is one matching with all that it went by, so that anyone can check
// that it was stable. Groups that were committed later were matched again.
type Market struct {
	place.Market
	Reducers []int // by group
}

// newMarket leaves without a bid the groups that were not among those matched.
func newMarket(p place.Placement, matched []*group, groups int) *Market {
	m := &Market{Market: *p.Market, Reducers: slices.Repeat([]int{-1}, groups)}
	m.Bids = make([]place.Bid, groups)
	for i, g := range matched {
		m.Bids[g.number], m.Reducers[g.number] = p.Market.Bids[i], p.Routes[i].Reducer
	}
	// A market rides in the write that publishes. Dropping low bits keeps claims in
	// their order, so it stays stable, and makes it a third of the size.
	for _, bid := range m.Bids {
		for i, claim := range bid.Claims {
			bid.Claims[i] = math.Float64frombits(math.Float64bits(claim) &^ (1<<40 - 1))
		}
	}
	return m
}

// Status describes the job. Without groups it is small, whatever the job's size.
func (d *Driver) Status(withGroups bool) Status {
	outlook := d.Outlook()
	status := Status{Driver: d.Self, Waiting: d.Waiting(), Left: outlook.Left, Pace: outlook.Pace}
	for _, s := range d.sites {
		status.Sites, status.Usage = append(status.Sites, s.name), append(status.Usage, s.usage)
	}
	for _, st := range d.stages {
		status.Stages = append(status.Stages, d.stageStatus(st, withGroups))
	}
	return status
}

func (d *Driver) stageStatus(st *stage, withGroups bool) StageStatus {
	status := StageStatus{ID: st.spec.ID, Title: st.spec.Title, Single: st.spec.Single, Done: st.done}
	for _, s := range d.sites {
		status.Sites = append(status.Sites, SiteProgress{Site: s.name})
	}
	for _, sh := range st.shares {
		status.Sites[sh.site].Mapped, status.Sites[sh.site].Batches = sh.Mapped, sh.Batches
	}
	if status.Total = len(st.groups); withGroups && len(st.groups) > 1 {
		status.Market, status.Key = st.matching.market, keyOf(st.spec.Sides[0])
	}
	for _, g := range st.groups {
		gs := GroupStatus{Range: st.layout.Bounds.Range(g.number), Held: make([]int64, len(d.sites)), Why: g.why, Moves: g.moves, Detour: g.detour, Done: g.done}
		for i, sh := range st.shares {
			gs.Held[sh.site] = st.sizes.apart(g, piece.Share(i))
			status.Sites[sh.site].Held += gs.Held[sh.site]
		}
		reducer := g.reducer
		if g.holders != 0 {
			reducer = g.home()
			status.Sites[reducer].Reduced++
		}
		if reducer >= 0 {
			gs.Reducer, gs.Via = d.sites[reducer].name, uint64(g.visited&^(1<<reducer))
			status.Sites[reducer].Placed++
		}
		for i, s := range d.sites {
			if st.last && i != reducer && g.holders.has(i) {
				gs.Copy = s.name
			}
		}
		if withGroups {
			gs.Offered, gs.Rematched = d.rematching(st, g)
			status.Groups = append(status.Groups, gs)
		}
	}
	return status
}

func (d *Driver) rematching(st *stage, g *group) (offered piece.Site, after time.Duration) {
	switch {
	case g.uncommitted() && g.offer != nil && g.offer.Reducer >= 0:
		offered = d.sites[g.offer.Reducer].name
	case g.reducer >= 0 && st.matching.market != nil && st.matching.market.Reducers[g.number] >= 0 && st.matching.market.Reducers[g.number] != g.reducer:
		after = g.committed - d.began
	}
	return offered, after
}

func keyOf(side piece.Side) (key []KeyTerm) {
	for _, term := range side.Key {
		described := KeyTerm{KeyTerm: term}
		for _, c := range side.Columns {
			if c.Name == term.Expr {
				described.Type = c.Type
			}
		}
		key = append(key, described)
	}
	return key
}
