package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// rewrite leaves just some files in a folder of site b. Each has one row.
func (w *world) rewrite(folder string, names ...string) {
	folder = filepath.Join(w.shared, folder)
	w.Must(os.RemoveAll(folder))
	w.Must(os.MkdirAll(folder, 0o755))
	for _, name := range names {
		w.Must(os.WriteFile(filepath.Join(folder, name), fmt.Appendf(nil, "note\n%s/%s\n", folder, name), 0o644))
	}
}

// holds demands that a job wait for some reason, and cancels it.
func (w *world) holds(sql, pattern string) {
	w.t.Helper()
	job := w.Submit("c", sql)
	w.waits(job, pattern)
	w.Do("c", "cancel", job.Id)
}

func TestAFolderThatIsEmptiedAfterAFailedRewriteStillHoldsJobs(t *testing.T) {
	t.Parallel()
	w := start(t)
	const count = "SELECT count(*) AS n FROM stock"
	w.rewrite("stock", "part-0.csv", "_SUCCESS")
	w.Do("b", "attach", "stock", w.shared+"/stock")
	w.rewrite("stock", "part-1.csv")
	w.holds(count, "has lost the _SUCCESS file")
	w.rewrite("stock")
	w.holds(count, "had files and now has none")
	w.rewrite("stock", "part-2.csv")
	w.holds(count, "has lost the _SUCCESS file")
	w.rewrite("stock", "part-2.csv", "part-3.csv", "_SUCCESS")
	if got := w.Do("c", "sql", count); got != "n\n2\n" {
		t.Errorf("got %q", got)
	}
}

// Only a wait that has a remedy is ended after six hours.
func TestAJobWhoseListingFailsIsGivenARemedy(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.rewrite("stock", "part-0.csv")
	w.Do("b", "attach", "stock", w.shared+"/stock")
	w.Must(os.RemoveAll(w.shared + "/stock"))
	w.holds("FROM stock", "(?s)site b cannot list table stock.*mend that at its site")
}

func TestAnAttachedPartitionThatVanishesHoldsTheJobsThatNeedIt(t *testing.T) {
	t.Parallel()
	w := start(t)
	const count = "SELECT count(*) AS n FROM scans"
	gives := func(filter, want string) {
		t.Helper()
		job := w.Wait(w.Submit("c", count+filter))
		if got := w.Do("c", "get", job.Id, "-"); got != "n\n"+want+"\n" {
			t.Fatalf("%s gives %q, want %s", filter, got, want)
		}
	}
	for day := 1; day <= 3; day++ {
		for depot := range 2 {
			w.rewrite(fmt.Sprintf("scans/day=2024-03-0%d/depot=%d", day, depot), "rows.csv")
		}
	}
	w.Do("b", "attach", "scans", w.shared+"/scans")

	// The oldest day goes, as by a lifecycle rule.
	w.rewrite("scans/day=2024-03-01")
	w.holds(count+" WHERE day BETWEEN '2024-03-01' AND '2024-03-02'", "site b no longer has the files of day=2024-03-01 ")
	w.holds(count, "site b no longer has the files of day=2024-03-01 ")
	w.holds(count+" WHERE day < '2024-03-03'", "site b no longer has the files of day=2024-03-01 ")
	gives(" WHERE day >= '2024-03-02'", "4")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives("", "4")

	w.rewrite("scans/day=2024-03-02/depot=1")
	gives(" WHERE day = '2024-03-03'", "2")
	job := w.Submit("c", count)
	w.waits(job, "no longer has the files of day=2024-03-02/depot=1")
	w.rewrite("scans/day=2024-03-02/depot=1", "again.csv")
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); got != "n\n4\n" {
		t.Errorf("once the files were back, the job gave %q", got)
	}

	w.rewrite("scans/day=2024-03-03/depot=1")
	w.holds(count, "repeat `braid attach` at b")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives("", "3")
}

func TestAFileThatGoesFromAPartitionWhichWasCompleteHoldsTheJobsThatNeedIt(t *testing.T) {
	t.Parallel()
	w := start(t)
	const sealed, marked, open = "2024-03-01", "2024-03-02", "2024-03-03"
	count := func(day string) string { return "SELECT count(*) AS n FROM scans WHERE day = '" + day + "'" }
	gives := func(day, want string) {
		t.Helper()
		if got := w.Do("c", "get", w.Wait(w.Submit("c", count(day))).Id, "-"); got != "n\n"+want+"\n" {
			t.Fatalf("%s gives %q, want %s", day, got, want)
		}
	}
	move := func(from, to, day string, names ...string) {
		for _, name := range names {
			w.Must(os.MkdirAll(filepath.Join(w.shared, to, "day="+day), 0o755))
			w.Must(os.Rename(filepath.Join(w.shared, from, "day="+day, name), filepath.Join(w.shared, to, "day="+day, name)))
		}
	}
	for _, day := range []string{sealed, marked, open} {
		w.rewrite("scans/day="+day, "0.csv", "1.csv", "2.csv")
	}
	w.write("scans/day="+marked+"/_SUCCESS", "")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.Do("b", "seal", "scans", "day="+sealed)
	for _, day := range []string{sealed, marked, open} {
		move("scans", "away", day, "1.csv", "2.csv")
	}
	gives(open, "1")
	for _, day := range []string{sealed, marked} {
		w.holds(count(day), "site b has lost some of the files of day="+day)
	}

	move("away", "scans", sealed, "1.csv")
	w.holds(count(sealed), "has lost some of the files")
	move("away", "scans", sealed, "2.csv")
	gives(sealed, "3")
	w.rewrite("scans/day="+sealed, "compacted.csv")
	gives(sealed, "1")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives(marked, "1")
}

func TestAVanishedPartitionIsNotBackWithItsFirstFile(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day, count = "scans/day=2024-03-02", "SELECT count(*) AS n FROM scans"
	gives := func(want string) {
		t.Helper()
		if got := w.Do("c", "sql", count); got != "n\n"+want+"\n" {
			t.Fatalf("got %q, want %s", got, want)
		}
	}
	vanish := func() {
		w.rewrite(day)
		w.holds(count, "no longer has the files of day=2024-03-02")
	}
	w.rewrite("scans/day=2024-03-01", "0.csv")
	w.write("scans/_SUCCESS", "") // it stays, and so says nothing of what comes back
	w.rewrite(day, "0.csv", "1.csv", "2.csv")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	vanish()
	w.write(day+"/0.csv", "note\nfirst\n")
	w.holds(count, "has lost some of the files of day=2024-03-02")
	w.write(day+"/1.csv", "note\nsecond\n")
	w.holds(count, "has lost some of the files of day=2024-03-02")
	w.write(day+"/2.csv", "note\nthird\n")
	gives("4")

	vanish()
	w.write(day+"/compacted.csv", "note\nfirst\nsecond\nthird\n")
	gives("4")

	// Its only file is half copied. The second time, it had come back with more rows.
	for _, rows := range []string{"first\n", "first\nsecond\nthird\n"} {
		vanish()
		w.write(day+"/compacted.csv", "note\n"+rows)
		w.holds(count, "has lost some of the files of day=2024-03-02")
		w.write(day+"/compacted.csv", "note\nfirst\nsecond\nthird\nfourth\n")
		gives("5")
	}

	// A writer that takes its marker away says itself when it is done.
	w.rewrite(day, "3.csv", "4.csv", "_SUCCESS")
	gives("3")
	vanish()
	w.rewrite(day, "5.csv", "_SUCCESS")
	gives("2")
}

func TestAVanishedPartitionIsStillMissingAfterACopyThatBroughtNoRows(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day, count = "scans/day=2024-03-02", "SELECT count(*) AS n FROM scans"
	w.rewrite("scans/day=2024-03-01", "0.csv")
	w.rewrite(day, "0.csv")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	for _, begun := range []string{"", "note\n"} {
		w.rewrite(day)
		w.holds(count, "no longer has the files of day=2024-03-02")
		w.write(day+"/0.csv", begun)
		w.holds(count, "of day=2024-03-02")
	}
	w.rewrite(day)
	w.holds(count, "no longer has the files of day=2024-03-02")
	w.rewrite(day, "0.csv")
	if got := w.Do("c", "sql", count); got != "n\n2\n" {
		t.Errorf("once the file was back, the job gave %q", got)
	}
}
