package service

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoadsWaitTheirTurnButNotForOnesThatAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		step, leaves := newLoadStep(), make(chan func(), 3*loadsAtOnce)
		var admitted atomic.Int64
		for range 3 * loadsAtOnce {
			go func() {
				if leave, err := step.enter(t.Context(), "scans"); err == nil {
					admitted.Add(1)
					leaves <- leave
				}
			}()
		}
		want := func(when string, n int64) {
			t.Helper()
			if synctest.Wait(); admitted.Load() != n {
				t.Errorf("%s, %d loads have been admitted, want %d", when, admitted.Load(), n)
			}
		}
		want("at first", loadsAtOnce)
		leave := <-leaves
		leave()
		leave()
		want("after one has left twice", loadsAtOnce+1)
		time.Sleep(longestTurn)
		want("once the turns are over", 2*loadsAtOnce+1)
	})
}
