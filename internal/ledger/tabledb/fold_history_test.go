package tabledb

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
)

// Each hour's fold has 60 batches, and has ended them, so the index is of the latest version only.
func foldedHours(hours int) Table {
	t := Table{Version: int64(100 * hours)}
	for hour := range int64(hours) {
		name := fmt.Sprint("hour=", hour)
		fold := Load{ID: piece.Owner(name), Since: 100 * (hour + 1), First: 100*hour + 1, Partitions: []Partition{{Name: name, Rows: 60}}}
		for minute := range int64(60) {
			fold.Folded = append(fold.Folded, FoldedLoad{Since: fold.First + minute, Parts: []FoldedPart{{Name: name, Rows: 1}}})
		}
		t.Loads = append(t.Loads, fold)
	}
	index := newIndexBuilder(t.Version)
	index.extend(t.Loads)
	t.index = &index.loadIndex
	return t
}

func TestAQuestionAboutRecentLoadsUndoesNoOlderFold(t *testing.T) {
	for _, hours := range []int{5, 50} {
		table := foldedHours(hours)
		pinned := table.Version - 70
		if loads := UnfoldedSince(table, pinned); len(loads) != 60 {
			t.Errorf("of %d hours, it gives %d loads", hours, len(loads))
		}
		table.Loads[hours-3].Partitions[0].Since = pinned + 1 // as a revert does
		if loads := UnfoldedSince(table, pinned); len(loads[0].AddedSince(pinned)) != 1 {
			t.Errorf("of %d hours, it leaves out one that was brought back", hours)
		}
	}
}
