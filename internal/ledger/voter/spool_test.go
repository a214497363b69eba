package voter

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
)

func TestAMemberDefragmentsAndServesWhileABackupsClientStalls(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	client := must(c.voters["a/0"].current(c.ctx))
	defer client.Close()
	noise := make([]byte, 1<<20)
	for i := range 48 { // more than the connections' buffers take
		key := fmt.Sprint("noise/", i)
		rand.Read(noise)
		must(client.Put(c.ctx, key, kv.Stored(key, noise)))
	}
	copied, to := io.Pipe()
	defer copied.Close()
	go func() { to.CloseWithError(c.voters["a/0"].Backup(c.ctx, to)) }()
	var backup bytes.Buffer
	must(io.CopyN(&backup, copied, 1000))

	full := sizeOf(databaseIn(c.data("a/0")))
	for i := range 48 {
		must(client.Delete(c.ctx, fmt.Sprint("noise/", i)))
	}
	must(client.Compact(c.ctx, must(client.Get(c.ctx, "any key")).Header.Revision))
	c.until("the database has shrunk", func() bool {
		c.write("a/0", rand.Text())
		return sizeOf(databaseIn(c.data("a/0"))) < full/2
	})

	must(io.Copy(&backup, copied))
	c.kill("a/0")
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
}

func TestASnapshotGoesDirectlyIfTheDiskHasNoRoomForIt(t *testing.T) {
	must(0, sendThroughFile(t.TempDir(), math.MaxInt64/4, nil, func(to grpc.ServerStream) error {
		if to != nil {
			t.Error("it went to a file")
		}
		return nil
	}))
}

func TestDefragmentingWaitsForASnapshotWithoutStoppingTheMember(t *testing.T) {
	t.Parallel()
	d := openDatabase(t)
	for range 2 * leastWaste >> 20 {
		must(d.Put(t.Context(), &pb.PutRequest{Key: []byte("large"), Value: make([]byte, 1<<20)}))
	}
	must(d.Compact(t.Context(), &pb.CompactionRequest{Revision: d.put("large"), Physical: true}))
	for d.Backend().SizeInUse() > leastWaste/2 { // later commits free the pages
		d.put("small")
		d.Backend().ForceCommit()
	}
	snapshot, done := d.Backend().Snapshot(), make(chan error, 1)
	go func() { done <- defragment(d.EtcdServer) }()
	var err error
	for i := 0; i < 10 && err == nil; i++ {
		time.Sleep(hurry) // waiting gives no sign, so a slow machine can only miss the bug
		_, err = d.Put(t.Context(), &pb.PutRequest{Key: []byte("meanwhile")})
	}
	if must(0, snapshot.Close()); err != nil {
		t.Error("a write during the snapshot failed:", err)
	}
	if err := <-done; err != nil || d.Backend().Size() > leastWaste {
		t.Errorf("afterwards the database has %d bytes: %v", d.Backend().Size(), err)
	}
}
