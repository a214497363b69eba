package survey

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// tellMismatches has one finding for each other version.
func (p Picture) tellMismatches(tell tell) {
	nodes := map[mesh.Version][]piece.Node{}
	for _, m := range p.Versions {
		nodes[m.Theirs] = append(nodes[m.Theirs], m.Node)
	}
	for _, theirs := range slices.Sorted(maps.Keys(nodes)) {
		tell(Failure, mesh.VersionRemedy, "version mismatch: %s another release of braid than %s, and cannot work with it: %s; theirs is %v, and %[2]s has %[5]v",
			some(len(nodes[theirs]), "node runs", "nodes run"), p.Node, few(nodes[theirs]), theirs, p.Versions[0].Ours)
	}
}

func (p Picture) hasMismatchAt(site piece.Site) bool {
	return slices.ContainsFunc(p.Mismatched, func(n piece.Node) bool { return n.Site() == site })
}

// unlessMismatched holds back advice that would give up what a node of another version may still have.
func unlessMismatched(mismatched bool, advice string) string {
	if mismatched {
		return mesh.VersionRemedy
	}
	return advice
}
