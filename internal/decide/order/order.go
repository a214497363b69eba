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
	"slices"
	"time"

	"braid/internal/base/piece"
)

// Orders are the changes to what one attempt wants of one site.
type Orders struct {
	Attempt piece.Owner
	Epoch   int64 // of the driver; a lead ignores older ones
	Rank    piece.Rank
	// Allowance and Ran, the job's running time so far, come with all orders, as Rank does.
	Allowance piece.Allowance `cbor:",omitzero"`
	Ran       time.Duration   `cbor:",omitempty"`
	// Fresh says that these orders replace all earlier ones, and asks for a
	// fresh report.
	Fresh bool `cbor:",omitempty"`
	// Sent comes with fresh orders, and is what the site has reported of that. A new lead counts on from it.
	Sent map[piece.Site]int64 `cbor:",omitempty"`
	// CPU and Filler do the same for the processor time of its tasks, and the bytes of its probes.
	CPU    piece.Millis `cbor:",omitempty"`
	Filler int64        `cbor:",omitempty"`
	// Recall comes from a driver that has taken over. It keeps the feeds and
	// layouts of the driver before, and asks for them.
	Recall bool `cbor:",omitempty"`
	// Unrecorded has the attempt's pins, encoded, if the ledger may not have its job yet. It is for package site.
	Unrecorded []byte `cbor:",omitempty"`
	// Purges rises when the attempt has exhausted some site's disks, and will place its groups afresh.
	// When it does, the lead deletes the attempt's scratch, most of which is of no more use.
	Purges int `cbor:",omitempty"`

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

// RepeatEvery is the longest that a driver leaves a site without orders, if only empty ones.
const RepeatEvery = 10 * time.Second

// Service names the stream that a site's drivers keep to each lead. Orders go
// one way, and Updates the other.
const Service = "orders"

// An Update is one or the other. A stream's first is a bulletin.
type Update struct {
	Report   *Report   `cbor:",omitempty"`
	Bulletin *Bulletin `cbor:",omitempty"`
}

// A Memo holds the choices that give pieces their meaning. Every site gets all
// of them, so any site can tell a new driver.
type Memo struct {
	Feeds    []*Feed       `cbor:",omitempty"`
	Layouts  []*Layout     `cbor:",omitempty"`
	Observed []Observation `cbor:",omitempty"`
	// Turn is that of the job's rank. Only a lead sets it, so that the job keeps its place under a new driver.
	Turn int64 `cbor:",omitempty"`
}

// An Observation is something that the plan was made with.
type Observation struct {
	Stage piece.ID
	// Pin is that of the job's feeds, if there are Summaries.
	Pin string `cbor:",omitempty"`
	piece.Observed
}

// Steps are all that one site should do for one group. They replace that
// group's earlier steps, and wait until what they need is there.
type Steps struct {
	_     struct{} `cbor:",toarray"`
	Stage piece.ID
	Group int
	Seq   int64 // the lower goes first, within the job
	Sends []Send
	// Askers are the sites that send pieces here by outlines, and so wait for verdicts.
	Askers []Asker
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
	// Via is a site that takes the packed part in the receiver's place. There, PassTo asks for it to be sent on.
	Via, PassTo piece.Site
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
func (s Steps) Idle() bool {
	return len(s.Sends)+len(s.Askers) == 0 && !s.Reduce && len(s.PartTo) == 0 && !s.Unpack && s.PassTo == ""
}

// AsksTheSame reports whether a site that has these steps need not be told the others.
func (s Steps) AsksTheSame(t Steps) bool {
	samePart := s.Part == t.Part || s.Part != nil && t.Part != nil && *s.Part == *t.Part
	return samePart && s.Standing == t.Standing && s.Reduce == t.Reduce && s.Pack == t.Pack && s.Unpack == t.Unpack &&
		s.Via == t.Via && s.PassTo == t.PassTo &&
		slices.Equal(s.Bases, t.Bases) && slices.Equal(s.Sends, t.Sends) && slices.Equal(s.Askers, t.Askers) && slices.Equal(s.PartTo, t.PartTo)
}

// A Send asks for one piece to go over one link. The site merges it from
// smaller ones if it must.
type Send struct {
	_     struct{} `cbor:",toarray"`
	Cover piece.Cover
	To    piece.Site
	// Ask has the site first ask which of the piece's minimums and maximums can win, and send only those.
	Ask bool
}

// An Asker is the other end of such a Send.
type Asker struct {
	_     struct{} `cbor:",toarray"`
	Cover piece.Cover
	From  piece.Site
}

// Confirm asks a site to check that these files are on its disks now, synced.
type Confirm struct {
	Round int
	Files []piece.File
}
