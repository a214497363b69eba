package kernel

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"braid/internal/kernel/proctree"
	"braid/internal/lab/tier"
)

// threadStates has a letter for each thread of a process's last descendant, once that is perl.
// Before the command has started, the task's own process may have just as many threads asleep.
func threadStates(pid int) (letters string) {
	if children := proctree.Children(pid); len(children) > 0 {
		return threadStates(children[len(children)-1])
	}
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)); string(name) != "perl\n" {
		return ""
	}
	for _, path := range matches(fmt.Sprintf("/proc/%d/task/*/stat", pid)) {
		stat, _ := os.ReadFile(path)
		if _, rest, alive := strings.Cut(string(stat), ") "); alive {
			letters += rest[:1]
		}
	}
	return letters
}

// A stop signal halts only one thread of a traced process while its tracer is stopped too.
func TestOnePauseStopsEveryThreadOfACommandAndAllGoOnAfterIt(t *testing.T) {
	const threads = 8
	r := newRig(t, Config{Programs: true})
	command := fmt.Sprintf("perl -Mthreads -e 'threads->create(sub { sleep 3600 }) for 2..%d; sleep 3600'", threads)
	mapper := r.startPausable(r.withMapper(command, time.Hour))
	for range 5 {
		eventually(t, "all its threads sleep", func() bool { return threadStates(mapper.pid) == strings.Repeat("S", threads) })
		proctree.Stop(mapper.pid)
		eventually(t, "all are stopped", func() bool { return strings.ToUpper(threadStates(mapper.pid)) == strings.Repeat("T", threads) })
		proctree.Continue(mapper.pid)
	}
	mapper.cancel()
	<-mapper.ended
}

func TestPausesAtAnyMomentNeitherHangACommandNorHideItsFailure(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{Programs: true})
	mapper := r.startPausable(r.withMapper("for i in $(seq 500); do /bin/echo a | cat > f; done; awk 'BEGIN { exit 3 }' > f; cat f", time.Minute))
	for paused := true; len(mapper.ended) == 0; paused = !paused {
		mapper.Set(paused)
		time.Sleep(3 * time.Millisecond)
	}
	if err := <-mapper.ended; err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("the task ended with %v", err)
	}
}
