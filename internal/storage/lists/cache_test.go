package lists

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"braid/internal/base/piece"
)

func TestJobsShareOneFetchThatOutlastsTheFirstAsker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, fetches, arrive := newCache(100), 0, make(chan struct{})
		fetch := func(ctx context.Context) ([]byte, error) {
			fetches++
			<-arrive
			return []byte("list"), ctx.Err()
		}
		hasty, giveUp := context.WithCancel(t.Context())
		giveUp()
		if _, err := c.get(hasty, piece.Hash{1}, "a", fetch); !errors.Is(err, context.Canceled) {
			t.Fatalf("an asker who gave up got %v", err)
		}
		var jobs sync.WaitGroup
		for range 20 {
			jobs.Go(func() {
				if data, err := c.get(t.Context(), piece.Hash{1}, "a", fetch); string(data) != "list" || err != nil {
					t.Errorf("got %q, %v", data, err)
				}
			})
		}
		synctest.Wait()
		close(arrive)
		if jobs.Wait(); fetches != 1 {
			t.Errorf("the file was fetched %d times", fetches)
		}
	})
}

func TestTheCacheKeepsTheLatestFilesThatFitAndNoFailure(t *testing.T) {
	c := newCache(100)
	for i, step := range []struct {
		file, size int // a size of 0 fails
		fetched    bool
	}{{1, 0, true}, {1, 40, true}, {2, 40, true}, {1, 40, false}, {3, 40, true}, {1, 40, false}, {2, 40, true}, {4, 101, true}, {4, 101, true}} {
		fetched := false
		data, _ := c.get(t.Context(), piece.Hash{byte(step.file)}, "a", func(context.Context) ([]byte, error) {
			if fetched = true; step.size == 0 {
				return nil, errors.New("no answer")
			}
			return make([]byte, step.size), nil
		})
		if fetched != step.fetched || len(data) != step.size {
			t.Errorf("step %d, %+v, gave %d bytes; fetched: %t", i, step, len(data), fetched)
		}
	}
}
