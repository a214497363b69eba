package order

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
)

// A Feed is a stage with its exact input, divided into shares.
type Feed struct {
	ID    piece.ID // of everything below
	Stage *piece.Stage
	// Pin names the write that pinned the job's input. Through the ID it is in every label.
	Pin string `cbor:",omitempty"`
	// Versions has the pinned version of each table.
	Versions map[string]int64
	// Cuts has the tables of which sites may add unpublished loads. The pin fixes it, so the ID need not include it.
	Cuts map[string]Cut `cbor:",omitempty"`
	// Sites has, for each share, the site where its rows lie.
	Sites   []piece.Site
	Sources []Source `cbor:",omitempty"`
	// Unread has, by table, those of the Sites that add no rows of it. The ledger may show them some, if the job has left them out.
	// The pin fixes that for all stages, so the ID need not include it.
	Unread map[string][]piece.Site `cbor:",omitempty"`
	// Slices stand for their units, which are then not scanned.
	Slices []SliceRead `cbor:",omitempty"`
	// MakesSlice says that the attempt is a slice's, and scans only that slice's units.
	MakesSlice bool `cbor:",omitempty"`
	// Publish marks the last stage, whose parts are the job's output.
	Publish bool
	Limits  Limits `cbor:",omitzero"` // zero for the usual ones
}

// A Cut says which sites read their logs of a table as well as its pinned version. Each log has how far under the Name.
type Cut struct {
	Name  string
	Sites []piece.Site
}

// ReadOnlyAt sets Unread to the sites that have a share for another reason than that they hold a table which the stage scans.
func (f *Feed) ReadOnlyAt(holders map[string][]piece.Site) {
	for _, side := range f.Stage.Sides {
		if side.Scan == nil {
			continue
		}
		holds := func(site piece.Site) bool { return slices.Contains(holders[side.Scan.Table], site) }
		if others := slices.DeleteFunc(slices.Clone(f.Sites), holds); len(others) > 0 {
			if f.Unread == nil {
				f.Unread = map[string][]piece.Site{}
			}
			f.Unread[side.Scan.Table] = others
		}
	}
}

// Source finds what the feed reads of an earlier stage.
func (f *Feed) Source(stage piece.ID) *Source {
	for i := range f.Sources {
		if f.Sources[i].Stage == stage {
			return &f.Sources[i]
		}
	}
	return nil
}

// A Source is one run of an earlier stage's output.
type Source struct {
	Stage, Layout piece.ID
	Rows          int64
	Sums          []piece.Fingerprint // by group
	// Homes has each group's share. It is empty if the stage is only read whole.
	Homes []int
}

// A SliceRead names a slice that a side reads. Its units and parts are too many to send, and never change, so each site looks them up.
type SliceRead struct {
	_       struct{} `cbor:",toarray"`
	Side    int
	Attempt piece.Owner
	// Readers has each part's share, or NoReader if the part has no rows that the side reads.
	Readers []byte
	// Stored is set if the parts hold the table's own rows, which the side then maps as it does splits.
	Stored piece.Stored
}

// NoReader is no share's number.
const NoReader = 0xff

// Limits keep what is held and done for a stage from growing with its square.
// Low ones let a test reach, with little data, what otherwise takes terabytes.
type Limits struct {
	Batches int   // of a side, beyond which they grow instead
	Effort  int   // tasks in a plan, beyond which it is not made again for all news
	Window  int   // groups that the driver matches at once: enough to show every kind that a stage has
	Early   int64 // the least bytes of a stage that is laid out before all is mapped
}

// Limited returns the limits that apply.
func (f *Feed) Limited() Limits {
	return cmp.Or(f.Limits, Limits{Batches: 4096, Effort: 512, Window: 2048, Early: 32 << 20})
}
