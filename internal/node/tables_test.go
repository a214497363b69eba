package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

// A model is the table m, whose column gen says which statement made it. Its other columns
// come from t at sites a and b. A statement that also reads far cannot end without site c.
type model struct {
	*labtest.Cluster
	t *testing.T
}

func rowsOf(gen any) string {
	return fmt.Sprintf("SELECT k, sum(v)::BIGINT AS total, (%v)::INTEGER AS gen FROM t GROUP BY k", gen)
}

func replace(gen any) string { return "CREATE OR REPLACE TABLE m AS " + rowsOf(gen) }

// Far has one row, in which zero is 0.
const (
	withFar   = " + (SELECT max(zero) FROM far)"
	increment = "(SELECT max(gen) FROM m) + 1"
)

func (m model) finish(job *api.Job) *api.Job {
	m.t.Helper()
	if job = m.Wait(job); job.State != api.State_FINISHED {
		m.t.Fatalf("%s\nis %s: %s", job.Sql, job.State.Word(), job.Reason)
	}
	return job
}

// gave demands that a job's output, or a table, has all the rows of one generation and no others.
func (m model) gave(at piece.Site, ref string, gen int) {
	m.t.Helper()
	dir := filepath.Join(m.t.TempDir(), "rows")
	_, err := m.At(at).Get(m.Context(), ref, dir)
	m.Must(err)
	m.Must(oracle.Check(m.Data, rowsOf(gen), dir, oracle.AnyOrder))
}

func (m model) is(at piece.Site, gen int) {
	m.t.Helper()
	m.gave(at, m.finish(m.Submit(at, "FROM m")).Id, gen)
}

func (m model) awaitFilesGone(job *api.Job) {
	m.t.Helper()
	labtest.Eventually(m.t, func() error { return m.filesOf(job) })
}

// filesOf names one of a job's files, as an error.
func (m model) filesOf(job *api.Job) error {
	for _, n := range m.Nodes("") {
		if paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "kept", job.Attempt, "*")); len(paths) > 0 {
			return errors.New(paths[0])
		}
	}
	return nil
}

func TestCreatedTablesUnderFaults(t *testing.T) {
	t.Parallel()
	c := labtest.StartShaped(t, labtest.Sites(3, 1), 200, 10)
	c.MayCrash = true
	for i, site := range []piece.Site{"a", "b"} {
		c.Load(site, "t", fmt.Sprintf("SELECT range + %d AS k, range * 7 AS v FROM range(3000)", i*1000))
	}
	c.Load("c", "far", "SELECT 0 AS zero")
	c.Do("a", "policy", "--replaced", "1s")
	for _, story := range []struct {
		name string
		play func(model)
	}{
		{"a node is killed at each step of a replacement", killedReplacements},
		{"a site is cut off in the midst of replacements that race", racingReplacements},
		{"a table is dropped while it is read", droppedWhileRead},
	} {
		t.Run(story.name, func(t *testing.T) { story.play(model{c.For(t), t}) })
	}
}

// Each statement would count twice, or be refused, if it were carried out again.
func killedReplacements(m model) {
	m.finish(m.Submit("a", replace(0)))
	killAt := func(point crash.Point, sql string) {
		trap, err := point.Arm(m.CrashDir(), syscall.SIGKILL)
		m.Must(err)
		job, err := m.At("a").Submit(m.Context(), &api.SubmitRequest{Sql: sql})
		m.Must(err)
		m.finish(job)
		labtest.Eventually(m.t, func() error {
			if trap.Armed() {
				return fmt.Errorf("no node has reached %s", point)
			}
			return nil
		})
		trap.Disarm()
	}
	for i, point := range []crash.Point{crash.BeforePublish, crash.Published} {
		killAt(point, replace(increment))
		m.gave("b", "m", i+1)
	}
	killAt(crash.JobSubmitted, "ALTER TABLE m RENAME TO moved")
	m.gave("c", "moved", 2)
	m.finish(m.Submit("c", "ALTER TABLE moved RENAME TO m"))
}

func racingReplacements(m model) {
	m.Must(m.AwaitReady(m.Context()))
	m.finish(m.Submit("a", replace(10)))
	heal := m.Fault("cut: c")
	overtaken := m.Submit("a", replace("11"+withFar))
	awaitHoldUp(m.t, m.Cluster, "a", overtaken, "site c")
	m.is("b", 10)
	wantFailure(m.t, m.Wait(m.Submit("b", replace("error('a bad row')"))), "a bad row")
	m.is("a", 10)
	m.finish(m.Submit("b", replace(12)))
	rivals := []*api.Job{m.Submit("a", replace(increment+withFar)), m.Submit("b", replace(increment+withFar))}

	// Site c still takes generation 10 for the table. It must not answer with that, now or when it is back.
	stale := &api.SubmitRequest{RequestId: rand.Text(), Sql: "FROM m"}
	ctx, cancel := context.WithTimeout(m.Context(), 2*time.Second)
	defer cancel()
	if _, err := m.At("c").Submit(ctx, stale); !errors.Is(err, context.DeadlineExceeded) && !client.IsUnavailable(err) {
		m.t.Fatalf("a site that is cut off took a query: %v", err)
	}
	heal()
	wantFailure(m.t, m.Wait(overtaken), "another statement has created or replaced table m")
	if _, err := m.At("a").Retry(m.Context(), overtaken.Id); err == nil || !strings.Contains(err.Error(), "cannot be retried") {
		m.t.Errorf("a retry of the statement that was overtaken gave %v", err)
	}
	if m.Wait(rivals[0]).State == api.State_FINISHED {
		rivals[0], rivals[1] = rivals[1], rivals[0]
	}
	wantFailure(m.t, m.Wait(rivals[0]), "another statement has created or replaced table m")
	m.finish(rivals[1])
	m.is("c", 13)
	m.awaitFilesGone(overtaken)
	m.awaitFilesGone(rivals[0])
}

func droppedWhileRead(m model) {
	made := m.finish(m.Submit("a", replace(20)))
	unread := m.finish(m.Submit("a", "CREATE TABLE unread AS "+rowsOf(21)))
	if _, err := m.Braid(m.Context(), "a", "drop", made.Id); err == nil || m.filesOf(made) == nil {
		m.t.Fatal("a table's rows were dropped as an output")
	}
	back := m.Fault("pause: c")
	reader := m.Submit("a", "SELECT * REPLACE (gen"+withFar+" AS gen) FROM m")
	late := m.Submit("b", replace("22"+withFar))
	m.finish(m.Submit("b", "DROP TABLE m"))
	m.finish(m.Submit("b", "DROP TABLE unread"))
	if _, err := m.Braid(m.Context(), "a", "sql", "FROM m"); err == nil {
		m.t.Error("a dropped table was read")
	}
	// The keeper has now had every chance to delete m's rows too, since it was dropped first.
	labtest.Eventually(m.t, func() error {
		if m.Wait(unread).Reason == "" {
			return errors.New("the output of the table that nobody reads is still kept")
		}
		return nil
	})
	back()
	m.gave("b", m.finish(reader).Id, 20)
	wantFailure(m.t, m.Wait(late), "table m was dropped")
	m.awaitFilesGone(made)
	m.awaitFilesGone(unread)
	if log, _ := os.ReadFile(m.Nodes("b")[0].Log()); !strings.Contains(string(log), `"drop table" audit=true user=admin`) {
		m.t.Error("the audit log does not say who dropped the table")
	}
}
