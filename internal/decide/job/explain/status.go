package explain

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// Status is what a driver knows of its job. The last one is kept with the
// manifest, so that a finished job can still be explained.
type Status struct {
	Driver piece.Site `cbor:"Driver"`
	// Sites names the sites that a Market numbers.
	Sites []piece.Site `cbor:"Sites"`
	// Waiting is one sentence on what holds the job up, if anything does.
	Waiting string `cbor:"Waiting"`
	// Remedy says how to go on, if it waits for a site's late input.
	Remedy string `cbor:"Remedy,omitempty"`
	// Left and Pace are the Outlook's. Left is zero until there is an estimate.
	Left   time.Duration `cbor:"Left"`
	Pace   string        `cbor:"Pace,omitempty"`
	Stages []StageStatus `cbor:"Stages"`
	// Usage is the disk space that the job takes at each of Sites. A stored status may have none.
	Usage []order.Usage `cbor:"Usage,omitempty"`
	// Traffic is what a running attempt has sent. A stored status has none, since the job's record has it.
	Traffic piece.Traffic `cbor:"210,keyasint,omitzero"`
	// History is likewise that of the present driver.
	History piece.History `cbor:"290,keyasint,omitzero"`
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
	ID     piece.ID       `cbor:"ID"`
	Title  string         `cbor:"Title"`
	Single bool           `cbor:"Single"`
	Sites  []SiteProgress `cbor:"Sites"`
	// Total counts the groups, and is 0 until the stage is laid out.
	Total  int           `cbor:"Total"`
	Groups []GroupStatus `cbor:"Groups"`
	Done   int           `cbor:"Done"` // groups that are final and, in the last stage, copied
	// Market is the stage's first matching, if its rule makes one.
	Market *route.Market `cbor:"Market"`
	// Key has the terms that the groups' ranges go by, where there are several groups.
	Key []KeyTerm `cbor:"Key,omitempty"`
	// Reuse has an entry for each side that scans a table, if the job is large enough to be worth slices.
	Reuse []Reuse `cbor:"Reuse,omitempty"`
	// Residency is as the function gives it.
	Residency string `cbor:"220,keyasint,omitempty"`
}

// Reuse says how much of a side's input comes from slices.
type Reuse struct {
	Table  string `cbor:"1,keyasint"`
	Slices int    `cbor:"2,keyasint,omitempty"`
	// Input is the stored bytes of the partitions that the side reads, and Covered those that the slices stand for.
	Input   int64 `cbor:"3,keyasint,omitempty"`
	Covered int64 `cbor:"4,keyasint,omitempty"`
	// WhyNot says why the rest is scanned.
	WhyNot string `cbor:"5,keyasint,omitempty"`
	// CopyKey is set if the slices are those of the table's copy by that column.
	CopyKey string `cbor:"6,keyasint,omitempty"`
}

// A KeyTerm has a Type if it is a plain column.
type KeyTerm struct {
	piece.KeyTerm
	Type string `cbor:"Type"`
}

// SiteProgress is one site's part in a stage.
type SiteProgress struct {
	Site    piece.Site `cbor:"Site"`
	Mapped  int        `cbor:"Mapped"`
	Batches int        `cbor:"Batches"`
	Held    int64      `cbor:"Held"`    // bytes of its own pieces
	Placed  int        `cbor:"Placed"`  // groups
	Reduced int        `cbor:"Reduced"` // groups
}

// GroupStatus says where a group went.
type GroupStatus struct {
	Range   piece.Range   `cbor:"Range"`
	Held    []int64       `cbor:"Held"`    // bytes of each site's own piece, in the order of Sites
	Reducer piece.Site    `cbor:"Reducer"` // empty until the group is committed
	Copy    piece.Site    `cbor:"Copy"`
	Via     uint64        `cbor:"Via,omitempty"` // a bit for each site, but the reducer, that has held another's piece
	Why     string        `cbor:"Why"`
	Moves   []route.Move  `cbor:"Moves"`
	Done    bool          `cbor:"Done"`
	Detour  *route.Detour `cbor:"Detour,omitempty"` // the latest
	// Offered is the reducer in the latest matching, until the group is committed.
	Offered piece.Site `cbor:"Offered,omitempty"`
	// Rematched is when it was committed, if that was not to its reducer in the first matching.
	Rematched time.Duration `cbor:"Rematched,omitempty"`
}

// Status describes the job. Without groups it is small, whatever the job's size.
func (j Job) Status(withGroups bool) Status {
	outlook := j.Outlook()
	status := Status{Driver: j.driver, Waiting: j.Waiting(), Left: outlook.Left, Pace: outlook.Pace}
	for i, name := range j.sites {
		status.Sites, status.Usage = append(status.Sites, name), append(status.Usage, j.watch.Usage(i))
	}
	for _, st := range j.view.Stages() {
		status.Stages = append(status.Stages, j.stageStatus(st, withGroups))
	}
	return status
}

func (j Job) stageStatus(st *rules.Stage, withGroups bool) StageStatus {
	status := StageStatus{ID: st.Spec().ID, Title: st.Spec().Title, Single: st.Spec().Single, Residency: Residency(st.Spec())}
	for _, name := range j.sites {
		status.Sites = append(status.Sites, SiteProgress{Site: name})
	}
	for _, sh := range st.Shares() {
		status.Sites[sh.Site].Mapped, status.Sites[sh.Site].Batches = sh.Mapped, sh.Batches
	}
	if status.Done, status.Total = st.Progress(); withGroups && status.Total > 1 {
		_, status.Market = j.router.Matching(st)
		status.Key = keyOf(st.Spec().Sides[0])
	}
	var bounds piece.Bounds
	if withGroups && st.IsCut() {
		bounds = st.Bounds()
	}
	for g := range st.Groups() {
		a := j.router.Account(g)
		for site, size := range a.Held {
			status.Sites[site].Held += size
		}
		if a.Reducer >= 0 {
			status.Sites[a.Reducer].Placed++
		}
		if g.Holders() != 0 {
			status.Sites[a.Reducer].Reduced++
		}
		if withGroups {
			status.Groups = append(status.Groups, j.groupStatus(g, a, bounds.Range(g.Number())))
		}
	}
	return status
}

func (j Job) groupStatus(g *rules.Group, a route.Account, keys piece.Range) GroupStatus {
	status := GroupStatus{Range: keys, Held: a.Held, Why: a.Why, Moves: a.Moves, Detour: a.Detour, Done: g.IsDone(), Rematched: a.Rematched}
	if a.Reducer >= 0 {
		status.Reducer, status.Via = j.sites[a.Reducer], uint64(a.Visited&^(1<<a.Reducer))
	}
	if a.Offered >= 0 {
		status.Offered = j.sites[a.Offered]
	}
	for site := range g.Holders().All() {
		if g.Stage().IsOutput() && site != a.Reducer {
			status.Copy = j.sites[site]
		}
	}
	return status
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
