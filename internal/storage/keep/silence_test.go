package keep

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/mesh/meshtest"
)

// A new lead counts a load's silence from the start, which must not be taken for a word from its loader.
func TestALoadIsStillSilentAfterAChangeOfLead(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	m := meshtest.Start(t, "a/0").Mesh("a/0")
	k, loads := New(Config{Mesh: m}), []piece.Owner{"load-1"}
	first := k.newTerm()
	first.idle[loads[0]] = time.Now().Add(-SilentAfter / 2)
	k.term.Store(first)
	defer time.AfterFunc(SilentAfter/5, func() { k.term.Store(k.newTerm()) }).Stop()
	if silent, err := Silent(t.Context(), m, "a", loads); err != nil || !slices.Equal(silent, loads) {
		t.Errorf("the silent loads are %v (%v), want %v", silent, err, loads)
	}
}
