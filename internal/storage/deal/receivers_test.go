package deal

import (
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

func TestASplitIsSentToOneOfItsHoldersThatIsNeitherVoterNorLead(t *testing.T) {
	for _, size := range []int{4, 7, 8, 27, 28, 100} {
		var nodes []mesh.Member
		for i := range size {
			nodes = append(nodes, mesh.Member{Node: piece.Node(fmt.Sprint("a/", i)), Addr: fmt.Sprint(i), Voter: i == 0})
		}
		taken := map[string]int{}
		for load := range 20 {
			id := piece.Owner(fmt.Sprint("load-", load))
			addresses := receivers(slices.Clone(nodes), "a/1", id)
			for index := range 2 * size {
				holders, _ := pick(turn(slices.Clone(nodes), id, uint32(index)), nil, Copies)
				address := addresses[index%len(addresses)]
				if taken[address]++; !slices.ContainsFunc(holders, func(n mesh.Member) bool { return n.Addr == address }) {
					t.Fatalf("of %d nodes, %s is sent a split that %v hold", size, address, holders)
				}
			}
		}
		if spared := taken["0"]+taken["1"] == 0; spared != (size >= 8) {
			t.Errorf("of %d nodes, the voter takes %d splits and the lead %d", size, taken["0"], taken["1"])
		}
		for address, splits := range taken {
			if splits > 2*40 {
				t.Errorf("of %d nodes, %s takes %d splits, where 40 is the mean", size, address, splits)
			}
		}
	}
}
