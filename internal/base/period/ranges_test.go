package period

import (
	"slices"
	"strings"
	"testing"
)

func TestRangesNameJustTheSamePartitions(t *testing.T) {
	for partitions, want := range map[string]string{
		"day=2027-01-04 day=2027-01-05":                               "",
		"day=2027-01-04 day=2027-01-06 day=2027-01-08":                "",
		"day=1 day=2 day=3":                                           "",
		"day=2027-01-04/r=eu day=2027-01-05/r=eu day=2027-01-06/r=eu": "",
		"path=a..b": "",
		"day=2026-12-31 day=2027-01-01 day=2027-01-02 day=2027-01-04":          "day=2026-12-31..day=2027-01-02 day=2027-01-04",
		"day=2027-01-04/hour=23 day=2027-01-05/hour=00 day=2027-01-05/hour=01": "day=2027-01-04/hour=23..day=2027-01-05/hour=01",
		"day=2027-01-04/hour=9 day=2027-01-04/hour=10 day=2027-01-04/hour=11":  "day=2027-01-04/hour=9..day=2027-01-04/hour=11",
		"day=2027-01-04/hour=23 day=2027-01-05/hour=0 day=2027-01-05/hour=1":   "", // the first does not show how an early hour is spelled
	} {
		words := Ranges(strings.Fields(partitions))
		if want == "" {
			want = partitions
		}
		var named []string
		for _, word := range words {
			names, err := Expand(word)
			if err != nil {
				t.Error(err)
			}
			named = append(named, names...)
		}
		if strings.Join(words, " ") != want || !slices.Equal(named, strings.Fields(partitions)) {
			t.Errorf("%s gives %v, which names %v", partitions, words, named)
		}
	}
}

func TestAMistypedRangeNamesNothing(t *testing.T) {
	for _, word := range []string{
		"day=2027-01-04..2027-01-06", "day=2027-01-06..day=2027-01-04", "day=2027-01-04..day=2072-01-04", "day=2027-01-04..", "day=2027-01-04..day=2027-01-05/hour=03",
	} {
		if names, err := Expand(word); err == nil || names != nil {
			t.Errorf("%s gives %v, %v", word, names, err)
		}
	}
}
