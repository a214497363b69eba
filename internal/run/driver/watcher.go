package driver

// This file lets jobs wait without polling. One goroutine reads the tables that they wait for, and wakes a job when something
// differs that its last look went by. A job starts only by a look of its own, so a mistake here could only delay it, and by longestSleep at most.

import (
	"context"
	"maps"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger/tabledb"
)

// longestSleep costs 10,000 waiting jobs about a fiftieth of a core.
const longestSleep = 5 * time.Minute

// A sight is all that made a job wait at its last look.
type sight struct {
	tables []seenTable
	sites  siteView
	// unfinished is the job whose output it waits for, if any.
	unfinished tabledb.JobID
	// until is when it gives up, by the ledger's clock, or zero.
	until time.Time
}

type seenTable struct {
	name    string
	version int64
	outline *tabledb.Outline
}

// sightOf leaves out the outputs of jobs, which do not change.
func sightOf(tables []tabledb.Table) *sight {
	s := new(sight)
	for _, table := range tables {
		if table.IsOutput() {
			continue
		}
		s.tables = append(s.tables, seenTable{table.Name, table.Version, tabledb.OutlineOf(table)})
	}
	return s
}

// A watcher runs for as long as some job sleeps. Its zero value is ready.
type watcher struct {
	// rounds counts its readings.
	rounds atomic.Int64

	mu       sync.Mutex
	sleepers map[*sight]context.CancelFunc
	stop     context.CancelFunc
}

// sleep returns when a look might find something new.
func (w *watcher) sleep(ctx context.Context, t *term, s *sight) {
	ctx, wake := context.WithTimeout(ctx, longestSleep)
	defer wake()
	t.mu.Lock()
	if e := t.cases[s.unfinished]; e != nil { // waits for the watcher's next round would add up along a chain of jobs
		e.onEnd = append(e.onEnd, wake)
	}
	t.mu.Unlock()
	w.mu.Lock()
	if len(w.sleepers) == 0 {
		watching, stop := context.WithCancel(context.Background())
		w.sleepers, w.stop = map[*sight]context.CancelFunc{}, stop
		t.work.Go(func() { w.run(watching, t) })
	}
	w.sleepers[s] = wake
	w.mu.Unlock()
	<-ctx.Done()
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.sleepers, s); len(w.sleepers) == 0 {
		w.stop()
	}
}

func (w *watcher) run(ctx context.Context, t *term) {
	pprof.SetGoroutineLabels(ctx) // it is not the work of the job that began it
	for ctxtime.Sleep(ctx, lookEvery) {
		w.mu.Lock()
		sleepers := maps.Clone(w.sleepers)
		w.mu.Unlock()
		outdated := outdated(ctx, t, viewOf(t.Mesh), slices.Collect(maps.Keys(sleepers)))
		w.rounds.Add(1)
		for _, s := range outdated {
			sleepers[s]()
		}
	}
}

// outdated keeps the sights that no longer hold, and those of which it cannot tell. It reads each table once.
func outdated(ctx context.Context, t *term, sites siteView, sights []*sight) []*sight {
	if t.Ledger.CheckClock(ctx) != nil {
		return sights
	}
	tables := map[string]*seenTable{}
	var reading sync.WaitGroup
	for _, s := range sights {
		for _, seen := range s.tables {
			if tables[seen.name] != nil {
				continue
			}
			now := &seenTable{name: seen.name}
			tables[seen.name] = now
			reading.Go(func() {
				if table, err := t.Ledger.Local().Table(ctx, now.name); err == nil {
					now.version, now.outline = table.Version, tabledb.OutlineOf(table)
				}
			})
		}
	}
	reading.Wait()
	differs := func(seen seenTable) bool {
		now := tables[seen.name]
		return now.version != seen.version && now.outline != seen.outline
	}
	now := t.Ledger.Now()
	return slices.DeleteFunc(sights, func(s *sight) bool {
		return !slices.ContainsFunc(s.tables, differs) && s.sites.holdsIn(sites) &&
			(s.until.IsZero() || !now.After(s.until)) && (s.unfinished == "" || t.isOpen(s.unfinished))
	})
}

// isOpen reports whether the ledger has told of a job, and not of its end.
func (t *term) isOpen(id tabledb.JobID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.cases[id] != nil
}
