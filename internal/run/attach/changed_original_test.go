package attach_test

import (
	"testing"

	"braid/internal/lab/oracle"
)

func TestANewFileIsComparedWithThoseThatHaveChangedSinceTheLastListing(t *testing.T) {
	t.Parallel()
	w := start(t)
	write := func(name, sql string) { w.Must(oracle.Write(w.shared+"/scans/day=2024-03-01/"+name, sql)) }
	write("log.csv", rows(1))
	w.Do("b", "attach", "scans", w.shared+"/scans")

	write("log.csv.gz", rows(1)) // a rotation is no copy
	write("log.csv", rows(2))
	w.counts(countScans, 200)

	write("backup.csv", rows(2))
	write("log.csv", rows(2)+" UNION ALL SELECT 1, 5000")
	w.fails(w.Submit("c", countScans), "backup.csv has rows in common with .*log.csv")
}
