package node_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"braid/api"
	"braid/internal/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/piece"
)

func TestAJobReadsAnOutputsOtherCopyWhenItsSiteGoesDark(t *testing.T) {
	t.Parallel()
	traps := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{crash.DirEnv + "=" + traps}})
	c.Load("b", "t", "SELECT range AS n FROM range(100)")
	c.Do("b", "submit", "--name", "first", "--wait", "SELECT sum(n) AS total FROM t")
	output, err := c.At("a").Output(c.Context(), "first")
	c.Must(err)
	dark, driver := piece.Site(output.Parts[0].Sites[0]), piece.Site(output.Parts[0].Sites[1])

	// The driver's node stops once the job is pinned, and goes on when the site that it chose is dark.
	trap, err := crash.JobSubmitted.Arm(traps, syscall.SIGSTOP)
	c.Must(err)
	submit := c.Command(c.Context(), driver, "submit", "--name", "second", "SELECT total + 1 AS n FROM first")
	c.Must(c.Within(driver, submit.Start))
	labtest.Eventually(t, func() error {
		if trap.Armed() {
			return errors.New("the job has not been submitted")
		}
		return nil
	})
	c.Fault("pause: " + string(dark) + "/0")
	stopped := trap.Disarm()
	labtest.Eventually(t, func() error { // again and again, since it may not have stopped yet
		c.Must(syscall.Kill(stopped, syscall.SIGCONT))
		status, err := c.Braid(c.Context(), driver, "status", "second", "--patience", "2s")
		if !strings.Contains(status, "finished") {
			return fmt.Errorf("%s%w", status, err)
		}
		return nil
	})
	c.Must(submit.Wait())
	status, err := c.At(driver).Status(c.Context(), "second")
	if c.Must(err); status.Job.State != api.State_FINISHED || !strings.Contains(fmt.Sprint(status.Job.Warnings), "to read its input at other sites than "+string(dark)) {
		t.Errorf("the job is %v", status.Job)
	}
	if got := c.Do(driver, "get", "second", "-"); got != "n\n4951\n" {
		t.Errorf("its output is %q", got)
	}
}
