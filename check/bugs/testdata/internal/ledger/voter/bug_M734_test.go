package voter

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/bbolt"
)

// A running member's root page gets itself as its second child, and a backup then has the member scrub.
func TestBugM734(t *testing.T) {
	c := startCluster(t, "a/0")
	for i := range 20 {
		c.check(c.shelf("a/0").Put(c.ctx, fmt.Sprint(i), strings.Repeat("x", os.Getpagesize()/4)))
	}
	path, client := c.awaitDatabase("a/0"), must(c.voters["a/0"].finder.Pick(c.ctx))
	time.Sleep(2 * time.Second) // a later commit would move the root
	var member, root int
	for _, environment := range must(filepath.Glob("/proc/[0-9]*/environ")) {
		if text, _ := os.ReadFile(environment); strings.Contains(string(text), c.dir) {
			member = must(strconv.Atoi(filepath.Base(filepath.Dir(environment))))
		}
	}
	unlocked := filepath.Join(t.TempDir(), "db")
	c.check(os.WriteFile(unlocked, must(os.ReadFile(path)), 0o600))
	c.check(viewDatabase(unlocked, func(tx *bbolt.Tx) error { root = int(tx.Bucket([]byte("key")).Root()); return nil }))
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(root)), int64(root*os.Getpagesize()+pageHeaderSize+elementSize+8)))
	go func() {
		if backup, err := client.Snapshot(c.ctx); err == nil {
			_, _ = io.Copy(io.Discard, backup)
		}
	}()
	for ; c.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		var size, resident int
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", member))
		if err != nil {
			return // it has ended, and will be replaced
		}
		if fmt.Sscan(string(text), &size, &resident); resident*os.Getpagesize() > 1<<30 {
			c.check(syscall.Kill(member, syscall.SIGKILL))
			t.Fatal("the member of a tiny ledger took over 1 GiB of memory, and was still growing")
		}
	}
}
