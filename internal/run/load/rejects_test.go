package load_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"braid/client"
	"braid/internal/base/textfile"
	"braid/internal/run/follow"
	"braid/internal/run/load"
)

var lacksRejects = regexp.MustCompile(`table t lacks (\d+) rejected`)

// wantRejects checks a table's rows and rejected lines under a filter, and that a job says how many it lacks.
func (s *site) wantRejects(filter string, rows, lines int) {
	s.t.Helper()
	job := s.Wait(s.Submit("b", "SELECT count(*) FROM t WHERE "+filter))
	told := 0
	for _, found := range lacksRejects.FindAllStringSubmatch(strings.Join(job.Warnings, "\n"), -1) {
		n, _ := strconv.Atoi(found[1])
		told += n
	}
	got := s.query(fmt.Sprintf("SELECT (SELECT count(*) FROM t WHERE %s) AS n, (SELECT count(*) FROM rejects.t WHERE %[1]s) AS bad", filter))
	if want := fmt.Sprintf("n,bad\n%d,%d\n", rows, lines); got != want || told != lines {
		s.t.Fatalf("where %s, got %q and the warnings %q, want %q", filter, got, job.Warnings, want)
	}
}

func (s *site) quarantine(dir string, change func(*load.Spec)) load.Progress {
	s.t.Helper()
	spec := load.Spec{Table: "t", Paths: []string{dir}, Loader: "dock", Text: textfile.Options{MaxRejects: "1"}}
	if change != nil {
		change(&spec)
	}
	done, err := load.Files(s.Context(), s.At("a"), s.pool, spec)
	s.Must(err)
	return done
}

func TestRejectedLinesLiveAndGoWithTheirRows(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	// So many loads leave the last ones in the site's log, where only its cut can count them. Half are in a folder that the nodes convert.
	const loads = 24
	var last load.Progress
	for i := range loads {
		dir := filepath.Join([]string{s.shared, t.TempDir()}[i%2], fmt.Sprint(i))
		last = s.quarantine(s.write(dir, fmt.Sprintf("bin=%d/%d.csv", i%3, i), fmt.Sprintf("kg,name\n%d,ada\n%[1]d,secret,\n", i)), nil)
	}
	if last.Rows != 1 || last.Rejected != 1 {
		t.Errorf("the last load says %+v", last)
	}
	s.wantRejects("true", loads, loads)
	s.wantRejects("bin = 1", loads/3, loads/3)
	if got, want := s.query("SELECT file, line, text FROM rejects.t WHERE text LIKE '0,%'"), "file,line,text\n"+s.shared+"/0/bin=0/0.csv,3,\"0,secret,\"\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got, shown := s.query("SELECT *, t FROM t WHERE kg = 0"), s.Do("a", "tables", "t"); strings.Count(got, "\n") != 2 || strings.Contains(got+shown, "braid_rej") {
		t.Errorf("the table shows as %q and %q", got, shown)
	}

	s.Do("a", "sql", "CREATE TABLE made AS FROM t WHERE bin = 0")
	s.Do("a", "sql", "INSERT INTO made FROM t WHERE bin > 0")
	if job := s.Wait(s.Submit("b", "SELECT count(*) FROM made")); len(lacksRejects.FindAllString(strings.Join(job.Warnings, "\n"), -1)) < 2 {
		t.Errorf("a job on a table that was made from those rows has the warnings %q", job.Warnings)
	}

	s.Do("a", "drop", "--table", "t", "--load", last.Load)
	s.wantRejects("bin = 2", loads/3-1, loads/3-1)
	replaced := s.quarantine(s.write(t.TempDir(), "bin=1/only-bad.jsonl", "{\"kg\": 1, \"na\n", "bin=1/good.csv", "kg\n1\n2\n"), func(spec *load.Spec) { spec.Replace, spec.DropUnmatched = true, true })
	s.wantRejects("bin = 1", 2, 1)
	s.Do("a", "revert", "t", replaced.Load)
	s.wantRejects("bin = 1", loads/3, loads/3)
	s.quarantine(s.write(t.TempDir(), "bin=0/only-bad.jsonl", "{\"kg\": 1, \"na\n"), nil)
	s.wantRejects("bin = 0", loads/3, loads/3+1)
	s.Do("a", "drop", "--table", "t", "--partition", "bin=0")
	s.wantRejects("true", 2*loads/3-1, 2*loads/3-1)

	s.Do("a", "declare", "t", "--stay-in", "a,c", "--columns", "name")
	if out, err := s.Braid(s.Context(), "b", "sql", "SELECT text FROM rejects.t"); err == nil || strings.Contains(out+err.Error(), "secret") {
		t.Errorf("outside its region, a rejected line reads as %q, %v", out, err)
	}
	profile := filepath.Join(t.TempDir(), "ada.yaml")
	s.Do("a", "user", "add", "ada", "--roles", "read,submit", "--out", profile)
	s.Do("a", "sql", "--profile", profile, "SELECT count(*) FROM rejects.t")
	s.Do("a", "sql", "REVOKE SELECT ON t FROM PUBLIC")
	if out, err := s.Braid(s.Context(), "a", "sql", "--profile", profile, "SELECT count(*) FROM rejects.t"); err == nil || !strings.Contains(err.Error(), "GRANT") {
		t.Errorf("without a grant, the rejected lines read as %q, %v", out, err)
	}
	if _, err := s.Braid(s.Context(), "a", "drop", "--table", "t", "--column", "braid_rejected_line"); err == nil {
		t.Error("the column that marks rejected lines was dropped")
	}
	s.Do("a", "drop", "--table", "t", "--column", "name")
	if got := s.Do("a", "sql", "--format", "csv", "SELECT count(line) AS lines, count(text) AS texts FROM rejects.t"); got != fmt.Sprintf("lines,texts\n%d,0\n", 2*loads/3-1) {
		t.Errorf("after a column's drop, got %q", got)
	}
}

func TestAFollowerGoesOnAfterABadLine(t *testing.T) {
	t.Parallel()
	s, logs := startSite(t, 1), t.TempDir()
	s.quarantine(s.write(t.TempDir(), "bin=0/0.csv", "kg,name\n0,ada\n"), nil)
	config := follow.Config{Spec: load.Spec{Table: "t", Paths: []string{logs}, Loader: "dock"}, State: t.TempDir(), Warn: func(string) {}}
	config.Site = client.Follower{Client: s.At("a")}
	// followFor runs a follower until it has tried so many loads.
	followFor := func(loads int) {
		ctx, stop := context.WithCancel(s.Context())
		config.Load = func(ctx context.Context, spec load.Spec) error {
			_, err := load.Files(ctx, s.At("a"), s.pool, spec)
			if loads--; loads == 0 {
				stop()
			}
			return err
		}
		if s.Must(follow.Run(ctx, config)); loads > 0 {
			t.Fatalf("the follower has left out %d loads", loads)
		}
	}
	add := func(name, text string) {
		was, _ := os.ReadFile(filepath.Join(logs, name))
		s.write(logs, name, string(was)+text)
	}
	add("bin=1/log.csv", "kg,name\n1,\"ada\"\n")
	followFor(1)
	add("bin=1/log.csv", "2,\"ada\"\n3\n")
	add("bin=2/log.csv", "kg,name\n4,\"bob\"\n")
	followFor(1)
	add("bin=2/log.csv", "5,\"bob\"\n")
	followFor(2) // it tries the held batch first
	s.wantRejects("bin = 2", 2, 0)
	s.awaitStatus(s.Submit("b", "FROM t WHERE bin = 1"), "gave up a load")

	config.Text.MaxRejects = "1"
	add("bin=2/log.csv", "6,\"b\n7,\"bob\"\n")
	followFor(2)
	s.wantRejects("true", 6, 2)
	if got, want := s.query("SELECT file, line FROM rejects.t ORDER BY bin"), fmt.Sprintf("file,line\n%s/bin=1/log.csv,4\n%[1]s/bin=2/log.csv,4\n", logs); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyAUserMakesTextOfUUIDsAndAnEmptyTableSaysWhy(t *testing.T) {
	t.Parallel()
	const id = "f50e8400-e29b-41d4-a716-446655440000"
	s := startSite(t, 1)
	fails := func(want string, args ...string) {
		t.Helper()
		if _, err := s.Braid(s.Context(), "a", args...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	s.Do("a", "load", "t", s.write(t.TempDir(), "0.jsonl", ""))
	fails("only empty files have been loaded", "sql", "FROM t")
	s.Do("a", "load", "t", s.write(t.TempDir(), "1.jsonl", `{"id": "`+id+`"}`))
	words := s.write(t.TempDir(), "2.jsonl", `{"id": "batch-7"}`)
	fails("--type 'id=VARCHAR'", "load", "t", words)
	s.Do("a", "load", "t", words, "--type", "id=VARCHAR")
	s.Do("a", "load", "t", s.write(t.TempDir(), "3.jsonl", `{"id": "0`+id[1:]+`"}`))
	if got, want := s.query("SELECT id, typeof(id) AS t FROM t WHERE id > 'a' ORDER BY id"), "id,t\nbatch-7,VARCHAR\n"+id+",VARCHAR\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
