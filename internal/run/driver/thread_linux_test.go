package driver

import (
	"testing"
	"time"

	"braid/internal/decide/job"
)

func TestACallIsChargedOnlyWithItsOwnProcessorTime(t *testing.T) {
	const spell = 100 * time.Millisecond
	newAttempt := func() *attempt {
		return &attempt{term: &term{ctx: t.Context()}, ctx: t.Context(), driver: new(job.Driver)}
	}
	waiting, looping := newAttempt(), newAttempt()
	waiting.use(func(*job.Driver) {
		held, done := waiting.term.using.Load().thread, make(chan struct{})
		began := held.used()
		go looping.use(func(*job.Driver) {
			defer close(done)
			own := looping.term.using.Load().thread
			for from, limit := own.used(), time.Now().Add(time.Minute); own.used()-from < spell; {
				if time.Now().After(limit) {
					t.Error("a call that loops is charged with nothing")
					return
				}
			}
		})
		<-done
		if spent := held.used() - began; spent > spell/2 {
			t.Errorf("a call that only waited is charged with %v", spent)
		}
	})
}
