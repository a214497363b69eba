package lab_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

func TestFinishedWorkSurvivesARestart(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 2), 3, 10)
	for i, site := range c.Sites {
		c.Load(site.Name, "t", fmt.Sprintf("SELECT range AS k, hash(range, %d) AS v, hash(%[1]d, range, 0) AS w FROM range(300000)", i))
	}
	const rollup = "SELECT k, bit_xor(v) AS v, bit_xor(w) AS w FROM t GROUP BY k"
	calm := jobBytes(t, c, "a", rollup)
	// sendUntil waits until the links have carried so much of a job that began at that count.
	sendUntil := func(began, share float64) {
		labtest.Eventually(t, func() error {
			if sent := carried(c) - began; sent < share*calm {
				return fmt.Errorf("%.0f bytes of %.0f have crossed", sent, calm)
			}
			return nil
		})
	}
	all := c.Nodes("")

	// Redoing the job would send all of its bytes again. What is left, and what was on its way, are under half.
	began, job := carried(c), c.Submit("a", rollup)
	sendUntil(began, 0.7)
	c.Must(cluster.Each(all, (*cluster.Node).Kill))
	killedAt := carried(c)
	c.Must(cluster.Each(all, (*cluster.Node).Restart))
	c.Wait(job)
	after := (carried(c) - killedAt) / calm
	if t.Logf("%.2f of the job's bytes crossed after the restart", after); after > 0.75 {
		t.Errorf("that is most of the job")
	}
	c.Check(job)

	// One node comes back with labels that are out of date, and the others from a power cut.
	began, job = carried(c), c.Submit("a", rollup)
	sendUntil(began, 0.2)
	c.Must(all[1].Snapshot())
	sendUntil(began, 0.6)
	c.Must(cluster.Each(all, (*cluster.Node).Kill))
	c.Must(all[1].Rewind())
	c.Must(all[1].Restart())
	torn := 0
	for i, n := range all[2:] {
		files, err := n.Tear(rand.New(rand.NewPCG(uint64(i), 0)))
		c.Must(err)
		torn += files
	}
	if torn == 0 {
		t.Error("no node had scratch to tear")
	}
	c.Must(cluster.Each(all, (*cluster.Node).Restart))
	c.Check(job)
}

// A ledger that is restored forgets a pin, so one attempt is pinned twice. What it did for the first input is still on the disks.
func TestWorkForAForgottenPinDoesNotCount(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(2, 1), 3, 10)
	day := func(ago int) string { return time.Now().UTC().AddDate(0, 0, -ago).Format(time.DateOnly) }
	today, yesterday := day(0), day(1)
	rows := func(count, salt int) string {
		return fmt.Sprintf("SELECT range AS k, hash(range, %d) AS v FROM range(%d)", salt, count)
	}
	c.Load("a", "t/day="+yesterday, rows(1, 0))
	c.Load("b", "t/day="+yesterday, rows(1, 1))
	c.Load("a", "t/day="+today, rows(400_000, 2))
	job := c.Submit("a", fmt.Sprintf("SELECT k, bit_xor(v) AS v FROM t WHERE day = '%s' GROUP BY k", today))
	backup, backedUp := filepath.Join(t.TempDir(), "backup"), len(c.Data)
	c.Do("a", "backup", backup) // while the job waits for b

	c.Load("b", "t/day="+today, rows(400_000, 3))
	labtest.Eventually(t, func() error {
		memos, _ := filepath.Glob(filepath.Join(c.Nodes("b")[0].Data, "store", "notes", "*", "memo"))
		if len(memos) == 0 {
			return errors.New("the job's feeds have not been saved")
		}
		return nil
	})
	all := c.Nodes("")
	c.Must(cluster.Each(all, (*cluster.Node).Kill))
	for _, n := range all {
		c.Must(os.RemoveAll(filepath.Join(n.Data, "ledger")))
		c.Must(os.RemoveAll(filepath.Join(n.Data, "site-log"))) // or site b would publish its load again
	}
	c.Do("a", "restore", backup, "--config", all[0].Config())
	c.Must(cluster.Each(all, (*cluster.Node).Restart))

	c.Data = c.Data[:backedUp]
	c.Load("b", "t/day="+today, rows(1000, 4))
	for _, site := range []piece.Site{"a", "b"} { // each has lost its log, and cannot tell what it had loaded
		c.Do(site, "forgo", "t")
	}
	c.Check(job)
}

func TestARestoreRefusesTheBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	other, c := labtest.Start(t, labtest.Sites(1, 1)), labtest.Start(t, labtest.Sites(1, 1))
	other.Load("a", "t", "SELECT 1 AS k")
	c.Load("a", "t", "SELECT 2 AS k")
	backup, node := filepath.Join(t.TempDir(), "backup"), c.Nodes("a")[0]
	other.Do("a", "backup", backup)
	c.Must(node.Kill())
	if said, err := exec.Command(labtest.Program(t), "restore", backup, "--config", node.Config()).CombinedOutput(); err == nil || !strings.Contains(string(said), "another cluster") {
		t.Fatalf("the restore gave %v: %s", err, said)
	}
	c.Must(node.Restart())
	c.Check(c.Submit("a", "SELECT k FROM t"))
}
