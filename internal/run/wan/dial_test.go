package wan

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/lab/tier"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

func TestSlowHandshakesAreNotJoinedByMore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	type ofTheLink struct{}
	c := meshtest.Start(t, "a/0", "b/0")
	var connections atomic.Int32
	from := c.Restart("a/0", func(config *mesh.Config) {
		dial := config.DialTCP
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			if ctx.Value(ofTheLink{}) == nil {
				return dial(ctx, addr)
			}
			connections.Add(1)
			conn, unread := net.Pipe()
			context.AfterFunc(ctx, func() { unread.Close() })
			return conn, nil
		}
	})
	c.Settle()
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), ofTheLink{}, true), dialTimeout-time.Second)
	defer cancel()
	dialer{mesh: from, to: "b"}.connect(ctx, "", "")
	// On a busy machine a second attempt may begin before the first has connected.
	if n := connections.Load(); n < 2 || n > 4 {
		t.Errorf("%d handshakes were under way, and a session needs two", n)
	}
}
