package voter

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
)

func TestANodeKeepsItsCopyThoughItsSiteHasAnotherNode(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "b/1", "c/0")
	c.write("a/0", "acknowledged")
	c.awaitDatabase("b/0")
	c.kill("a/0", "c/0")
	_, held := c.voters["b/0"].known()
	held.end()
	c.check(held.giveUpSeat())
	c.kill("b/0", "b/1")

	c.check(Restore(c.data("b/0"), "", "b/0", nil))
	c.start("b/0")
	c.read("b/0", "acknowledged")
}

func TestAMemberCountsAsASecondCopyOnlyIfARestoreThereHasEveryWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0")
	c.until("both sites have every write", c.voters["a/1"].superseded)
	c.check(os.WriteFile(c.data("b/0")+lastCopySuffix, nil, 0o600))
	c.write("a/0", "note")
	if c.voters["a/1"].superseded() {
		t.Error("a member counted because it serves, though a restore there would take an older database")
	}
	c.check(dropLastCopy(c.data("b/0")))
	c.until("both sites have every write again", c.voters["a/1"].superseded)
}

func TestTheCopiesOfTheOldLedgerOutliveARestoreThatNeverServes(t *testing.T) {
	t.Parallel()
	nodes := []piece.Node{"a/0", "a/1", "b/0", "b/1", "c/0"}
	c := startCluster(t, nodes...)
	c.write("a/0", "acknowledged")
	c.awaitDatabase("a/0")
	c.awaitDatabase("b/0")
	c.kill(nodes...)
	c.check(Restore(c.data("a/0"), "", "a/0", nil))
	c.rot("a/0", "written")
	c.start("a/0", "b/0", "b/1")
	c.until("the old member has given up its seat", func() bool {
		_, err := os.Stat(c.data("b/0"))
		return errors.Is(err, os.ErrNotExist)
	})
	c.kill("a/0", "b/0", "b/1")

	c.check(Restore(c.data("b/0"), "", "b/0", nil))
	c.start("b/0")
	c.read("b/0", "acknowledged")
}

func TestAMemberThatNeverCaughtUpIsNotRestoredFrom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	database := must(os.ReadFile(c.awaitDatabase("a/0")))
	dir := c.data("b/0")
	c.check(writeNewSeat(dir, 1, MemberList{Members: []Member{{Seat: 1, Node: "b/0", Learner: true}}}, memo{}))
	c.check(os.MkdirAll(filepath.Dir(databaseIn(dir)), 0o700))
	c.check(os.WriteFile(databaseIn(dir), database, 0o600))
	if Restore(dir, "", "b/0", nil) == nil {
		t.Error("the beginning of a ledger was restored")
	}
	if c.check(keepLastCopy(dir)); must(copiesIn(dir)).last {
		t.Error("the beginning of a ledger was kept for a restore")
	}
}

// rot flips a bit of a text wherever a node's database has it. The node may be running.
func (c *cluster) rot(node piece.Node, text string) {
	file := must(os.OpenFile(databaseIn(c.data(node)), os.O_WRONLY, 0))
	defer file.Close()
	database := must(os.ReadFile(file.Name()))
	if !bytes.Contains(database, []byte(text)) {
		c.t.Fatalf("the database of %s lacks %q", node, text)
	}
	for at := range database {
		if bytes.HasPrefix(database[at:], []byte(text)) {
			must(file.WriteAt([]byte{text[0] ^ 1}, int64(at)))
		}
	}
}

func TestNoBackupIsMadeOfACorruptMember(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.check(c.collection("a/0").Put(c.ctx, "note", "precious"))
	c.awaitDatabase("a/0")
	c.rot("a/0", "precious")
	var backup bytes.Buffer
	c.until("a backup is made", func() bool {
		backup.Reset()
		err := c.voters["a/0"].Backup(c.ctx, &backup)
		if err != nil && !errors.Is(err, core.ErrUnavailable) {
			t.Fatalf("the command would not try again after: %v", err)
		}
		return err == nil
	})
	c.kill("a/0", "b/0", "c/0")
	c.check(Restore(c.data("b/0"), "", "b/0", &backup))
	c.start("b/0")
	c.read("b/0", "note")
}

func TestALastCopyIsKeptOfALedgerOnAnotherFileSystem(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	c.write("a/0", "acknowledged")
	c.awaitDatabase("a/0")
	c.kill("a/0")
	dir, elsewhere := c.data("a/0"), folderOnAnotherFileSystem(t, c.data("a/0"))
	c.check(os.RemoveAll(filepath.Join(dir, socketDir)))
	c.check(os.CopyFS(elsewhere, os.DirFS(dir)))
	c.check(errors.Join(os.RemoveAll(dir), os.Symlink(elsewhere, dir)))
	sum := digest{revision: 1}.encode()
	c.check(os.WriteFile(filepath.Join(dir, digestFile), sum, 0o600))

	c.check(errors.Join(keepLastCopy(dir), vacate(dir)))
	if kept, err := os.ReadFile(dir + lastDigestSuffix); !bytes.Equal(kept, sum) {
		t.Errorf("the digest was kept as %q (%v)", kept, err)
	}
	c.check(Restore(dir, "", "a/0", nil))
	c.start("a/0")
	c.read("a/0", "acknowledged")
}

func folderOnAnotherFileSystem(t *testing.T, than string) string {
	device := func(path string) uint64 { return uint64(must(os.Stat(path)).Sys().(*syscall.Stat_t).Dev) }
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		if dir, err := os.MkdirTemp(parent, "ledger"); err == nil {
			t.Cleanup(func() { os.RemoveAll(dir) })
			if device(dir) != device(than) {
				return dir
			}
		}
	}
	t.Skip("no second file system can be written")
	return ""
}

func TestANewerCopyOutlivesARestoreFromAnOldOne(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "b/0", "c/0"}
	c := startCluster(t, nodes...)
	c.write("a/0", "early")
	c.awaitDatabase("c/0")
	c.kill("c/0")
	c.write("a/0", "acknowledged")
	c.until("b/0 has it in its database", func() bool {
		return bytes.Contains(must(os.ReadFile(databaseIn(c.data("b/0")))), []byte("acknowledged"))
	})
	c.kill("a/0", "b/0")
	c.check(Restore(c.data("c/0"), "", "c/0", nil))
	c.start(nodes...)
	c.settle("c/0", 3)
	c.until("b/0 has no last copy", func() bool { return !must(copiesIn(c.data("b/0"))).last })
	c.kill(nodes...)

	kept := must(filepath.Glob(c.data("b/0") + ".before-restore-*"))
	if len(kept) != 1 {
		t.Fatalf("b/0 has these copies of the ledger that was replaced: %q", kept)
	}
	c.check(os.Rename(kept[0], c.data("b/0")+lastCopySuffix))
	c.check(Restore(c.data("b/0"), "", "b/0", nil))
	c.start("b/0")
	c.read("b/0", "acknowledged")
}

func TestTheNodeThatRestoresAnOldBackupKeepsItsNewerCopy(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	c.write("a/0", "early")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.write("a/0", "acknowledged")
	c.until("a/0 has it in its database", func() bool {
		return bytes.Contains(must(os.ReadFile(databaseIn(c.data("a/0")))), []byte("acknowledged"))
	})
	c.kill("a/0")
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
	c.start("a/0")
	c.write("a/0", "between")
	c.until("a/0 has that in its database", func() bool {
		return bytes.Contains(must(os.ReadFile(databaseIn(c.data("a/0")))), []byte("between"))
	})
	c.kill("a/0")

	for _, key := range []string{"acknowledged", "between"} { // the second restore can be undone too
		kept := must(filepath.Glob(c.data("a/0") + ".before-restore-*"))
		if len(kept) != 1 {
			t.Fatalf("the copy with %q should be kept, but there are %q", key, kept)
		}
		c.check(os.Rename(kept[0], c.data("a/0")+lastCopySuffix))
		c.check(Restore(c.data("a/0"), "", "a/0", nil))
		c.start("a/0")
		c.read("a/0", key)
		c.kill("a/0")
	}
}
