package voter

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// onePeer is a listener that gives the connections in its channel.
type onePeer chan net.Conn

func (l onePeer) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l onePeer) Close() error { close(l); return nil }
func (onePeer) Addr() net.Addr { return &net.UnixAddr{} }

func TestASnapshotMayTakeHoursToArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes = 300
		received := make(chan int64, 1)
		server := forPeers(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			n, _ := io.Copy(io.Discard, r.Body) // the count shows a failure
			received <- n
		}))
		defer server.Close()
		leader, member := net.Pipe()
		defer leader.Close()
		listener := make(onePeer, 1)
		listener <- member
		go server.Serve(listener)
		go io.Copy(io.Discard, leader)
		fmt.Fprintf(leader, "POST /raft/snapshot HTTP/1.1\r\nHost: member\r\nContent-Length: %d\r\n\r\n", minutes)
		for range minutes {
			time.Sleep(time.Minute)
			fmt.Fprint(leader, "x")
		}
		if n := <-received; n != minutes {
			t.Errorf("the snapshot was cut off after %d minutes", n)
		}
	})
}
