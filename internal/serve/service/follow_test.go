package service_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/internal/run/follow"
	"braid/internal/run/load"
)

// followOnce runs a follower until it has loaded a batch, and then has the load give an error, as a crash before its answer would.
func (c *cluster) followOnce(logs, state string, crash error) error {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	var failure error
	err := follow.Run(ctx, follow.Config{
		Spec: load.Spec{Table: "t", Paths: []string{logs}, Loader: "dock"}, State: state, Every: time.Millisecond, Warn: func(string) {},
		Load: func(_ context.Context, batch load.Spec) error {
			defer stop()
			_, failure = load.Files(c.ctx, c.admin("a"), c.pool, batch)
			return errors.Join(failure, crash)
		},
	})
	return errors.Join(err, failure)
}

func scans(from, to int) (text string) {
	for n := from; n < to; n++ {
		text += fmt.Sprintf("%d,scan-%d\n", n, n)
	}
	return text
}

func TestAFollowerCountsEachRowOnceThoughItCrashesOrLosesItsState(t *testing.T) {
	c := start(t, "a/0")
	logs, state, header := t.TempDir(), t.TempDir(), "n,tag\n"
	expect := func(rows int64, crash error) {
		t.Helper()
		if must(0, c.followOnce(logs, state, crash)); c.rows("t") != rows || c.owing() != 0 {
			t.Fatalf("the table has %d rows, want %d; %d loads are owed", c.rows("t"), rows, c.owing())
		}
	}
	write(logs, "day=1/old.csv", header+scans(0, 100))
	must(c.load("a", "t", logs))
	write(logs, "day=1/app.csv", header+scans(100, 102))
	expect(102, nil)

	write(logs, "day=1/app.csv", header+scans(100, 300))
	expect(300, errors.New("killed"))
	expect(300, nil)

	const heartbeat = "0,alive\n"
	for n := range 3 { // equal batches
		write(logs, "day=1/app.csv", header+scans(100, 300)+strings.Repeat(heartbeat, n+1))
		expect(int64(301+n), nil)
	}

	must(0, os.Remove(filepath.Join(state, "state")))
	if err := c.followOnce(logs, state, nil); err == nil || !strings.Contains(err.Error(), "app.csv") || c.rows("t") != 303 {
		t.Errorf("without its state it says %v, and the table has %d rows", err, c.rows("t"))
	}
}
