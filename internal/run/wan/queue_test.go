package wan

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/storage/store"
)

func enqueue(q *queue, text string, priority int, seq int64) *transfer {
	file := piece.File{Hash: sha256.Sum256([]byte(text)), Size: int64(len(text))}
	p := Parcel{Hold: store.Hold{Owner: "job", File: file}, Rank: piece.Rank{Priority: priority}, Seq: seq}
	t := newTransfer(p, bytes.NewReader([]byte(text)))
	q.add(0, t, 0)
	return t
}

func TestSmallParcelsShareABatchInOrderOfRankThenSeq(t *testing.T) {
	q := newQueue()
	enqueue(q, "d", 0, 1)
	enqueue(q, "c", 1, 9)
	enqueue(q, "b", 1, 8)
	enqueue(q, "a", 2, 10)
	if got := q.next(0, 1000); string(got.bytes) != "abcd" || q.unsent != 0 {
		t.Errorf("the batch holds %q, and %d bytes are unsent", got.bytes, q.unsent)
	}
}

func TestOnlyUnfinishedParcelsCountAsBegun(t *testing.T) {
	q := newQueue()
	parcel := enqueue(q, strings.Repeat("a", 5000), 0, 1)
	enqueue(q, "untouched", 0, 2)
	if left := int64(len(q.next(0, 1000).bytes)); left == 0 || q.sent() != left {
		t.Errorf("%d bytes have left, and %d count as sent", left, q.sent())
	}
	if q.finish(parcel, nil); q.sent() != 0 {
		t.Errorf("%d bytes of a finished parcel count as sent", q.sent())
	}
}

func TestAJobsParcelsKeepTheirOrderAsItsRankRises(t *testing.T) {
	q := newQueue()
	for seq, text := range []string{"a", "b", "c"} {
		file := piece.File{Hash: sha256.Sum256([]byte(text)), Size: 1}
		p := Parcel{Hold: store.Hold{Owner: "job", File: file}, Rank: piece.Rank{Work: 30 - seq}, Seq: int64(seq)}
		q.add(0, newTransfer(p, bytes.NewReader([]byte(text))), 0)
	}
	if got := q.next(0, 1000); string(got.bytes) != "abc" {
		t.Errorf("the batch holds %q", got.bytes)
	}
}

func TestAJobWithLittleToSendGoesBeforeItsUsersOthers(t *testing.T) {
	const rate = 100_000
	q := newQueue()
	add := func(owner piece.Owner, work, size int) *transfer {
		file := piece.File{Hash: sha256.Sum256(fmt.Append(nil, q.lastID)), Size: int64(size)}
		parcel := newTransfer(Parcel{Hold: store.Hold{Owner: owner, File: file}, Rank: piece.Rank{Work: work}}, bytes.NewReader(make([]byte, size)))
		q.add(0, parcel, rate)
		return parcel
	}
	large, first, second, beyond := add("better", 27, 10*rate), add("worse", 28, rate/10), add("worse", 28, rate/10), add("worse", 28, rate/10)
	q.next(0, rate)
	if first.offset+second.offset != rate/5 || beyond.offset != 0 || large.offset == 0 {
		t.Errorf("the worse job's parcels got %d, %d and %d bytes, and the better one's %d", first.offset, second.offset, beyond.offset, large.offset)
	}
}

func TestOnlyAJobWithAlmostNothingToSendPassesTheHeadOfAChain(t *testing.T) {
	const rate = 100_000
	q := newQueue()
	add := func(owner piece.Owner, chain, size int) *transfer {
		file := piece.File{Hash: sha256.Sum256([]byte(owner)), Size: int64(size)}
		rank := piece.Rank{Work: piece.LongWork, Chain: chain}
		parcel := newTransfer(Parcel{Hold: store.Hold{Owner: owner, File: file}, Rank: rank}, bytes.NewReader(make([]byte, size)))
		q.add(0, parcel, rate)
		return parcel
	}
	head, brief, tiny := add("head", 3, 10*rate), add("brief", 0, rate/10), add("tiny", 0, 5)
	if q.next(0, rate); head.offset == 0 || brief.offset != 0 || tiny.offset != 5 {
		t.Errorf("the head got %d bytes, the brief job %d, and the tiny one %d", head.offset, brief.offset, tiny.offset)
	}
}

func TestUsersOfOnePriorityShareALinkEqually(t *testing.T) {
	q, sent := newQueue(), map[string][]*transfer{}
	add := func(rank piece.Rank, parcels, size int) {
		for range parcels {
			owner := fmt.Sprint("job", q.lastID)
			file := piece.File{Hash: sha256.Sum256([]byte(owner)), Size: int64(size)}
			parcel := newTransfer(Parcel{Hold: store.Hold{Owner: piece.Owner(owner), File: file}, Rank: rank}, bytes.NewReader(make([]byte, size)))
			q.add(0, parcel, 0)
			sent[rank.User] = append(sent[rank.User], parcel)
		}
	}
	expect := func(want map[string]int64) {
		t.Helper()
		for range 30 {
			q.next(0, 100_000)
		}
		for user, parcels := range sent {
			var got int64
			for _, parcel := range parcels {
				got += parcel.sent.Swap(0)
			}
			if got < want[user]*9/10 || got > want[user]*11/10 {
				t.Errorf("%s sent %d bytes, want about %d", user, got, want[user])
			}
		}
	}
	add(piece.Rank{User: "ann", Deadline: 1, Work: 20}, 2000, 10_000)
	add(piece.Rank{User: "abe", Priority: -1}, 1, 10e6)
	expect(map[string]int64{"ann": 3e6})
	// Neither a worse rank nor having come late makes any difference.
	add(piece.Rank{User: "bob", Work: 30}, 1, 10e6)
	expect(map[string]int64{"ann": 1.5e6, "bob": 1.5e6})
	add(piece.Rank{User: "cat", Priority: 1}, 1, 10e6)
	expect(map[string]int64{"cat": 3e6})
	add(piece.Rank{User: "dan", Priority: 1}, 1, 10e6)
	expect(map[string]int64{"cat": 1.5e6, "dan": 1.5e6})
}

func TestALowRankIsSlowedButNotStarved(t *testing.T) {
	q := newQueue()
	low := enqueue(q, string(make([]byte, 20_000)), 0, 0)
	high := enqueue(q, string(make([]byte, 1<<20)), 1, 0)
	for range 2 * fairTurn {
		q.next(starvingAfter/2, 1000)
	}
	if low.offset != 0 {
		t.Errorf("the low rank got %d bytes before it was starving", low.offset)
	}
	for range 2 * fairTurn {
		q.next(2*starvingAfter, 1000)
	}
	if low.offset == 0 || low.offset > high.offset/10 {
		t.Errorf("the low rank got %d bytes, and the high %d", low.offset, high.offset)
	}
}

func TestWorkAheadTakesNothingFromAUsersJob(t *testing.T) {
	q := newQueue()
	ahead := enqueue(q, string(make([]byte, 20_000)), piece.AheadPriority, 0)
	asked := enqueue(q, string(make([]byte, 100_000)), -1, 0)
	for asked.offset < asked.Size-1000 {
		q.next(2*starvingAfter, 1000)
	}
	if ahead.offset != 0 {
		t.Errorf("it got %d bytes", ahead.offset)
	}
}

func TestAFileQueuedTwiceIsAskedAboutTheSecondTime(t *testing.T) {
	q, text := newQueue(), string(make([]byte, worthAsking))
	enqueue(q, text, 0, 0)
	enqueue(q, text, 0, 1)
	b := q.next(0, maxBatch)
	if len(b.bytes) != len(text) || !slices.ContainsFunc(b.Records, func(r record) bool { return r.Offer.Ask }) {
		t.Errorf("the batch has %d bytes, and records %+v", len(b.bytes), b.Records)
	}
}

func TestARefusedParcelTriesEachGateway(t *testing.T) {
	q := newQueue()
	parcel := enqueue(q, "rows", 0, 0)
	for _, want := range []bool{true, true, false} {
		if q.hear(answer{Transfer: parcel.id, Verdict: full}, 3) != want {
			t.Fatalf("after %d refusals, moving on was %v", parcel.refusals, !want)
		}
	}
	if err := <-parcel.result; err != store.ErrFull {
		t.Errorf("the parcel ended with %v", err)
	}
}

// FuzzBatches feeds a receiver what a broken sender might. Whatever it then holds must be sound.
func FuzzBatches(f *testing.F) {
	q := newQueue()
	first := enqueue(q, string(make([]byte, 300)), 0, 0)
	enqueue(q, "rows", 0, 1)
	var seed []byte
	for !q.empty() {
		b := q.next(0, 200)
		seed = append(seed, frame(b, b.bytes)...)
		if f.Add(slices.Clone(seed)); first.offset > 200 {
			q.withdraw(first)
		}
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		s, err := store.Open(t.TempDir())
		must(t, err)
		d := newDepot("b", s, func(p Parcel) {
			if err := s.Verify(p.Hash); err != nil {
				t.Error(err)
			}
		}, func(store.Hold) {})
		defer d.close()
		u := d.unpacker(func(answer) {})
		defer u.close()
		for in := bufio.NewReader(bytes.NewReader(raw)); ; {
			if b, err := readBatch(in); err != nil || u.apply(b) != nil {
				return
			}
		}
	})
}

// FuzzReplies feeds a sender what a broken receiver might. It must go on sending.
func FuzzReplies(f *testing.F) {
	var seed []byte
	for i := range stamp(5) {
		r := reply{Report: &report{At: i * 1e8, Echo: i * 1e8, Pinged: true, Received: int64(i) * 1000}, Answers: []answer{{Transfer: 1, Verdict: verdict(i + 2), Offset: 9}}}
		seed = append(seed, frame(r, nil)...)
		f.Add(slices.Clone(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		q, p := newQueue(), newPacer()
		enqueue(q, string(make([]byte, 30_000)), 0, 0)
		p.restart(0, 1e8)
		in := bufio.NewReader(bytes.NewReader(raw))
		for now := stamp(1e8); ; now += 1e8 {
			var r reply
			if readMessage(in, &r) != nil {
				return
			}
			if r.Report != nil {
				p.hear(now, *r.Report)
			}
			for _, a := range r.Answers {
				q.hear(a, 1)
			}
			weight := p.batchWeight()
			if !(p.pace >= leastRate) || weight < leastBatch || weight > maxBatch || p.lanes() < leastLanes || q.unsent < 0 {
				t.Fatalf("pace %v, batch %d, lanes %d, unsent %d", p.pace, weight, p.lanes(), q.unsent)
			}
			p.path.setResting(now, false)
			p.spend(now, q.next(now, weight).weight())
		}
	})
}

// FuzzPings feeds a receiver's control connection, from its hello on.
func FuzzPings(f *testing.F) {
	f.Add(slices.Concat(frame(hello{Control: true, Session: 1}, nil), frame(ping{Sent: 1, Next: 1e8}, nil), frame(ping{Sent: 1e8}, nil)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		in, flow := bufio.NewReader(bytes.NewReader(raw)), newInflow(t.Context(), 1, time.Now())
		control, _ := net.Pipe()
		defer control.Close()
		if readMessage(in, new(hello)) == nil && flow.readPings(control, in) == nil {
			t.Error("the session outlives its connection")
		}
	})
}
