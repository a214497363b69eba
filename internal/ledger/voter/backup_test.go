package voter

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh/meshtest"
)

func TestARestoreThatFailsOrIsCutShortLeavesTheLedgersLastCopy(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "ledger")
	must(Found(dir, []piece.Node{"a/0"}))
	v, err := Start(meshtest.Start(t, "a/0").Mesh("a/0"), Config{Dir: dir})
	must(err)
	err = v.Backup(t.Context(), io.Discard) // it waits until the member serves
	v.Close()
	must(err)

	// By such a name a folder can be neither deleted nor renamed, as if it were a mount point.
	if Restore(dir+"/.", "", "a/0", nil) == nil {
		t.Fatal("the restore did not fail")
	}
	if seat, _, err := readSeat(dir, "a/0"); seat == 0 {
		t.Fatalf("the restore failed, and has taken the member's seat (%v)", err)
	}
	must(os.Rename(dir, dir+replacedSuffix))
	must(Restore(dir, "", "a/0", nil))
}

// backupOf is what Backup would make of a database, if nothing were checked.
func backupOf(database []byte) io.Reader {
	sum := sha256.Sum256(database)
	return bytes.NewReader(must(zstd.NewWriter(nil)).EncodeAll(slices.Concat(database, sum[:]), []byte(backupHeader)))
}

func TestARestoreRefusesACorruptCopyAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	c.check(c.collection("a/0").Put(c.ctx, "note", "precious"))
	path, dir := c.awaitDatabase("a/0"), c.data("a/0")
	c.kill("a/0")
	sound, page := must(os.ReadFile(path)), os.Getpagesize()
	seat, _, _ := readSeat(dir, "a/0")
	empty := filepath.Join(t.TempDir(), "db")
	c.check(must(bbolt.Open(empty, 0o600, nil)).Close())
	for damage, database := range map[string][]byte{
		"a rotten value": bytes.ReplaceAll(sound, []byte("precious"), []byte("qrecious")),
		"a rotten key":   bytes.ReplaceAll(sound, []byte("note/note"), []byte("note/oote")),
		"lost pages":     slices.Concat(sound[:2*page], make([]byte, len(sound)-2*page)),
		"a lost end":     sound[:2*page],
		"no ledger":      must(os.ReadFile(empty)),
	} {
		c.check(os.WriteFile(path, database, 0o600))
		for _, backup := range []io.Reader{backupOf(database), nil} {
			err := Restore(dir, "", "a/0", backup)
			if now, _, _ := readSeat(dir, "a/0"); err == nil || now != seat {
				t.Fatalf("with %s, the restore gave %v, and the seat %v became %v", damage, err, seat, now)
			}
		}
	}
	c.check(Restore(dir, "", "a/0", backupOf(sound)))
}

func TestARestoreGoesOnWithoutARottenValueThatHasBeenReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	c.check(c.collection("a/0").Put(c.ctx, "note", "outdated"))
	c.write("a/0", "note")
	c.awaitDatabase("a/0")
	c.kill("a/0")
	c.rot("a/0", "outdated")
	c.check(Restore(c.data("a/0"), "", "a/0", nil))
	c.start("a/0")
	c.read("a/0", "note")
}

func TestARestoreMissesNoRecordThatHasVanishedFromALastCopy(t *testing.T) {
	t.Parallel()
	d, dir := openDatabase(t), filepath.Join(t.TempDir(), "ledger")
	must(0, os.MkdirAll(filepath.Dir(databaseIn(dir)), 0o700))
	d.digestPath = filepath.Join(dir, digestFile)
	lost, later := d.put("lost"), d.put("later")
	must(0, d.scrub())
	must(d.Compact(t.Context(), &pb.CompactionRequest{Revision: later, Physical: true})) // gaps are then normal
	d.lose(lost)
	d.Backend().ForceCommit()
	must(0, os.WriteFile(databaseIn(dir), must(os.ReadFile(d.Cfg.BackendPath())), 0o600))
	must(0, errors.Join(keepLastCopy(dir), vacate(dir)))
	if err := Restore(dir, "", "a/0", nil); err == nil || !strings.Contains(err.Error(), "not what they were") {
		t.Fatalf("the restore gave %v", err)
	}
}

// No check of the records reads the other buckets. Bbolt does as it opens a file for writing, on a goroutine of its own.
func TestARestoreRefusesADamagedPageThatHoldsNoRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	path, dir := c.awaitDatabase("a/0"), c.data("a/0")
	c.kill("a/0")
	database := must(bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true}))
	c.check(database.Update(func(tx *bbolt.Tx) error {
		return must(tx.CreateBucket([]byte("other"))).Put([]byte("key"), make([]byte, os.Getpagesize()/2))
	}))
	var page int
	c.check(database.View(func(tx *bbolt.Tx) error { page = int(tx.Bucket([]byte("other")).Root()); return nil }))
	c.check(database.Close())
	damaged := must(os.ReadFile(path))
	damaged[page*os.Getpagesize()] ^= 1 // a page begins with its own number
	c.check(os.WriteFile(path, damaged, 0o600))
	for _, backup := range []io.Reader{backupOf(damaged), nil} {
		if err := Restore(dir, "", "a/0", backup); err == nil || !strings.Contains(err.Error(), "nothing was changed") {
			t.Errorf("the restore gave %v", err)
		}
	}
}

func TestARestoreRefusesABackupThatLacksItsOwnHash(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	path := c.awaitDatabase("a/0")
	c.kill("a/0")
	for _, end := range [][]byte{nil, make([]byte, sha256.Size)} {
		backup := must(zstd.NewWriter(nil)).EncodeAll(slices.Concat(must(os.ReadFile(path)), end), []byte(backupHeader))
		if Restore(c.data("a/0"), "", "a/0", bytes.NewReader(backup)) == nil {
			t.Errorf("a backup that ends in %x was restored", end)
		}
	}
}

func TestARestoreRefusesADatabaseWhosePagesLeadInACircle(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	c.check(c.collection("a/0").Put(c.ctx, "note", "precious"))
	path := c.awaitDatabase("a/0")
	c.kill("a/0")
	database := must(bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true}))
	c.check(database.Update(func(tx *bbolt.Tx) error {
		other := must(tx.CreateBucket([]byte("other")))
		for i := range byte(20) {
			c.check(other.Put([]byte{i}, make([]byte, os.Getpagesize()/4)))
		}
		return nil
	}))
	var branch int
	c.check(database.View(func(tx *bbolt.Tx) error { branch = int(tx.Bucket([]byte("other")).Root()); return nil }))
	c.check(database.Close())
	damaged := must(os.ReadFile(path))
	binary.NativeEndian.PutUint64(damaged[branch*os.Getpagesize()+24:], uint64(branch)) // its first child
	if err := Restore(c.data("a/0"), "", "a/0", backupOf(damaged)); err == nil || !strings.Contains(err.Error(), "two ways lead") {
		t.Errorf("the restore gave %v", err)
	}
}
