package sim

import (
	"slices"

	"braid/internal/base/piece"
)

// A table grows by loads. A pin names a version of it.
type table struct {
	name    string
	version int64
	splits  []*split
}

type split struct {
	piece.File
	site  *site
	since int64 // the version that added it
	until int64 // the one that replaced it, or 0
	rows  int64 // that it stands for
	home  uint32
}

func (s *split) unit() piece.Unit { return piece.Unit{Load: piece.Owner(s.Hash.String()[:16])} }

// pinned lists a version's splits at one site, or at all if that is nil.
func (t *table) pinned(version int64, at *site) []*split {
	return slices.DeleteFunc(slices.Clone(t.splits), func(s *split) bool {
		return s.since > version || s.until != 0 && s.until <= version || at != nil && s.site != at
	})
}

// loads is the owner of every split.
const loads = piece.Owner("load")

// splitCopies is how many nodes hold a split, if its site has so many.
const splitCopies = 3

// load adds a split anywhere at a site.
func (w *world) load(t *table, at *site, file piece.File, rows int64) {
	t.add(at.nodes, w.rng.IntN(len(at.nodes)), file, rows)
}

// add puts a split on neighbours in a circle of a site's nodes. Those that are down find it on their disks.
func (t *table) add(circle []*node, first int, file piece.File, rows int64) {
	home := circle[first%len(circle)]
	s := &split{File: file, site: home.site, since: t.version, rows: rows}
	if t.splits = append(t.splits, s); len(circle) > splitCopies {
		s.home = uint32(home.number + 1)
	}
	for i := range min(splitCopies, len(circle)) {
		circle[(first+i)%len(circle)].hold(loads, file, true)
	}
}
