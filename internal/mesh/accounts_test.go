package mesh

import (
	"bytes"
	"io"
	"net"
	"testing"
)

// A recording is a connection whose caller has sent some bytes, and takes all that is written.
type recording struct {
	net.Conn
	sent io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.sent.Read(b) }
func (recording) Write(b []byte) (int, error)  { return len(b), nil }

// The server queues an answer to each ping, and holds up to 10,000 for a caller who reads nothing.
func TestPingsCountUntilTheyAreAnswered(t *testing.T) {
	const pings = 9000
	frames := bytes.Repeat([]byte("\x00\x00\x08\x06\x00\x00\x00\x00\x00"+"12345678"), pings)
	v := &visitor{tab: new(accounts).open(nil)}
	c := newHTTP2Conn(recording{sent: bytes.NewReader(append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frames...))}, v)
	if _, err := io.ReadAll(c); err != nil || v.tab.bytes < connectionBytes+64*pings {
		t.Errorf("with its pings unanswered, a connection counts for %d bytes; %v", v.tab.bytes, err)
	}
	if _, err := c.Write(append(frames, frames...)); err != nil || v.tab.bytes != connectionBytes {
		t.Errorf("with all answered, it counts for %d bytes; %v", v.tab.bytes, err)
	}
}
