package fold_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/fold"
)

func TestLoadsAreFoldedByTheHourOrOnceTheyFillAFold(t *testing.T) {
	ten := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	// A run is so many loads of site a, a second apart.
	type run struct {
		from    time.Duration
		loads   int
		options string
	}
	for _, c := range []struct {
		name string
		runs []run
		now  time.Duration
		want string
	}{
		{"an open hour", []run{{0, 100, ""}}, 59 * time.Minute, "[]"},
		{"a closed hour", []run{{0, 100, ""}, {time.Hour, 9, ""}}, 70 * time.Minute, "[100]"},
		{"too few", []run{{0, 7, ""}}, 70 * time.Minute, "[]"},
		{"a full fold", []run{{0, 300, ""}}, 20 * time.Minute, "[128 128]"},
		{"too recent", []run{{0, 300, ""}}, 4 * time.Minute, "[]"},
		{"other options", []run{{0, 9, ""}, {time.Minute, 10, "--null x"}, {2 * time.Minute, 2, ""}}, 70 * time.Minute, "[11 10]"},
	} {
		var h tabledb.History
		for _, r := range c.runs {
			for i := range r.loads {
				h.Version++
				h.Committed = append(h.Committed, tabledb.Load{
					ID: piece.Owner(fmt.Sprint(h.Version)), Site: "a", Since: h.Version, Options: r.options, Committed: ten.Add(r.from + time.Duration(i)*time.Second),
					Partitions: []tabledb.Partition{{Rows: 1, Files: 1, Splits: 1}}, Positions: tabledb.Positions{First: 1, Last: 1},
				})
			}
		}
		sizes := []int{}
		for _, loads := range fold.Due(h, "a", ten.Add(c.now)) {
			sizes = append(sizes, len(loads))
		}
		if fmt.Sprint(sizes) != c.want || len(fold.Due(h, "b", ten.Add(c.now))) > 0 {
			t.Errorf("%s: the folds have %v loads, and not %s", c.name, sizes, c.want)
		}
	}
}
