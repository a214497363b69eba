package load_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/run/load"
)

// writeDay fills a day's folder anew, as a Spark job would. Each run names its files and orders its rows in its own way.
func (s *site) writeDay(dir string, day int, run string, first, rows, files int) string {
	folder := filepath.Join(dir, fmt.Sprint("day=", day))
	s.Must(os.RemoveAll(folder))
	for i := range files {
		s.write(folder, fmt.Sprintf("part-%d-%s.parquet", i, run),
			fmt.Sprintf("SELECT range AS id FROM range(%d, %d, %d) ORDER BY md5(id || '%s')", first+i, first+rows, files, run))
	}
	return folder
}

func (s *site) moved(dir string) string {
	to := filepath.Join(s.t.TempDir(), "moved")
	s.Must(os.Rename(dir, to))
	return to
}

func TestADayThatIsWrittenAgainInAMovedFolderIsRefused(t *testing.T) {
	const rows = 20_000 // so that the first rows, which alone are sampled, differ between runs
	s := startSite(t, 1)
	correct := func(spec load.Spec, day string, rows, total int) {
		t.Helper()
		spec.Replace, spec.SkipLoaded = true, false
		if s.wantLoad(spec, day, rows, ""); t.Failed() {
			t.FailNow() // the query would wait for the refused files
		}
		if got, want := s.query("SELECT count(*) AS n FROM "+spec.Table), fmt.Sprintf("n\n%d\n", total); got != want {
			t.Errorf("table %s has %q, want %q", spec.Table, got, want)
		}
	}

	// Another day shows where the folder was, so even a rerun with other rows is refused.
	spec, dir := load.Spec{Table: "rerun", SkipLoaded: true}, t.TempDir()
	s.writeDay(dir, 1, "a", 0, 10, 1)
	s.writeDay(dir, 2, "a", 100, 20, 2)
	s.wantLoad(spec, dir, 30, "")
	dir = s.moved(dir)
	s.write(dir, "day=2/part-late.parquet", "SELECT 200::BIGINT AS id")
	s.wantLoad(spec, dir, 1, "")
	s.writeDay(dir, 1, "b", 300, 5, 1)
	s.wantLoad(spec, dir, 0, "is in a folder that no longer has")
	correct(spec, filepath.Join(dir, "day=1"), 5, 26)
	s.wantLoad(spec, dir, 0, "")
	s.writeDay(dir, 1, "c", 400, 5, 1)
	spec.Append = true
	s.wantLoad(spec, dir, 5, "")

	// Nothing but the rows shows it. They came in two loads.
	spec, dir = load.Spec{Table: "compacted", SkipLoaded: true}, t.TempDir()
	s.wantLoad(spec, s.writeDay(dir, 1, "a", 0, rows, 2), rows, "")
	s.wantLoad(spec, s.write(dir, "day=1/part-late.parquet", fmt.Sprintf("SELECT %d::BIGINT AS id", rows)), 1, "")
	day := s.writeDay(s.moved(dir), 1, "b", 0, rows+1, 1)
	s.wantLoad(spec, day, 0, "the new files of day=1 have as many rows as")
	correct(spec, day, rows+1, rows+1)
	day = s.writeDay(t.TempDir(), 1, "c", 0, rows+1, 2)
	s.wantLoad(spec, day, 0, "the new files of day=1 have as many rows as")
	spec.Append = true
	s.wantLoad(spec, day, rows+1, "")
}

func TestTwoFoldersOfOnePartitionLoadSideBySideAfterAMove(t *testing.T) {
	const rows = 3000
	s := startSite(t, 1)
	spec, folders := load.Spec{Table: "t", SkipLoaded: true}, []string{t.TempDir(), t.TempDir()}
	for day := range 2 {
		for i, dir := range folders {
			s.writeDay(dir, day, fmt.Sprint(day, i), (2*day+i)*rows, rows, 1)
			s.wantLoad(spec, dir, rows, "")
			folders[i] = s.moved(dir)
		}
	}
}
