package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/decide/lead"
	"braid/internal/kernel"
	"braid/internal/run/wan"
	"braid/internal/source/lake"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

// fetches bounds one task's transfers inside the site. Most files are small.
const fetches = 8

var kernelOps = map[lead.Op]kernel.Op{
	lead.Map: kernel.Map, lead.Combine: kernel.Combine, lead.Reduce: kernel.Reduce,
	lead.Pack: kernel.Pack, lead.Unpack: kernel.Unpack,
	lead.MakeOutline: kernel.Outline, lead.Judge: kernel.Judge, lead.Deliver: kernel.Deliver, lead.Rebuild: kernel.Rebuild,
}

func (s *shift) run(ctx context.Context, t lead.Task, pause *kernel.Switch) lead.Outcome {
	times := taskTimes{began: time.Now()}
	borrower := piece.Owner(fmt.Sprint(borrowers, s.borrowed.Add(1)))
	defer s.giveBack(borrower)
	s.tally.add(&t, Cost{Tasks: 1})
	var err error
	var unsent int64
	crash.TaskBegun(t.Op.String()).ReachFor(string(t.Owner))
	switch t.Op {
	case lead.Send:
		if t.Product != nil && t.Product.Label.Kind == lead.Piece {
			crash.PieceUnsent.ReachFor(string(t.Owner))
		}
		var carried atomic.Int64
		err = s.send(ctx, t, borrower, &carried)
		unsent = t.Bytes() - carried.Load()
	case lead.Copy:
		err = s.store.Fetch(ctx, s.mesh, store.Hold{Owner: t.Owner, File: t.Inputs[0].File, Durable: true}, t.Inputs[0].From)
	case lead.Confirm:
		err = s.confirm(t)
		crash.PartsConfirmed.Reach()
	case lead.Trim:
		err = s.trim(t)
	case lead.Reuse:
		err = s.reuse(t)
	default:
		err = s.compute(ctx, t, borrower, pause, &times)
	}
	times.log(t, unsent, err)
	if err == nil {
		crash.TaskEnded(t.Op.String()).ReachFor(string(t.Owner))
		return lead.Outcome{Task: t.ID, Unsent: unsent, CPU: times.cpu, Remembered: t.Recipe != nil && s.cache.has(*t.Recipe)}
	}
	// A link that is down says so once, and not for each try of each of its parcels.
	if errors.Is(err, kernel.ErrEvicted) {
		slog.Info("ended a paused task to free its memory or disk; it will run again", "op", t.Op.String(), "owner", t.Owner)
	} else if ctx.Err() == nil && !errors.Is(err, wan.ErrDown) && !errors.Is(err, errForgotten) {
		slog.Warn("task failed", "op", t.Op.String(), "owner", t.Owner, "err", err)
	}
	fault := faultOf(err)
	if fault == lead.Crashed && !s.canRunTasks(ctx) {
		fault = lead.Lost // the job is not to blame
	}
	return lead.Outcome{Task: t.ID, Unsent: unsent, CPU: times.cpu, Fault: fault, Error: reportable(err, t.Stage, s.mesh.Self())}
}

var (
	// errThere marks a fault of another site's, which says nothing of this node.
	errThere     = errors.New("send")
	errForgotten = errors.New("the node no longer remembers that map")
	errUnlike    = errors.New("the unpacked part is not the one that was packed")
)

func faultOf(err error) lead.Fault {
	switch class := kernel.ClassOf(err); {
	case errors.Is(err, errThere):
		return lead.Lost
	case errors.Is(err, kernel.ErrEvicted):
		return lead.Evicted
	case class == kernel.Query, errors.As(err, new(overLimit)), errors.Is(err, errUnlike), errors.Is(err, origin.ErrChanged), errors.Is(err, lake.ErrDamaged):
		return lead.Refused
	case class == kernel.Disk, errors.Is(err, store.ErrFull):
		return lead.Full
	case class == kernel.Memory, class == kernel.Crash, class == kernel.Input, class == kernel.Altered:
		return lead.Crashed // the inputs matched their hashes, so they will be no better elsewhere
	}
	return lead.Lost
}

// Each task holds its inputs as an owner of its own, of which no lead hears. So
// none goes while it is read, and what was fetched goes with the task.
const borrowers = "task-"

func (w *Worker) giveBack(borrower piece.Owner) {
	if err := w.store.Release(borrower, nil); err != nil {
		slog.Warn("delete a task's inputs", "err", err)
	}
}

// gather borrows inputs from the store, and fetches those that are not there.
func (w *Worker) gather(ctx context.Context, t *lead.Task, owner piece.Owner, inputs []lead.Input) ([]store.Loan, error) {
	loans := make([]store.Loan, len(inputs))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fetches)
	for i, in := range inputs {
		w.tally.add(t, Cost{Input: in.File.Size})
		var here bool
		if loans[i], here = w.store.BorrowFor(owner, in.File.Hash); here {
			continue
		}
		all.Go(func() error {
			if err := w.store.Fetch(ctx, w.mesh, store.Hold{Owner: owner, File: in.File}, in.From); err != nil {
				return err
			}
			w.tally.add(t, Cost{Fetched: in.File.Size})
			if loans[i], here = w.store.Borrow(in.File.Hash); !here {
				return fmt.Errorf("fetch %v: %w", in.File.Hash, store.ErrMissing)
			}
			return nil
		})
	}
	return loans, all.Wait()
}

func paths(loans []store.Loan) (paths []string) {
	for _, loan := range loans {
		paths = append(paths, loan.Path)
	}
	return paths
}

func (w *Worker) compute(ctx context.Context, t lead.Task, borrower piece.Owner, pause *kernel.Switch, times *taskTimes) (err error) {
	task := kernel.Task{
		Op: kernelOps[t.Op], Job: t.Owner, Stage: t.Stage, Wholes: map[piece.ID][]string{},
		Rows: t.Rows, Quick: t.Quick,
		Side: t.Side, Share: t.Share, Batch: t.Outputs[0].Batch, Bounds: t.Bounds, Verdicts: len(t.Outputs), Publish: t.Durable, Dense: t.Dense,
	}
	if err := w.furnish(ctx, &task); err != nil {
		return err
	}
	defer os.RemoveAll(task.Dir)
	var read []store.Loan
	var excerpts []store.Excerpts
	if t.Excerpt != nil {
		excerpts, err = w.fetchExcerpts(ctx, &t, &task)
	} else {
		read, err = w.gather(ctx, &t, borrower, t.Inputs)
		task.Inputs, task.Hidden, task.Masks, task.Stored = paths(read), t.Hidden, t.Masks, t.Stored
	}
	if t.Sliced != nil {
		giveSlices(&t, &task)
	}
	if err != nil {
		return err
	}
	for _, whole := range t.Wholes {
		parts, err := w.gather(ctx, &t, t.Owner, whole.Parts) // the job's next task here reads them too
		if err != nil {
			return err
		}
		task.Wholes[whole.Stage], read = paths(parts), append(read, parts...)
	}
	var attached copies
	if task.Plain, err = w.fetchInPlace(ctx, t.InPlace, task.Dir, &attached); errors.Is(err, origin.ErrChanged) {
		return fmt.Errorf("%w; `braid retry` lists the files again", err)
	} else if err != nil {
		return err
	}
	task.Guard = func(written int64) (int64, error) { return w.spill.judge(&t, written, pause.Paused()) }
	task.Background = t.Rank.IsBackground()
	task.ProgramOutput = t.Allowance.Limit(piece.Spill)
	defer w.spill.forget(&t)
	pool := w.pool
	if t.Aside {
		pool = pool.Aside()
	}
	inputs := slices.Concat(paths(read), excerptPaths(excerpts), attached.paths())
	writes, reads := store.WatchWrites(inputs...), readsum.NewLog(inputs...)
	defer writes.Close()
	times.fetched = time.Now()
	result, err := pool.RunWith(readsum.With(ctx, reads), task, pause)
	times.began, times.fetched = times.began.Add(pause.Queued), times.fetched.Add(pause.Queued) // it held no slot meanwhile
	w.tally.add(&t, Cost{CPU: result.CPU})
	if times.computed, times.cpu = time.Now(), result.CPU; ctx.Err() != nil {
		return ctx.Err()
	}
	// These come before the kernel's error, which a bad file may have caused. Damage that has passed is told last, as the others name its cause.
	garbled, damaged := w.check(&t, read, result.Read, excerpts, reads)
	if err := cmp.Or(damaged, attached.check(reads), writes.Check(), garbled); err != nil {
		return err
	}
	if err == nil {
		err = w.tellWitnesses(ctx, &attached)
	}
	if err != nil {
		return err
	}
	return w.keep(t, result)
}

// giveSlices takes what stands for slices from the end of a task's inputs.
func giveSlices(t *lead.Task, task *kernel.Task) {
	s := t.Sliced
	task.Inputs, task.Slices = lead.Apart(s, task.Inputs)
	if task.Keys, task.Runs = s.Keys, s.Runs; s.InPiece && len(task.Inputs) > 0 {
		task.SlicesIn, task.Slices, task.BeginsWithSlices = task.Slices[0][0], nil, t.Product != nil && t.Product.IsBase
	}
}

// check says whether a file is damaged now, and if not, whether the task got other bytes than it has. It takes the ranges
// that were read of the first few files. The rest are checked whole, as all are if the task failed.
func (w *Worker) check(t *lead.Task, loans []store.Loan, ranges [][]piece.ByteRange, excerpts []store.Excerpts, reads *readsum.Log) (garbled, damaged error) {
	for i, loan := range loans {
		var read []piece.ByteRange
		if i < len(ranges) {
			read = ranges[i]
		}
		got := reads.Check(loan.Path, loan.Size())
		checked, err := loan.CheckRanges(read, got)
		if w.tally.add(t, Cost{Checked: checked}); err != nil {
			return nil, fmt.Errorf("check an input: %w", err)
		}
		garbled = cmp.Or(garbled, got.Err())
	}
	for _, x := range excerpts {
		got := reads.Check(x.Path, x.Size)
		if err := x.Check(got); err != nil {
			return nil, fmt.Errorf("check an input: %w", err)
		}
		garbled = cmp.Or(garbled, got.Err())
	}
	return garbled, nil
}

func excerptPaths(excerpts []store.Excerpts) (paths []string) {
	for _, x := range excerpts {
		paths = append(paths, x.Path)
	}
	return paths
}

// fetchExcerpts gives a combine its range of keys from each map's file.
func (w *Worker) fetchExcerpts(ctx context.Context, t *lead.Task, task *kernel.Task) ([]store.Excerpts, error) {
	files := make([]store.Sorted, len(t.Inputs))
	for i, in := range t.Inputs {
		files[i] = store.Sorted{Hash: in.File.Hash, From: in.From}
	}
	excerpts, err := w.store.FetchExcerpts(ctx, w.mesh, files, t.Excerpt.Keys, task.Dir)
	if err != nil {
		return nil, err
	}
	if t.Excerpt.Slices > 0 {
		task.SlicesFrom = store.ExcerptLabel(len(files) - t.Excerpt.Slices)
	}
	task.Keys, t.Excerpt = t.Excerpt.Keys, &lead.Excerpt{Keys: t.Excerpt.Keys} // a profile has the bytes that came, not the lead's guess
	for _, x := range excerpts {
		task.Inputs, t.Excerpt.Bytes = append(task.Inputs, x.Path), t.Excerpt.Bytes+x.Size
		if w.tally.add(t, Cost{Input: x.Size, Checked: x.Size}); x.Fetched {
			w.tally.add(t, Cost{Fetched: x.Size})
		}
	}
	return excerpts, nil
}

// keep stores a task's outputs under the labels that the lead gave them.
func (w *Worker) keep(t lead.Task, result kernel.Result) error {
	if len(result.Outputs) != len(t.Outputs) {
		return fmt.Errorf("%v wrote %d files, not %d", t.Op, len(result.Outputs), len(t.Outputs))
	}
	products := make([]lead.Product, len(t.Outputs))
	for i, out := range result.Outputs {
		file, err := w.store.Adopt(t.Owner, t.Durable, out.Path, out.Checksum)
		if err != nil {
			return err
		}
		w.tally.add(&t, Cost{Output: file.Size})
		products[i] = lead.Product{Label: t.Outputs[i], File: file, Rows: out.Rows, Sum: out.Sum, Summary: result.Summary, Sample: result.Sample, Recipe: t.RecipeOf(i)}
		products[i].Tight, products[i].IsBase = cmp.Or(result.Tight, out.Tight), out.IsBase
	}
	switch p := &products[0]; t.Op {
	case lead.Map:
		if _, err := w.store.Index(p.File.Hash); err != nil {
			return err
		}
		w.remember(t, *p)
	case lead.Pack:
		p.Rows, p.Sum, p.Slices = t.Product.Rows, t.Product.Sum, t.Sliced.Set()
	case lead.Unpack:
		if p.Rows, p.Sum = t.Product.Rows, t.Product.Sum; p.File != t.Product.Recipe[0] {
			return errUnlike // a second copy counts only if its hash is the first's
		}
	}
	profileTask(t, result, products)
	w.announce(products...)
	return nil
}

// confirm reads every file, so that one bad copy does not hide another.
func (w *Worker) confirm(t lead.Task) error {
	var all errgroup.Group
	all.SetLimit(32) // syncs that wait together share the disk's flushes
	for _, in := range t.Inputs {
		all.Go(func() error {
			found, err := w.store.Link(store.Hold{Owner: t.Owner, File: in.File, Durable: true})
			if !found {
				return errors.Join(fmt.Errorf("confirm %v: %w", in.File.Hash, store.ErrMissing), err)
			}
			return err
		})
	}
	return all.Wait()
}

// trim deletes a surplus copy, if the lead decided on that during this very session.
func (s *shift) trim(t lead.Task) error {
	if t.Session != s.session {
		return fmt.Errorf("delete a surplus copy of %v: the decision is from an earlier connection", t.Inputs[0].File.Hash)
	}
	crash.SurplusUndeleted.Reach()
	return s.store.Drop(t.Owner, t.Inputs[0].File.Hash)
}
