package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An end is one node's carrier and store.
type end struct {
	*Carrier
	t testing.TB

	mu      sync.Mutex
	arrived []Parcel
}

func newEnd(t testing.TB, m *mesh.Mesh) *end {
	s, err := store.Open(t.TempDir())
	must(t, err)
	e := &end{t: t}
	e.Carrier = New(m, s, func(p Parcel) {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.arrived = append(e.arrived, p)
	}, nowhere)
	t.Cleanup(e.Close)
	return e
}

func nowhere(context.Context, store.Hold) {}

func pair(t *testing.T) (c *meshtest.Cluster, from, to *end) {
	t.Parallel()
	c = meshtest.Start(t, "a/0", "b/0")
	return c, newEnd(t, c.Mesh("a/0")), newEnd(t, c.Mesh("b/0"))
}

// parcel stores a new file, bound for site b.
func (e *end) parcel(size int) Parcel { return e.parcelFor("job", size) }

func (e *end) parcelFor(owner piece.Owner, size int) Parcel {
	raw := make([]byte, size)
	for at := 0; at < size; at += 1000 {
		_, _ = rand.Read(raw[at:min(at+16, size)])
	}
	h := store.Hold{Owner: owner, File: piece.File{Hash: sha256.Sum256(raw), Size: int64(size)}}
	must(e.t, e.store.Put(h, bytes.NewReader(raw)))
	return Parcel{Hold: h, To: "b"}
}

func (e *end) start(ctx context.Context, p Parcel) <-chan error {
	result := make(chan error, 1)
	go func() { result <- e.Send(ctx, p) }()
	return result
}

func (e *end) arrivals() []Parcel {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.arrived)
}

// crawl gets a parcel well under way, and then all but stops the link.
func (e *end) crawl(ctx context.Context, p Parcel) <-chan error {
	e.Cap("b", 200_000)
	result := e.start(ctx, p)
	meshtest.Eventually(e.t, "the parcel is under way", func() bool { return e.Stats()["b"].Delivered > 400_000 })
	e.Cap("b", 20_000)
	return result
}

// requireSentOnce lifts the cap, and checks that the parcel's beginning is not sent again.
func (e *end) requireSentOnce(p Parcel, result <-chan error) {
	e.t.Helper()
	e.Cap("b", 0)
	must(e.t, <-result)
	meshtest.Eventually(e.t, "all is reported", func() bool { return e.Stats()["b"].Delivered > p.Size*98/100 })
	if sent := e.Stats()["b"].Delivered; sent > p.Size*102/100 {
		e.t.Errorf("%d bytes were sent for a file of %d", sent, p.Size)
	}
}

func TestParcelsOfEverySizeArriveWhole(t *testing.T) {
	_, from, to := pair(t)
	want := map[int64]Parcel{}
	var results []<-chan error
	for i := range 60 {
		p := from.parcel(i * i * i * 7)
		p.Seq, p.Label, p.Durable, p.Rank = int64(i), []byte{byte(i)}, i%5 == 0, piece.Rank{Priority: i % 3, Deadline: 5, Work: 6, Seq: 7}
		want[p.Seq] = p
		results = append(results, from.start(t.Context(), p))
	}
	for _, result := range results {
		must(t, <-result)
	}
	got := map[int64]Parcel{}
	held, _ := to.store.Watch(func(store.Hold, bool) {})
	for _, p := range to.arrivals() {
		got[p.Seq] = p
		if must(t, to.store.Verify(p.Hash)); !slices.Contains(held, p.Hold) {
			t.Errorf("%v is not held", p.Hold)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("arrived: %v\nsent: %v", got, want)
	}
}

func TestAnUrgentParcelOvertakes(t *testing.T) {
	tier.Slow(t)
	_, from, to := pair(t)
	from.crawl(t.Context(), from.parcel(8<<20))
	urgent := from.parcel(20_000)
	urgent.Rank.Priority = 1
	must(t, from.Send(t.Context(), urgent))
	if got := to.arrivals(); got[0].Hash != urgent.Hash {
		t.Errorf("the order of arrival was %v", got)
	}
}

func TestAWithdrawnParcelResumes(t *testing.T) {
	tier.Slow(t)
	_, from, _ := pair(t)
	p := from.parcel(8 << 20)
	ctx, withdraw := context.WithCancel(t.Context())
	result := from.crawl(ctx, p)
	withdraw()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Fatalf("withdrawing gave %v", err)
	}
	from.requireSentOnce(p, from.start(t.Context(), p))
}

func TestAParcelResumesOnANewSession(t *testing.T) {
	tier.Slow(t)
	_, from, _ := pair(t)
	p := from.parcel(8 << 20)
	result, l := from.crawl(t.Context(), p), from.link("b")
	l.do(func() { l.lose(l.session, errSilent) })
	from.requireSentOnce(p, result)
}

// A valve is a connection whose writes can be held up.
type valve struct {
	net.Conn
	shut sync.RWMutex
}

func (v *valve) Write(b []byte) (int, error) {
	v.shut.RLock()
	defer v.shut.RUnlock()
	return v.Conn.Write(b)
}

func TestAStuckLaneDoesNotHoldUpItsLink(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.New(t, "a/0", "b/0")
	var valves sync.Map // by local address
	to := newEnd(t, c.Restart("b/0"))
	from := newEnd(t, c.Restart("a/0", func(config *mesh.Config) {
		dial := config.DialTCP
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			v := &valve{Conn: conn}
			valves.Store(conn.LocalAddr().String(), v)
			return v, nil
		}
	}))
	c.Settle()
	p := from.parcel(8 << 20)
	result, l := from.crawl(t.Context(), p), from.link("b")
	var s *session
	var addr string
	l.do(func() { s, addr = l.session, l.session.lanes[0].conn.LocalAddr().String() })
	l.do(func() {}) // waits for the one before
	v, _ := valves.Load(addr)
	v.(*valve).shut.Lock()
	open := sync.OnceFunc(v.(*valve).shut.Unlock)
	defer open()
	context.AfterFunc(s.ctx, open)
	from.requireSentOnce(p, result)

	open() // what was stuck now arrives a second time
	next := from.parcel(1 << 20)
	must(t, from.Send(t.Context(), next))
	must(t, errors.Join(to.store.Verify(p.Hash), to.store.Verify(next.Hash)))
	if why := context.Cause(s.ctx); why != nil {
		t.Errorf("the session ended: %v", why)
	}
}

func TestAFileThatIsThereIsNotSentAgain(t *testing.T) {
	_, from, to := pair(t)
	p := from.parcel(1 << 20)
	file, err := from.store.Open(p.Hash)
	must(t, err)
	must(t, errors.Join(to.store.Put(p.Hold, file), file.Close()))
	p.Owner, p.Durable, p.Again = "second", true, true
	must(t, from.Send(t.Context(), p))
	must(t, to.store.Release("job", nil))
	must(t, to.store.Verify(p.Hash))
	if sent := from.Stats()["b"].Delivered; sent > 1000 || len(to.arrivals()) == 0 {
		t.Errorf("%d bytes were sent, and %v arrived", sent, to.arrivals())
	}
}

func TestACutLinkFailsItsParcelsAndRecovers(t *testing.T) {
	tier.Slow(t)
	c, from, _ := pair(t)
	p := from.parcel(8 << 20)
	result := from.crawl(t.Context(), p)
	c.Cut("a", "b")
	if err := <-result; !errors.Is(err, ErrDown) {
		t.Fatalf("a cut gave %v", err)
	}
	if err := from.Send(t.Context(), p); !errors.Is(err, ErrDown) || !from.Stats()["b"].Down {
		t.Fatalf("a link that is down gave %v and %+v", err, from.Stats())
	}
	c.Heal()
	meshtest.Eventually(t, "the link is up", func() bool { return !from.Stats()["b"].Down })
	from.Cap("b", 0)
	must(t, from.Send(t.Context(), p))
}

func TestAnIdleLinkNoticesACut(t *testing.T) {
	tier.Slow(t)
	c, from, _ := pair(t)
	from.Share("b", 0, 1)
	meshtest.Eventually(t, "the link is open", func() bool { return from.Stats()["b"].RTT > 0 })
	c.Cut("a", "b")
	meshtest.Eventually(t, "the link is down", func() bool { return from.Stats()["b"].Down })
}

func TestAPausedGatewayIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "b/1")
	from, first, second := newEnd(t, c.Mesh("a/0")), newEnd(t, c.Mesh("b/0")), newEnd(t, c.Mesh("b/1"))
	must(t, from.Send(t.Context(), from.parcel(10)))
	paused := piece.Node("b/0")
	if len(first.arrivals()) == 0 {
		paused, second = "b/1", first
	}
	p := from.parcel(2 << 20)
	result := from.crawl(t.Context(), p)
	c.Isolate(paused)
	from.Cap("b", 0)
	must(t, <-result)
	must(t, second.store.Verify(p.Hash))
}

func TestALinkLeavesALeadThatWasItsSitesOnlyGateway(t *testing.T) {
	t.Parallel()
	others := []piece.Node{"b/1", "b/2", "b/3", "b/4"}
	c := meshtest.New(t, append(others, "a/0", "b/0")...)
	from, first := newEnd(t, c.Restart("a/0")), newEnd(t, c.Restart("b/0"))
	meshtest.Eventually(t, "the link is up", func() bool { return from.Send(t.Context(), from.parcel(10)) == nil })
	for _, name := range others {
		newEnd(t, c.Restart(name))
	}
	meshtest.Eventually(t, "parcels go elsewhere", func() bool {
		before := len(first.arrivals())
		must(t, from.Send(t.Context(), from.parcel(10)))
		return len(first.arrivals()) == before
	})
}

func TestEachLinkFindsAGatewayOfItsOwnAsTheyStart(t *testing.T) {
	t.Parallel()
	senders, gateways := []piece.Node{"a/0", "c/0", "d/0", "e/0", "f/0"}, []piece.Node{"b/1", "b/2", "b/3", "b/4", "b/5"}
	c := meshtest.New(t, slices.Concat(senders, gateways, []piece.Node{"b/0"})...)
	newEnd(t, c.Restart("b/0"))
	var from, to []*end
	for _, name := range senders {
		from = append(from, newEnd(t, c.Restart(name)))
	}
	sendEach := func() {
		for _, e := range from {
			meshtest.Eventually(t, "a parcel arrives", func() bool { return e.Send(t.Context(), e.parcel(10)) == nil })
		}
	}
	sendEach()
	for _, name := range gateways {
		to = append(to, newEnd(t, c.Restart(name)))
	}
	meshtest.Eventually(t, "every gateway gets a parcel", func() bool {
		for _, e := range to {
			e.mu.Lock()
			e.arrived = nil
			e.mu.Unlock()
		}
		sendEach()
		return !slices.ContainsFunc(to, func(e *end) bool { return len(e.arrivals()) == 0 })
	})
}

func TestAGatewayThatAnswersButHangsIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := meshtest.Start(t, "a/0", "b/0", "b/1")
	from := newEnd(t, c.Mesh("a/0"))
	hung, err := store.Open(t.TempDir())
	must(t, err)
	t.Cleanup(New(c.Mesh("b/0"), hung, func(Parcel) { <-t.Context().Done() }, nowhere).Close)
	from.Share("b", 0, 1)
	meshtest.Eventually(t, "the link is open", func() bool { return from.Stats()["b"].RTT > 0 })
	newEnd(t, c.Mesh("b/1"))
	var results []<-chan error
	for range maxSettling + 3*maxRecords {
		results = append(results, from.start(t.Context(), from.parcel(100)))
	}
	for _, result := range results {
		must(t, <-result)
	}
}

func TestAFileThatIsNotWhatItClaimsIsNeverHeld(t *testing.T) {
	_, from, to := pair(t)
	p := from.parcel(1000)
	p.Size--
	if err := from.Send(t.Context(), p); !errors.Is(err, errSpoiled) || len(to.arrivals()) > 0 {
		t.Errorf("a cut-off file gave %v, and %v arrived", err, to.arrivals())
	}
	p.Hash[0]++
	if err := from.Send(t.Context(), p); !errors.Is(err, store.ErrMissing) {
		t.Errorf("a missing file gave %v", err)
	}
}

func TestAFileTooLargeForTheReceiverIsRefused(t *testing.T) {
	_, from, to := pair(t)
	p := from.parcel(8 << 20)
	p.Size = 1 << 60
	from.Cap("b", 20_000)
	if err := from.Send(t.Context(), p); !errors.Is(err, store.ErrFull) {
		t.Errorf("got %v", err)
	}
	if refused, again := to.TakeRefused(), to.TakeRefused(); len(refused) != 1 || refused[0] != p.Owner || len(again) > 0 {
		t.Errorf("the receiver has refused %v and then %v, want %s once", refused, again, p.Owner)
	}
}

func TestAProbeFindsARate(t *testing.T) {
	tier.Slow(t)
	_, from, _ := pair(t)
	from.Cap("b", 1e6)
	meshtest.Eventually(t, "a rate is known", func() bool { from.Probe("b", 1e12); return from.Stats()["b"].Rate > 0 })
}
