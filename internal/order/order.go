// Package order is what a job's driver and a site's lead say to each other.
//
// Orders say what should exist and reports say what does. Neither side keeps a
// history: each message changes a picture that can be sent again whole, which
// is all that a new driver, a new lead or a new connection needs. Messages
// arrive in order or the connection breaks.
//
// Every order is a hint (rule 7). Whatever a lead is told, it labels a file only
// with what the file contains.
package order

import (
	"cmp"
	"slices"

	"braid/internal/piece"
)

// Orders are the changes to what one attempt wants of one site.
type Orders struct {
	Attempt piece.Owner
	Epoch   int64 // of the driver; a lead ignores older ones
	Rank    piece.Rank
	// Fresh says that these orders replace all earlier ones, and asks for a
	// fresh report.
	Fresh bool `cbor:",omitempty"`
	// Recall comes from a driver that has taken over. It keeps the feeds and
	// layouts of the driver before, and asks for them.
	Recall bool `cbor:",omitempty"`

	Memo
	Steps []Steps `cbor:",omitempty"`
	// Rest lists stages that need nothing more unless steps ask for it.
	Rest    []piece.ID `cbor:",omitempty"`
	Confirm *Confirm   `cbor:",omitempty"`
}

// Empty reports whether the orders ask for nothing new.
func (o Orders) Empty() bool {
	return !o.Fresh && len(o.Feeds)+len(o.Layouts)+len(o.Observed)+len(o.Steps)+len(o.Rest) == 0 && o.Confirm == nil
}

// A Memo holds the choices that give pieces their meaning. Every site gets all
// of them, so any site can tell a new driver.
type Memo struct {
	Feeds    []*Feed       `cbor:",omitempty"`
	Layouts  []*Layout     `cbor:",omitempty"`
	Observed []Observation `cbor:",omitempty"`
}

// An Observation is something that the plan was made with.
type Observation struct {
	Stage piece.ID
	piece.Observed
}

// A Feed is a stage with its exact input, divided into shares.
type Feed struct {
	ID    piece.ID // of everything below
	Stage *piece.Stage
	// Versions has the pinned version of each table.
	Versions map[string]int64
	// Sites has, for each share, the site where its rows lie.
	Sites   []piece.Site
	Sources []Source `cbor:",omitempty"`
	// Publish marks the last stage, whose parts are the job's output.
	Publish bool
	// Waves, if set, asks each site to map its head first, and to say what that foretells.
	// It has, by share, the batches that the site can map at once.
	Waves  []int  `cbor:",omitempty"`
	Limits Limits `cbor:",omitzero"` // zero for the usual ones
}

// Limits keep what is held and done for a stage from growing with its square.
// Low ones let a test reach, with little data, what otherwise takes terabytes.
type Limits struct {
	Batches int   // of a side, beyond which they grow instead
	Fan     int   // the most files that one cut writes
	Effort  int   // tasks in a plan, beyond which it is not made again for all news
	Window  int   // groups that the driver matches at once: enough to show every kind that a stage has
	Early   int64 // the least bytes of a stage that is laid out before all is mapped
}

// Limited returns the limits that apply.
func (f *Feed) Limited() Limits {
	return cmp.Or(f.Limits, Limits{Batches: 4096, Fan: 256, Effort: 512, Window: 2048, Early: 32 << 20})
}

// A Source is one run of an earlier stage's output.
type Source struct {
	Stage, Layout piece.ID
	Rows          int64
	Sums          []piece.Fingerprint // by group
	// Homes has each group's share. It is empty if the stage is only read whole.
	Homes []int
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

// Steps are all that one site should do for one group. They replace that
// group's earlier steps, and wait until what they need is there.
type Steps struct {
	_     struct{} `cbor:",toarray"`
	Stage piece.ID
	Group int
	Seq   int64 // the lower goes first, within the job
	Sends []Send
	// Reduce asks for the part, unless the site has one.
	Reduce bool
	// PartTo lists sites to send the part to. If there are rival parts, Part
	// says which.
	PartTo []piece.Site
	Part   *piece.Hash
	// Pack asks for the part to be sent packed, leaving out what the pieces with
	// these covers have told the receiver. There, Unpack asks for the part again.
	Pack   bool
	Bases  []piece.Cover
	Unpack bool
	// Standing lets the site stop keeping the group's pieces ready.
	Standing Standing
}

// A Standing is how far a group has come.
type Standing uint8

const (
	Open    Standing = iota
	Reduced          // once, so no piece need be made unless a step asks for it
	Spent            // its part is as safe as it will get, so its pieces may go
)

// Idle reports whether the steps ask for nothing.
func (s Steps) Idle() bool { return len(s.Sends) == 0 && !s.Reduce && len(s.PartTo) == 0 && !s.Unpack }

// AsksTheSame reports whether a site that has these steps need not be told the others.
func (s Steps) AsksTheSame(t Steps) bool {
	samePart := s.Part == t.Part || s.Part != nil && t.Part != nil && *s.Part == *t.Part
	return samePart && s.Standing == t.Standing && s.Reduce == t.Reduce && s.Pack == t.Pack && s.Unpack == t.Unpack &&
		slices.Equal(s.Bases, t.Bases) && slices.Equal(s.Sends, t.Sends) && slices.Equal(s.PartTo, t.PartTo)
}

// A Send asks for one piece to go over one link. The site merges it from
// smaller ones if it must.
type Send struct {
	_     struct{} `cbor:",toarray"`
	Cover piece.Cover
	To    piece.Site
}

// Confirm asks a site to check that these files are on its disks now, synced.
type Confirm struct {
	Round int
	Files []piece.File
}
