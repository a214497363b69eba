package confine

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A task's process is paused with its command, and gets no tick meanwhile.
func TestAPauseIsNotACommandsSilence(t *testing.T) {
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	synctest.Test(t, func(t *testing.T) {
		const patience = 2 * time.Second
		w, ticks := &watch{Box: &Box{Patience: patience}, stdin: stdin, kill: func() {}}, make(chan time.Time)
		go w.patrol(ticks, func() int64 { return 0 }, func() {}, t.Context().Done())
		tickAfterAPause := func() error {
			time.Sleep(time.Hour)
			ticks <- time.Now()
			synctest.Wait()
			return w.verdict
		}
		for silent := time.Duration(0); silent <= patience; silent += patrolEvery {
			if err := tickAfterAPause(); err != nil {
				t.Fatalf("after it had run for %v: %v", silent, err)
			}
		}
		if err := tickAfterAPause(); err == nil || !strings.Contains(err.Error(), "neither read nor wrote for 2s") {
			t.Errorf("a command that ran in silence for too long got %v", err)
		}
	})
}
