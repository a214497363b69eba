package voter

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

type countedConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestReadsFromAnotherSitesMemberAreCompressed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var read atomic.Int64
	c := newCluster(t, "a/0", "b/0", "c/0")
	c.meshChanges = append(c.meshChanges, func(config *mesh.Config) {
		dial := config.DialTCP
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dial(ctx, addr)
			return countedConn{conn, &read}, err
		}
	})
	c.start("a/0", "b/0", "c/0")
	c.settle("a/0", 3)
	finder, content := c.voters["a/0"].finder, make([]byte, 4<<20)
	_, err := kv.Store{Voters: finder}.Create(c.ctx, func(t *kv.Txn) { t.Writes = append(t.Writes, kv.Storing("zeros", content)) })
	c.check(err)

	client := must(finder.newClient("b/0", 0))
	defer client.Close()
	var crossed int64
	c.until("the record is read", func() bool {
		before := read.Load()
		found, err := client.Get(c.ctx, "zeros")
		crossed = read.Load() - before
		return err == nil && len(kv.Content(found.Kvs[0].Value)) == len(content)
	})
	if crossed == 0 || crossed > int64(len(content)/2) {
		t.Errorf("%d bytes crossed the links for a record of %d zeros", crossed, len(content))
	}
}
