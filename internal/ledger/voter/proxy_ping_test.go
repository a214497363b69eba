package voter

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"braid/internal/lab/tier"
)

// A cutConn carries nothing once it is cut, and never tells the other end that it has been closed.
type cutConn struct {
	net.Conn
	cut, over context.Context
}

func (c cutConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.cut.Err() != nil {
		<-c.over.Done()
		return 0, net.ErrClosed
	}
	return n, err
}

func (c cutConn) Write(p []byte) (int, error) {
	if c.cut.Err() != nil {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// M7152.
func TestAStreamToAMemberThatIsCutOffDoesNotStayBlocked(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cut, cutOff := context.WithCancel(context.Background())
	defer cutOff()
	freed := make(chan struct{})
	defer serve(listener, onlyHTTP2(), func(w http.ResponseWriter, _ *http.Request) {
		defer close(freed)
		_ = http.NewResponseController(w).Flush()
		<-cut.Done()
		for err, entries := error(nil), make([]byte, 1<<20); err == nil; {
			_, err = w.Write(entries)
		}
	}).Close()
	member := http.Client{Transport: &http.Transport{
		Protocols: onlyHTTP2(),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return cutConn{conn, cut, t.Context()}, err
		},
	}}
	stream, err := member.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Body.Close()
	cutOff()
	select {
	case <-freed:
	case <-time.After(time.Minute):
		t.Error("the writer is still blocked")
	}
}
