package lab_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"braid/api"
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

// Every run of this map gives a row another key. So pieces of two runs together have some rows twice and lack others.
func TestFoundPiecesOfAnotherRunDoNotCount(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(2, 1), 3, 10)
	for i, site := range c.Sites {
		c.Load(site.Name, "t", fmt.Sprintf("SELECT hash(range, %d) AS v FROM range(400000)", i))
	}
	job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{
		Name: "shuffled", Sql: "SELECT hash(random()) % 4000000 AS k, count(*) AS n, bit_xor(v) AS v FROM t GROUP BY 1",
	})
	c.Must(err)
	a, b, began := c.Nodes("a")[0], c.Nodes("b")[0], carried(c)
	labtest.Eventually(t, func() error {
		if sent := carried(c) - began; sent < 2e6 {
			return fmt.Errorf("only %.0f bytes have crossed", sent)
		}
		return nil
	})
	c.Must(errors.Join(a.Kill(), b.Kill()))
	// So b must map again, while a has pieces and parts of b's first run, and the layout that names it.
	c.Must(os.RemoveAll(filepath.Join(b.Data, "store", "notes")))
	c.Must(errors.Join(a.Restart(), b.Restart()))
	if job = c.Wait(job); job.State != api.State_FINISHED || a.Recoveries() == 0 {
		t.Fatalf("the job is %s, and a found its work %d times: %s", job.State.Word(), a.Recoveries(), job.Reason)
	}
	totals := func(sql string) string { return c.Do("a", "get", c.Wait(c.Submit("a", sql)).Id, "-") }
	got := totals("SELECT sum(n)::BIGINT AS n, bit_xor(v) AS v, count(*) = count(DISTINCT k) AS once FROM shuffled")
	if want := totals("SELECT count(*) AS n, bit_xor(v) AS v, true AS once FROM t"); got != want {
		t.Errorf("the output adds up to\n%swhere the table does to\n%s", got, want)
	}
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
	}
	c.Do("a", "restore", backup, "--config", all[0].Config())
	c.Must(cluster.Each(all, (*cluster.Node).Restart))

	c.Data = c.Data[:backedUp]
	c.Load("b", "t/day="+today, rows(1000, 4))
	c.Check(job)
}
