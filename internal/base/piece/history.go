package piece

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Millis is a length of time, or the time since a job's submission. It is stored in half the bytes of a Duration.
type Millis int64

// MillisOf rounds down.
func MillisOf(d time.Duration) Millis { return Millis(d.Milliseconds()) }

// Duration converts back.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }

// A CauseKind is stored, and users see it. docs/monitoring.md says what each means.
type CauseKind string

// The last three are the slowest part of a job that is at work.
const (
	ForInput   CauseKind = "input"
	ForJob     CauseKind = "job"
	ForQueue   CauseKind = "queue"
	ForDark    CauseKind = "dark"
	ForLost    CauseKind = "lost"
	ForDisk    CauseKind = "disk"
	ForSlots   CauseKind = "slots"
	ForUnknown CauseKind = "unknown"
	ForMap     CauseKind = "map"
	ForLink    CauseKind = "link"
	ForReduce  CauseKind = "reduce"
)

// A Cause is what a job waits for. Every site's ledger stores it, so it never has a partition's name or any other value from a table.
type Cause struct {
	Kind CauseKind `cbor:"1,keyasint"`
	Site Site      `cbor:"2,keyasint,omitempty"`
	// To is the receiver of a link.
	To    Site   `cbor:"3,keyasint,omitempty"`
	Table string `cbor:"4,keyasint,omitempty"`
	Job   string `cbor:"5,keyasint,omitempty"`
}

// Text follows "waited for".
func (c Cause) Text() string {
	switch c.Kind {
	case ForInput:
		if c.Site == "" {
			return "table " + c.Table
		}
		return fmt.Sprintf("site %s, which was late with table %s", c.Site, c.Table)
	case ForJob:
		return "job " + c.Job
	case ForQueue:
		return "its turn, behind other jobs"
	case ForDark:
		if c.Site == "" {
			return "enough sites to be in reach"
		}
		return fmt.Sprintf("site %s, which was out of reach", c.Site)
	case ForLost:
		return fmt.Sprintf("a file of table %s that site %s could not read", c.Table, c.Site)
	case ForDisk:
		return fmt.Sprintf("disk space at site %s", c.Site)
	case ForSlots:
		return fmt.Sprintf("slots at site %s", c.Site)
	case ForMap:
		return fmt.Sprintf("site %s to map its input", c.Site)
	case ForLink:
		return fmt.Sprintf("the link from %s to %s", c.Site, c.To)
	case ForReduce:
		return "sites to combine and reduce"
	}
	return "something that its earlier driver did not record"
}

// A Wait is all the time for which one cause held a job up. Its Length leaves out any interruptions.
type Wait struct {
	Cause  Cause  `cbor:"1,keyasint"`
	Began  Millis `cbor:"2,keyasint,omitempty"`
	Ended  Millis `cbor:"3,keyasint,omitempty"`
	Length Millis `cbor:"4,keyasint,omitempty"`
}

// StageTimes has 0 for what has not happened.
type StageTimes struct {
	Title  string `cbor:"1,keyasint,omitempty"`
	Began  Millis `cbor:"2,keyasint,omitempty"`
	Mapped Millis `cbor:"3,keyasint,omitempty"`
	Ended  Millis `cbor:"4,keyasint,omitempty"`
}

// A History is what one node noted while it drove a job.
type History struct {
	// Epoch is the job's when that node began to.
	Epoch  int64        `cbor:"1,keyasint,omitempty"`
	Waits  []Wait       `cbor:"2,keyasint,omitempty"`
	Stages []StageTimes `cbor:"3,keyasint,omitempty"`
	CPU    Millis       `cbor:"4,keyasint,omitempty"`
}

// IsEmpty reports whether it is not worth storing.
func (h History) IsEmpty() bool { return len(h.Waits)+len(h.Stages) == 0 && h.CPU == 0 }

// Histories are those of a job's drivers, the earliest first.
type Histories []History

// mostHistories keeps the record of a job that is retried again and again from growing.
const mostHistories = 4

// With adds a driver's history, in place of any that it has given before.
func (all Histories) With(h History) Histories {
	if h.IsEmpty() {
		return all
	}
	all = append(slices.DeleteFunc(slices.Clone(all), func(old History) bool { return old.Epoch == h.Epoch }), h)
	slices.SortFunc(all, func(a, b History) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return all[max(0, len(all)-mostHistories):]
}

// Joined has all the waits and CPU time, and the last stages that were run.
// A wait for an unknown cause is cut down to the time that no earlier driver has accounted for.
func (all Histories) Joined() (joined History) {
	var known Millis
	for _, h := range all {
		for _, w := range h.Waits {
			if w.Cause.Kind == ForUnknown {
				w.Began = max(w.Began, known)
				w.Length = w.Ended - w.Began
			}
			if w.Length > 0 {
				joined.Waits = append(joined.Waits, w)
			}
		}
		for _, w := range h.Waits {
			known = max(known, w.Ended)
		}
		if joined.CPU += h.CPU; len(h.Stages) > 0 {
			joined.Stages = h.Stages
		}
	}
	slices.SortStableFunc(joined.Waits, func(a, b Wait) int { return cmp.Compare(a.Began, b.Began) })
	return joined
}

// An Account is what a driver adds to its job's record.
type Account struct {
	// Sent is what the attempt has put on links.
	Sent    Traffic
	History History
}
