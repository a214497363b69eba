package voter

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// startAlone starts a/0 as the only voter, so that only its memo can tell an old disk.
func startAlone(t *testing.T) *cluster {
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "first")
	c.awaitDatabase("a/0")
	_, held := c.voters["a/0"].known()
	c.until("the member has a mark", func() bool { return held.mark() > 0 })
	return c
}

func (c *cluster) restoreOwn(node piece.Node) error {
	return Restore(c.data(node), filepath.Dir(c.data(node)), node, nil)
}

func (c *cluster) mustNotServe(node piece.Node) {
	c.t.Helper()
	c.until("the node has judged its disk", func() bool { phase := c.status(node).Phase; return phase == Unfit || phase == Serving })
	if c.status(node).Phase == Serving {
		c.t.Fatal("the node serves from a disk that is not known to be current")
	}
}

// failReads puts a link to itself in the place of a file or a folder, which not even root can read.
func (c *cluster) failReads(path string) (mend func()) {
	c.check(errors.Join(os.Rename(path, path+".aside"), os.Symlink(path, path)))
	return func() {
		c.check(errors.Join(os.Symlink(path+".aside", path+".next"), os.Rename(path+".next", path)))
	}
}

func TestADiskOfAnEarlierSeatIsOld(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, lost := range []string{eraFile, MemoFile} {
		t.Run("even without "+lost, func(t *testing.T) {
			t.Parallel()
			c := startAlone(t)
			c.kill("a/0")
			rewind := c.copyDisk("a/0")
			c.check(c.restoreOwn("a/0"))
			c.start("a/0")
			c.write("a/0", "in the new seat")
			c.kill("a/0")
			rewind()
			c.check(os.Remove(filepath.Join(filepath.Dir(c.data("a/0")), lost)))
			c.start("a/0")
			c.mustNotServe("a/0")
		})
	}
}

func TestADiskThatWasCopiedJustBeforeAStopIsOld(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	rewind := c.copyDisk("a/0")
	c.write("a/0", "last")
	_, held := c.voters["a/0"].known()
	latest := marks{held.seat: held.mark()}
	c.voters["a/0"].Close()
	rewind()
	c.check(writeMarks(filepath.Join(c.data("a/0"), marksFile), latest)) // as if the copy and the write had taken no time
	c.start("a/0")
	c.mustNotServe("a/0")
}

func TestAFolderMustAccountForTheWholeMemo(t *testing.T) {
	const own, other, era = 1, 2, 10
	for why, c := range map[string]struct {
		earlier, now memo
		old          bool
	}{
		"the seat was taken, and has not run yet":     {memo{marks{other: 5}, 0}, memo{marks{other: 5}, era}, false},
		"another seat has run since":                  {memo{}, memo{marks{other: 0}, era}, true},
		"the seat before it has run again":            {memo{marks{other: 5}, 0}, memo{marks{other: 6}, era}, true},
		"the node has met a later restore":            {memo{}, memo{marks{own: 0}, era + 1}, true},
		"it had met that era before it took the seat": {memo{nil, era + 1}, memo{marks{own: 0}, era + 1}, false},
	} {
		v := Voter{config: Config{Dir: t.TempDir(), MemoDir: t.TempDir()}}
		if err := errors.Join(writeEarlier(v.config.Dir, c.earlier), writeMarks(filepath.Join(v.config.MemoDir, MemoFile), c.now.Marks), v.addRestore(Origin{Era: c.now.Era})); err != nil {
			t.Fatal(err)
		}
		if err := checkMemo(v.config, own, 0, era); errors.Is(err, errOld) != c.old || !c.old && err != nil {
			t.Errorf("%s: got %v", why, err)
		}
	}
}

func TestAFolderThatAnEarlierReleaseRestoredIsCurrent(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	c.kill("a/0")
	c.check(c.restoreOwn("a/0"))
	for range 2 { // before its first start, and after it
		c.check(os.Remove(filepath.Join(c.data("a/0"), earlierFile)))
		c.start("a/0")
		c.read("a/0", "first")
		c.kill("a/0")
	}
}

func TestAMemberWaitsForAFileThatCannotBeReadAndKeepsItsSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, file := range []string{marksFile, appliedFile, digestFile, "etcd/member/wal", "../" + MemoFile} {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			c := startAlone(t)
			path := filepath.Join(c.data("a/0"), file)
			c.until("the file is written", func() bool { return sizeOf(path) > 0 })
			c.kill("a/0")
			mend := c.failReads(path)
			c.start("a/0")
			c.mustNotServe("a/0")
			if unread := c.status("a/0").Unread; unread != (file == marksFile) {
				t.Errorf("that its marks are unread is %v", unread)
			}
			mend()
			c.read("a/0", "first")
		})
	}
}

func TestAVoterThatHasNotReadItsMarksVouchesForNoDisk(t *testing.T) {
	memberList := MemberList{Members: []Member{{Seat: 1, Node: "a/0"}, {Seat: 2, Node: "b/0"}, {Seat: 3, Node: "c/0"}}}
	for _, unread := range []bool{false, true} {
		if clear, err := judge(1, 5, memberList, map[MemberID]answer{2: {Seat: 2, Unread: unread}}); clear == unread || err != nil {
			t.Errorf("if unread is %v, the disk is cleared: %v, %v", unread, clear, err)
		}
	}
}

func TestARestoreIsRefusedWhileAFileThatItNeedsCannotBeRead(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	c.voters["a/0"].remember(Origin{Era: 1})
	c.kill("a/0")
	for _, file := range []string{"../" + eraFile, "../" + MemoFile, seatFile, digestFile} {
		mend := c.failReads(filepath.Join(c.data("a/0"), file))
		if err := c.restoreOwn("a/0"); !errors.Is(err, syscall.ELOOP) {
			t.Fatalf("without %s, the restore gave %v", file, err)
		}
		mend()
	}
	c.check(c.restoreOwn("a/0"))
}

func TestASeatThatCannotBeReadIsNotGivenUp(t *testing.T) {
	c := newCluster(t, "a/0")
	c.failReads(filepath.Join(c.data("a/0"), seatFile))
	if v, err := Start(c.Restart("a/0"), Config{Dir: c.data("a/0")}); err == nil {
		v.Close()
		t.Error("the node started without its seat")
	}
}

func TestADatabaseThatCannotBeSeenIsNotReplacedWithoutACopy(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink(etcdDir, filepath.Join(dir, etcdDir)); err != nil {
		t.Fatal(err)
	}
	if err := keepReplaced(dir, 1, false); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("got %v", err)
	}
}
