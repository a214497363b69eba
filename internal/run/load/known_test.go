package load_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/run/load"
)

func numbered(first, count int) string {
	text := []byte("id\n")
	for id := range count {
		text = fmt.Appendln(text, first+id)
	}
	return string(text)
}

// wantLoad loads a folder, and wants so many rows added, or else an error with some words.
func (s *site) wantLoad(spec load.Spec, dir string, rows int, refusal string) {
	s.t.Helper()
	spec.Paths, spec.Loader, spec.Receipts = []string{dir}, "dock", s.receipts
	done, err := load.Files(s.Context(), s.At("a"), s.pool, spec)
	if refusal == "" && (err != nil || done.Rows != int64(rows)) || refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
		s.t.Errorf("%s: got %d rows and %v; want %d rows or %q", spec.Table, done.Rows, err, rows, refusal)
	}
}

func TestALoadedFileIsKnownAgain(t *testing.T) {
	s := startSite(t, 1)
	for seed := range uint64(3) {
		rotateAtRandom(s, seed)
	}
	skipEqualFiles(s)

	dir := s.write(t.TempDir(), "scans.csv", numbered(0, 100))
	spec := load.Spec{Table: "renamed", Append: true}
	s.wantLoad(spec, dir, 100, "")
	s.Must(os.Rename(dir+"/scans.csv", dir+"/scans.1.csv"))
	s.wantLoad(spec, dir, 0, "under another path")
	s.wantLoad(spec, s.write(t.TempDir(), "longer.csv", numbered(0, 120)), 0, "begins with all")

	spec = load.Spec{Table: "stray"}
	s.wantLoad(spec, s.write(t.TempDir(), "day=1/scans.csv", numbered(0, 100)), 100, "")
	s.wantLoad(spec, s.write(t.TempDir(), "day=2/mended.csv", numbered(1, 100)), 0, "under another name")
	s.wantLoad(spec, s.write(t.TempDir(), "day=2/scans-2.csv", numbered(1, 100)), 100, "")
}

func TestACopyIsRefusedUnderAnyNameOnceTwoDaysHaveDiffered(t *testing.T) {
	s := startSite(t, 1)
	for n, folder := range []string{"day=2027-01-0%d", "dt=2027010%d", "year=2027/month=1/day=%d", "hour=%d/port=rome"} {
		spec := load.Spec{Table: fmt.Sprint("t", n)}
		write := func(day int, name string, first int) string {
			return s.write(t.TempDir(), fmt.Sprintf(folder, day)+"/"+name, numbered(first, 100))
		}
		s.wantLoad(spec, write(1, "scans.csv", 0), 100, "")
		s.wantLoad(spec, write(2, "scans.csv", 1000), 100, "")
		for _, name := range []string{"mended.csv", "scans.csv", "scans-2.csv"} {
			s.wantLoad(spec, write(3, name, 1), 0, "never came again")
			s.wantLoad(spec, write(3, name, 1001), 0, "never came again")
		}
	}
}

func TestSoundPartitionsWithLikeRowsNeedNoFlag(t *testing.T) {
	s := startSite(t, 1)
	type file struct {
		path  string
		first int
	}
	for table, files := range map[string][]file{
		// The last day resembles only the one before it.
		"staff":  {{"day=1/a.csv", 0}, {"day=2/a.csv", 1}, {"day=3/a.csv", 2}, {"day=4/a.csv", 500}, {"day=5/a.csv", 501}},
		"prices": {{"country=de/germany.csv", 0}, {"country=jp/japan.csv", 1000}, {"country=fr/france.csv", 1}},
		"shops":  {{"shop=1/a.csv", 0}, {"shop=2/a.csv", 1000}, {"shop=3/a.csv", 1}},
		"both": {
			{"day=1/country=de/a.csv", 0}, {"day=1/country=fr/a.csv", 1000}, {"day=1/country=it/a.csv", 2000},
			{"day=2/country=de/a.csv", 1}, {"day=2/country=fr/a.csv", 1001}, {"day=2/country=it/a.csv", 2001},
		},
	} {
		for _, f := range files {
			dir := s.write(t.TempDir(), f.path, numbered(f.first, 100))
			s.wantLoad(load.Spec{Table: table}, dir, 100, "")
			if table == "staff" {
				s.wantLoad(load.Spec{Table: "replaced", Replace: true}, dir, 100, "")
			}
		}
	}
}

// rotateAtRandom plays nights of a log. The model knows only how many rows each file has: whatever the old files are
// called, a load adds just the new one's. It may be refused until it has --skip-loaded, and must be if an old file has grown.
func rotateAtRandom(s *site, seed uint64) {
	type log struct {
		name        string
		first, rows int
	}
	var logs []*log // the oldest first
	r, dir := rand.New(rand.NewPCG(seed, 4)), s.t.TempDir()
	spec := load.Spec{Table: fmt.Sprint("rotated", seed), Paths: []string{dir}, Loader: "dock", Receipts: s.receipts, Append: true}
	for night := range 4 {
		for i, l := range logs {
			was := l.name
			l.name = fmt.Sprintf("old-%d-%d.csv", night*r.IntN(2), len(logs)-i)
			s.Must(os.Rename(filepath.Join(dir, was), filepath.Join(dir, l.name)))
		}
		fresh := &log{fmt.Sprintf("live-%d.csv", r.IntN(2)), 1000 * night, []int{1, 5, 100}[r.IntN(3)]}
		s.write(dir, fresh.name, numbered(fresh.first, fresh.rows))
		spec.Types, spec.SkipLoaded = []map[string]string{nil, {"id": "BIGINT"}}[r.IntN(2)], r.IntN(3) == 0
		if night > 0 && r.IntN(2) == 0 {
			last, aside := logs[night-1], filepath.Join(s.t.TempDir(), "aside")
			s.Must(os.Rename(filepath.Join(dir, last.name), aside))
			s.wantLoad(spec, s.write(dir, last.name, numbered(last.first, last.rows+[]int{1, 500}[r.IntN(2)])), 0, "a file that site a loaded")
			s.Must(os.Rename(aside, filepath.Join(dir, last.name)))
		}
		if done, err := load.Files(s.Context(), s.At("a"), s.pool, spec); err != nil && !spec.SkipLoaded && strings.Contains(err.Error(), "--skip-loaded") {
			spec.SkipLoaded = true
			s.wantLoad(spec, dir, fresh.rows, "")
		} else if err != nil || done.Rows != int64(fresh.rows) {
			s.t.Errorf("seed %d, night %d: got %d rows and %v; want %d rows", seed, night, done.Rows, err, fresh.rows)
		}
		logs = append(logs, fresh)
	}
}

func skipEqualFiles(s *site) {
	dir, spec := s.write(s.t.TempDir(), "day=1/trips.csv", numbered(100, 50), "day=1/rent.csv", numbered(0, 1)), load.Spec{Table: "standing", SkipLoaded: true}
	s.wantLoad(spec, dir, 51, "")
	s.wantLoad(spec, s.write(s.t.TempDir(), "day=9/trips.csv", numbered(100, 50), "day=9/rent.csv", numbered(0, 1)), 0, "")
	s.wantLoad(spec, s.write(dir, "day=2/rent.csv", numbered(0, 1)), 0, "--skip-loaded does not cover it")
	s.write(dir, "day=2/trips.csv", numbered(200, 50))
	s.wantLoad(spec, filepath.Join(dir, "day=2"), 0, "--skip-loaded does not cover it")
	spec.Append = true
	s.wantLoad(spec, dir, 51, "")
	s.wantLoad(spec, dir, 0, "")
}
