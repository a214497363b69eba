package wan

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

// A countedConn is its own local address, so that a test can reach it through TLS.
type countedConn struct {
	net.Conn
	net.Addr
	writes atomic.Int64
}

func (c *countedConn) LocalAddr() net.Addr { return c }

func (c *countedConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestABatchTakesOneWrite(t *testing.T) {
	t.Parallel()
	c := meshtest.New(t, "a/0", "b/0")
	listener := c.Restart("b/0").Listen(service)
	defer listener.Close()
	from := c.Restart("a/0", func(config *mesh.Config) {
		dial := config.DialTCP
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, err
			}
			return &countedConn{Conn: conn, Addr: conn.LocalAddr()}, nil
		}
	})
	c.Settle()
	near, err := from.DialDirect(t.Context(), "b/0", service)
	must(t, err)
	defer near.Close()
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()

	writes, want := &near.LocalAddr().(*countedConn).writes, make([]byte, 10*maxBatch)
	writes.Store(0)
	_, _ = rand.Read(want)
	go func() {
		for i := range 10 {
			_ = writeBatch(near, batch{Records: []record{{Size: maxBatch}}, bytes: want[i*maxBatch:][:maxBatch]})
		}
	}()
	var got []byte
	for in := bufio.NewReader(far); len(got) < len(want); mesh.ReadAhead(far) {
		b, err := readBatch(in)
		must(t, err)
		got = append(got, b.bytes...)
		giveBack(b.bytes)
	}
	if !bytes.Equal(got, want) || writes.Load() != 10 {
		t.Errorf("ten batches took %d writes, and arrived whole: %t", writes.Load(), bytes.Equal(got, want))
	}
}

func TestASlowWriteHoldsUpOnlyItsOwnFile(t *testing.T) {
	s, err := store.Open(t.TempDir())
	must(t, err)
	arrived := make(chan piece.Hash, 2)
	d := newDepot("b", s, func(p Parcel) { arrived <- p.Hash }, func(store.Hold) {})
	defer d.close()
	u, q := d.unpacker(func(answer) {}), newQueue()
	slow, other := enqueue(q, strings.Repeat("slow", maxBatch), 0, 0), enqueue(q, strings.Repeat("other", maxBatch), 0, 1)
	must(t, u.apply(q.next(0, 1000)))
	<-u.open[slow.id].last // or the real write could end after the one that takes its place
	stuck := make(write)
	u.open[slow.id].last = stuck
	behind := q.next(0, maxBatch)
	for must(t, u.apply(behind)); !q.empty(); {
		must(t, u.apply(q.next(0, maxBatch)))
	}
	if <-arrived != other.Hash || !behind.writes[0].isUnderWay() {
		t.Error("a file's later bytes did not wait for its earlier ones")
	}
	if close(stuck); <-arrived != slow.Hash {
		t.Error("the slow file did not arrive")
	}
	must(t, s.Verify(slow.Hash))
	must(t, s.Verify(other.Hash))
}

func TestAFileThatIsCutShortResumesAfterAllThatWasTaken(t *testing.T) {
	for _, withdrawn := range []bool{true, false} {
		s, err := store.Open(t.TempDir())
		must(t, err)
		d := newDepot("b", s, func(Parcel) {}, func(store.Hold) {})
		u, q := d.unpacker(func(answer) {}), newQueue()
		file := enqueue(q, strings.Repeat("0123456789", maxBatch), 0, 0)
		for range 8 {
			must(t, u.apply(q.next(0, maxBatch)))
		}
		sent := file.offset
		if withdrawn {
			q.withdraw(file)
			must(t, u.apply(q.next(0, maxBatch)))
		} else {
			u.close()
		}
		if at := d.resumeAt(file.File); at != sent {
			t.Errorf("withdrawn=%t: it resumes at %d, after %d bytes", withdrawn, at, sent)
		}
		d.close()
	}
}
