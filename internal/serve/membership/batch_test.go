package membership

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowWrites gives each request back after a second, and notes the sizes of its batches.
func slowWrites(sizes *[]int) *batcher[int, int] {
	return newBatcher(func(ctx context.Context, requests []int) (results []result[int]) {
		time.Sleep(time.Second)
		*sizes = append(*sizes, len(requests))
		for _, n := range requests {
			results = append(results, result[int]{n, ctx.Err()})
		}
		return results
	})
}

func TestMovesThatComeDuringAWriteShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		var callers sync.WaitGroup
		b := slowWrites(&sizes)
		for n := range 300 {
			callers.Go(func() {
				if got, err := b.do(t.Context(), "t", n); got != n || err != nil {
					t.Errorf("request %d got %d (%v)", n, got, err)
				}
			})
			synctest.Wait()
		}
		if callers.Wait(); fmt.Sprint(sizes) != "[1 128 128 43]" || len(b.queues) > 0 {
			t.Errorf("the batches had %v requests, and %d queues are left", sizes, len(b.queues))
		}
	})
}

func TestAMoveThatIsGivenUpIsNotWrittenAndStrandsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		b := slowWrites(&sizes)
		impatient, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		for n := range 3 {
			go b.do(impatient, "t", n)
			synctest.Wait()
		}
		if got, err := b.do(t.Context(), "t", 7); got != 7 || err != nil || fmt.Sprint(sizes) != "[1 1]" {
			t.Errorf("got %d (%v) after batches of %v", got, err, sizes)
		}
	})
}
