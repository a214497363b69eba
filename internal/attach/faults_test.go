package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/api"
	"braid/internal/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

const (
	slow, quick, text = "scans/day=2027-01-04/slow.parquet", "scans/day=2027-01-05/quick.parquet", "scans/day=2027-01-05/text.csv"
	changed           = "s3://logs/" + slow + " has changed or vanished"
)

func startAttached(t *testing.T) *world {
	w := start(t)
	w.put(slow, rows(1))
	w.put(quick, rows(2))
	w.put(text, rows(3))
	w.Do("a", "attach", "scans", "s3://logs/scans")
	return w
}

// during does harm once a job has pinned its input, and a node has asked for one file to map it.
func (w *world) during(harm func()) *api.Job {
	w.t.Helper()
	w.expect("scans")
	w.Do("a", "attach", "scans", "s3://logs/scans") // so that the listing has nothing to read
	reached, release := w.s3.Stall(w.t, slow)
	defer release()
	job := w.Submit("c", byDay)
	select {
	case <-reached:
	case <-time.After(labtest.Patience):
		w.t.Fatal("no node asked for the file")
	}
	harm()
	return job
}

func (w *world) leadOfA() (lead *cluster.Node) {
	labtest.Eventually(w.t, func() error {
		for line := range strings.Lines(w.Do("a", "nodes")) {
			if name := strings.Fields(line)[0]; strings.HasPrefix(name, "a/") && strings.Contains(line, "lead") {
				lead = w.Nodes(name)[0]
				return nil
			}
		}
		return fmt.Errorf("site a has no lead")
	})
	return lead
}

func TestAFileThatChangesUnderAJobNeverMixesItsAnswer(t *testing.T) {
	t.Parallel()
	w := startAttached(t)
	job := w.during(func() { w.put(slow, rows(4)) })
	w.fails(job, changed)
	w.Do("c", "retry", job.Id)
	w.expect("scans")
	w.Check(job)

	// The job has the text as it was, even once another has listed the new.
	w.Check(w.during(func() {
		w.put(text, rows(5))
		w.put("scans/day=2027-01-05/more.parquet", rows(6))
		w.Do("a", "attach", "scans", "s3://logs/scans")
	}))
	w.Check(w.during(func() { w.Do("a", "detach", "scans") }))
	w.fails(w.during(func() { w.remove(slow) }), changed)

	w.s3.Intercept(flip)
	w.fails(w.Submit("c", byDay), "s3://logs/scans/.*parquet has changed")
}

func TestNodesDieWhileFilesAreRead(t *testing.T) {
	t.Parallel()
	w := startAttached(t)
	w.MayCrash = true
	// Whichever node has asked for the file is among them, and so is the lead.
	restartSite := func() { w.Fault("kill: a")() }
	w.Check(w.during(restartSite))
	w.fails(w.during(func() {
		restart := w.Fault("kill: a")
		w.put(slow, rows(4))
		restart()
	}), changed)

	lead := w.leadOfA()
	w.Check(w.during(func() { w.Must(lead.Kill()) }))
	w.Must(lead.Restart())

	// A listing dies with splits stored and nothing recorded.
	w.put(text, rows(5))
	trap, err := crash.LotRead.Arm(w.CrashDir(), syscall.SIGKILL)
	w.Must(err)
	w.check("scans", byDay)
	if trap.Disarm() == 0 {
		t.Error("no node died while it read new files")
	}

	// With the site dark a job waits. Converted text that its disks have lost is made again.
	restart := w.Fault("kill: a")
	for _, n := range w.Nodes("a") {
		w.Must(os.RemoveAll(filepath.Join(n.Data, "store")))
	}
	job := w.Submit("c", byDay)
	w.waits(job, "site a cannot be asked to list table scans")
	restart()
	w.Check(job)
}
