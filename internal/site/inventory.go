package site

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"braid/internal/lead"
	"braid/internal/piece"
	"braid/internal/store"
)

// An inventory is what a node holds and what those files contain, with the part of
// that which its lead has yet to hear.
type inventory struct {
	kick chan struct{} // says that there is news which should not wait

	mu       sync.Mutex
	holds    map[holdKey]lead.Hold
	scratch  int64 // bytes of the holds that are not synced
	products map[piece.Owner][]lead.Product
	changed  map[holdKey]lead.Hold // gained or dropped since the last news
	news     lead.News
}

type holdKey struct {
	owner piece.Owner
	hash  piece.Hash
}

func newInventory() *inventory {
	return &inventory{
		kick:  make(chan struct{}, 1),
		holds: map[holdKey]lead.Hold{}, changed: map[holdKey]lead.Hold{}, products: map[piece.Owner][]lead.Product{},
	}
}

// startOver makes everything news again, for a new lead.
func (v *inventory) startOver(first lead.News) {
	v.mu.Lock()
	defer v.mu.Unlock()
	first.Products = slices.Concat(slices.Collect(maps.Values(v.products))...)
	v.news, v.changed = first, maps.Clone(v.holds)
}

func (v *inventory) takeNews() lead.News {
	v.mu.Lock()
	defer v.mu.Unlock()
	news := v.news
	for key, h := range v.changed {
		if _, held := v.holds[key]; held {
			news.Gained = append(news.Gained, h)
		} else {
			news.Dropped = append(news.Dropped, h)
		}
	}
	v.news, v.changed = lead.News{}, map[holdKey]lead.Hold{}
	return news
}

// holdChanged follows the store.
func (v *inventory) holdChanged(h store.Hold, held bool) {
	if strings.HasPrefix(string(h.Owner), borrowers) {
		return
	}
	key, hold := holdKey{h.Owner, h.Hash}, lead.Hold{Owner: h.Owner, File: h.File, Durable: h.Durable}
	v.mu.Lock()
	defer v.mu.Unlock()
	if was, ok := v.holds[key]; ok && !was.Durable {
		v.scratch -= was.File.Size
	}
	delete(v.holds, key)
	v.changed[key] = hold
	if held {
		v.holds[key] = hold
	}
	if held && !h.Durable {
		v.scratch += h.Size // and it is told along with the task or the parcel that made it
	} else {
		wake(v.kick)
	}
}

// announce leaves the kick to the caller. A task's products go with its outcome,
// which spares the lead a message, and the cancelling of a task that is over.
func (v *inventory) announce(products ...lead.Product) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.news.Products = append(v.news.Products, products...)
	for _, p := range products {
		v.products[p.Label.Attempt] = append(v.products[p.Label.Attempt], p)
	}
}

func (v *inventory) noteOutcome(o lead.Outcome) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.news.Outcomes = append(v.news.Outcomes, o)
	wake(v.kick)
}

func (v *inventory) scratchBytes() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.scratch
}

func (v *inventory) unlabel(owner piece.Owner) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.products, owner)
}

func (v *inventory) unlabelDiscarded(holds []lead.Hold) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for owner, products := range v.products {
		if slices.ContainsFunc(holds, func(h lead.Hold) bool { return h.Owner == owner }) {
			v.products[owner] = lead.Surviving(products, holds)
		}
	}
}
