package kernel

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFolderHasTheSameTypeHoweverItIsEscaped(t *testing.T) {
	for names, want := range map[string]string{
		"ts=2027-01-04 05%3A00%3A00":                       "ts TIMESTAMP",
		"ts=2027-01-04%2005%3A00%3A00.000000000":           "ts TIMESTAMP",
		"ts=2027-01-04,ts=2027-01-05 05:00":                "ts TIMESTAMP",
		"ts=2027-01-04T05%3A00%3A00%2B09%3A00,ts=NULL":     "ts TIMESTAMP WITH TIME ZONE",
		"shop=7/Day=2027-01-04,day=2027-01-05/shop=%2D8":   "day DATE, shop BIGINT",
		"shop=007/hour=07/code=0x10/on=2027%2F01%2F04/q=?": "code VARCHAR, hour BIGINT, on VARCHAR, q VARCHAR, shop VARCHAR",
	} {
		var sources []Source
		for name := range strings.SplitSeq(names, ",") {
			sources = append(sources, Source{Partition: name})
		}
		var found Inference
		var got []string
		err := partitionColumns(sources, &found)
		for _, c := range found.Partitions {
			got = append(got, fmt.Sprint(c.Name, " ", c.Type))
		}
		if err != nil || strings.Join(got, ", ") != want {
			t.Errorf("%s: got %q, %v; want %s", names, got, err, want)
		}
	}
}
