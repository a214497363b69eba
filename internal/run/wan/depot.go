package wan

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/storage/store"
)

const (
	// The beginning of a file is kept for this long, in case the rest follows.
	keepDrafts = 2 * time.Minute
	// Each of these bounds open files.
	maxParked   = 256
	maxOpen     = 1024
	maxSettling = 64
)

// A depot is where arriving bytes become held files. All sessions share it.
type depot struct {
	site    piece.Site
	store   *store.Store
	arrived func(Parcel)
	find    func(store.Hold)
	slots   chan struct{} // one for each settlement under way
	wg      sync.WaitGroup

	mu       sync.Mutex
	parked   map[piece.File]parkedDraft
	settling map[piece.Hash]chan struct{} // the latest for each file
	refused  map[piece.Owner]bool         // for want of space, since anyone asked
}

type parkedDraft struct {
	*store.Draft
	expiry *time.Timer
}

func newDepot(site piece.Site, s *store.Store, arrived func(Parcel), find func(store.Hold)) *depot {
	return &depot{
		site: site, store: s, arrived: arrived, find: find, slots: make(chan struct{}, maxSettling),
		parked: map[piece.File]parkedDraft{}, settling: map[piece.Hash]chan struct{}{}, refused: map[piece.Owner]bool{},
	}
}

func (d *depot) close() {
	d.wg.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.discardParked()
}

// discardParked is called with the lock held.
func (d *depot) discardParked() {
	for file, p := range d.parked {
		p.expiry.Stop()
		p.Discard()
		delete(d.parked, file)
	}
}

// refuse notes that there was no space for a parcel. Unfinished files give way to the next try.
func (d *depot) refuse(owner piece.Owner) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refused[owner] = true
	d.discardParked()
}

// park keeps an unfinished file, unless another try at it got here first.
func (d *depot) park(file piece.File, draft *store.Draft) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, taken := d.parked[file]; taken || len(d.parked) >= maxParked {
		draft.Discard()
		return
	}
	d.parked[file] = parkedDraft{draft, time.AfterFunc(keepDrafts, func() {
		if stale := d.claim(file); stale != nil {
			stale.Discard()
		}
	})}
}

func (d *depot) claim(file piece.File) *store.Draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	p, ok := d.parked[file]
	if ok {
		p.expiry.Stop()
		delete(d.parked, file)
	}
	return p.Draft
}

func (d *depot) resumeAt(file piece.File) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p, ok := d.parked[file]; ok {
		return p.Written()
	}
	return 0
}

// settle does what may wait for the disk, off the path of later batches. Work on
// one file stays in order, so a question sees the copy that arrived just before it.
func (d *depot) settle(hash piece.Hash, work func()) {
	d.slots <- struct{}{}
	done := make(chan struct{})
	d.mu.Lock()
	before := d.settling[hash]
	d.settling[hash] = done
	d.mu.Unlock()
	d.wg.Go(func() {
		if before != nil {
			<-before
		}
		work()
		d.mu.Lock()
		defer d.mu.Unlock()
		if close(done); d.settling[hash] == done {
			delete(d.settling, hash)
		}
		<-d.slots
	})
}

// An unpacker applies one session's batches, in order.
type unpacker struct {
	*depot
	answer func(answer)
	open   map[uint64]*arrival
}

func (d *depot) unpacker(answer func(answer)) *unpacker {
	return &unpacker{depot: d, answer: answer, open: map[uint64]*arrival{}}
}

func (u *unpacker) close() {
	for _, a := range u.open {
		a.await()
		u.park(a.File, a.draft)
	}
}

// apply returns an error only if the sender broke the protocol. The batch's bytes are in use until its writes have ended.
func (u *unpacker) apply(b *batch) error {
	rest := b.bytes
	for _, r := range b.Records {
		if r.Offer != nil {
			if err := u.offered(r.Transfer, r.Offer); err != nil {
				return err
			}
		}
		// A transfer that was refused is not open, though its bytes still come for a while.
		if a := u.open[r.Transfer]; a != nil && r.Withdraw {
			delete(u.open, r.Transfer)
			a.await()
			u.park(a.File, a.draft)
		} else if a != nil {
			u.write(r.Transfer, a, rest[:r.Size])
			b.writes = append(b.writes, a.last)
		}
		rest = rest[r.Size:]
	}
	return nil
}

func (u *unpacker) offered(id uint64, o *offer) error {
	p := o.parcel(u.site)
	if err := checkParcel(p); err != nil {
		return err
	}
	if u.open[id] != nil || len(u.open) >= maxOpen {
		return fmt.Errorf("transfer %d is offered twice, or too many are open", id)
	}
	if o.Ask {
		u.settle(p.Hash, func() {
			u.find(p.Hold)
			if found, err := u.store.Link(p.Hold); found || err != nil {
				u.conclude(id, p, err)
			} else {
				u.answer(answer{Transfer: id, Verdict: resume, Offset: u.resumeAt(p.File)})
			}
		})
		return nil
	}
	draft := u.claim(p.File)
	if draft != nil && draft.Written() != o.Offset {
		draft.Discard()
		draft = nil
	}
	var err error
	switch {
	case draft != nil:
	case o.Offset != 0:
		u.answer(answer{Transfer: id, Verdict: resume})
		return nil
	default:
		if draft, err = u.store.Draft(p.File); err != nil {
			u.conclude(id, p, err)
			return nil
		}
	}
	u.open[id] = &arrival{Parcel: p, draft: draft, taken: draft.Written(), last: noWrite}
	return nil
}

func (u *unpacker) write(id uint64, a *arrival, bytes []byte) {
	if a.take(bytes); a.failure.Load() == nil && a.taken < a.Size {
		return
	}
	delete(u.open, id)
	u.settle(a.Hash, func() {
		err := a.await()
		if err == nil {
			err = a.draft.Commit(a.Owner, a.Durable)
		}
		a.draft.Discard()
		u.conclude(id, a.Parcel, err)
	})
}

func (u *unpacker) conclude(id uint64, p Parcel, err error) {
	a := answer{Transfer: id}
	switch {
	case err == nil:
		u.arrived(p)
		a.Verdict = held
	case errors.Is(err, store.ErrCorrupt):
		a.Verdict = spoiled
	case errors.Is(err, store.ErrFull):
		a.Verdict = full
		u.refuse(p.Owner)
	default:
		a.Verdict, a.Reason = failed, fmt.Sprintf("%.300s", err)
	}
	u.answer(a)
}
