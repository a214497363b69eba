package attach_test

import (
	"fmt"
	"os"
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

func TestAFolderThatIsWrittenAgainHoldsJobsUntilItsOwnMarkerIsBack(t *testing.T) {
	t.Parallel()
	const day = "day=2024-03-01"
	for name, c := range map[string]struct{ location, other, marker, folder, again string }{
		"below another marker":      {"", "", "/" + day, "/" + day, "/" + day},
		"beside another marker":     {"", "/north/" + day, "/south/" + day, "/south/" + day, "/south/" + day},
		"without partitions":        {"", "/north", "/south", "/south/run1", "/south/run2"},
		"marked above the location": {"/region=north", "/region=south/" + day, "", "/region=north/" + day, "/region=north/" + day},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, others := start(t), 0
			if w.rewrite("scans"+c.other, "_SUCCESS"); c.other != "" && c.location == "" {
				w.rewrite("scans"+c.other, "other.csv", "_SUCCESS")
				others = 1
			}
			w.rewrite("scans"+c.folder, "0.csv")
			w.write("scans"+c.marker+"/_SUCCESS", "")
			w.Do("b", "attach", "scans", w.shared+"/scans"+c.location)
			w.Must(os.RemoveAll(w.shared + "/scans" + c.marker))
			w.rewrite("scans"+c.again, "1.csv")
			w.holds(countScans, lostItsMarker)
			w.holds(countScans, lostItsMarker) // by now the ledger has none of the old files
			w.rewrite("scans"+c.again, "1.csv", "2.csv")
			w.write("scans"+c.marker+"/_SUCCESS", "")
			w.counts(countScans, others+2)
		})
	}
}

func TestEveryPartitionOfALargeRewriteWaitsForTheMarker(t *testing.T) {
	t.Parallel()
	w := start(t)
	for n := range 70 {
		w.rewrite(fmt.Sprintf("scans/batch=%02d", n), "0.csv")
	}
	w.write("scans/_SUCCESS", "")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.rewrite("scans")
	w.rewrite("scans/batch=00", "1.csv")
	w.holds(countScans, "site b")
	w.rewrite("scans/batch=01", "1.csv")
	const second = countScans + " WHERE batch::INT = 1"
	w.holds(second, lostItsMarker)
	w.write("scans/_SUCCESS", "")
	w.counts(second, 1)
}

func TestTheMarkerOfOneFolderDoesNotBringBackAnother(t *testing.T) {
	t.Parallel()
	w := start(t)
	const north, south = "scans/north/day=2024-03-02", "scans/south/day=2024-03-02"
	w.rewrite("scans/north/day=2024-03-01", "0.csv")
	w.rewrite(north, "0.csv", "_SUCCESS")
	w.rewrite(south, "0.csv", "_SUCCESS")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.rewrite(north)
	w.rewrite(south)
	w.holds(countScans, "no longer has the files of day=2024-03-02")
	w.rewrite(north, "1.csv", "_SUCCESS")
	w.holds(countScans, "has lost some of the files of day=2024-03-02")
	w.rewrite(south, "1.csv", "_SUCCESS")
	w.counts(countScans, 3)
}

func TestNeitherAFileWithoutRowsNorANewModeHidesTheLossOfAFile(t *testing.T) {
	t.Parallel()
	for _, beside := range []string{"an empty file", "a new empty file", "a new mode"} {
		t.Run(beside, func(t *testing.T) {
			t.Parallel()
			w := start(t)
			const day = "scans/day=2024-03-01"
			w.rewrite(day, "1.csv", "2.csv", "_SUCCESS")
			if beside == "an empty file" {
				w.write(day+"/0.csv", "note\n")
			}
			w.Do("b", "attach", "scans", w.shared+"/scans")
			w.Must(os.Remove(filepath.Join(w.shared, day, "2.csv")))
			if beside == "a new empty file" {
				w.write(day+"/0.csv", "note\n")
			} else if beside == "a new mode" {
				w.Must(os.Chmod(filepath.Join(w.shared, day, "1.csv"), 0o640))
			}
			w.holds(countScans, "has lost some of the files")
			w.holds(countScans, "has lost some of the files")
			w.write(day+"/1.csv", "note\nwritten\nagain\nunder one of its names\n")
			w.Must(os.RemoveAll(filepath.Join(w.shared, day, "0.csv")))
			w.counts(countScans, 3)
		})
	}
}

func TestAPartOfAnUnfinishedSparkOutputIsNotReadByItself(t *testing.T) {
	t.Parallel()
	w := start(t)
	const why = "_temporary has files of a Spark or Hadoop job"
	for _, top := range []string{"scans", "stored"} {
		w.write(top+"/day=2024-03-01/0.csv", "note\nwhole\n")
		w.write(top+"/day=2024-03-02/depot=1/0.csv", "note\nmoved\n")
		w.write(top+"/_temporary/0/task_1/day=2024-03-02/depot=1/1.csv", "note\nleft\n")
	}
	for _, below := range []string{"/day=2024-03-02", "/day=2024-03-02/depot=1"} {
		w.refused("b", why, "attach", "scans", w.shared+"/scans"+below)
		w.refused("a", why, "attach", "scans", "s3://logs/stored"+below)
		w.refused("b", why, "load", "half", w.shared+"/scans"+below)
	}
	w.refused("b", why, "load", "half", w.shared+"/scans/day=2024-03-02/depot=1/0.csv")
	w.write("scans/flat/0.csv", "note\nmoved\n")
	w.write("scans/flat/_temporary/0/task_1/1.csv", "note\nleft\n")
	w.refused("b", why, "load", "half", w.shared+"/scans/flat/0.csv")

	w.Do("b", "load", "loaded", w.shared+"/scans/day=2024-03-01")
	w.Do("a", "attach", "stored", "s3://logs/stored/day=2024-03-01")
	w.Do("b", "attach", "scans", w.shared+"/scans/day=2024-03-01")
	w.counts(countScans, 1)
}

func TestANewModeOfTheEmptyFileThatStaysDoesNotHideTheLossOfAllRows(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day = "scans/day=2024-03-01"
	w.rewrite(day, "1.csv", "_SUCCESS")
	w.write(day+"/0.csv", "note\n")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.Must(os.Remove(filepath.Join(w.shared, day, "1.csv")))
	w.Must(os.Chmod(filepath.Join(w.shared, day, "0.csv"), 0o640))
	w.holds(countScans, "has lost some of the files")
	w.holds(countScans, "has lost some of the files")
	w.write(day+"/1.csv", "note\nback\n")
	w.counts(countScans, 1)
}

func TestACorrectionMayLeaveAFileOnlyItsHeader(t *testing.T) {
	t.Parallel()
	const day, same, header = "scans/day=2024-03-01", "note\nsame\n", "note\n"
	for name, c := range map[string]struct {
		files map[string]string
		holds bool
	}{
		"under the old names":        {map[string]string{"1.csv": same, "2.csv": header}, false},
		"under new names":            {map[string]string{"3.csv": same, "4.csv": header}, false},
		"but not cut it to no bytes": {map[string]string{"1.csv": same, "2.csv": ""}, true},
		"but not lose another":       {map[string]string{"1.csv": same, "4.csv": header}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t)
			w.rewrite(day, "2.csv", "_SUCCESS")
			w.write(day+"/1.csv", same)
			w.Do("b", "attach", "scans", w.shared+"/scans")
			w.rewrite(day, "_SUCCESS")
			for name, text := range c.files {
				w.write(day+"/"+name, text)
			}
			if c.holds {
				w.holds(countScans, "has lost some of the files")
			} else {
				w.counts(countScans, 1)
			}
		})
	}
}

func TestAPartitionWaitsForEachOfItsMarkedFolders(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		day, last string
		seenEmpty bool
	}{
		"at once":            {"/day=2024-03-02", "south", false},
		"once it was empty":  {"/day=2024-03-02", "south", true},
		"without partitions": {"", "south", false},
		"or another instead": {"/day=2024-03-02", "east", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t)
			north, south := "scans/north"+c.day, "scans/south"+c.day
			w.rewrite(north, "0.csv", "_SUCCESS")
			w.rewrite(south, "0.csv", "_SUCCESS")
			w.Do("b", "attach", "scans", w.shared+"/scans")
			if w.rewrite(south); c.seenEmpty {
				w.rewrite(north)
				w.rewrite("scans/north/day=2024-03-01", "0.csv")
				w.holds(countScans, "no longer has the files")
				w.rewrite(north, "1.csv")
				w.holds(countScans, lostItsMarker)
			}
			w.rewrite(north, "1.csv", "2.csv", "3.csv", "_SUCCESS") // more rows than both had
			w.holds(countScans, "has lost some of the files")
			w.holds(countScans, "has lost some of the files")
			w.rewrite("scans/"+c.last+c.day, "1.csv", "_SUCCESS")
			w.counts(countScans+" WHERE note NOT LIKE '%/0.csv'", 4)
		})
	}
}

func TestAVanishedDayIsBackWithAllItsMarkersThoughItHasFewerRows(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day = "scans/day=2024-03-02"
	w.rewrite("scans/day=2024-03-01/region=0", "0.csv", "_SUCCESS")
	w.rewrite(day+"/region=0", "0.csv", "1.csv", "_SUCCESS")
	w.rewrite(day+"/region=1", "0.csv", "1.csv", "_SUCCESS")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.rewrite(day)
	w.holds(countScans, "no longer has the files")
	w.holds(countScans, "no longer has the files")
	w.rewrite(day+"/region=0", "2.csv", "_SUCCESS")
	w.holds(countScans, "has lost some of the files")
	w.rewrite(day+"/region=1", "2.csv")
	w.holds(countScans, "site b")
	w.write(day+"/region=1/_SUCCESS", "")
	w.counts(countScans, 3)
	w.counts(countScans, 3)
}
