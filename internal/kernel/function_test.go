package kernel

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/codec"
)

// spoiled is state that one call leaves behind in its child.
var spoiled bool

var act = Define("act", func(_ *Database, order string) (string, error) {
	switch verb, path, _ := strings.Cut(order, " "); verb {
	case "sleep":
		time.Sleep(time.Second)
	case "be-killed":
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
		time.Sleep(time.Hour)
	case "abort":
		syscall.Kill(os.Getpid(), syscall.SIGABRT)
		time.Sleep(time.Hour)
	case "spoil":
		spoiled = true
	case "mind-spoiling":
		if spoiled {
			panic("spoiled")
		}
	case "say-much":
		return strings.Repeat("x", maxResultBytes), nil
	case "refuse":
		return "", errorf(Query, "no")
	case "crash-then-stay": // its second try makes the second folder
		if os.Mkdir(path, 0o700) == nil {
			panic("the first try")
		}
		os.Mkdir(filepath.Join(path, "again"), 0o700)
		time.Sleep(time.Hour)
	}
	return order, nil
})

func TestOnlyACallsOwnFaultIsABreakdown(t *testing.T) {
	t.Parallel()
	p := NewPool(Config{Dir: t.TempDir()})
	defer p.Close()
	for _, c := range []struct {
		order     string
		class     Class
		breakdown string
	}{
		{order: "be-killed", class: Crash},
		{order: "refuse", class: Query},
		{order: "spoil"},
		{order: "mind-spoiling"},
		{order: "abort", breakdown: "crashed (SIGABRT"},
		{order: "say-much", breakdown: "ran out of memory"},
	} {
		got, err := act.Call(t.Context(), p, c.order)
		b, broke := errors.AsType[*Breakdown](err)
		if broke != (c.breakdown != "") || broke && !strings.HasPrefix(b.How, c.breakdown) || ClassOf(err) != c.class || !broke && c.class == Other && got != c.order {
			t.Errorf("%s: got %.20q and %v, want class %v and breakdown %q", c.order, got, err, c.class, c.breakdown)
		}
	}
}

// On a busy machine, a child can be reaped before its parent has read that the call began.
func TestTheRepliesOfAChildThatCrashedCanStillBeRead(t *testing.T) {
	t.Parallel()
	p := NewPool(Config{Dir: t.TempDir()})
	defer p.Close()
	argument, _ := codec.Canonical.Marshal("abort") // a string always encodes
	var began reply
	err := p.caller.runs.lend(func(c *child) error {
		if err := c.requests.Encode(request{Call: &call{act.name, argument, time.Minute, true}, EndSession: true}); err != nil {
			return err
		}
		<-c.reaped
		return c.replies.Decode(&began)
	})
	if err != nil || !began.More {
		t.Errorf("got %+v and %v, want the reply that the call has begun", began, err)
	}
}

// A child that sleeps stands for one on a machine that is busy or paused.
func TestTimeWithoutTheCPUIsNotCounted(t *testing.T) {
	t.Parallel()
	p := NewPool(Config{Dir: t.TempDir(), CallCPU: 300 * time.Millisecond})
	defer p.Close()
	if _, err := act.Call(t.Context(), p, "sleep"); err != nil {
		t.Error(err)
	}
}

func TestCostlyCallsDoNotHoldUpCheapOnes(t *testing.T) {
	t.Parallel()
	p, dir := NewPool(Config{Dir: t.TempDir()}), t.TempDir()
	defer p.Close()
	ctx, cancel := context.WithCancel(t.Context())
	const costly = 2 * maxSessions
	ended := make(chan error)
	for i := range costly {
		go func() {
			_, err := act.Call(ctx, p, "crash-then-stay "+filepath.Join(dir, string(rune('a'+i))))
			ended <- err
		}()
	}
	count := func(pattern string) int { found, _ := filepath.Glob(filepath.Join(dir, pattern)); return len(found) }
	for count("*") < costly || count("*/again") == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	if _, err := act.Call(t.Context(), p, "nothing"); err != nil || count("*/again") != 1 {
		t.Errorf("got %v beside %d second tries, want an answer beside one", err, count("*/again"))
	}
	cancel()
	for range costly {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled call gave %v", err)
		}
	}
}
