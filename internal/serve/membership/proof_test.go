package membership

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhenWhatHasBeenReadIsReadAgain(t *testing.T) {
	for name, c := range map[string]struct {
		takes, wait time.Duration
		then        inquiry
		session     uint64
		again       bool
	}{
		"the drain asks again":        {},
		"a removal follows":           {then: inquiry{Removal: true}, again: true},
		"it follows a long reading":   {takes: time.Hour, then: inquiry{Removal: true}, again: true},
		"it outlasts a request":       {takes: time.Minute, then: inquiry{Removal: true}, again: true},
		"it comes much later":         {takes: time.Hour, wait: time.Hour, then: inquiry{Removal: true}, again: true},
		"another drain has begun":     {takes: time.Hour, then: inquiry{StatusChange: 1}, again: true},
		"the reader has been started": {takes: time.Hour, session: 1, again: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p proof
			var reads atomic.Int32
			claims := []claim{{"load", "table t", func(context.Context) ([]string, bool) {
				time.Sleep(c.takes)
				return []string{"a/0"}, reads.Add(1) == 1 // it rots after the first reading
			}}}
			await := func(q inquiry, session uint64) verdict {
				for ; ; time.Sleep(time.Second) {
					if v := p.judge(t.Context(), q, witnesses{"a/0": session}, claims); v.Unchecked == 0 {
						return v
					}
				}
			}
			first := await(inquiry{}, 0)
			time.Sleep(c.wait)
			second := await(c.then, c.session)
			if time.Sleep(c.takes); len(first.Failed) > 0 || (fmt.Sprint(second.Failed) == "[table t]") != c.again {
				t.Errorf("%s: the verdicts are %v and %v", name, first, second)
			}
		})
	}
}

func TestARemovalThatWasRefusedIsTakenUpAgainOnlySoonAfter(t *testing.T) {
	for wait, want := range map[time.Duration]int32{time.Minute: 1, 8 * time.Minute: 2} {
		synctest.Test(t, func(t *testing.T) {
			var p proof
			var reads atomic.Int32
			claims := []claim{
				{"long", "table t", func(context.Context) ([]string, bool) { reads.Add(1); time.Sleep(time.Hour); return nil, true }},
				{"bad", "table u", func(context.Context) ([]string, bool) { time.Sleep(time.Hour); return nil, false }},
			}
			for range 2 {
				for p.judge(t.Context(), inquiry{Removal: true}, nil, claims).Unchecked > 0 {
				}
				time.Sleep(wait)
			}
			if time.Sleep(time.Hour); reads.Load() != want {
				t.Errorf("with %v between two removals, the load was read %d times", wait, reads.Load())
			}
		})
	}
}
