package order

import (
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/sample"
)

// A Report is the changes to what one site has for one attempt.
type Report struct {
	Attempt piece.Owner
	Epoch   int64
	// Fresh says that this report replaces all earlier ones.
	Fresh    bool       `cbor:",omitempty"`
	Recalled *Memo      `cbor:",omitempty"`
	Progress []Progress `cbor:",omitempty"`
	Holdings []Holding  `cbor:",omitempty"`
	// Failure is an error that no rerun can mend, such as a bad row.
	Failure   string     `cbor:",omitempty"`
	Confirmed *Confirmed `cbor:",omitempty"`
	// Usage is set when it has changed. A fresh report without it means none.
	Usage *Usage `cbor:",omitempty"`
	// Shortage is set when its state has changed. A fresh report without it means that there is none.
	Shortage *Shortage `cbor:",omitempty"`
	// Sent has the bytes that the site has sent to each other so far, where those have changed.
	Sent map[piece.Site]int64 `cbor:",omitempty"`
	// CPU is the processor time of the site's tasks so far, if that has changed. It only goes with a report that is sent anyway.
	CPU piece.Millis `cbor:",omitempty"`
	// Filler is the bytes that the site has sent so far to measure links for the job, and goes in the same way.
	Filler int64 `cbor:",omitempty"`
	// Ran is the job's running time, whenever that is RanStep more than the driver has.
	Ran time.Duration `cbor:",omitempty"`
	// Stall is set when one begins, goes on or ends. A fresh report without it means none.
	Stall *Stall `cbor:",omitempty"`
}

// RanStep is how far a job's running time moves before it is passed on. So a short job
// sends nothing for it, and a takeover forgets no more than a step or two.
const RanStep = 5 * time.Second

// A Stall is a time in which none of a job's tasks at a site has ended. The zero Stall is none.
type Stall struct {
	_     struct{} `cbor:",toarray"`
	Tasks int      // that the job has under way
	For   time.Duration
	Task  string // describes the oldest
}

// Holds reports whether the job holds slots without progress.
func (s Stall) Holds() bool { return s.Tasks > 0 }

// Waits reports whether the job gets no slot, while another holds some without progress.
func (s Stall) Waits() bool { return s.Tasks == 0 && s.For > 0 }

// A Shortage is a site's lack of disk space for one attempt. Sizes are in bytes.
type Shortage struct {
	_     struct{} `cbor:",toarray"`
	State ShortageState
	// Need is an estimate of the attempt's peak. Least, if it is set, has been measured.
	Need, Least int64
	// Room is what all running jobs can have together, and Kept what loads and finished jobs hold.
	Room, Kept int64
}

// A ShortageState says what a lack of disk space means for an attempt.
type ShortageState uint8

const (
	Enough    ShortageState = iota
	HeldBack                // it may start no map, until more urgent jobs need less
	Evicted                 // likewise, but it has lost its scratch too, and must be sent nothing
	Blocked                 // nodes are down, or the disks are full whatever jobs do
	Exhausted               // it has the disks to itself, and still finds no space
	TooLarge                // what it has mapped so far is larger than the disks
)

// Usage is the disk space that one owner's files take at one site, in bytes. Every
// node's copy counts. What a running task has written so far does not.
type Usage struct {
	_ struct{} `cbor:",toarray"`
	// Scratch is the unsynced files: mapped rows, pieces, and the parts of earlier stages.
	Scratch int64 `cbor:"1,keyasint"`
	// Synced is, for a job, the parts of its output.
	Synced int64 `cbor:"2,keyasint"`
}

// Total is scratch and synced files together.
func (u Usage) Total() int64 { return u.Scratch + u.Synced }

// Empty reports whether the report is not worth sending.
func (r Report) Empty() bool {
	return !r.Fresh && r.Failure == "" && r.Confirmed == nil && r.Usage == nil && r.Shortage == nil && r.Ran == 0 && len(r.Sent) == 0 && r.Stall == nil && len(r.Progress)+len(r.Holdings) == 0
}

// Progress is how far the map of the site's share has come.
type Progress struct {
	Feed            piece.ID
	Mapped, Batches int
	Bytes           int64 // written so far
	// Took is how long the middle batch has taken to map, or 0 if that is not known.
	Took time.Duration `cbor:",omitempty"`
	// Rivals says that other large jobs are under way at the site, and will use its links.
	Rivals bool `cbor:",omitempty"`
	// Run and Sample are set once all batches are mapped.
	Run    piece.Fingerprint `cbor:",omitempty"`
	Sample sample.Share      `cbor:",omitempty"`
	// Glimpse, sent once, is what a few batches from all over the share say of its hot keys.
	Glimpse sample.Share `cbor:",omitempty"`
	Missing *Missing     `cbor:",omitempty"`
	Lacks   *Lacks       `cbor:",omitempty"`
}

// Lacks names the slices for want of which a share cannot be mapped.
type Lacks struct {
	// Records has those that the site could not look up, so that it cannot tell which of its units to scan.
	Records []piece.Owner `cbor:",omitempty"`
	// Parts has those of which it cannot read a part. Another site may.
	Parts []piece.Owner `cbor:",omitempty"`
}

// Missing names a split that no live node holds.
type Missing struct {
	Table string
	Split piece.Hash
	// ListOf is set if that file is no split, but lists the splits of this load.
	ListOf piece.Owner `cbor:",omitempty"`
	// Attached says that the file was made from an attached table's, so that a new listing would make it again.
	Attached bool `cbor:",omitempty"`
	// Absent lists the site's nodes that are down or have read errors, and so might bring it back.
	Absent []piece.Node
	// Unread, in place of Split, says why an attached file cannot be fetched just now.
	Unread string `cbor:",omitempty"`
}

// A Holding is all that the site has of one group.
type Holding struct {
	_      struct{} `cbor:",toarray"`
	Layout piece.ID
	Group  int
	// Run is that of the shares in Cover. The layout may name others by the time that the driver hears this.
	Run    piece.Fingerprint
	Pieces []HeldPiece
	Parts  []HeldPart
	// Packed is the size of a packed part that it holds, or 0.
	Packed int64
	// Plain says that packing, unpacking or asking failed, so the group's files must go as they are.
	Plain bool
}

// Cover is the shares that the holding's files sum up between them, given all of the layout's.
func (h Holding) Cover(whole piece.Cover) (cover piece.Cover) {
	if len(h.Parts) > 0 || h.Packed > 0 {
		return whole
	}
	for _, p := range h.Pieces {
		cover |= p.Cover
	}
	return cover
}

// SaysTheSame reports whether a driver that knows this holding need not be told the other.
func (h Holding) SaysTheSame(k Holding) bool {
	return h.Run == k.Run && h.Packed == k.Packed && h.Plain == k.Plain && slices.Equal(h.Pieces, k.Pieces) && slices.Equal(h.Parts, k.Parts)
}

// A HeldPiece needs no hash: any two with one cover and run are as good as each other.
type HeldPiece struct {
	_     struct{} `cbor:",toarray"`
	Cover piece.Cover
	Size  int64
}

// A HeldPart is one run of a group's final rows.
type HeldPart struct {
	_    struct{} `cbor:",toarray"`
	File piece.File
	Rows int64
	Sum  piece.Fingerprint
	Kept bool // synced, on two nodes if the site has two
	// Summary is the result of the stage's own. Only a site that has reduced the part knows it.
	Summary string
}

// Unasked is the round of a confirmation that a site has begun by itself. A driver's rounds count from 1.
const Unasked = -1

// Confirmed answers a Confirm.
type Confirmed struct {
	Round int
	All   bool
	// Files says what was read back, if the round is Unasked.
	Files []piece.File `cbor:",omitempty"`
	// Witnesses are enough of the nodes that found the files to have a copy of each. One that is draining is named only for a file that no other found.
	Witnesses []piece.Node `cbor:",omitempty"`
}
