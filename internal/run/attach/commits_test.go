package attach_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFilesThatDatabricksHasNotCommittedOrHasRemovedAreNotRead(t *testing.T) {
	t.Parallel()
	w := start(t)
	const first, second, stray = "part-0-tid-11-a-1-c000.csv", "part-0-tid-22-b-1-c000.csv", "part-0-tid-22-b-2-c000.csv"
	write := func(name, content string) { w.write("t/day=1/"+name, content) }
	folder := filepath.Join(w.shared, "t")
	vacuum := func(name string) {
		w.s3.Remove(t, "t/day=1/"+name)
		w.Must(os.Remove(filepath.Join(folder, "day=1", name)))
	}
	refused := func(name, why string) {
		t.Helper()
		w.refused("a", name+why, "attach", "other", "s3://logs/t")
		w.refused("b", name+why, "attach", "other", folder)
		w.refused("b", name+why, "load", "other", folder)
	}
	write("part-0-tid-5-z-1-c000.csv", "kg\n100\n") // its markers have been vacuumed
	write("_started_11", "")
	write(first, "kg\n1\n")
	write("_committed_11", `{"added":["`+first+`"],"removed":[]}`)
	write("_committed_vacuum7", `{"added":[],"removed":["_committed_5"]}`)
	write("_started_22", "")
	w.Do("a", "attach", "stored", "s3://logs/t")
	w.Do("b", "attach", "shared", folder)
	w.Do("b", "load", "loaded", folder)

	write(second, "kg\n2\n")
	refused(second, " is not committed")
	w.refused("b", "is not committed", "load", "other", filepath.Join(folder, "day=1", second))
	write("_committed_22", "")
	refused(second, " is not committed")
	write("_committed_22", `{"added":[`)
	refused("_committed_22", " .*cannot be read")
	write("_committed_22", `{"added":["`+second+`"],"removed":["`+first+`"]}`)
	refused(first, " was removed")
	vacuum(first)
	write(stray, "kg\n3\n")
	refused(stray, " is not committed")
	vacuum(stray)
	for _, table := range []string{"stored", "shared"} { // a listed file has gone, and there is no _SUCCESS to vouch for that
		w.holds("FROM "+table, incomplete)
	}
	w.Do("a", "attach", "stored", "s3://logs/t")
	w.Do("b", "attach", "shared", folder)
	for table, want := range map[string]string{"stored": "102", "shared": "102", "loaded": "101"} {
		if got := w.Do("c", "sql", "SELECT sum(kg) AS kg FROM "+table); got != "kg\n"+want+"\n" {
			t.Errorf("%s sums to %q, want %s", table, got, want)
		}
	}
}

func TestAFolderThatLacksAFileWhichDatabricksCommittedIsNotRead(t *testing.T) {
	t.Parallel()
	w := start(t)
	const first, second, only = "part-0-tid-11-a-1-c000.csv", "part-1-tid-11-a-2-c000.csv", "part-0-tid-11-a-3-c000.csv"
	folder := filepath.Join(w.shared, "t")
	refused := func(name string) {
		t.Helper()
		w.refused("a", name+" is missing", "attach", "other", "s3://logs/t")
		w.refused("b", name+" is missing", "attach", "other", folder)
		w.refused("b", name+" is missing", "load", "other", folder)
	}
	// A VACUUM has deleted this file, and has yet to delete its marker.
	w.write("t/day=1/_committed_5", `{"added":["part-0-tid-5-z-1-c000.csv"],"removed":[]}`)
	w.write("t/day=1/_committed_vacuum7", `{"added":[],"removed":["_committed_5"]}`)
	w.write("t/day=1/_committed_11", `{"added":["`+first+`","`+second+`"],"removed":[]}`)
	w.write("t/day=1/"+first, "kg\n1\n")
	refused(second)
	w.refused("b", second+" is missing", "load", "other", filepath.Join(folder, "day=1", "_committed_11"), filepath.Join(folder, "day=1", first))
	w.write("t/day=1/"+second, "kg\n2\n")
	w.write("t/day=2/_committed_11", `{"added":["`+only+`"],"removed":[]}`)
	refused(only)
	w.write("t/day=2/"+only, "kg\n4\n")
	w.Do("a", "attach", "stored", "s3://logs/t")
	w.Do("b", "load", "loaded", folder)
	for _, table := range []string{"stored", "loaded"} {
		if got := w.Do("c", "sql", "SELECT sum(kg) AS kg FROM "+table); got != "kg\n7\n" {
			t.Errorf("%s sums to %q, want 7", table, got)
		}
	}
}
