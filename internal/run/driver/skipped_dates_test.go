package driver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A totalsRun is a finished run of a running total, and the version of the table that it read.
type totalsRun struct {
	date    string
	version int64
}

func nthDay(n int) string {
	return "day=" + time.Date(2027, 1, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

func skippedBy(tonight string, runs []totalsRun, since map[string]int64) string {
	dates := calendarFrom(since)
	asking := func(name string) (asked []bool) {
		for _, date := range dates {
			asked = append(asked, date.Name == name)
		}
		return asked
	}
	search := dates.searchBefore(asking(tonight))
	for i := len(runs) - 1; i >= 0 && !search.isOver(); i-- {
		search.weigh(asking(runs[i].date), runs[i].version, false)
	}
	return search.skipped()
}

// Days are loaded late, left out, made up and dropped. A new night must fail just if the table has an earlier day that the total lacks.
func TestANightFailsJustIfTheTotalLacksAnEarlierDay(t *testing.T) {
	failed := 0
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		since, runs, version := map[string]int64{nthDay(0): 1}, []totalsRun{{nthDay(0), 1}}, int64(1)
		var late, owed []string
		for night := 1; night < 12; night++ {
			if version++; len(late) > 0 && dice.IntN(2) == 0 {
				since[late[0]], owed, late = version, append(owed, late[0]), late[1:]
			}
			if dice.IntN(4) == 0 {
				late = append(late, nthDay(night))
				continue
			} else if since[nthDay(night)] = version; dice.IntN(6) == 0 {
				owed = append(owed, nthDay(night))
				continue
			}
			if last := runs[len(runs)-1].date; len(runs) == 1 && len(late) == 0 && dice.IntN(2) == 0 {
				delete(since, last)
			}
			skipped := skippedBy(nthDay(night), runs, since)
			if (skipped == "") != (len(owed) == 0) || skipped != "" && !slices.Contains(owed, skipped) {
				t.Fatalf("seed %d, night %d: it passes over %q, and the total lacks %v", seed, night, skipped, owed)
			}
			slices.Sort(owed)
			for _, date := range append(owed, nthDay(night)) {
				runs = append(runs, totalsRun{date, version})
			}
			failed, owed = failed+len(owed), nil
		}
	}
	if failed == 0 {
		t.Fatal("no night was left out")
	}
}
