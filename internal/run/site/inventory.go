package site

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/replica"
	"braid/internal/ledger"
	"braid/internal/storage/store"
)

// An inventory is what a node holds and what those files contain, with the part of
// that which its lead has yet to hear.
type inventory struct {
	kick chan struct{} // says that there is news which should not wait

	mu       sync.Mutex
	synced   replica.Inventory
	unsynced map[holdKey]lead.Hold
	scratch  int64 // the bytes of those
	sliced   int64 // the bytes of the synced files of slices
	products map[piece.Owner][]lead.Product
	// changed has the holds that were gained or dropped since the last news. One
	// that was dropped while synced, and has come back unsynced, is there twice.
	changed   map[lead.Hold]bool
	questions []replica.Question
	news      lead.News
}

type holdKey struct {
	owner piece.Owner
	hash  piece.Hash
}

func newInventory() *inventory {
	return &inventory{
		kick:     make(chan struct{}, 1),
		unsynced: map[holdKey]lead.Hold{}, changed: map[lead.Hold]bool{}, products: map[piece.Owner][]lead.Product{},
	}
}

// startOver makes news of the files that running jobs have made, for a new lead. It asks for any others that it needs.
func (v *inventory) startOver(first lead.News) {
	v.mu.Lock()
	defer v.mu.Unlock()
	first.Products = slices.Concat(slices.Collect(maps.Values(v.products))...)
	v.news, v.changed, v.questions = first, map[lead.Hold]bool{}, nil
	for _, h := range v.unsynced {
		v.changed[h] = true
	}
	for owner := range v.products {
		for _, f := range v.synced.Files(owner) {
			v.changed[lead.Hold{Owner: owner, File: f, Durable: true}] = true
		}
	}
}

// ask has the questions answered in the next news. An answer is made at the moment when
// that is taken, so that it is neither ahead of the changes that the lead has heard nor behind.
func (v *inventory) ask(questions []replica.Question) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.questions = append(v.questions, questions...)
	wake(v.kick)
}

// takeNews also returns the bytes of the synced files.
func (v *inventory) takeNews() (news lead.News, synced int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	news = v.news
	for h := range v.changed {
		_, held := v.unsynced[holdKey{h.Owner, h.File.Hash}]
		if h.Durable {
			_, held = v.synced.Size(h.Owner, h.File.Hash)
		}
		if held {
			news.Gained = append(news.Gained, h)
		} else {
			news.Dropped = append(news.Dropped, h)
		}
	}
	for _, q := range v.questions {
		news.Answers = append(news.Answers, v.synced.Answer(q))
	}
	v.news, v.changed, v.questions = lead.News{}, map[lead.Hold]bool{}, nil
	return news, v.synced.Bytes()
}

// holdChanged follows the store.
func (v *inventory) holdChanged(h store.Hold, held bool) {
	if strings.HasPrefix(string(h.Owner), borrowers) {
		return
	}
	key, hold := holdKey{h.Owner, h.Hash}, lead.Hold{Owner: h.Owner, File: h.File, Durable: h.Durable}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.scratch -= v.unsynced[key].File.Size
	delete(v.unsynced, key)
	v.changed[hold] = true
	was, _ := v.synced.Size(h.Owner, h.Hash)
	switch {
	case !held:
		v.synced.Remove(h.Owner, h.Hash)
	case h.Durable:
		v.synced.Add(h.Owner, h.File)
	default:
		v.unsynced[key], v.scratch = hold, v.scratch+h.Size
		return // it is told along with the task or the parcel that made it
	}
	if is, _ := v.synced.Size(h.Owner, h.Hash); ledger.IsSlice(h.Owner) {
		v.sliced += is - was
	}
	wake(v.kick)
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

func (v *inventory) holds(owner piece.Owner, file piece.File) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, unsynced := v.unsynced[holdKey{owner, file.Hash}]
	_, synced := v.synced.Size(owner, file.Hash)
	return unsynced || synced
}

func (v *inventory) scratchBytes() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.scratch
}

// evictableBytes are those that a job which lacks space can be given.
func (v *inventory) evictableBytes() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.scratch + v.sliced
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
