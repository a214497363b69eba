package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// send does for a statement on one table what its client and its node do. It calls plan for each copy that is admitted.
func (f fixture) send(id string, inserts bool, plan func()) {
	s := ledger.Submission{Call: core.Call{ID: id}, Changes: []string{"t"}, Follows: []string{"t", "rows"}, Turn: "t"}
	if s.Commutes = inserts; inserts {
		s.Changes, s.Follows = []string{"rows"}, []string{"t"}
	}
	for {
		err := f.AdmitSubmission(f.ctx, s)
		if err == nil {
			plan()
			_, err = f.Submit(s.Within(f.ctx), ledger.Spec{RequestID: id, Now: time.Now()}, "a", nil, false)
			if overtaken, is := errors.AsType[core.OvertakenError](err); is {
				err = s.Queue(f.ctx, f.Ledger, overtaken)
			}
		}
		overtaken, is := errors.AsType[core.OvertakenError](err)
		if !is {
			s.EndTurn(f.ctx, f.Ledger)
			ok(0, err)
			return
		}
		s.Since = overtaken.Revision
	}
}

// M5700. All are under way at once, and planning takes longer than a write.
func TestConcurrentStatementsOnOneTableAreEachPlannedOnlyAFewTimes(t *testing.T) {
	for inserts, most := range map[bool]int64{true: 1, false: 3} {
		for _, n := range []int{4, 16} {
			t.Run(fmt.Sprint(n, inserts), func(t *testing.T) {
				f := setUp(t)
				var plans atomic.Int64
				var sending, planning sync.WaitGroup
				planning.Add(n)
				for i := range n {
					first := sync.OnceFunc(func() { planning.Done(); planning.Wait() })
					sending.Go(func() {
						f.send(fmt.Sprint(i), inserts, func() {
							plans.Add(1)
							first()
							time.Sleep(30 * time.Millisecond)
						})
					})
				}
				if sending.Wait(); plans.Load() > most*int64(n) {
					t.Errorf("they were planned %d times", plans.Load())
				}
			})
		}
	}
}

// Whenever it is being planned, an insert is recorded if that is admitted.
func TestInsertsThatNeverStopDoNotKeepADeleteOut(t *testing.T) {
	f, plans := setUp(t), 0
	f.send("delete", false, func() {
		if plans++; plans > 3 {
			t.Fatal("it is turned back again and again")
		}
		insert := ledger.Submission{Call: core.Call{ID: fmt.Sprint(plans)}, Follows: []string{"t"}, Turn: "t", Commutes: true}
		briefly, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if f.AdmitSubmission(briefly, insert) == nil {
			f.send(insert.ID, true, func() {})
		}
	})
	f.same(plans > 1, true)
}
