package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/waves"
)

// A table grows by loads. A pin names a version of it.
type table struct {
	name    string
	version int64
	splits  []*split
	// listed is what units last gave, for the version and the splits that it then had.
	listed   []waves.Unit
	listedAt [2]int64
}

type split struct {
	piece.File
	site  *site
	since int64 // the version that added it
	until int64 // the one that replaced it, or 0
	rows  int64 // that it stands for
	home  uint32
	// load is empty for a split that was loaded by itself.
	load    piece.Owner
	span    waves.Span
	arrived time.Duration
}

func (s *split) unit() piece.Unit {
	if s.load != "" {
		return piece.Unit{Load: s.load}
	}
	return piece.Unit{Load: piece.Owner(s.Hash.String()[:16])}
}

// units lists those of the latest version, in their order of arrival.
func (t *table) units() []waves.Unit {
	if now := [2]int64{t.version, int64(len(t.splits))}; now != t.listedAt {
		t.listed, t.listedAt = nil, now
		for _, s := range t.pinned(t.version, nil) {
			if n := len(t.listed); n == 0 || t.listed[n-1].Unit != s.unit() {
				t.listed = append(t.listed, waves.Unit{Unit: s.unit(), Span: s.span, Site: s.site.name, Since: s.since, Arrived: epoch.Add(s.arrived)})
			}
			t.listed[len(t.listed)-1].Bytes += s.Size
		}
	}
	return t.listed
}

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
	t.add(at.nodes, w.rng.IntN(len(at.nodes)), file, rows).arrived = w.now
}

// deal adds one load's splits. As in package deal, they go round the site's nodes in an order of their own.
func (t *table) deal(rng *rand.Rand, at *site, splits []piece.Split) (added []*split) {
	circle := slices.Clone(at.nodes)
	rng.Shuffle(len(circle), func(i, j int) { circle[i], circle[j] = circle[j], circle[i] })
	for i, s := range splits {
		added = append(added, t.add(circle, i*splitCopies, s.File, s.Rows))
	}
	return added
}

// add puts a split on neighbours in a circle of a site's nodes. Those that are down find it on their disks.
func (t *table) add(circle []*node, first int, file piece.File, rows int64) *split {
	home := circle[first%len(circle)]
	s := &split{File: file, site: home.site, since: t.version, rows: rows}
	if t.splits = append(t.splits, s); len(circle) > splitCopies {
		s.home = uint32(home.number + 1)
	}
	for i := range min(splitCopies, len(circle)) {
		circle[(first+i)%len(circle)].hold(loads, file, true)
	}
	return s
}
