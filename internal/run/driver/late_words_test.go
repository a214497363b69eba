package driver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/decide/await"
	"braid/internal/ledger/tabledb"
)

// lateWith is the verdict on a table of which site c lacks some numbered partitions.
func lateWith(format string, first, last int) MissingInput {
	var partitions []string
	for n := first; n <= last; n++ {
		partitions = append(partitions, fmt.Sprintf(format, n))
	}
	var table tabledb.Table
	table.Name = "scans"
	retire := howToRetire(table, []await.Site{{Name: "a"}, {Name: "c"}}, "c", partitions, time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC))
	return MissingInput{
		delays:     []delay{{table: "scans", site: "c", lack: unloaded, partitions: partitions}},
		retirement: map[tabledb.Shortfall]string{{Table: "scans", Site: "c"}: retire},
	}
}

func TestASiteThatIsHoursLateIsToldOfInFewWords(t *testing.T) {
	v := lateWith("day=2027-01-04/hour=%02d", 6, 23)
	const want = "site c has not loaded day=2027-01-04/hour=06 and 17 more partitions of table scans\n" +
		"the job starts once that is loaded; " +
		"if site c has nothing to load, run `braid seal scans day=2027-01-04/hour=06..day=2027-01-04/hour=23` there; " +
		"to go on without it, run `braid retry j --allow-partial`"
	if got := v.Why() + "\n" + v.Remedy("j"); got != want {
		t.Errorf("it says:\n%s", got)
	}
}

func TestASiteThatIsWeeksLateMayBeRetiredButNotAsTheFirstRemedy(t *testing.T) {
	const want = "day=2027-01-02..day=2027-01-21` there; if site c no longer loads the table, run `braid declare scans --sites a`; to go on"
	if got := lateWith("day=2027-01-%02d", 2, 21).Remedy("j"); !strings.Contains(got, want) {
		t.Errorf("it says:\n%s", got)
	}
}
