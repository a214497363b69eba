package attach_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/s3test"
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
	w.Do("a", "attach", "scans", "s3://logs/scans") // that day is meant to be gone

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

// converted lists the copies at site a of the splits that were made from text, by owner and hash.
func (w *world) converted() map[string][]string {
	copies := map[string][]string{}
	for _, n := range w.Nodes("a") {
		paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", "load-*", "*"))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte("PAR1")) {
				key := filepath.Join(filepath.Base(filepath.Dir(path)), filepath.Base(path))
				copies[key] = append(copies[key], path)
			}
		}
	}
	return copies
}

func TestConvertedTextOutlivesItsCopies(t *testing.T) {
	t.Parallel()
	w := startAttached(t)
	spare := func(left int) {
		restart := w.Fault("kill: a")
		for _, paths := range w.converted() {
			for _, path := range paths[min(left, len(paths)):] {
				w.Must(os.Remove(path))
			}
		}
		restart()
	}
	// Each listing that changes a partition gives its splits a new owner, which repair leaves alone for some
	// seconds. So a table that is listed often must not wait for repair to get its copies back.
	before := w.converted()
	w.put(quick, rows(4))
	spare(1)
	w.Do("a", "attach", "scans", "s3://logs/scans")
	carried := w.converted()
	maps.DeleteFunc(carried, func(key string, _ []string) bool { return before[key] != nil })
	for key, paths := range carried {
		if len(paths) < 2 {
			t.Errorf("a listing has recorded %s with only the copies %v", key, paths)
		}
	}
	if len(carried) != 1 {
		t.Errorf("the listing carried over %v, want one split", carried)
	}

	// The job has pinned the splits that are lost, so it must list again.
	job := w.during(func() { spare(0) })
	w.Check(job)
	if warnings := fmt.Sprint(w.Wait(job).Warnings); !strings.Contains(warnings, "started again") {
		t.Errorf("the job does not say that it read a later listing: %s", warnings)
	}
}

// A proxy that buffers gives a cut answer the length that came, so that only the listing shows it to be short.
func TestAFileThatComesShorterThanItWasListedIsFetchedAgain(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("scans/first.csv", "kg\n0\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.write("scans/second.csv", "kg\n1\n2\n")
	var cut atomic.Bool
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		if s3test.KeyOf(r) != "scans/second.csv" || cut.Swap(true) {
			pass.ServeHTTP(to, r)
			return
		}
		whole := httptest.NewRecorder()
		pass.ServeHTTP(whole, r)
		for _, name := range []string{"ETag", "Last-Modified"} {
			to.Header().Set(name, whole.Header().Get(name))
		}
		fmt.Fprint(to, "kg\n1\n")
	})
	if w.counts(countScans, 3); !cut.Load() {
		t.Error("no answer was cut")
	}
}
