package load

// This file decides how large a load's splits are, and which files make each (journal/split-size.md).

import (
	"cmp"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/kernel"
)

const (
	// Every node should have a few splits to map, but each costs a task.
	batchesPerNode = 4
	smallestBatch  = 1 << 20
	// A batch of small splits is cut by rows, about every smallSplit bytes.
	largestSmallBatch = 64 << 20
	smallSplit        = 8 << 20
	// Splits stay small until a job would read so many of them at one site, or one for each slot if that
	// is more. Then they grow in place of their number, up to about the most that one map task reads anyway.
	enoughSplits = 512
	largestSplit = 256 << 20
)

// weight guesses the size of a file's splits.
func weight(path string, format fileformat.Format, size int64) int64 {
	const textPerSplitByte = 5
	if !format.IsText() || fileformat.UncompressedName(path) != path {
		return size
	}
	return size / textPerSplitByte
}

// A Sizer chooses the size of splits. It goes by each partition of the top level, such as
// a day, since a job on one day of a load of ninety should still have work for every slot.
type Sizer struct {
	// Slots counts the site's.
	Slots   int
	weights map[string]int64
}

// Add counts one of the load's files.
func (s *Sizer) Add(partition, path string, size int64) {
	if s.weights == nil {
		s.weights = map[string]int64{}
	}
	s.weights[topOf(partition)] += weight(path, fileformat.ByName(path), size)
}

// SplitBytes gives the size of a partition's splits, or 0 if they are small and go by rows.
func (s *Sizer) SplitBytes(partition string) int64 {
	if size := s.weights[topOf(partition)] / int64(max(enoughSplits, s.Slots)); size > smallSplit {
		return min(size, largestSplit)
	}
	return 0
}

func topOf(partition string) string {
	top, _, _ := strings.Cut(partition, "/")
	return top
}

// A batch is sources of one partition that are converted together.
type batch struct {
	sources    []*source
	splitBytes int64 // as in kernel.Conversion
	splits     []*api.Split
	// from is the earlier load that has the splits already, and stored says that this one has them now.
	from   string
	stored bool
}

// pack gathers small files, so that thousands of them make few splits. A large
// one is a batch alone, and the kernel cuts it. Sizes go by the whole load, however little of it is left to do.
func pack(whole, sources []*source, nodes, slots int) (batches []*batch) {
	var all int64
	sizer := Sizer{Slots: slots}
	for _, s := range whole {
		all += s.weight()
		sizer.Add(s.partition, s.path, s.info.Size())
	}
	smallLimit := min(max(all/int64(max(batchesPerNode*nodes, slots, 1)), smallestBatch), largestSmallBatch)
	sources = slices.Clone(sources)
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(a.partition, b.partition) })
	var weight int64
	for i, s := range sources {
		size := sizer.SplitBytes(s.partition)
		if i == 0 || s.partition != sources[i-1].partition || weight+s.weight() > cmp.Or(size, smallLimit) || len(batches[len(batches)-1].sources) == kernel.FilesAtOnce {
			if roughly := size * 3 / 2; s.weight() <= roughly { // then it is meant as one split, and weights are only guesses
				size = roughly
			}
			batches, weight = append(batches, &batch{splitBytes: size}), 0
		}
		last := batches[len(batches)-1]
		last.sources, weight = append(last.sources, s), weight+s.weight()
	}
	return batches
}
