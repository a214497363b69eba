package membership

import (
	"slices"
	"testing"

	"braid/internal/ledger/voter"
	"braid/internal/mesh/meshtest"
)

func TestALostVoteIsListedBesideItsSuccessor(t *testing.T) {
	d := &Manager{Config: Config{Mesh: meshtest.New(t, "a/0").Restart("a/0")}}
	lost := voter.Standing{Member: voter.Member{Node: "a/0"}, Phase: voter.Vacant}
	successor := voter.Standing{Member: voter.Member{Node: "a/0", Learner: true}, Phase: voter.Learning}
	for _, seats := range [][]voter.Standing{{lost, successor}, {successor, lost}} {
		if duties := d.duties("a/0", seats, nil); !slices.Contains(duties, "lost-voter") || !slices.Contains(duties, "learner") {
			t.Errorf("with the seats %v, the duties are %v", seats, duties)
		}
	}
}
