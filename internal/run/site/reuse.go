package site

import (
	"bytes"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/kernel"
	"braid/internal/storage/store"
)

const (
	// A map is worth remembering if it leaves little of what it reads.
	largestRemembered = 1 << 20
	// A generation of the cache ends at so many bytes a slot, or at this age.
	generationBytes = 8 << 20
	generationAge   = 5 * time.Minute
)

// A cache has the latest small map outputs, by their recipes. They are in memory
// and nobody's, so no owner's files outlive it (rule 6). What one generation
// does not use is forgotten with the next.
type cache struct {
	limit int

	mu            sync.Mutex
	recent, older map[piece.ID]remembered
	bytes         int
	began         time.Time
}

type remembered struct {
	lead.Product
	data []byte
}

func (m *cache) add(recipe piece.ID, r remembered) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, known := m.recent[recipe]; known {
		return
	}
	if m.recent == nil || m.bytes >= m.limit {
		m.turn()
	}
	m.recent[recipe] = r
	m.bytes += len(r.data)
	for _, mark := range r.Sample {
		m.bytes += len(mark.Key) + 64
	}
}

func (m *cache) find(recipe piece.ID) (remembered, bool) {
	m.mu.Lock()
	r, ok := m.recent[recipe]
	if !ok {
		r, ok = m.older[recipe]
	}
	m.mu.Unlock()
	if ok {
		m.add(recipe, r)
	}
	return r, ok
}

func (m *cache) age() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.began) > generationAge {
		m.turn()
	}
}

func (m *cache) turn() {
	m.recent, m.older, m.bytes, m.began = map[piece.ID]remembered{}, m.recent, 0, time.Now()
}

func (m *cache) recipes() []piece.ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(m.older)), maps.Keys(m.recent))
}

func (m *cache) has(recipe piece.ID) bool {
	_, ok := m.find(recipe)
	return ok
}

// remember keeps what a task made, if it has a recipe and is small.
func (w *Worker) remember(t lead.Task, p lead.Product) {
	if t.Recipe == nil || p.File.Size > largestRemembered {
		return
	}
	if loan, ok := w.store.Borrow(p.File.Hash); ok {
		if data, err := os.ReadFile(loan.Path); err == nil { // reuse checks it
			w.cache.add(*t.Recipe, remembered{p, data})
		}
	}
}

func (w *Worker) reuse(t lead.Task) error {
	r, ok := w.cache.find(*t.Recipe)
	if !ok {
		return errForgotten
	}
	if err := w.store.Put(store.Hold{Owner: t.Owner, File: r.File}, bytes.NewReader(r.data)); err != nil {
		return err
	}
	r.Label = t.Outputs[0]
	t.Op = lead.Map // to a profile, it is one that cost nothing
	profileTask(t, kernel.Result{Tight: r.Tight}, []lead.Product{r.Product})
	w.announce(r.Product)
	return nil
}
