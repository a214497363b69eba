package service

import (
	"strings"
	"testing"
)

func TestTheNewestPartitionGoesByDates(t *testing.T) {
	for _, c := range []struct{ partitions, declared string }{ // the newest is the first
		{"year=2026/month=10 year=2026/month=9 year=2025/month=12", ""},
		{"region=b region=a", ""},
		{"due=2027-01-05/made=2027-01-04 due=2027-02-01/made=2027-01-03", "made"},
	} {
		if all := strings.Fields(c.partitions); newestOf(all, c.declared) != all[0] {
			t.Errorf("of %v it takes %s", all, newestOf(all, c.declared))
		}
	}
}
