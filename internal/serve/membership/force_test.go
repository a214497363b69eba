package membership

import (
	"context"
	"strings"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

// allServe is the seats as they seem for a moment after a removal, too.
func allServe(context.Context) (seats []voter.Standing) {
	for _, node := range []piece.Node{"a/0", "b/0", "c/0"} {
		seats = append(seats, voter.Standing{Member: voter.Member{Node: node}, Phase: voter.Serving})
	}
	return seats
}

func TestOfTwoRemovalsByForceThatWouldStopTheLedgerOneIsRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		first, second Name
		atOnce        bool
	}{
		"sites in a row": {"c", "b", false}, "sites at once": {"c", "b", true}, "nodes in a row": {"c/0", "b/0", false}, "nodes at once": {"c/0", "b/0", true},
	} {
		t.Run(name, func(t *testing.T) {
			_, a, b := openSigners(t)
			ctx := t.Context()
			for _, node := range []string{"b/0", "c/0"} {
				if err := a.joined.Put(ctx, node, joined{}); err != nil {
					t.Fatal(err)
				}
			}
			b.Seats = allServe
			removeFirst := sync.OnceFunc(func() {
				if err := b.Remove(ctx, c.first, true); err != nil {
					t.Errorf("the first removal: %v", err)
				}
			})
			if !c.atOnce {
				removeFirst()
			}
			a.Seats = func(ctx context.Context) []voter.Standing { // after the second has read the ledger, and before it writes
				removeFirst()
				return allServe(ctx)
			}
			err := a.Remove(ctx, c.second, true)
			if asRefusal(err) == nil || !strings.Contains(err.Error(), "left with 1 of its 3 voters") || a.Mesh.Standing("b/0") != mesh.Serving {
				t.Errorf("the second removal gave %v, and b/0 is %v", err, a.Mesh.Standing("b/0"))
			}
		})
	}
}

func TestSignersAreReportedOnceTheLastIsRemoved(t *testing.T) {
	_, a, _ := openSigners(t)
	for i, name := range []string{"b", "a/0"} {
		a.Mesh.Enact(mesh.StatusChange{Name: name, Standing: mesh.Removed})
		if lost := LostSigners(t.Context(), a); len(lost) != 2*i {
			t.Errorf("after the removal of %s the lost signers are %v", name, lost)
		}
	}
}
