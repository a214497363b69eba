package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

const incomplete, countScans = "has lost rows or a _SUCCESS file", "SELECT count(*) AS n FROM scans"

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
			w.holds(countScans, incomplete)
			w.holds(countScans, incomplete) // by now the ledger has none of the old files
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
	w.holds(second, incomplete)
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
	w.holds(countScans, incomplete+" in day=2024-03-02")
	w.rewrite(north, "1.csv", "_SUCCESS")
	w.holds(countScans, incomplete+" in day=2024-03-02")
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
			w.holds(countScans, incomplete)
			w.holds(countScans, incomplete)
			w.write(day+"/1.csv", "note\nwritten\nagain\nunder one of its names\n")
			w.Must(os.RemoveAll(filepath.Join(w.shared, day, "0.csv")))
			w.holds(countScans, incomplete) // the marker is older than that
			w.write(day+"/_SUCCESS", "")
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

	for _, top := range []string{"scans", "stored"} { // an earlier job had finished the first day
		w.write(top+"/_SUCCESS", "")
	}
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
	w.holds(countScans, incomplete)
	w.holds(countScans, incomplete)
	w.write(day+"/1.csv", "note\nless\n")
	w.holds(countScans, incomplete)
	w.write(day+"/1.csv", "note\n"+filepath.Join(w.shared, day, "1.csv")+"\n")
	w.counts(countScans, 1)
}

func TestAFileThatIsLeftWithoutRowsHoldsJobsUntilTheUserAcceptsIt(t *testing.T) {
	t.Parallel()
	const day, same, header = "scans/day=2024-03-01", "note\nsame\n", "note\n"
	for name, files := range map[string]map[string]string{
		"under the old names": {"1.csv": same, "2.csv": header},
		"under new names":     {"3.csv": same, "4.csv": header},
		"with no bytes":       {"1.csv": same, "2.csv": ""},
		"under one new name":  {"1.csv": same, "4.csv": header},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t)
			w.rewrite(day, "2.csv", "_SUCCESS")
			w.write(day+"/1.csv", same)
			w.Do("b", "attach", "scans", w.shared+"/scans")
			w.rewrite(day)
			for name, text := range files {
				w.write(day+"/"+name, text)
			}
			w.write(day+"/_SUCCESS", "")
			w.holds(countScans, incomplete)
			w.Do("b", "attach", "scans", w.shared+"/scans")
			w.counts(countScans, 1)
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
				w.holds(countScans, incomplete)
				w.rewrite(north, "1.csv")
				w.holds(countScans, incomplete)
			}
			w.rewrite(north, "1.csv", "2.csv", "3.csv", "_SUCCESS") // more rows than both had
			w.holds(countScans, incomplete)
			w.holds(countScans, incomplete)
			if w.rewrite("scans/"+c.last+c.day, "1.csv", "_SUCCESS"); c.last != "south" { // it may be a third writer's
				w.holds(countScans, incomplete)
				w.Do("b", "attach", "scans", w.shared+"/scans")
			}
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
	w.holds(countScans, incomplete)
	w.holds(countScans, incomplete)
	w.rewrite(day+"/region=0", "2.csv", "_SUCCESS")
	w.holds(countScans, incomplete)
	w.rewrite(day+"/region=1", "2.csv")
	w.holds(countScans, "site b")
	w.write(day+"/region=1/_SUCCESS", "")
	w.counts(countScans, 3)
	w.counts(countScans, 3)
}

// The overwrite lists just as a day that is half written while another job commits at the top.
func TestAnOverwriteThatLeavesOnlyTheMarkerAtTheTopWaitsForTheUser(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.rewrite("scans/day=2024-03-01", "0.csv", "_SUCCESS")
	w.write("scans/_SUCCESS", "")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.rewrite("scans/day=2024-03-01", "1.csv", "2.csv")
	w.write("scans/_SUCCESS", "")
	w.holds(countScans, "(?s)"+incomplete+".*repeat `braid attach` at b")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.counts(countScans, 2)
}

// One task has moved its file into the day. Another has not opened its own yet, or has not even begun.
func TestAPartitionThatIsNewerThanTheMarkerOfARunningJobIsNotRead(t *testing.T) {
	t.Parallel()
	w := start(t)
	const why, yesterday, today = "_temporary shows that a Spark or Hadoop job is still writing", "/day=2024-03-01", "/day=2024-03-02"
	w.write("scans"+yesterday+"/0.csv", "note\nwhole\n")
	w.write("scans/_SUCCESS", "")
	w.writeLater("scans"+today+"/0.csv", "note\nmoved\n")
	w.Must(os.Mkdir(w.shared+"/scans/_temporary", 0o755))
	w.s3.Put(t, "scans/_temporary/begun", w.shared+"/scans/_SUCCESS")
	for _, below := range []string{"", today} {
		w.refused("b", why, "load", "half", w.shared+"/scans"+below)
		w.refused("b", why, "attach", "other", w.shared+"/scans"+below)
		w.refused("a", why, "attach", "other", "s3://logs/scans"+below)
	}
	w.write("scans/_temporary/0/_temporary/attempt_1/day=2024-03-03/1.csv", "note\nbegun\n")
	w.refused("b", why, "load", "half", w.shared+"/scans"+today+"/0.csv")
	w.Do("b", "load", "loaded", w.shared+"/scans"+yesterday)
	w.Do("a", "attach", "stored", "s3://logs/scans"+yesterday)

	w.write("scans/_SUCCESS", "")
	w.Do("a", "attach", "other", "s3://logs/scans"+today)
	w.Do("b", "attach", "scans", w.shared+"/scans"+today)
	w.counts(countScans, 1)
}
