package attach_test

import (
	"fmt"
	"path/filepath"
	"testing"
)

const lostItsMarker, countScans = "has lost the _SUCCESS file", "SELECT count(*) AS n FROM scans"

func (w *world) counts(sql string, want int) {
	w.t.Helper()
	if got := w.Do("c", "sql", sql); got != fmt.Sprintf("n\n%d\n", want) {
		w.t.Fatalf("%s gives %q, want %d", sql, got, want)
	}
}

func TestAHiddenFileIsPassedOverThoughItsNameHasAnEqualsSign(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.rewrite("scans/_source=a.csv", "day=1.csv", "_day=2.csv", "_day=3.tmp")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.counts(countScans, 1)
	w.Do("b", "load", "whole", w.shared+"/scans")
	w.counts("SELECT count(*) AS n FROM whole", 1)
	named, err := filepath.Glob(w.shared + "/scans/*/*")
	w.Must(err)
	w.Do("b", append([]string{"load", "named"}, named...)...)
	w.counts("SELECT count(*) AS n FROM named", 1)
}
