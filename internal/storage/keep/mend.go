package keep

// This file carries out what repair.go decides.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const (
	confirmMethod = "keep.Confirm"

	// outputsAtOnce fills long links with small outputs, each of which waits for a write to the ledger.
	outputsAtOnce = 8
	// bytesUnderWay fills six links of 2 Gbps and 200 ms for each kind of copy. A copy that has been
	// queued is not called back, so it is also the most that is sent in vain when a site returns.
	// A small file counts as leastUnderWay.
	bytesUnderWay, leastUnderWay = 512 << 20, 8 << 20
	// A batch of files shares one write to the ledger. It is also what another lead may have to do again.
	batchFiles, batchBytes = 256, 4 << 30
	// confirmWithin is how long the survivors have to read a batch from their disks, which takes one
	// slow disk 43 s. Their word is then good for dropWithin.
	confirmWithin, dropWithin = 2 * time.Minute, 10 * time.Second
)

// A queue has the outputs that one kind of task must look at.
type queue struct {
	mu  sync.Mutex
	ids map[tabledb.JobID]bool
}

func (q *queue) add(id tabledb.JobID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.ids == nil {
		q.ids = map[tabledb.JobID]bool{}
	}
	q.ids[id] = true
}

// take empties the queue.
func (q *queue) take() map[tabledb.JobID]bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	ids := q.ids
	q.ids = nil
	return ids
}

// reconsider has every task look at an output again.
func (t *leadership) reconsider(id tabledb.JobID) {
	for i := range t.queues {
		t.queues[i].add(id)
	}
}

// mend does one kind of task for the outputs in its queue. One that fails is queued again.
func (t *leadership) mend(ctx context.Context, kind task) error {
	var mending errgroup.Group
	mending.SetLimit(outputsAtOnce)
	for id := range t.queues[kind].take() {
		j, held := t.outputs.get(id)
		if !held || !t.situation.Load().review(j).concerns(j.Output, kind) {
			continue
		}
		mending.Go(func() error {
			err := t.mendOutput(ctx, j, kind)
			if err == nil || errors.Is(err, core.ErrNotFound) { // which means dropped meanwhile
				return nil
			}
			if t.queues[kind].add(id); errors.Is(err, ledger.ErrRead) {
				return nil
			}
			return fmt.Errorf("the output of job %s: %w", id, err)
		})
	}
	return mending.Wait()
}

func (t *leadership) mendOutput(ctx context.Context, j ledger.Job, kind task) error {
	all, err := t.Ledger.Local().Copies().Contents(ctx, j)
	if err != nil {
		return err
	}
	r := t.situation.Load().review(j)
	due := func(file int) bool {
		if kind == trim {
			return len(r.surplus(file, all.Holders[file])) > 0
		}
		to, needed := r.receivers(file, all.Files[file].Hash, all.Holders[file])
		return len(to) > 0 && needed == kind
	}
	var errs []error
	for _, batch := range batches(all.Files, due) {
		if kind == trim {
			errs = append(errs, t.dropSurplus(ctx, j, all, batch))
		} else {
			errs = append(errs, t.copyFiles(ctx, j, all, batch, kind))
		}
	}
	return errors.Join(errs...)
}

func batches(files []piece.File, due func(file int) bool) (all [][]int) {
	var size int64
	for i, file := range files {
		if !due(i) {
			continue
		}
		if len(all) == 0 || len(all[len(all)-1]) == batchFiles || size >= batchBytes {
			all, size = append(all, nil), 0
		}
		all[len(all)-1], size = append(all[len(all)-1], i), size+file.Size
	}
	return all
}

// copyFiles judges each file again when its turn comes, which may be hours after the output's did.
// It names in the ledger only the copies that have arrived, synced.
func (t *leadership) copyFiles(ctx context.Context, j ledger.Job, all ledger.Contents, batch []int, kind task) error {
	receivers := func(file int) []piece.Site {
		if to, needed := t.situation.Load().review(j).receivers(file, all.Files[file].Hash, all.Holders[file]); needed == kind {
			return to
		}
		return nil
	}
	var recalled []ledger.Copy
	for _, file := range batch {
		for _, site := range receivers(file) {
			if slices.Contains(all.Holders[file].Unwanted, site) {
				recalled = append(recalled, ledger.Copy{File: file, Site: site})
			}
		}
	}
	if len(recalled) > 0 {
		if err := t.Ledger.Copies().Expect(ctx, j.ID, recalled); err != nil {
			return err
		}
	}
	var mu sync.Mutex
	var copies []ledger.Copy
	var sent int64
	var sending errgroup.Group
	for _, file := range batch {
		weight := min(max(all.Files[file].Size, leastUnderWay), bytesUnderWay)
		if t.underWay[kind].Acquire(ctx, weight) != nil {
			break
		}
		sending.Go(func() error {
			defer t.underWay[kind].Release(weight)
			for _, site := range receivers(file) {
				copy := ledger.Copy{File: file, Site: site}
				if slices.Contains(all.Holders[file].Unwanted, site) && !slices.Contains(recalled, copy) {
					return fmt.Errorf("site %s has yet to be told to expect a file", site)
				}
				// The situation is some seconds old, and may not have a rule that this output was made under.
				if region, err := ledger.ResidencyOf(t.Ledger.Local()).OfOutput(ctx, j.ID); err != nil || !region.Allows(site) {
					return cmp.Or(err, fmt.Errorf("no file is copied to %s, since %v", site, region))
				}
				if err := t.Ship(ctx, j.Attempt, all.Files[file], site, kind == rescue); err != nil {
					return fmt.Errorf("copy a file to %s: %w", site, err)
				}
				mu.Lock()
				copies, sent = append(copies, copy), sent+all.Files[file].Size
				mu.Unlock()
			}
			return nil
		})
	}
	err := sending.Wait()
	if len(copies) > 0 {
		slog.Info("copied files of an output to other sites", "job", j.ID, "files", len(copies), "bytes", sent, "urgent", kind == rescue)
		err = errors.Join(err, t.Ledger.Copies().Add(ctx, j.ID, copies))
	}
	return err
}

// dropSurplus has the survivors read their copies from disk, and only then writes to the ledger.
func (t *leadership) dropSurplus(ctx context.Context, j ledger.Job, all ledger.Contents, batch []int) error {
	var surplus []ledger.Surplus
	asked, r := map[piece.Site][]piece.File{}, t.situation.Load().review(j)
	for _, file := range batch {
		if found := r.surplus(file, all.Holders[file]); len(found) > 0 {
			surplus = append(surplus, found...)
			for _, site := range found[0].Survivors {
				asked[site] = append(asked[site], all.Files[file])
			}
		}
	}
	if err := t.Ledger.Local().Copies().CheckUnread(ctx, j.ID); err != nil || len(surplus) == 0 {
		return err
	}
	if err := ledger.SegmentsOf(t.Ledger).CheckUnread(ctx, j); err != nil {
		return err
	}
	sound, err := t.confirmAll(ctx, j.Attempt, asked)
	if err != nil {
		return err
	}
	proposed := len(surplus)
	surplus = slices.DeleteFunc(surplus, func(s ledger.Surplus) bool {
		hash := all.Files[s.File].Hash
		return !slices.Contains(sound[s.Survivors[0]], hash) || !slices.Contains(sound[s.Survivors[1]], hash)
	})
	for i := range surplus {
		surplus[i].Read = j.Output.Manifest
	}
	if len(surplus) > 0 {
		writing, cancel := context.WithTimeout(ctx, dropWithin)
		defer cancel()
		if err := t.Ledger.Copies().Drop(writing, j.ID, surplus); err != nil {
			return err
		}
		slog.Info("dropped surplus copies of an output", "job", j.ID, "files", len(surplus))
	}
	if len(surplus) < proposed {
		return fmt.Errorf("%d surplus copies stay, since their survivors could not both be read", proposed-len(surplus))
	}
	return nil
}

// A confirmation asks a site's lead which of an output's files its nodes can read from their disks.
type confirmation struct {
	Owner piece.Owner
	Files []piece.File
}

// Confirm has a site read some of an output's or a build's files from its disks, and lists those that are sound.
func Confirm(ctx context.Context, m *mesh.Mesh, site piece.Site, attempt piece.Owner, files []piece.File) (sound []piece.Hash, err error) {
	for batch := range slices.Chunk(files, batchFiles) {
		hashes, err := mesh.CallLead[confirmation, []piece.Hash](ctx, m, site, confirmMethod, confirmation{attempt, batch})
		if err != nil {
			return sound, err
		}
		sound = append(sound, hashes...)
	}
	return sound, nil
}

func (t *leadership) confirmAll(ctx context.Context, owner piece.Owner, asked map[piece.Site][]piece.File) (map[piece.Site][]piece.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmWithin)
	defer cancel()
	var mu sync.Mutex
	sound := map[piece.Site][]piece.Hash{}
	asking, ctx := errgroup.WithContext(ctx)
	for site, files := range asked {
		asking.Go(func() error {
			hashes, err := Confirm(ctx, t.Mesh, site, owner, files)
			if err != nil {
				return fmt.Errorf("have site %s read its copies: %w", site, err)
			}
			mu.Lock()
			defer mu.Unlock()
			sound[site] = hashes
			return nil
		})
	}
	return sound, asking.Wait()
}

// confirm has each file read and synced by every node that holds it, and lists those that one of them could.
func (k *Keeper) confirm(ctx context.Context, c *confirmation) (*[]piece.Hash, error) {
	if _, isAttempt := tabledb.JobOf(c.Owner); !isAttempt && !ledger.IsBuild(c.Owner) || len(c.Files) > batchFiles {
		return nil, fmt.Errorf("%s asked to confirm %d files of %s, which is not a batch of an output or a build", mesh.Caller(ctx), len(c.Files), c.Owner)
	}
	holders, err := k.locate(ctx, c.Owner, c.Files)
	if err != nil {
		return nil, err
	}
	byNode := map[piece.Node][]store.Hold{}
	for i, nodes := range holders {
		for _, node := range nodes {
			byNode[node] = append(byNode[node], store.Hold{Owner: c.Owner, File: c.Files[i], Durable: true})
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	var sound []piece.Hash
	for node, holds := range byNode {
		asking.Go(func() {
			ctx, cancel := k.Mesh.WhileAlive(ctx, node)
			defer cancel()
			read, _ := store.Vouch(ctx, k.Mesh, node, holds) // a node that fails confirms nothing
			mu.Lock()
			defer mu.Unlock()
			for _, h := range read {
				sound = append(sound, h.Hash)
			}
		})
	}
	asking.Wait()
	return &sound, nil
}
