package attach_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"braid/internal/lab/oracle"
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
	w.holds(count, incomplete)
	w.rewrite("stock")
	w.holds(count, "had files and now has none")
	w.rewrite("stock", "part-2.csv")
	w.holds(count, incomplete)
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
	const oldest = "site b " + incomplete + " in day=2024-03-01/depot=0, day=2024-03-01/depot=1 of"
	w.rewrite("scans/day=2024-03-01")
	w.holds(count+" WHERE day BETWEEN '2024-03-01' AND '2024-03-02'", oldest)
	w.holds(count, oldest)
	w.holds(count+" WHERE day < '2024-03-03'", oldest)
	gives(" WHERE day >= '2024-03-02'", "4")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives("", "4")

	w.Must(os.Rename(w.shared+"/scans/day=2024-03-02/depot=1/rows.csv", w.shared+"/away.csv"))
	gives(" WHERE day = '2024-03-03'", "2")
	job := w.Submit("c", count)
	w.waits(job, incomplete+" in day=2024-03-02/depot=1")
	w.Must(os.Rename(w.shared+"/away.csv", w.shared+"/scans/day=2024-03-02/depot=1/again.csv"))
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); got != "n\n4\n" {
		t.Errorf("once the files were back, the job gave %q", got)
	}

	w.rewrite("scans/day=2024-03-03/depot=1")
	w.holds(count, "repeat `braid attach` at b")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives("", "3")
}

func TestAFileThatGoesFromAnyPartitionHoldsTheJobsThatNeedIt(t *testing.T) {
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
	for _, day := range []string{sealed, marked, open} {
		w.holds(count(day), "site b has lost rows or a _SUCCESS file in day="+day)
	}

	move("away", "scans", sealed, "1.csv")
	w.holds(count(sealed), incomplete)
	move("away", "scans", sealed, "2.csv")
	gives(sealed, "3")
	w.rewrite("scans/day="+sealed, "compacted.csv")
	w.holds(count(sealed), incomplete)
	w.Do("b", "attach", "scans", w.shared+"/scans")
	for _, day := range []string{sealed, marked, open} {
		gives(day, "1")
	}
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
		w.holds(count, incomplete+" in day=2024-03-02")
	}
	w.rewrite("scans/day=2024-03-01", "0.csv")
	w.write("scans/_SUCCESS", "") // it stays, and so says nothing of what comes back
	for i, row := range []string{"first", "second", "third"} {
		w.write(fmt.Sprintf("%s/%d.csv", day, i), "note\n"+row+"\n")
	}
	w.Do("b", "attach", "scans", w.shared+"/scans")
	vanish()
	w.write(day+"/0.csv", "note\nfirst\n")
	w.holds(count, incomplete+" in day=2024-03-02")
	w.write(day+"/1.csv", "note\nsecond\n")
	w.holds(count, incomplete+" in day=2024-03-02")
	w.write(day+"/2.csv", "note\nthird\n")
	gives("4")

	vanish()
	w.write(day+"/compacted.csv", "note\nfirst\nsecond\nthird\n")
	w.holds(count, incomplete) // as many rows need not be the same rows
	w.Do("b", "attach", "scans", w.shared+"/scans")
	gives("4")

	// Its only file is half copied. The second time, it had come back with more rows.
	for _, rows := range []string{"first\n", "first\nsecond\nthird\n"} {
		vanish()
		w.write(day+"/compacted.csv", "note\n"+rows)
		w.holds(count, incomplete+" in day=2024-03-02")
		w.write(day+"/compacted.csv", "note\nfirst\nsecond\nthird\nfourth\n")
		gives("5")
	}

	// A writer that takes its marker away says itself when it is done.
	w.write(day+"/_SUCCESS", "")
	gives("5")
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
		w.holds(count, incomplete+" in day=2024-03-02")
		w.write(day+"/0.csv", begun)
		w.holds(count, incomplete+" in day=2024-03-02")
	}
	w.rewrite(day)
	w.holds(count, incomplete+" in day=2024-03-02")
	w.rewrite(day, "0.csv")
	if got := w.Do("c", "sql", count); got != "n\n2\n" {
		t.Errorf("once the file was back, the job gave %q", got)
	}
}

func TestAMarkedDayDoesNotLoseRowsUnseen(t *testing.T) {
	t.Parallel()
	w := start(t)
	const day, lost = "/day=2024-03-01", "note\nsecond\nthird\n"
	for table, harm := range map[string]func(file string){
		"arrival": func(file string) {
			w.Must(os.Remove(filepath.Join(w.shared, file)))
			w.write(filepath.Dir(file)+"/late.csv", "note\nlate\n")
		},
		"cut":     func(file string) { w.write(file, "note\nsecond\n") },
		"nothing": func(file string) { w.write(file, "") },
	} {
		w.write(table+day+"/a.csv", "note\nfirst\n")
		w.write(table+day+"/b.csv", lost)
		w.write(table+day+"/_SUCCESS", "")
		w.Do("b", "attach", table, w.shared+"/"+table)
		harm(table + day + "/b.csv")
		count := "SELECT count(*) AS n FROM " + table + " WHERE note <> 'late'"
		w.holds(count, incomplete)
		w.write(table+day+"/b.csv", lost)
		w.counts(count, 3)
	}
}

// No listing can tell an object that is always on another page from one that has been deleted.
func TestAnObjectThatListingsMissHoldsJobsUntilOneFindsIt(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("scans/a.csv", "note\nstays\n")
	w.write("scans/old.csv", "note\nmoves\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.s3.Remove(t, "scans/old.csv")
	job := w.Submit("c", countScans)
	w.waits(job, "site a "+incomplete)
	w.write("scans/b.csv", "note\nmoves\n")
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); got != "n\n2\n" {
		t.Errorf("the job that waited gives %q", got)
	}
}

func TestAStoresFilesMayBeOverwrittenWithFewerRows(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("scans/day=2024-03-01/old.csv", "note\none\ntwo\nthree\n")
	w.write("scans/_SUCCESS", "")
	w.Do("a", "attach", "scans", "s3://logs/scans/day=2024-03-01")
	w.write("scans/day=2024-03-01/old.csv", "note\none\ntwo\n")
	w.counts(countScans, 2)
	w.s3.Remove(t, "scans/day=2024-03-01/old.csv")
	w.writeLater("scans/day=2024-03-01/new.csv", "note\none\n")
	w.holds(countScans, incomplete)
	w.write("scans/_SUCCESS", "")
	w.counts(countScans, 1)
}

// A listing that finds nothing is not recorded, and yet shows that what comes next did not replace the files in one step.
func TestALocationThatWasSeenEmptyIsNotBackWithAHalfCopiedFile(t *testing.T) {
	t.Parallel()
	w := start(t)
	const whole = "note\none\ntwo\nthree\n"
	for table, c := range map[string]struct{ gone, why string }{"emptied": {"/a.csv", "now has none"}, "moved": {"", "no such folder"}} {
		count := "SELECT count(*) AS n FROM " + table
		w.write(table+"/a.csv", whole)
		w.Do("b", "attach", table, w.shared+"/"+table)
		w.Must(os.Rename(w.shared+"/"+table+c.gone, w.shared+"/away-"+table)) // so that its inode stays taken
		w.holds(count, c.why)
		w.write(table+"/a.csv", "note\none\n")
		w.holds(count, incomplete)
		w.holds(count, incomplete)
		w.write(table+"/a.csv", whole)
		w.counts(count, 3)
	}
	for table, c := range map[string]struct{ gone, why string }{"emptied2": {"/a.parquet", "now has none"}, "moved2": {"", "no such folder"}} {
		count, file := "SELECT count(*) AS n FROM "+table, w.shared+"/"+table+"/a.parquet"
		w.Must(oracle.Write(file, "FROM range(300)"))
		w.Do("b", "attach", table, w.shared+"/"+table)
		w.Must(os.Rename(w.shared+"/"+table+c.gone, w.shared+"/away-"+table))
		w.holds(count, c.why)
		w.Must(oracle.Write(file, "FROM range(100)"))
		w.holds(count, incomplete)
		w.Must(oracle.Write(file, "FROM range(400)"))
		w.counts(count, 400)
		w.Must(oracle.Write(file, "FROM range(10)"))
		w.counts(count, 10)
	}
}

func TestATextFileThatIsMadeAgainShorterBetweenTwoListingsHoldsJobs(t *testing.T) {
	t.Parallel()
	w := start(t)
	const whole = "note\none\ntwo\nthree\n"
	w.write("stock/a.csv", whole)
	w.write("stock/_SUCCESS", "")
	w.Do("b", "attach", "stock", w.shared+"/stock")
	const count = "SELECT count(*) AS n FROM stock"
	remake := func(rows string) {
		w.Must(os.Rename(w.shared+"/stock/a.csv", filepath.Join(t.TempDir(), "a.csv"))) // so that the next has another inode
		w.writeLater("stock/a.csv", rows)
	}
	remake("note\none\n")
	w.holds(count, incomplete)
	w.write("stock/a.csv", whole)
	w.counts(count, 3)

	// A snapshot that has shrunk needs only its marker.
	remake("note\nfour\nfive\n")
	w.write("stock/_SUCCESS", "")
	w.counts(count, 2)
	remake("note\nsix\n")
	w.holds(count, incomplete)
	w.Do("b", "attach", "stock", w.shared+"/stock")
	w.counts(count, 1)
}

func TestTheCommitOfAnotherDayDoesNotVouchForAFileThatWasCut(t *testing.T) {
	t.Parallel()
	w := start(t)
	const file, whole = "scans/day=2024-03-02/a.csv", "note\none\ntwo\n"
	w.write("scans/day=2024-03-01/a.csv", "note\nstays\n")
	w.write(file, whole)
	w.write("scans/_SUCCESS", "")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.writeLater(file, "note\none\n")
	w.write("scans/day=2024-03-03/a.csv", "note\nnew\n")
	w.write("scans/_SUCCESS", "")
	w.holds(countScans, incomplete+" in day=2024-03-02")
	w.write(file, whole)
	w.counts(countScans, 4)
}

func TestALogMayGrowAndBeRotatedAndCompressedBetweenTwoListings(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.Must(oracle.Write(w.shared+"/scans/log.csv", "FROM range(1000)"))
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.Must(oracle.Write(w.shared+"/scans/log.1.csv.gz", "FROM range(1001)"))
	w.write("scans/log.csv", "range\n5000\n")
	w.counts(countScans, 1002)
	w.Must(oracle.Write(w.shared+"/scans/log.csv", "FROM range(5000, 5010)"))
	w.counts(countScans, 1011)
	w.Must(oracle.Write(w.shared+"/scans/log.2.csv.gz", "FROM range(5000, 15000)"))
	w.write("scans/log.csv", "range\n1\n")
	w.counts(countScans, 11002)
}

func TestAFileThatSharesOnlyItsFirstRowWithOneThatWasCutIsNoRotatedLog(t *testing.T) {
	t.Parallel()
	w := start(t)
	const rows = "SELECT if(range = 0, 'opened', range::VARCHAR || '%s') AS note FROM range(%d)"
	w.Must(oracle.Write(w.shared+"/scans/a.csv", fmt.Sprintf(rows, "a", 1000)))
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.write("scans/a.csv", "note\nopened\n")
	w.Must(oracle.Write(w.shared+"/scans/b.csv", fmt.Sprintf(rows, "b", 1100)))
	w.holds(countScans, incomplete)
	w.Must(oracle.Write(w.shared+"/scans/a.csv", fmt.Sprintf(rows, "a", 1000)))
	w.counts(countScans, 2100)
}

// No sample of the new file's rows could show that it lacks the old one's.
func TestAFarLongerFileWithTheSameFirstRowIsNoRotatedLog(t *testing.T) {
	t.Parallel()
	w := start(t)
	const rows = "SELECT if(range = 0, 'opened', range::VARCHAR || '%s') AS note FROM range(%d)"
	w.Must(oracle.Write(w.shared+"/scans/a.csv", fmt.Sprintf(rows, "a", 1000)))
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.write("scans/a.csv", "note\nreopened\n")
	w.Must(oracle.Write(w.shared+"/scans/b.csv", fmt.Sprintf(rows, "b", 300_000)))
	w.holds(countScans, incomplete)
}

func TestJobsOnRecentDaysGoOnWhileALifecycleRuleRemovesOldOnes(t *testing.T) {
	t.Parallel()
	w := start(t)
	const days, kept = 310, 4
	day := func(n int) string { return time.Date(2023, 1, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) }
	count := func(from, to int) string {
		return fmt.Sprintf("SELECT count(*) AS n FROM scans WHERE day BETWEEN '%s' AND '%s'", day(from), day(to))
	}
	for n := range days {
		w.write("scans/day="+day(n)+"/rows.csv", "note\n"+day(n)+"\n")
	}
	w.Do("a", "attach", "scans", "s3://logs/scans")
	for n := range days - kept {
		if w.s3.Remove(t, "scans/day="+day(n)+"/rows.csv"); n%100 == 0 {
			w.counts(count(days-kept, days-1), kept)
		}
	}
	w.counts(count(days-kept, days-1), kept)
	for _, n := range []int{0, 150, days - kept - 1} {
		w.holds(count(n, n), incomplete+" in day="+day(n)+" of")
	}
	w.holds(countScans, incomplete)
	w.s3.Remove(t, "scans/day="+day(days-2)+"/rows.csv")
	w.holds(count(days-kept, days-1), incomplete+" in day="+day(days-2)+" of")
	w.counts(count(days-kept, days-3), kept-2)
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.counts(countScans, kept-1)
}

// writeLater gives a file a later time than all before it, even in a store that keeps only seconds.
func (w *world) writeLater(key, content string) {
	time.Sleep(1100 * time.Millisecond)
	w.write(key, content)
}
