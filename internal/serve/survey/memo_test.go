package survey

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeoutCountsUnlessTheAskerItselfWasPaused(t *testing.T) {
	for took, want := range map[time.Duration]string{askLimit: "nobody answers", 20 * time.Second: "all is well"} {
		synctest.Test(t, func(t *testing.T) {
			var m memo[string]
			tries := 0
			got, _ := m.get(t.Context(), 0, func(context.Context, string) (string, error) {
				if tries++; tries > 1 {
					return "all is well", nil
				}
				time.Sleep(took)
				return "nobody answers", nil
			})
			if got != want {
				t.Errorf("after a question that took %v, it says that %s", took, got)
			}
		})
	}
}
