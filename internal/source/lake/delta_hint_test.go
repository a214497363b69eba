package lake

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"braid/internal/source/origin"
)

// countedEntries notes how many files each listing of the log had.
type countedEntries struct {
	outside
	counts *[]int
}

func (c countedEntries) Entries(ctx context.Context, folder, after string) ([]origin.Entry, error) {
	entries, err := c.outside.Entries(ctx, folder, after)
	*c.counts = append(*c.counts, len(entries))
	return entries, err
}

func TestADeltaLogIsListedFromItsLastCheckpoint(t *testing.T) {
	const checkpoint = "_delta_log/%020d.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"
	for hint, want := range map[string][]int{
		`{"version": 20}`: {13}, `{"version": 10}`: {24}, `{"version": 25}`: {7, 34}, `{"version": 99}`: {1, 34}, `{"version": -1}`: {34}, `{"vers`: {34},
	} {
		log := map[string]string{firstCommit: deltaCommit(`"long"`), "_delta_log/_last_checkpoint": hint}
		for version := 1; version < 30; version++ {
			log[fmt.Sprintf("_delta_log/%020d.json", version)] = `{"commitInfo": {}}`
		}
		log[fmt.Sprintf(checkpoint, 10)], log[fmt.Sprintf(checkpoint, 20)], log[fmt.Sprintf(checkpoint, 25)] = log[firstCommit], log[firstCommit], ""
		table, places := writeLog(t, log)
		var counts []int
		s, err := decoder{outside: countedEntries{nodeFiles{Places: places}, &counts}, dir: t.TempDir()}.open(t.Context(), origin.Delta, table)
		if err != nil || s.Name != "version 29" {
			t.Errorf("with the hint %s, it read %+v (%v)", hint, s, err)
		}
		if !slices.Equal(counts, want) {
			t.Errorf("with the hint %s, its listings had %v files, and not %v", hint, counts, want)
		}
	}
}
