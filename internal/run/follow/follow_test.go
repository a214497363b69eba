package follow

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/textfile"
	"braid/internal/run/load"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig follows a folder into a table that, like a real one, takes a file once however often it is offered.
type rig struct {
	*testing.T
	*follower
	logs   string
	unlock func()
	// later is how far the follower's clock is ahead of the files'.
	later time.Duration
	site  *fakeSite
	// found has the copies that were offered as possibly loaded.
	found []string
	// answer is given once a load has been made.
	answer error
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, logs: t.TempDir(), unlock: func() {}}
	r.site = &fakeSite{lacks: map[uint64]string{}, failed: map[string]bool{}}
	r.follower = &follower{Config: Config{Spec: load.Spec{Table: "t", Paths: []string{r.logs}}, State: t.TempDir(), Site: r.site, Load: r.load, Warn: func(string) {}}}
	r.restart()
	t.Cleanup(func() { r.unlock() })
	must(r.step(t.Context()))
	return r
}

func (r *rig) restart() {
	r.unlock()
	f, unlock, err := open(r.Config)
	must(0, err)
	r.follower, r.unlock, f.now = f, unlock, func() time.Time { return time.Now().Add(r.later) }
}

func (r *rig) load(_ context.Context, spec load.Spec) error {
	for _, path := range spec.Paths {
		if spec.SkipLoaded && !spec.Append {
			r.found = append(r.found, string(must(os.ReadFile(path))))
		}
	}
	return cmp.Or(r.site.load(spec), r.answer)
}

// loaded has each copy's bytes by its path.
func (r *rig) loaded() map[string]string {
	all := map[string]string{}
	for _, f := range r.site.files {
		all[f.path] = f.text
	}
	return all
}

func (r *rig) path(name string) string { return filepath.Join(r.logs, name) }

func (r *rig) write(name, text string) {
	must(0, os.MkdirAll(filepath.Dir(r.path(name)), 0o755))
	must(0, os.WriteFile(r.path(name), []byte(text), 0o644))
}

func (r *rig) appendTo(name string) *os.File {
	return must(os.OpenFile(r.path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
}

// look does the rounds of a time at which the files are so old.
func (r *rig) look(age time.Duration) {
	r.Helper()
	for r.later = age; must(r.step(r.Context())); {
	}
}

// rows reads the table's files, which have the columns n and text.
func (r *rig) rows() (rows []string) {
	for _, f := range r.site.files {
		if strings.Contains(filepath.Base(f.path), ".json") {
			for objects := json.NewDecoder(strings.NewReader(f.text)); objects.More(); {
				var row struct {
					N    int
					Text string
				}
				must(0, objects.Decode(&row))
				rows = append(rows, fmt.Sprint(row.N, ",", row.Text))
			}
			continue
		}
		records, err := csv.NewReader(strings.NewReader(f.text)).ReadAll()
		if f.Part == nil && f.text == "" {
			continue
		} else if err != nil || len(records) < 2 || strings.Join(records[0], ",") != "n,text" {
			r.Fatalf("%s has %.30q: %v", f.path, f.text, err)
		}
		for _, record := range records[1:] {
			rows = append(rows, strings.Join(record, ","))
		}
	}
	return slices.Sorted(slices.Values(rows))
}

func (r *rig) want(rows ...string) {
	r.Helper()
	if got := r.rows(); !slices.Equal(got, slices.Sorted(slices.Values(rows))) {
		surplus := map[string]int{}
		for i, row := range slices.Concat(got, rows) {
			surplus[row[:min(len(row), 12)]] += cmp.Compare(2*len(got), 2*i+1)
		}
		maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
		r.Fatalf("the table has %d rows, want %d; its surplus is %v, and jobs wait for %v", len(got), len(rows), surplus, r.site.lacks)
	}
}

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write(text))
	must(0, w.Close())
	return packed.Bytes()
}

// A logger writes app.csv, and rotates it as logrotate does. It calls between after every step that a follower could
// see.
type logger struct {
	*rig
	*rand.Rand
	out     *os.File
	written []string
	rotated int
	between func()
}

func (l *logger) log() {
	n, text := fmt.Sprint(len(l.written)), strings.Repeat("x", l.IntN(2)*l.IntN(3000))
	line := n + "," + text + "\n"
	if l.IntN(5) == 0 {
		text += "\na \"b\""
		line = n + `,"` + strings.ReplaceAll(text, `"`, `""`) + "\"\n"
	}
	if must(l.out.Stat()).Size() == 0 {
		line = "n,text\n" + line
	}
	l.written = append(l.written, n+","+text)
	l.inParts(l.out, []byte(line))
}

func (l *logger) inParts(to *os.File, data []byte) {
	for cut := l.IntN(len(data) + 1); len(data) > 0; cut = len(data) {
		must(to.Write(data[:cut]))
		data = data[cut:]
		l.between()
	}
}

func (l *logger) rename(from, to string) {
	if os.Rename(l.path(from), l.path(to)) == nil {
		l.between()
	}
}

func (l *logger) copy(name string, data []byte) {
	to := l.appendTo(name)
	l.between()
	l.inParts(to, data)
	must(0, to.Close())
	l.between()
}

func (l *logger) rotate(copies, compresses bool) {
	for n := l.rotated; n > 0; n-- {
		l.rename(fmt.Sprint("app.csv.", n), fmt.Sprint("app.csv.", n+1))
		l.rename(fmt.Sprint("app.csv.", n, ".gz"), fmt.Sprint("app.csv.", n+1, ".gz"))
	}
	if l.rotated++; copies {
		l.copy("app.csv.1", must(os.ReadFile(l.path("app.csv"))))
		must(0, l.out.Truncate(0))
	} else {
		l.rename("app.csv", "app.csv.1")
		next := l.appendTo("app.csv")
		l.log() // the writer has yet to hear of it
		must(0, l.out.Close())
		l.out = next
	}
	if l.between(); compresses {
		l.copy("app.csv.1.gz", gzipped(must(os.ReadFile(l.path("app.csv.1")))))
		must(0, os.Remove(l.path("app.csv.1")))
	}
}

func TestEveryRowCountsOnceThroughRotationsAndCrashes(t *testing.T) {
	for _, seed := range []uint64{1, rand.Uint64(), rand.Uint64(), rand.Uint64()} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := &logger{rig: newRig(t), Rand: rand.New(rand.NewPCG(seed, 0))}
			seldom := 1 + l.IntN(12)
			l.out, l.between = l.appendTo("app.csv"), func() {
				l.later = time.Duration(l.IntN(2)) * 2 * settleFor
				switch l.IntN(4 * seldom) {
				case 0:
					must(l.makeBatch(t.Context())) // and it is killed before the load
					l.restart()
					must(l.step(t.Context()))
				case 1:
					l.answer = connect.NewError(connect.CodeUnavailable, errors.New("the answer was lost"))
					_, _ = l.step(t.Context())
					l.restart()
					l.answer = nil
					must(l.step(t.Context()))
				case 2, 3:
					l.look(l.later)
				}
			}
			for range 60 {
				if l.log(); l.IntN(8) == 0 {
					l.rotate(l.IntN(2) == 0, l.IntN(2) == 0)
				}
			}
			l.look(2 * copyWithin)
			l.want(l.written...)
			must(0, l.out.Close())
		})
	}
}

// logrotate loses such a line, and so does the follower. If it took the line, the copy would be shorter than what it
// has, and pass for a new file.
func TestALineThatComesBetweenACopyAndItsTruncationDoublesNothing(t *testing.T) {
	r := newRig(t)
	out := r.appendTo("app.csv")
	defer out.Close()
	must(out.WriteString("n,text\n1,a\n"))
	r.look(0)
	r.write("app.csv.1", "n,text\n1,a\n")
	must(out.WriteString("2,b\n"))
	r.look(0)
	must(0, out.Truncate(0))
	r.look(2 * copyWithin)
	r.want("1,a")
}

func TestABatchThatACrashLeftUnrecordedIsMadeAgain(t *testing.T) {
	r := newRig(t)
	r.write("a.csv", "n,text\n1,a\n")
	before := r.state
	must(r.makeBatch(t.Context()))
	must(0, r.save(before))
	r.restart()
	r.write("a.csv", "n,text\n1,a\n2,b\n")
	r.look(0)
	r.want("1,a", "2,b")
}

func TestEqualFilesOfASpoolAllCount(t *testing.T) {
	r := newRig(t)
	for n, names := range [][]string{{"1.csv", "2.csv"}, {"3.csv"}, {"ok.1.csv", "ok.2.csv"}} {
		for _, name := range names {
			r.write(name, "n,text\n1,ok\n")
		}
		r.look(0)
		r.look(2 * copyWithin)
		r.want(slices.Repeat([]string{"1,ok"}, []int{2, 3, 5}[n])...)
		for _, name := range names {
			must(0, os.Remove(r.path(name)))
		}
	}
}

func TestALastLineWithoutAnEndWaitsForItsWriter(t *testing.T) {
	r := newRig(t)
	out := r.appendTo("a.csv")
	must(out.WriteString("n,text\n1,a\n2,b"))
	r.look(time.Hour)
	r.want("1,a")
	must(0, out.Close())
	r.look(time.Hour)
	r.want("1,a", "2,b")

	r.write("a.csv", "n,text\n1,a\n2,b\n3,c")
	r.look(time.Hour)
	r.look(time.Hour)
	r.want("1,a", "2,b", "3,c")
	r.write("a.csv", "n,text\n1,a\n2,b\n3,cd\n")
	if r.look(time.Hour); !r.site.holdsJobs() {
		t.Error("a row that was loaded has grown, and no job waits")
	}
}

func TestAFolderThatWasNotMountedForAWhileIsNotLoadedAgain(t *testing.T) {
	r, away := newRig(t), filepath.Join(t.TempDir(), "away")
	r.write("day=1/a.csv", "n,text\n1,a\n")
	r.look(0)
	must(0, os.Rename(r.path("day=1"), away))
	r.look(time.Hour)
	r.look(24 * time.Hour)
	must(0, os.Rename(away, r.path("day=1")))
	r.look(25 * time.Hour)
	r.want("1,a")
	for path := range r.loaded() {
		if filepath.Base(filepath.Dir(path)) != "day=1" {
			t.Errorf("the copy %s has lost its partition", path)
		}
	}
}

func TestOnlyTheFilesThatWereThereAtTheFirstStartAreLeftToTheSitesJudgement(t *testing.T) {
	r := newRig(t)
	r.write("old.csv", "n,text\n1,a\n")
	must(0, os.Remove(r.statePath()))
	r.restart()
	r.look(0)
	r.write("old.csv", "n,text\n1,a\n2,b\n")
	r.write("new.csv", "n,text\n3,c\n")
	must(0, os.Chtimes(r.path("new.csv"), time.Time{}, time.Now().Add(time.Second))) // a file's clock is coarser
	r.look(0)
	if r.want("1,a", "2,b", "3,c"); !slices.Equal(r.found, []string{"n,text\n1,a\n"}) {
		t.Errorf("the site judged %q", r.found)
	}
}

func TestAFileWithoutLinesIsTakenOnlyOnceItIsFinished(t *testing.T) {
	for name, text := range map[string]string{"a.json": "[\n{\"n\": 1},\n{\"n\": 2}\n]\n", "a.parquet": "PAR1\n...\nPAR1", "a.csv": "\xff\xfen\x00\n\x001\x00\n\x00"} {
		r := newRig(t)
		out := r.appendTo(name)
		must(out.WriteString(text[:len(text)-3]))
		r.look(time.Hour)
		must(out.WriteString(text[len(text)-3:]))
		must(0, out.Close())
		r.look(time.Hour)
		for _, got := range r.loaded() {
			if got != text {
				t.Errorf("%s was loaded as %q", name, got)
			}
		}
		if len(r.loaded()) != 1 {
			t.Errorf("%s was loaded in %d parts", name, len(r.loaded()))
		}
	}
}

func TestLaterLinesGetAllThatComesBeforeTheFirstRow(t *testing.T) {
	for head, text := range map[string]textfile.Options{
		"n,text\r\n":                   {},
		"\uFEFFsep=;\nn;text\n":        {},
		"# it's \"odd\n\nn,\"a\nb\"\n": {Comment: "#"},
		"":                             {Columns: []string{"n", "text"}},
		"sep=;\n":                      {Columns: []string{"n", "text"}},
	} {
		r := newRig(t)
		r.Text = text
		for _, rows := range []string{"", "1\n", "1\n2\n"} {
			r.write("a.csv", head+rows)
			r.look(0)
		}
		if got := slices.Sorted(maps.Values(r.loaded())); !slices.Equal(got, []string{head + "1\n", head + "2\n"}) {
			t.Errorf("the copies have %q", got)
		}
	}
}

func TestAStateThatCannotBeTrustedIsRefused(t *testing.T) {
	r := newRig(t)
	refused := func(c Config, words string) {
		t.Helper()
		if _, _, err := open(c); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want an error that says %q", err, words)
		}
	}
	refused(r.Config, "another follower")
	r.unlock()
	other := r.Config
	other.Table = "u"
	refused(other, "of table t")
	content := must(os.ReadFile(r.statePath()))
	content[len(content)-1] ^= 1
	must(0, os.WriteFile(r.statePath(), content, 0o600))
	refused(r.Config, "damaged")
}

func numbered(from, to int) (text string, rows []string) {
	for n := from; n < to; n++ {
		rows = append(rows, fmt.Sprintf("%d,request %d was served", n, n))
	}
	return strings.Join(rows, "\n") + "\n", rows
}

func TestALiveLogIsReadBesideARotationWithOnlyItsHeader(t *testing.T) {
	r := newRig(t)
	r.write("app.csv.1", "n,text\n")
	out := r.appendTo("app.csv")
	defer out.Close()
	must(out.WriteString("n,text\n1,a\n"))
	r.look(settleFor)
	r.want("1,a")
}

func TestJobsWaitFromTheFirstBatchOfABacklogToItsLast(t *testing.T) {
	r := newRig(t)
	for n := range batchFiles + 1 {
		r.write(fmt.Sprintf("device%d.csv", n), fmt.Sprintf("n,text\n%d,a\n", n))
	}
	r.Load = func(ctx context.Context, spec load.Spec) error {
		if !r.site.holdsJobs() {
			t.Errorf("no job waits while %d files are loaded", len(spec.Paths))
		}
		return r.load(ctx, spec)
	}
	if r.look(0); len(r.rows()) != batchFiles+1 || r.site.holdsJobs() {
		t.Errorf("the table has %d rows, and jobs wait for %v", len(r.rows()), r.site.lacks)
	}
}

func TestABrokenLastLineIsJudgedAgainWhenItGoesOn(t *testing.T) {
	r := newRig(t)
	r.write("a.csv", "n,text\n1,a\n2")
	r.look(time.Hour)
	r.look(time.Hour)
	r.write("a.csv", "n,text\n1,a\n20,b\n")
	r.look(time.Hour)
	if got := slices.Sorted(maps.Values(r.loaded())); !slices.Equal(got, []string{"n,text\n1,a\n2", "n,text\n20,b\n"}) || r.site.holdsJobs() {
		t.Errorf("the copies have %q, and jobs wait for %v", got, r.site.lacks)
	}
}

func TestADuplicateIsSkippedThoughItIsSeenInPieces(t *testing.T) {
	for _, lines := range []int{4, 2000} {
		r := newRig(t)
		r.Text.SkipDuplicates = true
		text, rows := numbered(0, lines)
		half, _ := numbered(0, lines/2)
		for _, name := range []string{"batch.csv", "resent.csv"} {
			for _, part := range []string{half, text} {
				r.write(name, "n,text\n"+part)
				r.look(2 * settleFor)
			}
		}
		if r.want(rows...); r.site.holdsJobs() {
			t.Errorf("jobs wait for %v", r.site.lacks)
		}
	}
}

func TestAFileThatMayRepeatLoadedRowsHoldsJobsUntilItIsLoadedByHand(t *testing.T) {
	text, rows := numbered(0, 1000)
	for name, rewritten := range map[string]string{
		"day=1/a.csv":  strings.Replace(text, "900,request", "900,order", 1),
		"day=1/b.csv":  text + "1000,a\n",
		"day=1//a.csv": text[:strings.Index(text, "900,")],
	} {
		r := newRig(t)
		r.write("day=1/a.csv", "n,text\n"+text)
		r.look(time.Hour)
		must(0, os.Remove(r.path("day=1/a.csv")))
		r.write(name, "n,text\n"+rewritten)
		r.look(time.Hour)
		if r.want(rows...); !r.site.holdsJobs() {
			t.Errorf("%s holds no job", name)
		}
		r.site.replace("day=1", r.path(name))
		r.look(time.Hour)
		if r.want(strings.Split(strings.TrimSpace(rewritten), "\n")...); r.site.holdsJobs() {
			t.Errorf("%s was loaded by hand, and jobs wait for %v", name, r.site.lacks)
		}
	}
}

func TestRowsThatStayUnreadableHoldJobs(t *testing.T) {
	for name, text := range map[string]string{"a.json": "[\n{\"n\": 1},\n", "a.csv": "n,text\n1,\"a\n2,b\n"} {
		r := newRig(t)
		out := r.appendTo(name)
		defer out.Close()
		must(out.WriteString(text))
		if r.look(0); r.site.holdsJobs() {
			t.Errorf("%s holds jobs at once", name)
		}
		if r.look(longestWait); !r.site.holdsJobs() {
			t.Errorf("%s holds no job", name)
		}
	}
}

func TestARestoreBringsBackNoRowsThatWereDroppedBeforeItsBackup(t *testing.T) {
	r := newRig(t)
	for n := range 3 {
		r.write(fmt.Sprintf("day=%d/a.csv", n), fmt.Sprintf("n,text\n%d,a\n", n))
		r.look(0)
	}
	r.site.files, r.site.epoch = r.site.files[1:2], 1
	r.look(0)
	r.want("1,a", "2,a")
}

func TestAHeldCopyGoesOnceItsFileIsCorrectedAndReplaced(t *testing.T) {
	r := newRig(t)
	r.write("day=1/a.csv", "n,text\n1,a\n2,BAD\n")
	r.write("day=1/b.csv", "n,text\n3,c\n")
	r.look(time.Hour)
	if r.want("3,c"); !r.site.holdsJobs() {
		t.Error("no job waits")
	}
	r.write("day=1/a.csv", "n,text\n1,a\n2,b\n")
	r.site.replace("day=1", r.path("day=1/a.csv"), r.path("day=1/b.csv"))
	r.look(time.Hour)
	if r.want("1,a", "2,b", "3,c"); r.site.holdsJobs() {
		t.Errorf("jobs wait for %v", r.site.failed)
	}
}

func TestADeletedLogThatWasReadToItsEndHoldsNoJobAfterARestart(t *testing.T) {
	r := newRig(t)
	for _, text := range []string{"1,a\n", "1,a\n2,b\n"} {
		r.write("app.csv", "n,text\n"+text)
		r.look(0)
	}
	must(0, os.Remove(r.path("app.csv")))
	r.write("app.csv", "n,text\n3,c\n")
	r.look(0)
	r.restart()
	r.look(0)
	if r.want("1,a", "2,b", "3,c"); r.site.holdsJobs() {
		t.Errorf("jobs wait for %v", r.site.lacks)
	}
}

func TestADeletedLogDoesNotWaitForAnotherFoldersRotation(t *testing.T) {
	r := newRig(t)
	r.write("north/app.csv", "n,text\n1,a\n")
	r.look(0)
	r.write("north/app.csv", "n,text\n1,a\n2,b\n")
	must(0, os.Remove(r.path("north/app.csv")))
	r.write("south/app.csv.1.gz", "")
	packing := r.appendTo("south/app.csv.1.gz")
	defer packing.Close()
	r.look(0)
	r.want("1,a", "2,b")
}

func TestARestoreDoesNotBringBackTheNewestRowsIfTheyWereDropped(t *testing.T) {
	r := newRig(t)
	for n := range 2 {
		r.write(fmt.Sprintf("day=%d/a.csv", n), fmt.Sprintf("n,text\n%d,a\n", n))
		r.look(0)
	}
	r.site.files, r.site.revised, r.site.epoch = r.site.files[:1], r.site.version+1, 1
	r.look(0)
	r.want("0,a")
}

func TestAStateThatIsPutBackDoublesNothing(t *testing.T) {
	r := newRig(t)
	r.write("a.csv", "n,text\n1,a\n")
	r.look(0)
	older := must(os.ReadFile(r.statePath()))
	r.write("a.csv", "n,text\n1,a\n2,b\n")
	r.write("b.csv", "n,text\n3,c\n")
	r.look(0)
	r.write("a.csv", "n,text\n1,a\n2,b\n4,d\n")
	must(0, os.WriteFile(r.statePath(), older, 0o600))
	r.restart()
	r.state.Batch += 10 // a real site takes other bytes at a path that it knows
	r.look(0)
	r.want("1,a", "2,b", "3,c", "4,d")
}

func TestFilesThatComeAfterABacklogDoNotKeepJobsWaiting(t *testing.T) {
	r := newRig(t)
	r.site.owe(r.site.standby)
	r.restart()
	var last *os.File
	for n := range 3 {
		next := r.appendTo(fmt.Sprintf("roll%d.csv.gz", n))
		must(next.Write(gzipped(fmt.Appendf(nil, "n,text\n%d,a\n", n))))
		if last != nil {
			must(0, last.Close())
		}
		last = next
		r.look(2 * settleFor)
	}
	if must(0, last.Close()); r.site.holdsJobs() {
		t.Errorf("jobs wait for %v", r.site.lacks)
	}
}
