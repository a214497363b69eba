package site

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestALeadThatPanicsWithoutAnyJobAnswersNoDriverUntilThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		began, opened := time.Now(), map[bool]int{}
		leadUntilCancelled(ctx, func(ctx context.Context, q panicSearch) *leadPanic {
			panics := time.Since(began) < time.Minute
			ctx, end := context.WithCancel(ctx)
			defer end()
			if panics {
				time.AfterFunc(time.Second, end)
			}
			term := &leadership{ctx: ctx, began: time.Now(), panicSearch: q}
			if term.awaitOpen() {
				opened[panics]++
			}
			<-ctx.Done()
			return &leadPanic{lasted: time.Since(term.began)}
		}, nil)
		if opened[true] != 1 || opened[false] != 1 {
			t.Errorf("drivers were answered by %d terms that panicked, and by %d sound ones", opened[true], opened[false])
		}
	})
}
