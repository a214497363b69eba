package keep

// This file follows which outputs this site should hold, and finds the files that it does not.
// A site may keep 18,000 outputs of three million files, so nothing here is done for an output
// unless its record has changed, or the site has another number of its files than it had.

import (
	"context"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	// relistEvery catches a change that was announced by one voter, and then not seen at another that was behind.
	relistEvery = 5 * time.Minute
	// auditsEach bounds a round after a site has lost all its disks, when every output is suspect.
	auditsEach = 256
	// reportEach spaces out new lists of what the site lacks, which every other site fetches. A list of
	// 18,000 outputs is about 600 KB, and then changes every 36 s.
	reportEach = 2 * time.Millisecond
)

// An index has the records of the outputs that name this site.
type index struct {
	mu   sync.Mutex
	jobs map[tabledb.JobID]ledger.Job // replaced, and never changed
}

func (x *index) all() map[tabledb.JobID]ledger.Job {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.jobs
}

func (x *index) get(id tabledb.JobID) (ledger.Job, bool) {
	j, held := x.all()[id]
	return j, held
}

// An auditor is the state of the one duty that audits.
type auditor struct {
	listed  look
	stock   map[piece.Owner]int // as last taken
	stocked uint64              // its version
	// counts has the number of files that the site should have of each output that has been audited. That is not
	// always the number in its record: equal parts are one file, and a copy whose sender died before naming it is one more.
	counts   map[tabledb.JobID]int
	suspects map[tabledb.JobID]bool
	missing  map[tabledb.JobID]gap
	toldAt   time.Time
}

// A gap is the files of one output that no live node of the site has.
type gap struct {
	files fileSet
	since time.Time
}

// audit brings the index up to date, looks for the files of the suspect outputs, and reports those that are lost.
func (t *leadership) audit(ctx context.Context, policy Policy) error {
	a := &t.auditor
	if err := t.relist(ctx); err != nil {
		return err
	}
	t.takeStock()
	due := slices.Concat(slices.Collect(maps.Keys(a.suspects)), slices.Collect(maps.Keys(a.missing))) // a map's order gives each its turn
	var failure error
	for _, id := range due[:min(len(due), auditsEach)] {
		files, err := t.findMissing(ctx, id)
		if err != nil {
			failure = err
			continue
		}
		old, known := a.missing[id]
		if delete(a.suspects, id); files == nil {
			delete(a.missing, id)
		} else if known {
			a.missing[id] = gap{files, old.since}
		} else {
			a.missing[id] = gap{files, time.Now()}
		}
	}
	if t.tell(policy) && a.stocked != 0 && len(a.suspects) == 0 {
		t.counted.Store(new(a.stock))
	}
	return failure
}

// isCounting reports whether the site may lack files that its report does not tell of yet.
func (t *leadership) isCounting(ctx context.Context) bool {
	counted := t.counted.Load()
	if counted == nil {
		kept, err := t.Ledger.Local().KeptJobs(ctx)
		return err != nil || slices.ContainsFunc(kept, func(j ledger.Job) bool { return slices.Contains(j.Output.Sites, t.site) })
	}
	stock, _ := t.Stock()
	for _, j := range t.outputs.all() {
		if stock[j.Attempt] >= (*counted)[j.Attempt] {
			continue
		}
		// A dropped output's files go before the index is read again.
		if now, err := t.Ledger.Local().Job(ctx, j.ID); err != nil || now.Life(j.Attempt) != ledger.Dead {
			return true
		}
	}
	return false
}

// relist reads the ledger's outputs, if any record has changed.
func (t *leadership) relist(ctx context.Context) error {
	a := &t.auditor
	changes := t.changes.Load()
	if changes == a.listed.changes && time.Since(a.listed.at) < relistEvery {
		return nil
	}
	kept, err := t.Ledger.Local().KeptJobs(ctx)
	if err != nil {
		return err
	}
	was, now := t.outputs.all(), map[tabledb.JobID]ledger.Job{}
	for _, j := range kept {
		if slices.Contains(j.Output.Sites, t.site) {
			now[j.ID] = j
		}
	}
	t.outputs.mu.Lock()
	t.outputs.jobs = now
	t.outputs.mu.Unlock()
	for id, j := range now {
		if was[id].Output.Manifest == j.Output.Manifest {
			continue
		}
		t.reconsider(id)
		delete(a.counts, id)
		if was != nil { // a new lead goes by its first stock-taking instead
			a.suspects[id] = true
		}
	}
	maps.DeleteFunc(a.counts, func(id tabledb.JobID, _ int) bool { return now[id].ID == "" })
	a.listed = look{changes, time.Now()}
	return nil
}

// takeStock suspects the outputs whose number of files has changed, if the site has lost any file.
func (t *leadership) takeStock() {
	a := &t.auditor
	stock, version := t.Stock()
	if version == a.stocked {
		return
	}
	a.stock, a.stocked = stock, version
	for id, j := range t.outputs.all() {
		expected, known := a.counts[id]
		if !known {
			expected = j.Output.FilesAt(t.site)
		}
		if stock[j.Attempt] != expected {
			a.suspects[id] = true
		}
	}
}

func (t *leadership) findMissing(ctx context.Context, id tabledb.JobID) (missing fileSet, err error) {
	j, held := t.outputs.get(id)
	if !held {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	all, err := t.Ledger.Local().Copies().Contents(ctx, j)
	if errors.Is(err, core.ErrNotFound) { // which means dropped meanwhile
		return nil, nil
	} else if errors.Is(err, ledger.ErrManifestUnread) && slices.Contains(all.Holders[len(all.Holders)-1].Sites, t.site) {
		return missing.with(len(all.Holders) - 1), nil // the parts are looked for once that is back
	} else if err != nil {
		return nil, err
	}
	var numbers []int
	var files []piece.File
	for i, file := range all.Files {
		if slices.Contains(all.Holders[i].Sites, t.site) {
			numbers, files = append(numbers, i), append(files, file)
		}
	}
	distinct := map[piece.File]bool{}
	for _, file := range files {
		distinct[file] = true
	}
	// A count that was taken before the output was whole must not pass for the right one.
	t.auditor.counts[id] = max(len(distinct), t.auditor.stock[j.Attempt])
	holders, err := t.locate(ctx, j.Attempt, files)
	for i, nodes := range holders {
		if len(nodes) == 0 {
			missing = missing.with(numbers[i])
		}
	}
	return missing, err
}

// graceForAbsent is how long a missing file is waited for. While a node is absent, the file may be on
// its disk, and is not called lost until that node has had its time to return, or is being drained.
func (k *Keeper) graceForAbsent(policy Policy) time.Duration {
	if slices.ContainsFunc(k.Mesh.Roster(), func(m mesh.Member) bool { return !m.Alive && !m.Draining }) {
		return policy.AbsentNode
	}
	return 0
}

// tell makes the report that other sites ask for, and says whether that is up to date.
func (t *leadership) tell(policy Policy) (current bool) {
	a, now, grace := &t.auditor, time.Now(), t.graceForAbsent(policy)
	next := holdings{Version: now.UnixNano(), Lacks: map[tabledb.JobID]fileSet{}}
	for id, gap := range a.missing {
		for _, b := range gap.files {
			next.Missing += bits.OnesCount8(b)
		}
		if now.Sub(gap.since) >= grace {
			next.Lacks[id] = gap.files
		}
	}
	last := t.holdings.Load()
	same := next.Missing == last.Missing && maps.EqualFunc(next.Lacks, last.Lacks, slices.Equal)
	if !same && now.Sub(a.toldAt) >= time.Duration(len(last.Lacks))*reportEach {
		a.toldAt = now
		t.holdings.Store(&next)
		return true
	}
	return same
}

// locate lists the live nodes of this site that hold each file.
func (k *Keeper) locate(ctx context.Context, owner piece.Owner, files []piece.File) ([][]piece.Node, error) {
	hashes := make([]piece.Hash, len(files))
	for i, file := range files {
		hashes[i] = file.Hash
	}
	found, err := k.Locate(ctx, k.Mesh, k.site, map[piece.Owner][]piece.Hash{owner: hashes})
	if err != nil {
		return nil, err
	}
	holders := make([][]piece.Node, len(files))
	for i, hash := range hashes {
		holders[i] = found[hash]
	}
	return holders, nil
}
