package voter

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

// A slowConn carries so many bytes a second each way, and counts them.
type slowConn struct {
	net.Conn
	carried *atomic.Int64
}

func (c slowConn) carry(n int) {
	const rate = 200_000
	c.carried.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Second / rate)
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.carry(n)
	return n, err
}

func (c slowConn) Write(p []byte) (int, error) {
	c.carry(len(p))
	return c.Conn.Write(p)
}

func TestAMemberThatReturnsIsSentWhatItMissedAboutOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const records, each = 100, 4 << 10
	var carried atomic.Int64
	c := newCluster(t, "a/0", "b/0", "c/0")
	c.meshChanges = append(c.meshChanges, func(config *mesh.Config) {
		dial := config.DialTCP
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return slowConn{conn, &carried}, err
		}
	})
	c.start("a/0", "b/0", "c/0")
	c.settle("a/0", 3)
	leader, others := c.roles()
	c.kill(others[0])
	for i := range records {
		content := make([]byte, each)
		rand.Read(content)
		_, err := kv.Store{Voters: c.voters[leader].finder}.Create(c.ctx, func(t *kv.Txn) {
			t.Writes = append(t.Writes, kv.Storing(fmt.Sprint("missed/", i), content))
		})
		c.check(err)
	}
	before := carried.Load()
	c.start(others[0])
	c.settle(leader, 3)
	if sent := carried.Load() - before; sent > 5*records*each { // with messages of 1 MiB it is 25 times
		t.Errorf("%d bytes crossed the links for %d that it had missed", sent, records*each)
	}
}
