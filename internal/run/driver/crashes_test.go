package driver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/decide/job"
)

// The tests of package node have the runtime write real reports. These are the ones
// that a test cannot bring about at will.
func TestOnlyACrashInAJobsOwnWorkIsBlamedOnIt(t *testing.T) {
	const (
		driving = "goroutine 7 [running labels:{\"driving\": \"job-1a-1-x@4\"}]:\n"
		inPin   = "braid/internal/run/driver.(*attempt).pinned(...)\n\tpin.go:20\n\n"
		inMesh  = "braid/internal/mesh.(*conn).read(...)\n\tconn.go:20\ncreated by braid/internal/run/driver.(*attempt).prepare\n\n"
	)
	if attempt, epoch, how := blame("panic: oops\n\n" + driving + inPin); attempt != "job-1a-1-x" || epoch != 4 || how != "panic: oops" {
		t.Errorf("blamed %q in epoch %d for %q", attempt, epoch, how)
	}
	for what, report := range map[string]string{
		"a kill":                     "",
		"a signal":                   "SIGQUIT: quit\nPC=0x1 m=0 sigcode=0\n\n" + driving + inPin,
		"another goroutine's crash":  "panic: oops\n\ngoroutine 3 [running]:\n" + inPin + driving + inPin,
		"a label that was inherited": "panic: oops\n\n" + driving + inMesh + "goroutine 3 [select]:\n" + inPin,
	} {
		if attempt, _, _ := blame(report); attempt != "" {
			t.Errorf("%s was blamed on %s", what, attempt)
		}
	}
}

func TestOnlyOneLongCallThatUsesTheProcessorIsTakenForALoop(t *testing.T) {
	for name, c := range map[string]struct {
		call        time.Duration
		busy, loops bool
	}{
		"a loop":                          {10 * time.Minute, true, true},
		"long calls without a gap":        {loopLimit / 2, true, false},
		"a call in a node that is paused": {10 * time.Minute, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			a, began := &attempt{term: &term{ctx: ctx}, ctx: ctx, driver: new(job.Driver)}, time.Now()
			go func() {
				for ctx.Err() == nil {
					a.use(func(*job.Driver) { ctxtime.Sleep(ctx, c.call) })
				}
			}()
			found := a.term.awaitLoop(ctx, func(thread) time.Duration {
				if !c.busy {
					return 0
				}
				return time.Since(began)
			})
			if (found == a) != c.loops {
				t.Errorf("%s: it is %v that the job is blamed", name, found == a)
			}
		})
	}
}
