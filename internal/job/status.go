package job

import (
	"time"

	"braid/internal/piece"
)

// Status is what a driver knows of its job. The last one is kept with the
// manifest, so that a finished job can still be explained.
type Status struct {
	Driver piece.Site
	// Waiting is one sentence on what holds the job up, if anything does.
	Waiting string
	// Left is the expected time to the end; zero until there is an estimate.
	Left   time.Duration
	Stages []StageStatus
}

// StageStatus is one stage's progress.
type StageStatus struct {
	ID     piece.ID
	Title  string
	Single bool
	Sites  []SiteProgress
	// Groups is empty until every site has mapped.
	Groups []GroupStatus
	Done   int // groups that are final and, in the last stage, copied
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
	Why     string
	Moves   []Move
	Done    bool
}

// A Move is a change of reducer after a group was committed.
type Move struct {
	After    time.Duration // since the driver began
	From, To piece.Site
	Why      string
}
