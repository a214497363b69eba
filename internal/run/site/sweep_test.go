package site

import (
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
)

func TestASweepAsksAboutAFewLiveOwnersInTurnAndAllOthers(t *testing.T) {
	const live = 10 * alivePerSweep
	var running []piece.Owner
	for i := range live {
		running = append(running, piece.Owner(fmt.Sprintf("job-%02d", i)))
	}
	running = append(running, "unknown")
	s := newSweeper()
	sweep := func() []piece.Owner {
		for _, owner := range s.choose(running) {
			s.askAfter(owner, 0)
		}
		asked := s.takeDue()
		for _, owner := range asked {
			if owner != "unknown" {
				s.noteAlive(owner)
			}
		}
		return asked
	}
	if asked := sweep(); len(asked) != len(running) {
		t.Fatalf("the first sweep asked about %v", asked)
	}
	var all []piece.Owner
	for range live / alivePerSweep {
		asked := sweep()
		if all = append(all, asked...); len(asked) != alivePerSweep+1 || !slices.Contains(asked, "unknown") {
			t.Fatalf("a later sweep asked about %v", asked)
		}
	}
	if slices.Sort(all); !slices.Equal(slices.Compact(all), running) {
		t.Errorf("only these had a turn: %v", all)
	}

	last := s.alive[live-1]
	if s.doubt(last); !slices.Contains(s.takeDue(), last) || !slices.Contains(s.choose(running), last) {
		t.Error("an owner whose record changed, and that was not found alive again, waits for its turn")
	}
	if s.choose(nil); len(s.alive) > 0 {
		t.Errorf("it remembers %v, which no longer run", s.alive)
	}
}
