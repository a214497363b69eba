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

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// A running member's root page gets itself as its second child, and a backup then has the member scrub.
func TestAMemberWhosePagesLeadInACircleIsStoppedAndGivesUpItsSeat(t *testing.T) {
	tier.Slow(t)
	c := startCluster(t, "a/0")
	for i := range 20 {
		c.check(c.collection("a/0").Put(c.ctx, fmt.Sprint(i), strings.Repeat("x", os.Getpagesize()/4)))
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
			break
		}
		if fmt.Sscan(string(text), &size, &resident); resident*os.Getpagesize() > 1<<30 {
			c.check(syscall.Kill(member, syscall.SIGKILL))
			t.Fatal("the member of a tiny ledger took over 1 GiB of memory, and was still growing")
		}
	}
	c.until("the member asks to be replaced", func() bool { return c.status("a/0").Phase == Unfit })
}

func TestASoundMemberThatOutgrowsItsLimitStartsAgainAndKeepsItsSeat(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	c.write("a/0", "saved")
	seat := c.status("a/0").Seat
	c.kill("a/0")
	c.memoryHalvings = 12
	c.start("a/0")
	var steady time.Time
	c.until("the member has served for two seconds", func() bool {
		switch c.status("a/0").Phase {
		case Unfit:
			t.Fatal("a sound member asks to be replaced")
		case Serving:
			return time.Since(steady) > 2*time.Second
		}
		steady = time.Now()
		return false
	})
	c.read("a/0", "saved")
	_, tenure := c.voters["a/0"].known()
	if c.kill("a/0"); tenure.seat != seat || tenure.memory.doublings+c.memoryHalvings < maxCrashes {
		t.Errorf("it has seat %v for %v, after %d stops", tenure.seat, seat, tenure.memory.doublings+c.memoryHalvings)
	}
}

// All members have the same load, so they outgrow their limits together, and must not take each other's restarts for damage.
func TestSoundMembersThatOutgrowTheirLimitsTogetherComeToRest(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	nodes := []piece.Node{"a/0", "b/0", "c/0"}
	c := startCluster(t, nodes...)
	c.write("a/0", "saved")
	seats := map[piece.Node]MemberID{}
	for _, node := range nodes {
		seats[node] = c.status(node).Seat
	}
	c.kill(nodes...)
	c.memoryHalvings = 10
	c.start(nodes...)
	steady := time.Now()
	c.until("all have served for two seconds", func() bool {
		for _, node := range nodes {
			if status := c.status(node); status.Phase == Unfit || status.Seat != seats[node] {
				t.Fatalf("the sound member of %s is being replaced: %+v", node, status)
			} else if status.Phase != Serving {
				steady = time.Now()
			}
		}
		return time.Since(steady) > 2*time.Second
	})
	for _, node := range nodes {
		c.read(node, "saved")
	}
	for _, node := range nodes {
		_, tenure := c.voters[node].known()
		if c.kill(node); tenure.memory.doublings+c.memoryHalvings < maxCrashes {
			t.Errorf("%s was stopped only %d times", node, tenure.memory.doublings+c.memoryHalvings)
		}
	}
}
