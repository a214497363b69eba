package tabledb

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

// A Holding sums up what one site has of a table.
type Holding struct {
	Site        piece.Site
	Rows, Bytes int64
	Stats       []piece.Stats
}

// Holdings lists the sites that have input, by name.
func (t Table) Holdings() []Holding {
	bySite := map[piece.Site][]*Load{}
	for i := range t.Loads {
		bySite[t.Loads[i].Site] = append(bySite[t.Loads[i].Site], &t.Loads[i])
	}
	var holdings []Holding
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		h := Holding{Site: site, Stats: t.sums.of(t.Columns, bySite[site])}
		for _, load := range bySite[site] {
			for i := range load.Partitions {
				h.Rows, h.Bytes = h.Rows+load.Partitions[i].TrueRows(), h.Bytes+load.Partitions[i].Bytes
			}
		}
		holdings = append(holdings, h)
	}
	return holdings
}

// PartitionsAt lists the names of a site's partitions, in order.
func (t Table) PartitionsAt(site piece.Site) []string {
	names := map[string]bool{}
	for i := range t.Loads {
		for j := 0; t.Loads[i].Site == site && j < len(t.Loads[i].Partitions); j++ {
			names[t.Loads[i].Partitions[j].Name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// statSums remembers the statistics of runs of loads. Every plan needs those of all of a site's
// loads, and tonight's run is last night's with a few more at its end. The result is the same
// whatever is remembered, so two drivers make the same plan.
type statSums struct {
	seed  maphash.Seed
	byRun *lru.Cache[uint64, piece.Split]
}

func newStatSums() *statSums {
	byRun, _ := lru.New[uint64, piece.Split](cachedSums) // fails only for a size below 1
	return &statSums{maphash.MakeSeed(), byRun}
}

// of is splitlist.Merge over the loads. A nil statSums remembers nothing.
func (s *statSums) of(columns []piece.Column, loads []*Load) []piece.Stats {
	var standIns []piece.Split
	var names []uint64
	known := 0
	if s != nil {
		names = s.nameRuns(columns, loads)
		for known = len(loads); known > 0; known-- {
			if sum, ok := s.byRun.Get(names[known-1]); ok {
				standIns = append(standIns, sum)
				break
			}
		}
	}
	for _, load := range loads[known:] {
		standIns = append(standIns, piece.Split{Rows: load.Splits.Rows, Stats: load.Stats})
	}
	sum := splitlist.Sum(columns, standIns)
	if s != nil {
		s.byRun.Add(names[len(loads)-1], sum)
	}
	return splitlist.Merge(columns, []piece.Split{sum})
}

// nameRuns names each run from the first load on. A load's statistics change only by a dropped column, or one whose bounds are withheld.
func (s *statSums) nameRuns(columns []piece.Column, loads []*Load) []uint64 {
	var hash maphash.Hash
	hash.SetSeed(s.seed)
	for _, c := range columns {
		maphash.WriteComparable(&hash, c)
	}
	names := make([]uint64, len(loads))
	for i, load := range loads {
		maphash.WriteComparable(&hash, load.ID)
		maphash.WriteComparable(&hash, [2]int{len(load.Stats), load.withheld})
		names[i] = hash.Sum64()
	}
	return names
}

// BySince is the order of a table's loads.
func BySince(a, b *Load) int {
	if a.Since != b.Since {
		return cmp.Compare(a.Since, b.Since)
	}
	return cmp.Or(cmp.Compare(a.Positions.First, b.Positions.First), cmp.Compare(a.key, b.key))
}

// FilesAt counts the files that a site should hold for the load. It is too
// many if some splits are equal, or are read where they lie.
func (l Load) FilesAt(site piece.Site) (files int) {
	if _, isFile := l.Sources.File(); isFile {
		files++
	}
	if l.Site == site {
		files += l.Splits.Files + l.Sum().Splits
	}
	return files
}

func (l Load) NeededBy(versions []int64) Load {
	return l.Only(func(p Partition) bool { return p.IsReplaced() || l.carriesAny(p, versions) })
}

// HasEnded reports whether a load is committed, and none of its rows are in the table or can be brought back.
func (l Load) HasEnded() bool {
	return l.Since != 0 && len(l.Partitions) > 0 && !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return !p.HasEnded() || p.IsReplaced() })
}
