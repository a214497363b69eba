package deal

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

func site(nodes int, rack func(node int) string) (members []mesh.Member) {
	for i := range nodes {
		members = append(members, mesh.Member{Node: piece.Node(fmt.Sprintf("a/%03d", i)), Rack: rack(i)})
	}
	return members
}

func TestCopiesSpreadEvenlyOverRacksAndPartners(t *testing.T) {
	const nodes, splits = 60, 2000
	for name, c := range map[string]struct {
		rack  func(int) string
		racks int // that a split should be in
	}{
		"no racks":  {func(int) string { return "" }, 1},
		"six racks": {func(i int) string { return fmt.Sprint(i / 10) }, 3},
		"two racks": {func(i int) string { return fmt.Sprint(i / 30) }, 2},
	} {
		held, partners := map[piece.Node]int{}, map[piece.Node]bool{}
		for index := range uint32(splits) {
			picked, _ := pick(turn(site(nodes, c.rack), piece.Owner(fmt.Sprint("load", index/40)), index%40), nil, Copies)
			racks := map[string]bool{}
			for _, n := range picked {
				racks[n.Rack] = true
				held[n.Node]++
				if slices.ContainsFunc(picked, func(p mesh.Member) bool { return p.Node == "a/000" }) {
					partners[n.Node] = true
				}
			}
			if len(picked) != Copies || len(racks) != c.racks {
				t.Fatalf("%s: split %d went to %v", name, index, picked)
			}
		}
		counts, mean := slices.Collect(maps.Values(held)), splits*Copies/nodes
		if len(counts) != nodes || slices.Min(counts) < mean*3/4 || slices.Max(counts) > mean*5/4 {
			t.Errorf("%s: %d nodes have from %d to %d splits, want about %d each", name, len(counts), slices.Min(counts), slices.Max(counts), mean)
		}
		if len(partners) < nodes/4 {
			t.Errorf("%s: a node shares its files with only %d others", name, len(partners)-1)
		}
	}
}

func TestASecondTryAvoidsTheHoldersRacksAndDrainingNodes(t *testing.T) {
	nodes := site(5, func(i int) string { return []string{"x", "y", "x", "z", "z"}[i] })
	nodes[3].Draining = true
	if picked, _ := pick(nodes[2:], nodes[:2], 1); picked[0] != nodes[4] {
		t.Errorf("picked %v", picked)
	}
	if picked, _ := pick(nodes[2:4], nodes[:2], 1); picked[0] != nodes[2] {
		t.Errorf("with only a used rack or a draining node, picked %v", picked)
	}
}

func TestOnlyOneCopyIsExcusedHoweverManyNodesSeemDown(t *testing.T) {
	for _, site := range []struct{ live, all, want int }{
		{1, 1, 1}, {1, 2, 1}, {2, 2, 2}, {1, 3, 2}, {2, 3, 2}, {3, 3, 3}, {1, 400, 2}, {3, 400, 3}, {400, 400, 3},
	} {
		if got := enough(site.live, site.all); got != site.want {
			t.Errorf("with %d of %d nodes up a split needs %d copies, want %d", site.live, site.all, got, site.want)
		}
	}
}

func TestOneFullDiskIsExcusedButNeverDownToOneCopy(t *testing.T) {
	for _, site := range []struct{ full, live, all, want int }{{0, 3, 3, 3}, {1, 3, 3, 2}, {2, 3, 3, 2}, {1, 2, 3, 2}, {1, 4, 4, 3}, {1, 2, 2, 2}, {1, 1, 1, 1}} {
		if got := enoughBeside(site.full, site.live, site.all); got != site.want {
			t.Errorf("%+v: a split needs %d copies", site, got)
		}
	}
}
