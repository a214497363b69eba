package wan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/storage/store"
)

const (
	// One batch in fairTurn goes to the parcel that has waited longest, once that
	// is longer than starvingAfter.
	fairTurn      = 16
	starvingAfter = 5 * time.Second
	// A job that has at most urgentBytes queued goes before its user's others, whatever its rank. It costs them little, and a job
	// that reduces at its homes would otherwise wait seconds for its empty pieces.
	urgentBytes = 4 << 10
	// One that has at most briefUse of the link queued is brief, as piece.Rank.OnLink takes it.
	briefUse = 250 * time.Millisecond
	// A file that was begun before is asked about, if that may save this many bytes.
	worthAsking = 32 << 10
	maxBegun    = 1 << 14
)

var errSpoiled = errors.New("the file was spoiled on its way")

type phase int

const (
	fresh   phase = iota // the receiver knows nothing of it
	cleared              // its question was answered, so it is offered from its offset
	sending
	waiting // for an answer
)

// A transfer is one parcel's progress.
type transfer struct {
	Parcel
	file   io.ReaderAt
	result chan error
	sent   *atomic.Int64 // with any bytes that went twice

	id       uint64
	since    stamp
	phase    phase
	offset   int64
	refusals int
	brief    bool // its job had little else queued when it came
}

func newTransfer(p Parcel, file io.ReaderAt) *transfer {
	return &transfer{Parcel: p, file: file, result: make(chan error, 1), sent: cmp.Or(p.Carried, new(atomic.Int64))}
}

// A queue decides what a link sends next. It has no clock and no socket.
type queue struct {
	ready     []*transfer // with something to send, by priority, then user, then best first
	all       map[uint64]*transfer
	questions []*transfer // go before any bytes, so their answers are back in time
	withdrawn []uint64
	begun     map[piece.Hash]bool
	lastID    uint64
	turn      int
	size      int64 // of all
	unsent    int64
	users     fair.Meter
}

func newQueue() *queue {
	return &queue{all: map[uint64]*transfer{}, begun: map[piece.Hash]bool{}}
}

// add takes the link's rate, in bytes a second.
func (q *queue) add(now stamp, t *transfer, rate float64) {
	q.lastID++
	t.id, t.since = q.lastID, now
	queued := q.rerank(t.Owner, t.Rank)
	t.Urgent, t.brief = t.Urgent || queued+t.Size <= urgentBytes, float64(queued+t.Size) <= rate*briefUse.Seconds()
	q.all[t.id] = t
	q.size, q.unsent = q.size+t.Size, q.unsent+t.Size
	q.begin(t)
}

// rerank gives an owner's parcels its latest work left, chain and head start, and returns their unsent bytes. The work falls as a job nears
// its end, and its later parcels would otherwise overtake its earlier ones.
func (q *queue) rerank(owner piece.Owner, latest piece.Rank) (unsent int64) {
	changed := false
	for _, t := range q.all {
		if t.Owner != owner {
			continue
		}
		if unsent += t.Size - t.offset; t.Rank.Work != latest.Work || t.Rank.Chain != latest.Chain || t.Rank.HeadStart != latest.HeadStart {
			t.Rank.Work, t.Rank.Chain, t.Rank.HeadStart, changed = latest.Work, latest.Chain, latest.HeadStart, true
		}
	}
	if changed {
		slices.SortFunc(q.ready, compareTransfers)
	}
	return unsent
}

func compareTransfers(a, b *transfer) int {
	return cmp.Or(cmp.Compare(b.Rank.Priority, a.Rank.Priority), cmp.Compare(a.Rank.User, b.Rank.User),
		compareUrgency(a, b), a.Rank.OnLink(a.brief).Compare(b.Rank.OnLink(b.brief)), cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.id, b.id))
}

func compareUrgency(a, b *transfer) int {
	switch {
	case a.Urgent == b.Urgent:
		return 0
	case a.Urgent:
		return -1
	}
	return 1
}

// askAbove is the size up to which a file that has crossed before is simply sent again. A question would hold it up for a round trip.
const askAbove = 4 << 10

func (q *queue) begin(t *transfer) {
	if q.seek(t, 0); t.Again || q.begun[t.Hash] && t.Size > askAbove {
		t.phase = waiting
		q.questions = append(q.questions, t)
		return
	}
	q.makeReady(t, fresh)
}

func (q *queue) makeReady(t *transfer, phase phase) {
	t.phase = phase
	at, _ := slices.BinarySearchFunc(q.ready, t, compareTransfers)
	q.ready = slices.Insert(q.ready, at, t)
}

func (q *queue) seek(t *transfer, offset int64) {
	q.unsent -= offset - t.offset
	t.offset = offset
}

// sent is the bytes that have left of the parcels that are not finished.
func (q *queue) sent() int64 { return q.size - q.unsent }

func (q *queue) setAside(t *transfer) {
	is := func(u *transfer) bool { return u == t }
	q.ready, q.questions = slices.DeleteFunc(q.ready, is), slices.DeleteFunc(q.questions, is)
	t.phase = waiting
}

func (q *queue) finish(t *transfer, err error) {
	if q.all[t.id] != t {
		return
	}
	if t.phase == sending {
		q.withdrawn = append(q.withdrawn, t.id)
	}
	q.setAside(t)
	q.seek(t, t.Size)
	q.size -= t.Size
	delete(q.all, t.id)
	t.result <- err
}

func (q *queue) withdraw(t *transfer) { q.finish(t, nil) }

func (q *queue) failAll(err error) {
	for _, t := range q.all {
		q.finish(t, err)
	}
}

// restart forgets what a broken session's receiver was told.
func (q *queue) restart() {
	q.ready, q.questions, q.withdrawn = nil, nil, nil
	for _, t := range q.all {
		q.begin(t)
	}
}

// hear takes the receiver's answer. It reports whether to try another of the
// site's gateways, because this one could not store the file.
func (q *queue) hear(a answer, gateways int) (moveOn bool) {
	t := q.all[a.Transfer]
	switch {
	case t == nil:
	case a.Verdict == held:
		q.finish(t, nil)
	case a.Verdict == resume && a.Offset >= 0 && a.Offset <= t.Size:
		q.setAside(t)
		q.seek(t, a.Offset)
		q.makeReady(t, cleared)
	case a.Verdict == spoiled:
		q.finish(t, errSpoiled)
	case t.refusals+1 < gateways:
		t.refusals++
		return true
	case a.Verdict == full:
		q.finish(t, store.ErrFull)
	default:
		q.finish(t, fmt.Errorf("the receiver could not store it: %s", a.Reason))
	}
	return false
}

func (q *queue) empty() bool { return len(q.ready)+len(q.questions)+len(q.withdrawn) == 0 }

// next makes a batch of about the given weight, or less if the queue runs out.
func (q *queue) next(now stamp, weight int) *batch {
	b := &batch{bytes: borrow(int(min(int64(weight), q.unsent)))[:0]}
	q.turn++
	for !q.empty() && len(b.Records) < maxRecords && (len(b.Records) == 0 || b.weight() < weight) {
		switch {
		case len(q.withdrawn) > 0:
			b.Records = append(b.Records, record{Transfer: q.withdrawn[0], Withdraw: true})
			q.withdrawn = q.withdrawn[1:]
		case len(q.questions) > 0:
			question := offerOf(q.questions[0].Parcel)
			question.Ask = true
			b.Records = append(b.Records, record{Transfer: q.questions[0].id, Offer: question})
			q.questions = q.questions[1:]
		default:
			q.load(b, q.choose(now), weight-b.weight())
		}
	}
	return b
}

// choose picks the best parcel of the user whose turn it is, among those of the highest priority.
func (q *queue) choose(now stamp) *transfer {
	if q.turn%fairTurn == 0 {
		asked := q.ready[:sort.Search(len(q.ready), func(i int) bool { return q.ready[i].Rank.IsAhead() })]
		if len(asked) == 0 {
			asked = q.ready
		}
		oldest := slices.MinFunc(asked, func(a, b *transfer) int { return cmp.Compare(a.id, b.id) })
		if now-oldest.since > starvingAfter {
			return oldest
		}
	}
	best := q.ready[0]
	for rest := q.ready; len(rest) > 0 && rest[0].Rank.Priority == best.Rank.Priority; {
		first := rest[0].Rank
		if q.users.Position(first.User) < q.users.Position(best.Rank.User) {
			best = rest[0]
		}
		// This is done for every batch, and a user may have thousands of parcels.
		rest = rest[sort.Search(len(rest), func(i int) bool { return rest[i].Rank.User != first.User || rest[i].Rank.Priority != first.Priority }):]
	}
	return best
}

// load adds the transfer's next bytes to the batch.
func (q *queue) load(b *batch, t *transfer, room int) {
	if t.phase == fresh && q.begun[t.Hash] { // for another owner, while this one waited
		q.setAside(t)
		q.begin(t)
		return
	}
	r := record{Transfer: t.id}
	if t.phase != sending {
		r.Offer = offerOf(t.Parcel)
		r.Offer.Offset = t.offset
	}
	r.Size = int(min(t.Size-t.offset, int64(max(1, room-r.weight()))))
	start := len(b.bytes)
	b.bytes = slices.Grow(b.bytes, r.Size)[:start+r.Size]
	if n, err := t.file.ReadAt(b.bytes[start:], t.offset); n < r.Size {
		b.bytes = b.bytes[:start]
		q.finish(t, fmt.Errorf("%w: %w", errSpoiled, err))
		return
	}
	b.Records = append(b.Records, r)
	q.users.Charge(t.Rank.User, int64(r.weight()))
	t.phase = sending
	t.sent.Add(int64(r.Size))
	if q.seek(t, t.offset+int64(r.Size)); t.offset == t.Size {
		q.setAside(t)
	}
	if t.Size >= worthAsking {
		if len(q.begun) >= maxBegun {
			clear(q.begun)
		}
		q.begun[t.Hash] = true
	}
}
