package order

import (
	"maps"
	"time"

	"braid/internal/base/piece"
)

// A Bulletin is what a site tells every driver about itself, when it changes.
type Bulletin struct {
	Slots int
	// Queue is how long the slots need for the tasks that are wanted now and those that must follow, in whole seconds.
	Queue time.Duration       `cbor:",omitempty"`
	Links map[piece.Site]Link // outgoing
	// Full says that no node has room for another file.
	Full bool `cbor:",omitempty"`
	// DiskSize is that of the disks of all its Nodes together, in bytes.
	DiskSize int64 `cbor:",omitempty"`
	Nodes    int   `cbor:",omitempty"`
	// Loads is the traffic that the jobs driven from there still plan.
	Loads []Load `cbor:",omitempty"`
}

// Differs reports whether anything but its loads has changed by enough to tell drivers.
func (b Bulletin) Differs(was Bulletin) bool {
	const share = 0.06 // of a link's rate
	sameLinks := maps.EqualFunc(b.Links, was.Links, func(now, was Link) bool { return !now.Differs(was, share) })
	return !sameLinks || b.Slots != was.Slots || b.Queue != was.Queue || b.Full != was.Full || b.DiskSize != was.DiskSize
}

// A Link is as its carrier has measured it.
type Link struct {
	_    struct{} `cbor:",toarray"`
	Rate int64    // bytes a second; 0 until it is known
	RTT  time.Duration
	Down bool
	Flow int64 // bytes a second that it carries just now
	// Begun is the bytes that it has carried of files that have yet to arrive. Drivers
	// hear only of whole files, and would otherwise count all of those as still to go.
	Begun int64
	// AtLeast says that nothing has filled it yet, so it may give far more than its Rate.
	AtLeast bool
}

// Differs reports whether a link has changed by enough to tell anyone: its rate
// by more than the given share, or something else by more than noise.
func (l Link) Differs(was Link, share float64) bool {
	apart := func(x, y, share float64) bool { return max(x, y) > (1+share)*min(x, y) }
	rate := apart(float64(l.Rate), float64(was.Rate), share)
	flow := l.Rate > 0 && 10*max(l.Flow-was.Flow, was.Flow-l.Flow) > l.Rate
	delay := apart(l.RTT.Seconds()+0.01, was.RTT.Seconds()+0.01, 0.25)        // a few milliseconds are always noise
	begun := max(l.Begun-was.Begun, was.Begun-l.Begun) > max(2*l.Rate, 1<<20) // two seconds' worth, so small files never show
	return rate || flow || delay || begun || l.Down != was.Down || l.AtLeast != was.AtLeast
}

// A Load is one attempt's unsent bytes.
type Load struct {
	Attempt piece.Owner
	Rank    piece.Rank
	Sites   []piece.Site
	// KiB is by sender, then receiver. From a site to itself, it is what its processors are to be given.
	KiB [][]int64
	// Delays is laid out alike, and has the seconds by which each byte of another job's would delay this one.
	// Only a job that knows of none with more to send gives it.
	Delays [][]float32 `cbor:",omitempty"`
}
