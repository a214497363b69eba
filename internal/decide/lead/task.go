package lead

import (
	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
	"time"
)

// A Kind is a sort of file that a job makes.
type Kind uint8

const (
	Mapped Kind = iota + 1 // one batch's rows, sorted by key
	Piece
	Part
	Packed // a part on its way to its second site
	// The rest are for sending a piece without the minimums and maximums that lose (outlines.go).
	Outline
	Verdict
	Delivery
	Pruned // a piece without those
)

// A Label says what a file contains. It never says who made it.
type Label struct {
	_       struct{} `cbor:",toarray"`
	Attempt piece.Owner
	Kind    Kind
	Of      piece.ID          // the feed for Mapped, otherwise the layout
	Batch   int               // Mapped
	Run     piece.Fingerprint // of the Mapped files that it descends from: those of a Piece's cover, or of every share
	Group   int               // all but Mapped
	Cover   piece.Cover       // Piece, Outline, Verdict, Delivery, Pruned
}

// A Product is a labelled file. Reruns may give one label several.
type Product struct {
	Label Label
	File  piece.File
	Rows  int64             `cbor:",omitempty"`
	Sum   piece.Fingerprint `cbor:",omitempty"` // Mapped, Part
	// Summary is the kernel's, for a Part that was reduced at this site.
	Summary string `cbor:",omitempty"`
	// Tight and Sample describe a Mapped file as the kernel does. A Piece has Tight only if it must be coded again to cross a link.
	Tight  int64        `cbor:",omitempty"`
	Sample []piece.Mark `cbor:",omitempty"`
	// IsBase says that the site's own Piece can stand in a Pack for the slices that it was combined from,
	// or that a Part begins with those very rows.
	IsBase bool `cbor:",omitempty"`
	// Recipe, for a Packed file, is the part that it gives and then the pieces that this takes.
	// For a Verdict it is the outline that it answers, and for a Delivery the outline and the verdict.
	Recipe []piece.File `cbor:",omitempty"`
	// Slices, for a Packed file, are the parts of slices that it takes too.
	Slices PartSet `cbor:",omitempty"`
}

// A Hold is one node's copy of a file, for one owner.
type Hold struct {
	Owner   piece.Owner
	File    piece.File
	Durable bool
}

// An Op is a sort of task. Those up to Rebuild take a slot.
type Op uint8

const (
	Map         Op = iota + 1 // a batch
	Combine                   // a band into pieces, or pieces into one
	Reduce                    // pieces into a part
	Pack                      // a part, against pieces and slices that its second site has
	Unpack                    // it there
	MakeOutline               // of pieces and outlines
	Judge                     // outlines, and write their verdicts
	Deliver                   // what a verdict asks for
	Rebuild                   // the piece from that
	Send                      // one file over a link
	Copy                      // one file onto this node, synced
	Confirm                   // that files are on this node, synced
	Reuse                     // what a Map of the same recipe wrote
	Trim                      // this node's copy of one synced file, which is surplus
)

func (op Op) String() string {
	return [...]string{"idle", "map", "combine", "reduce", "pack", "unpack", "outline", "judge", "deliver", "rebuild", "send", "copy", "confirm", "reuse", "trim"}[op]
}

// Computes reports whether the task runs in the kernel.
func (op Op) Computes() bool { return op <= Rebuild }

// IsAsking reports whether the task is a step in sending a piece by an outline.
func (op Op) IsAsking() bool { return op >= MakeOutline && op <= Rebuild }

// A Task is one thing for one node to do. The node fetches the inputs that it
// lacks, announces what it makes, and then says how the task ended.
type Task struct {
	ID     uint64
	Op     Op
	Owner  piece.Owner
	Inputs []Input
	// Aside says to run it beside the slots, with little memory.
	Aside bool `cbor:",omitempty"`
	// Dense has a task whose output may cross a link spend more time to write fewer bytes.
	Dense bool `cbor:",omitempty"`
	// Quick has such a task write more bytes in less time.
	Quick bool `cbor:",omitempty"`
	// Durable says that outputs, or the file sent, must be synced.
	Durable bool `cbor:",omitempty"`

	// Session is that in which a Trim may run. A node refuses it in any other (replica/trim.go).
	Session uint64 `cbor:",omitempty"`

	// Allowance has the job's limit on what one task may write.
	Allowance piece.Allowance `cbor:",omitzero"`

	// InPlace are a Map's splits that no node holds. The node fetches them from where they lie.
	InPlace []piece.Split `cbor:",omitempty"`
	// Hidden names the dropped columns that a Map's Inputs still hold.
	Hidden []string `cbor:",omitempty"`
	// Masks says which of their rows it must leave out.
	Masks piece.Masks `cbor:",omitempty"`
	// Stored is set if they are parts of a copy of the table.
	Stored piece.Stored `cbor:",omitempty"`

	// Recipe is the same for Maps that give the same rows, whatever their job.
	Recipe *piece.ID `cbor:",omitempty"`

	Stage   *piece.Stage `cbor:",omitempty"`
	Wholes  []Whole      `cbor:",omitempty"`
	Side    int          `cbor:",omitempty"`
	Share   int          `cbor:",omitempty"`
	Rows    int64        `cbor:",omitempty"` // about how many a Map reads
	Bounds  piece.Bounds `cbor:",omitempty"`
	Excerpt *Excerpt     `cbor:",omitempty"` // what a Combine of Mapped files reads of each
	Sliced  *Sliced      `cbor:",omitempty"`
	Outputs []Label      `cbor:",omitempty"` // one for each file that the kernel writes

	// Product is what a Send carries, for its receiver to announce; or what a Pack
	// or an Unpack reads.
	Product *Product   `cbor:",omitempty"`
	To      piece.Site `cbor:",omitempty"`
	Rank    piece.Rank
	Seq     int64 `cbor:",omitempty"`
	Again   bool  `cbor:",omitempty"` // the receiver may have it already
}

// An Excerpt is the rows of some keys, in all of a task's inputs.
type Excerpt struct {
	Keys  piece.Range
	Bytes int64 // a guess
	// Slices says how many of the inputs, the last ones, were mapped from slices.
	Slices int `cbor:",omitempty"`
}

// Bytes is the size of what the task reads of its inputs.
func (t Task) Bytes() (n int64) {
	if t.Excerpt != nil {
		return t.Excerpt.Bytes
	}
	for _, in := range t.Inputs {
		n += in.File.Size
	}
	return n
}

// An Input is a file, and nodes of this site that hold it.
type Input struct {
	File piece.File
	From []piece.Node
}

// A Whole is every part of an earlier stage.
type Whole struct {
	Stage piece.ID
	Parts []Input
}

// A Fault says how a task ended, and so what to do about it.
type Fault uint8

const (
	None    Fault = iota
	Lost          // an input, a peer or a link failed: try again, for ever
	Full          // the node's disk is full: try elsewhere
	Crashed       // the kernel died or ran out of memory: try a few times
	Refused       // the query is at fault: fail the job
	Evicted       // it was paused, and the node needed its memory: run it again, and blame nobody
)

// An Outcome ends a task.
type Outcome struct {
	Task  uint64
	Fault Fault  `cbor:",omitempty"`
	Error string `cbor:",omitempty"`
	// Remembered says that the node can Reuse the task's recipe.
	Remembered bool `cbor:",omitempty"`
	// Unsent is the bytes of a Send that did not cross the link, less any that crossed it twice.
	Unsent int64 `cbor:",omitempty"`
	// CPU is the processor time of its kernel.
	CPU time.Duration `cbor:",omitempty"`
}

// News is what a node tells its lead. The first on a connection has Slots, all that the
// node has unsynced, and the synced files that it has labels for. Each later change is told.
type News struct {
	Slots    int         `cbor:",omitempty"`
	Session  uint64      `cbor:",omitempty"` // names this connection; only in the first
	DiskSize int64       `cbor:",omitempty"` // in bytes; only in the first
	Full     bool        `cbor:",omitempty"` // its disk is, just now
	Recipes  []piece.ID  `cbor:",omitempty"` // that it can Reuse; only in the first
	Memos    []SavedMemo `cbor:",omitempty"` // that it has saved; only in the first
	// Restarted says that its process is new, and has found files on its disk. It is only in the first.
	Restarted bool `cbor:",omitempty"`

	Disk     *Disk                     `cbor:",omitempty"`
	Refused  []piece.Owner             `cbor:",omitempty"` // it had no space for a parcel of theirs
	Gained   []Hold                    `cbor:",omitempty"`
	Dropped  []Hold                    `cbor:",omitempty"`
	Answers  []replica.Answer          `cbor:",omitempty"` // true once those changes are made
	Products []Product                 `cbor:",omitempty"`
	Outcomes []Outcome                 `cbor:",omitempty"`
	Links    map[piece.Site]order.Link `cbor:",omitempty"` // that it carries
	// Filler is the bytes that its probes have sent since its last news.
	Filler int64 `cbor:",omitempty"`
}

// A Disk is the space of a node's store, in bytes.
type Disk struct {
	_    struct{} `cbor:",toarray"`
	Free int64
	// Size is the most that its files and its free space have added up to since it started.
	// So it leaves out what others always use of the disk, but not what they take for a while.
	Size int64
	// Synced is what its synced files take, with each counted once.
	Synced int64
	// Unreadable says that it keeps files which give read errors, and which may come back.
	Unreadable bool
}

// Empty reports whether there is nothing to tell.
func (n News) Empty() bool {
	return !n.Full && n.Disk == nil && n.Filler == 0 && n.Slots+len(n.Refused)+len(n.Gained)+len(n.Dropped)+len(n.Answers)+len(n.Products)+len(n.Outcomes)+len(n.Links) == 0
}

// A Release ends an owner: the node forgets its labels and its memo, and drops these holds.
type Release struct {
	Owner piece.Owner
	Holds []Hold
}

// A Directive is what a lead tells a node.
type Directive struct {
	Node    piece.Node `cbor:"-"`
	Start   []Task     `cbor:",omitempty"`
	Cancel  []uint64   `cbor:",omitempty"`
	Release []Release  `cbor:",omitempty"`
	// Pause takes these tasks' slots away, and Resume gives them back. A node pauses
	// before it resumes or starts anything, since those may be given the same slots.
	Pause  []uint64 `cbor:",omitempty"`
	Resume []uint64 `cbor:",omitempty"`
	// Questions are about synced files, and are answered in order.
	Questions []replica.Question `cbor:",omitempty"`
	// Discard lists scratch files that their owners have no more use for.
	Discard []Hold `cbor:",omitempty"`
	// Save has memos to write to the node's disk, each in place of that attempt's last.
	Save []SavedMemo `cbor:",omitempty"`
	// Carry gives the node links, or changes its part in them.
	Carry map[piece.Site]Carriage `cbor:",omitempty"`
	// Probe asks it to measure those of the Probed links that traffic has not, up to so many bytes a second.
	// They are the ones that it carries now. It may have been given others before.
	Probed []piece.Site `cbor:",omitempty"`
	Probe  int64        `cbor:",omitempty"`
	// Fast is the rate from which a link needs measuring only now and then.
	Fast int64 `cbor:",omitempty"`
	// Afresh says that only the last second's measurements still count.
	Afresh bool `cbor:",omitempty"`
}

func (d Directive) empty() bool {
	return len(d.Start)+len(d.Cancel)+len(d.Pause)+len(d.Resume)+len(d.Release)+len(d.Discard)+len(d.Save)+len(d.Questions)+len(d.Carry) == 0 && d.Probe <= 0
}
