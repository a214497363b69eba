package kernel

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
	"braid/internal/kernel/python"
)

// An Op is one of the things that a node does to rows.
type Op int

const (
	// Map runs one side's Map over splits, or over parts of the stage before.
	// It writes one file, sorted by key and cheap to write, and samples its keys.
	Map Op = iota + 1
	// Combine merges what Map or Combine wrote, of any sides, and
	// writes one piece for each range of Bounds, made to be small on a link.
	Combine
	// Reduce gathers pieces of one group and writes its part.
	Reduce
	// Pack makes a published part, Inputs[0], small for a link. Inputs[1:] are
	// pieces of the part's group that the receiver holds too, as it does the Slices:
	// keys and values that are in them cost almost nothing.
	Pack
	// Unpack rebuilds the part from what Pack wrote and the same pieces and Slices. Check its
	// hash: another build of DuckDB may write other bytes.
	Unpack
	// Outline merges pieces and outlines into one outline: a piece with only a range for each of the stage's Extremes (outline.go).
	Outline
	// Judge writes a verdict for each of the first Verdicts inputs, which are outlines. It asks for the values that no input
	// is known to beat. The others are pieces and outlines of the group, and an outline may be followed by its own verdict.
	Judge
	// Deliver takes an outline, its verdict, and pieces with the outline's cover. It writes the values that the verdict asks for.
	Deliver
	// Rebuild takes a delivery, its outline and its verdict. It writes their piece, with NULL for each value that was not asked for.
	Rebuild
)

// A Task is one Op over local files. It reads nothing else.
type Task struct {
	Op    Op
	Stage *piece.Stage
	// Inputs are paths. There may be none, which is the same as no rows. One of
	// Combine's may hold excerpts of several files, which it takes in the order of their labels.
	Inputs []string
	// Plain are more inputs, for a Map that scans a table.
	Plain []Plain
	// Hidden names, in lower case, the columns that such a Map reads as NULL from its Inputs.
	Hidden []string
	// Masks says which rows of those it leaves out.
	Masks piece.Masks
	// Stored is set if a Map's Inputs are parts of a copy of its table.
	Stored piece.Stored
	// Wholes are the paths of all parts of each stage that the SQL reads whole.
	Wholes map[piece.ID][]string
	// Dir is an empty folder for the outputs and for spilling.
	Dir string
	// Guard, if it is set, bounds what the task writes. It stays in this process.
	Guard Guard
	// ProgramOutput raises the bytes that a program's command may write, if it is more than the usual bound.
	ProgramOutput int64
	// Job names the attempt that it is for, and Environments has those of its Python functions.
	Job          piece.Owner
	Environments map[piece.Owner]python.Environment
	// Background gives the task only the processor time that nothing else on the machine wants.
	Background bool
	// Dense has Combine, Pack, Outline and Deliver spend far more time on making text small. The rows are the same, and in the same blocks.
	Dense bool
	// Quick has Combine, and a Reduce that does not publish, code their rows as within a site. They too are the same, and in the same blocks.
	Quick bool

	// Side, Share and Batch tell Map which rows it has. Its SQL may call
	// braid_share() and braid_batch(), to tag a key with where its rows lie.
	Side, Share, Batch int
	// Rows is about how many a Map reads. It steers how the task groups them, and never what it writes.
	Rows int64
	// Slices, for Pack and Unpack, has for each side the paths of slices' parts.
	Slices [][]string
	// SlicesIn, for Pack, is in their place the path of a piece that IsBase, and was combined from just those parts.
	SlicesIn string
	// BeginsWithSlices says that the Reduce which wrote Pack's part found it IsBase.
	BeginsWithSlices bool
	// SlicesFrom, for Combine, is the least label of an excerpt whose rows come from slices. If it is set, those stay apart (sliced_piece.go).
	SlicesFrom []byte
	// Runs says, by side, which of those hold a table's rows. Without it none does.
	Runs [][]piece.StoredRun
	// Keys has Combine pass over all rows with other keys. Pack and Unpack pass over those in the Slices.
	Keys piece.Range
	// Bounds are for Combine, and lie within Keys. Every range gets a file, rows or not.
	Bounds piece.Bounds
	// Verdicts is for Judge.
	Verdicts int
	// Publish makes Reduce write plain Parquet for users, in the order of its
	// SQL. Otherwise its part is only for later stages, and keeps every type.
	Publish bool
	// Unshuffled gives Reduce the splits of its only side as Inputs. It maps them itself, and keeps the order of their rows.
	Unshuffled bool
}

// linkCoding is for the files that are made to cross a link.
func (t *Task) linkCoding() lane.Coding {
	if t.Dense {
		return lane.Dense
	} else if t.Quick {
		return lane.Quick
	}
	return lane.Tight
}

// A Result is what a task wrote.
type Result struct {
	Outputs []Output
	// Sample, from Map, has the keys with the greatest Rows/(Lot+1): one for each
	// 16 KiB of Tight, but at least 32 and at most 1,024, or all if fewer.
	// After those come any of the commonest keys that their lots left out, marked Heavy.
	Sample []piece.Mark
	// Tight, from Map, estimates the size of its rows as a piece.
	Tight int64
	// Read, from a Map that scans a table, has the bytes of each of its Inputs that it read, in no order. No other
	// byte bears on its rows. If it is empty, or has nothing for an input, that says nothing of what was read.
	Read [][]piece.ByteRange
	// Summary, from Reduce, is the result of the stage's own.
	Summary string
	// CPU is the processor time that the child spent on it.
	CPU time.Duration
}

// An Output is one file in the task's Dir.
type Output struct {
	Path string
	Rows int64
	// Sum, from Map and Reduce, fingerprints all columns but the loose ones.
	Sum piece.Fingerprint
	// Checksum is the XXH3 of its bytes, taken before they reached the disk.
	Checksum uint64
	// Tight is set for a piece that is coded to stay at its site. It estimates the size that another Combine would give it for a link.
	Tight int64
	// IsBase says that a piece can stand for its slices in a Pack, or that a part begins with those very rows.
	IsBase bool
}

// Run waits for a slot and does the task. Cancelling kills its child.
func (p *Pool) Run(ctx context.Context, task Task) (Result, error) {
	return p.RunWith(ctx, task, NewSwitch())
}

// RunWith is Run for a task that the switch may pause. It may then end with ErrEvicted.
func (p *Pool) RunWith(ctx context.Context, task Task, s *Switch) (Result, error) {
	if task.runsCommands() && !p.config.Programs {
		return Result{}, ErrNoPrograms
	}
	var rep *reply
	err := p.withSlot(ctx, s, task.Background, func(ctx context.Context, c *child) (err error) {
		rep, err = c.guarded(ctx, request{Task: &task, Hidden: p.config.Hidden})
		return err
	})
	if err != nil {
		return Result{}, err
	}
	return rep.Result, nil
}

func (t *Task) hasSlices() bool { return len(t.Slices) > 0 || t.SlicesIn != "" }

func (t *Task) withoutSlices() *Task {
	without := *t
	without.Slices, without.SlicesIn = nil, ""
	return &without
}

func (t *Task) runsProgram() bool { return t.Stage != nil && t.Stage.Program != nil }

func (t *Task) runsCommands() bool { return t.runsProgram() || len(t.Python()) > 0 }

func (t *Task) output(i int) string { return filepath.Join(t.Dir, fmt.Sprint(i, ".rows")) }

func (t *Task) part() string { return filepath.Join(t.Dir, "part.parquet") }

func (t *Task) programRows() string { return filepath.Join(t.Dir, "program.rows") }
