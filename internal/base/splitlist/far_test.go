package splitlist

import (
	"testing"

	"braid/internal/base/piece"
)

func TestMergedBoundsKeepTheFarthestYears(t *testing.T) {
	var splits []piece.Split
	for _, date := range []string{"1970-01-01", "300000-01-01", "9999-12-31", "2000-01-01 (BC)"} {
		splits = append(splits, piece.Split{Rows: 1, Stats: []piece.Stats{{Column: "d", Min: date, Max: date}}})
	}
	if s := Merge([]piece.Column{{Name: "d", Type: "DATE"}}, splits)[0]; s.Min != "2000-01-01 (BC)" || s.Max != "300000-01-01" {
		t.Errorf("the bounds are %s and %s", s.Min, s.Max)
	}
}
