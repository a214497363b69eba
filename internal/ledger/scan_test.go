package ledger_test

import (
	"context"
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// oneNight passes the rows of a night, and counts the bounds that it is shown.
type oneNight struct {
	night  string
	judged int
}

func (*oneNight) Columns() []string { return []string{"day"} }

func (f *oneNight) Judge(_ context.Context, splits []piece.Split) (verdicts []piece.FilterMatch, _ error) {
	for _, s := range splits {
		f.judged++
		verdicts = append(verdicts, piece.FilterMatch{Skip: f.night < s.Stats[0].Min || f.night > s.Stats[0].Max})
	}
	return verdicts, nil
}

func TestAnEarlierNightOfManyPartitionsIsSkippedByOneQuestion(t *testing.T) {
	loadOf := func(nights ...string) tabledb.Load {
		load := tabledb.Load{Stats: []piece.Stats{{Column: "day", Min: nights[0], Max: nights[len(nights)-1]}}, Values: map[string][]piece.Stats{}}
		for _, night := range nights {
			for depot := range 300 {
				name := fmt.Sprintf("day=%s/depot=%d", night, depot)
				load.Partitions, load.Values[name] = append(load.Partitions, tabledb.Partition{Name: name}), []piece.Stats{{Column: "day", Min: night, Max: night}}
			}
		}
		return load
	}
	loads, filter := []tabledb.Load{loadOf("29", "30")}, &oneNight{night: "30"}
	for night := 1; night <= 30; night++ {
		loads = append(loads, loadOf(fmt.Sprintf("%02d", night)))
	}
	kept := ok(tabledb.Skip(t.Context(), loads, filter))
	if len(kept) != 2 || len(kept[0].Partitions) != 300 || len(kept[1].Partitions) != 300 || filter.judged != len(loads)+900 {
		t.Errorf("%d loads are left after %d bounds were judged", len(kept), filter.judged)
	}
}
