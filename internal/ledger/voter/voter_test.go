package voter

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
)

// loseAWrite plays the story in which etcd loses an acknowledged write: one voter
// lags, the leader dies, and the only other holder comes back with an old disk.
func loseAWrite(c *cluster, spoil func(old piece.Node, rewind func())) (leader, old, lagging piece.Node) {
	leader, others := c.roles()
	old, lagging = others[0], others[1]
	rewind := c.copyDisk(old)
	_, held := c.voters[old].known()
	copied := held.mark()
	c.until("the third voter's disk has a later mark", func() bool {
		return must(readMarks(filepath.Join(c.data(lagging), marksFile)))[held.seat] > copied+1
	})
	c.kill(lagging)
	c.write(leader, "acknowledged")
	c.kill(leader, old)
	spoil(old, rewind)
	c.start(old, lagging)
	return leader, old, lagging
}

func TestWithoutMarksAnOldDiskLosesAWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	_, _, lagging := loseAWrite(c, func(old piece.Node, rewind func()) {
		path := filepath.Join(c.data(old), marksFile)
		current := must(readMarks(path))
		rewind()
		c.check(writeMarks(path, current))
	})
	if _, err := c.collection(lagging).Get(c.ctx, "acknowledged"); !errors.Is(err, core.ErrNotFound) {
		t.Fatalf("got %v: this story no longer shows the fault that marks prevent", err)
	}
}

func TestASpoiltDiskWaitsForTheLeader(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, spoil := range map[string]func(c *cluster, old piece.Node, rewind func()){
		"old":   func(_ *cluster, _ piece.Node, rewind func()) { rewind() },
		"empty": func(c *cluster, old piece.Node, _ func()) { c.check(os.RemoveAll(c.data(old))) },
		"without its log": func(c *cluster, old piece.Node, _ func()) {
			c.check(os.RemoveAll(filepath.Join(c.data(old), etcdDir)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a/0", "b/0", "c/0")
			leader, old, lagging := loseAWrite(c, func(old piece.Node, rewind func()) { spoil(c, old, rewind) })
			c.until("the disk is refused", func() bool { return c.status(old).Phase <= Unfit })
			c.start(leader)
			c.read(lagging, "acknowledged")
			c.settle(leader, 3)
			c.kill(leader)
			c.read(old, "acknowledged")
			c.write(old, "later")
		})
	}
}

func TestTheMemoTellsAnOldDiskThatNoVoterCould(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "first")
	rewind := c.copyDisk("a/0")
	_, held := c.voters["a/0"].known()
	copied := held.mark()
	c.until("the mark has risen", func() bool { return held.mark() > copied+2 })
	c.kill("a/0")
	rewind()
	c.start("a/0")
	c.until("the disk is refused", func() bool { return c.status("a/0").Phase == Unfit })
}

func TestPowerLossWithOneSiteStayingDown(t *testing.T) {
	t.Parallel()
	nodes := []piece.Node{"a/0", "b/0", "c/0"}
	c := newCluster(t, nodes...)
	c.memo = true
	c.start(nodes...)
	c.settle("a/0", 3)
	c.write("a/0", "before")
	_, others := c.roles()
	c.kill(nodes...)
	c.start(others...)
	c.read(others[0], "before")
	c.write(others[1], "after")
}

func TestADeadVoterIsReplacedFromItsSite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0", "c/0")
	c.write("a/1", "before")
	c.kill("a/0")
	c.write("a/1", "meanwhile")
	standings := c.settle("b/0", 3)
	if !slices.ContainsFunc(standings, func(s Standing) bool { return s.Node == "a/1" }) {
		t.Fatalf("members are %v", standings)
	}
	// The node may get a new seat at once, and so a new folder.
	ofOldFolder := filepath.Join(filepath.Dir(databaseIn(c.data("a/0"))), "beside-the-old-database")
	c.check(os.WriteFile(ofOldFolder, nil, 0o600))
	c.start("a/0")
	c.until("the old voter deletes its copy", func() bool {
		_, err := os.Stat(ofOldFolder)
		return errors.Is(err, os.ErrNotExist)
	})
	c.kill("b/0")
	c.read("a/0", "meanwhile")
}

func TestSitesThatJoinGetVoters(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "b/0", "c/0", "d/0"}
	c := newCluster(t, nodes...)
	for _, node := range nodes {
		c.check(os.RemoveAll(c.data(node)))
	}
	c.check(Found(c.data("a/0"), nodes[:1]))
	c.start(nodes...)
	c.write("d/0", "early")
	var standings []Standing
	c.until("each site has a member", func() bool {
		standings = c.settle("a/0", 3)
		return len(standings) == 4
	})
	learner := standings[slices.IndexFunc(standings, func(s Standing) bool { return s.Learner })].Node
	c.kill("a/0")
	c.read(learner, "early")
	c.write(learner, "late")
}

func TestACutLinkIsGoneRound(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	leader, others := c.roles()
	c.Cut(leader.Site(), others[0].Site())
	c.write(leader, "far")
	local := core.NewCollection[string](&c.voters[others[0]].Ledger().Local().Core, "note")
	c.until("the voter behind the cut has the write", func() bool {
		all, err := local.All(c.ctx)
		return err == nil && len(all) == 1
	})
}

func TestACorruptRecordCostsTheSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "note")
	_, held := c.voters["a/0"].known()
	path := c.awaitDatabase("a/0")
	c.kill("a/0")
	c.check(os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte("written"), []byte("wrotten")), 0o600))
	c.start("a/0")
	c.read("a/0", "note")
	c.until("the node serves in a new seat", func() bool {
		a := c.status("a/0")
		return a.Phase == Serving && a.Seat != held.seat
	})
}

func TestARottenKeyCostsTheSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// In the database, a tag and the revisions follow a record's key. Nothing follows that of a deletion.
	for name, rot := range map[string]struct{ key, then string }{
		"of a record":   {"shelf/note/kept", `\x10`},
		"of a deletion": {"shelf/note/gone", `[^\x10]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a/0", "b/0", "c/0")
			c.write("a/0", "kept")
			c.write("a/0", "gone")
			c.check(c.collection("a/0").Delete(c.ctx, "gone"))
			_, held := c.voters["a/0"].known()
			path := c.awaitDatabase("a/0")
			c.kill("a/0")
			database := must(os.ReadFile(path))
			for _, at := range regexp.MustCompile(rot.key+rot.then).FindAllIndex(database, -1) {
				database[at[0]] ^= 1
			}
			c.check(os.WriteFile(path, database, 0o600))
			c.start("a/0")
			c.until("the node serves", func() bool { return c.status("a/0").Phase == Serving })
			if c.status("a/0").Seat == held.seat {
				t.Fatal("it serves from the rotten database")
			}
			c.read("a/0", "kept")
		})
	}
}

func TestABackupOutlivesTheQuorum(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "b/0", "c/0"}
	c := startCluster(t, nodes...)
	c.write("a/0", "saved")
	var backup bytes.Buffer
	c.check(c.voters["b/0"].Backup(c.ctx, &backup))
	c.write("a/0", "forgotten")
	c.kill(nodes...)
	c.check(errors.Join(os.RemoveAll(c.data("a/0")), os.RemoveAll(c.data("b/0"))))

	if Restore(c.data("c/0"), "", "c/0", bytes.NewReader(backup.Bytes()[:backup.Len()-9])) == nil {
		t.Fatal("a backup that was cut short was restored")
	}
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
	c.start(nodes...)
	c.settle("a/0", 3)
	c.kill("a/0")
	c.read("c/0", "saved")
	if _, err := c.collection("c/0").Get(c.ctx, "forgotten"); !errors.Is(err, core.ErrNotFound) {
		t.Fatalf("the voter of the old ledger still has its records: %v", err)
	}
}

// A release that left the quota to etcd may have made the backup while it was full.
func TestTheAlarmOfAFullDatabaseIsCleared(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	client, err := c.voters["a/0"].current(c.ctx)
	c.check(err)
	defer client.Close()
	raise := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: 7, Alarm: pb.AlarmType_NOSPACE}
	raised, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(c.ctx, raise)
	if c.check(err); len(raised.Alarms) != 1 {
		t.Fatalf("the alarms are %v", raised.Alarms)
	}
	c.write("a/0", "after the alarm")
}

// awaitDatabase waits until what the node has written is in its database, and not
// only in its log. It returns the file.
func (c *cluster) awaitDatabase(node piece.Node) string {
	path := filepath.Join(c.data(node), etcdDir, "member", "snap", "db")
	for _, key := range []string{"begins a commit", "shows that it ended"} {
		key += " " + rand.Text() // an earlier call's key is in every member's database already
		c.write(node, key)
		c.until("a write is in the database", func() bool { return bytes.Contains(must(os.ReadFile(path)), []byte(key)) })
	}
	return path
}

func TestTheLastCopyCanGoOnAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("b/0", "note")
	c.awaitDatabase("a/0")
	c.kill("a/0", "b/0", "c/0")
	c.check(Restore(c.data("a/0"), "", "a/0", nil))
	c.start("a/0")
	c.read("a/0", "note")
}

func TestAFollowedShelfComesBackWithTheSitesMember(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "a/2", "b/0", "c/0")
	var notes atomic.Int64
	go c.collection("a/2").Follow(c.ctx, func(all map[string]string) { notes.Store(int64(len(all))) })
	c.write("b/0", "before")
	c.until("the follower has one note", func() bool { return notes.Load() == 1 })
	c.kill("a/0")
	c.write("b/0", "after")
	c.until("the follower has both", func() bool { return notes.Load() == 2 })
}

func TestThreeSitesOutliveTwoDisks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0", "b/1", "c/0")
	c.write("c/0", "before")
	c.kill("a/0", "b/0")
	c.check(errors.Join(os.RemoveAll(c.data("a/0")), os.RemoveAll(c.data("b/0"))))
	c.start("a/0", "b/0")
	c.settle("c/0", 5)
	c.kill("a/0", "a/1")
	c.read("b/0", "before")
}

func TestAMemberThatRestartsAloneServesOnlyLocalReads(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "before")
	_, held := c.voters["a/0"].known()
	c.awaitDatabase("a/0")
	c.until("the member has a mark", func() bool { return held.mark() > 0 })
	c.kill("a/0", "b/0", "c/0")
	c.start("a/0")
	_, err := core.NewCollection[string](&c.voters["a/0"].Ledger().Local().Core, "note").Get(c.ctx, "before")
	c.check(err)
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if _, err := c.collection("a/0").Get(brief, "before"); !errors.Is(err, core.ErrUnavailable) {
		t.Fatalf("a read that must be current gave %v", err)
	}
	c.start("b/0")
	c.write("a/0", "after")
}

// restoreAhead restores a node's own copy as a machine would whose clock is a day ahead.
func (c *cluster) restoreAhead(node piece.Node) {
	c.check(Restore(c.data(node), "", node, nil))
	seat, memberList, err := readSeat(c.data(node), node)
	memberList.Era += 24 * 60
	c.check(errors.Join(err, writeSeat(c.data(node), seat, memberList)))
}

func TestTheLatestRestoreCountsWhateverTheClocksSay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0", "b/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0")
	c.restoreAhead("a/0")
	c.start("a/0")
	c.write("a/0", "only in the first")

	// Node b/0 has been down all along, so its restore cannot know of the first.
	memo := filepath.Dir(c.data("b/0"))
	c.check(os.MkdirAll(memo, 0o700))
	c.check(Restore(c.data("b/0"), memo, "b/0", bytes.NewReader(backup.Bytes())))
	c.start("b/0")
	if err := c.voters["b/0"].Watch(c.ctx); err == nil {
		t.Fatal("the restored node did not stop for the operator")
	}

	c.kill("a/0", "b/0")
	c.check(os.RemoveAll(c.data("b/0")))
	c.check(Restore(c.data("b/0"), memo, "b/0", &backup))
	c.start("b/0", "a/0")
	c.until("the first restore has given way", func() bool {
		memberList, _ := c.voters["a/0"].known()
		return memberList.RestoredAt == "b/0"
	})
	if _, err := c.collection("b/0").Get(c.ctx, "only in the first"); !errors.Is(err, core.ErrNotFound) {
		t.Fatalf("the second restore was thrown away: %v", err)
	}
}

func TestOfTwoRestoresInOneMinuteNeitherIsThrownAway(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0", "b/0")
	c.start("a/0")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0")
	nodes, seats := []piece.Node{"a/0", "b/0"}, map[piece.Node]MemberID{}
	for _, node := range nodes {
		c.check(os.MkdirAll(filepath.Dir(c.data(node)), 0o700))
		c.check(Restore(c.data(node), "", node, bytes.NewReader(backup.Bytes())))
		seat, memberList, err := readSeat(c.data(node), node)
		seats[node], memberList.Era = seat, 1000
		c.check(errors.Join(err, writeSeat(c.data(node), seat, memberList)))
	}
	c.start(nodes...)
	c.until("a node stops for the operator", func() bool {
		for node, seat := range seats {
			if now, _, _ := readSeat(c.data(node), node); now != seat {
				t.Fatalf("the restore at %s was thrown away", node)
			}
		}
		return len(c.voters["a/0"].failed)+len(c.voters["b/0"].failed) > 0
	})
}
