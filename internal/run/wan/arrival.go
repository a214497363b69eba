package wan

import (
	"sync/atomic"

	"braid/internal/storage/store"
)

// An arrival is a file that is being received. Its bytes are hashed and written in order, but beside those of other
// files, since one goroutine on a busy machine cannot keep up with 2 Gbps (journal/bad-links.md).
type arrival struct {
	Parcel
	draft   *store.Draft // belongs to the writes until the last has ended
	taken   int64
	last    write
	failure atomic.Pointer[error]
}

// A write is closed when it has ended.
type write chan struct{}

var noWrite = func() write {
	w := make(write)
	close(w)
	return w
}()

func (w write) isUnderWay() bool {
	select {
	case <-w:
		return false
	default:
		return true
	}
}

// take has the next bytes written. They must not change until a.last has ended.
func (a *arrival) take(bytes []byte) {
	if a.taken += int64(len(bytes)); len(bytes) < bulky && !a.last.isUnderWay() {
		a.append(bytes)
		return
	}
	before, this := a.last, make(write)
	a.last = this
	go func() {
		defer close(this)
		<-before
		a.append(bytes)
	}()
}

// append writes nothing after a failure, so that the draft is always a beginning of the file.
func (a *arrival) append(bytes []byte) {
	if a.failure.Load() != nil {
		return
	}
	if _, err := a.draft.Write(bytes); err != nil {
		a.failure.Store(&err)
	}
}

// await returns once all that was taken is written, or says why it is not.
func (a *arrival) await() error {
	<-a.last
	if err := a.failure.Load(); err != nil {
		return *err
	}
	return nil
}
