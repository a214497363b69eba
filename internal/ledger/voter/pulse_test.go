package voter

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"

	"braid/internal/lab/tier"
)

func TestAMemberWhoseProcessIsPausedIsSilentAndThenStartedAgain(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, "a/0")
	c.write("a/0", "before")
	c.check(syscall.Kill(c.voters["a/0"].runningChild().pid, syscall.SIGSTOP))
	c.until("its node stops vouching for it", func() bool { return c.status("a/0").Phase == Silent })
	c.settle("a/0", 1)
	c.read("a/0", "before")
}

func TestAMemberHasNoneOfItsNodesEnvironment(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	environment := must(os.ReadFile(fmt.Sprintf("/proc/%d/environ", c.voters["a/0"].runningChild().pid)))
	if n := bytes.Count(environment, []byte{0}); n != 1 || !bytes.HasPrefix(environment, []byte(childEnv+"=")) {
		t.Errorf("it has %d variables, and should have only its orders", n)
	}
}
