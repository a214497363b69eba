package sim

import (
	"slices"

	"braid/internal/piece"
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
	rows  int64 // that it stands for
}

// pinned lists a version's splits at one site, or at all if that is nil.
func (t *table) pinned(version int64, at *site) []*split {
	return slices.DeleteFunc(slices.Clone(t.splits), func(s *split) bool { return s.since > version || at != nil && s.site != at })
}

// loads is the owner of every split.
const loads = piece.Owner("load")

// load adds a split, on three nodes if the site has so many. Those that are
// down find it on their disks.
func (w *world) load(t *table, at *site, file piece.File, rows int64) {
	t.splits = append(t.splits, &split{file, at, t.version, rows})
	first := w.rng.IntN(len(at.nodes))
	for i := range min(3, len(at.nodes)) {
		at.nodes[(first+i)%len(at.nodes)].hold(loads, file, true)
	}
}
