package lab_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"braid/internal/lab"
	"braid/internal/lab/labtest"
	"braid/internal/lab/network"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func needShaping(t *testing.T) {
	n, err := network.Start(labtest.Sites(1, 1), nil)
	if errors.Is(err, network.ErrNotPermitted) {
		t.Skip(err)
	}
	must(t, err)
	n.Close()
}

const links = `
links:
  - {between: [a, b], mbps: 20, rtt_ms: 20}
  - {between: [a, c], mbps: 20, rtt_ms: 40}
  - {between: [b, c], mbps: 8, rtt_ms: 60}
`

const smallSites = "sites: [{name: a, nodes: 1}, {name: b, nodes: 1}, {name: c, nodes: 1}]" + links

var queries = map[string]string{
	"rollup":  "SELECT k, count(*) AS n, sum(v) AS total, avg(v) AS mean FROM t GROUP BY k",
	"sorted":  "SELECT k, max(v) AS most FROM t GROUP BY k ORDER BY most DESC, k",
	"empty":   "SELECT k FROM t WHERE v < 0;",
	"invalid": "SELECT no_such_column FROM t",
	"dropped": "SELECT count(*) AS n FROM t",
	"days":    "SELECT day, sum(v) AS total FROM days WHERE day BETWEEN '2024-03-01' AND '2024-03-03' GROUP BY day",
	"resumed": "SELECT count(DISTINCT k) AS keys FROM t",
}

// night writes a scenario in which a and b hold a table, in three formats.
func night(t *testing.T, yaml string) *scenario.Scenario {
	dir := t.TempDir()
	for i, file := range []string{"a/t/0.parquet", "a/t/1.csv.gz", "b/t/0.jsonl"} {
		must(t, oracle.Write(filepath.Join(dir, "data", file), fmt.Sprintf("SELECT range %% 9000 AS k, range * %d AS v FROM range(20000)", i+1)))
	}
	must(t, os.Mkdir(filepath.Join(dir, "jobs"), 0o755))
	for name, sql := range queries {
		must(t, os.WriteFile(filepath.Join(dir, "jobs", name+".sql"), []byte(sql), 0o644))
	}
	must(t, os.WriteFile(filepath.Join(dir, "scenario.yaml"), []byte(yaml), 0o644))
	s, err := scenario.Read(dir)
	must(t, err)
	return s
}

// A shell runs braid with a temporary folder of its own, by which all that it starts can be found.
type shell struct {
	t   *testing.T
	tmp string
}

func newShell(t *testing.T) shell {
	tmp, err := os.MkdirTemp("", "") // short enough to hold a socket
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(tmp) })
	return shell{t, tmp}
}

func (s shell) command(args ...string) *exec.Cmd {
	cmd := exec.Command(labtest.Program(s.t), args...)
	cmd.Env = slices.Concat(os.Environ(), labtest.Env, []string{"TMPDIR=" + s.tmp})
	return cmd
}

func (s shell) run(args ...string) string {
	s.t.Helper()
	printed, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("braid %v: %v\n%s", args, err, printed)
	}
	return string(printed)
}

// leftovers names the processes and folders of the shell's labs.
func (s shell) leftovers() error {
	left, _ := filepath.Glob(filepath.Join(s.tmp, "braid-lab-*"))
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if env, _ := process.Environ(); strings.Contains(strings.Join(env, " "), s.tmp) {
			args, _ := process.CmdLine()
			left = append(left, fmt.Sprint(args))
		}
	}
	if len(left) > 0 {
		return fmt.Errorf("the lab left %v", left)
	}
	return err
}

// play runs the night, checks every output that it leaves, and returns the report.
func play(t *testing.T, s *scenario.Scenario, flags ...string) lab.Report {
	needShaping(t)
	sh, out := newShell(t), t.ArtifactDir()
	defer labtest.ReviewLogs(t, filepath.Join(out, "logs"))
	sh.run(append([]string{"lab", "run", s.Dir, "--out", out}, flags...)...)
	labtest.Eventually(t, sh.leftovers)
	var report lab.Report
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	must(t, errors.Join(err, json.Unmarshal(text, &report)))
	data, err := s.Data()
	must(t, err)
	for _, job := range report.Jobs {
		dir := filepath.Join(out, "results", job.Name)
		if job.State != "finished" {
			if _, err := os.Stat(dir); err == nil {
				t.Errorf("%s is %s, yet has output", job.Name, job.State)
			}
		} else if err := oracle.Check(data, queries[job.Name], dir, job.Name == "sorted"); err != nil {
			t.Errorf("%s: %v", job.Name, err)
		}
	}
	for _, node := range report.Nodes {
		if node.Crashes > 0 {
			t.Errorf("node %s died by itself", node.Name)
		}
	}
	return report
}

func states(report lab.Report) string {
	var each []string
	for _, job := range report.Jobs {
		each = append(each, job.Name+":"+job.State)
	}
	return strings.Join(each, " ")
}

func TestANightWithEveryKindOfEvent(t *testing.T) {
	t.Parallel()
	report := play(t, night(t, `sites: [{name: a, nodes: 4}, {name: b, nodes: 2, uplink_mbps: 20}, {name: c, nodes: 1, cores: 2}]`+links+`
jobs:
  - {name: rollup, at: 0s}
  - {name: invalid, at: 0s, may_fail: true}
  - {name: sorted, at: 1s, priority: 5, deadline: 1h}
  - {name: empty, at: 14s}
events:
  - {at: 0s, corrupt: a/3}
  - {at: 0s, link: [a, b], mbps: 0, one_way: true}
  - {at: 1s, kill: a/1, for: 3s}
  - {at: 2s, pause: b/1, for: 4s}
  - {at: 3s, wipe: a/2, for: 1s}
  - {at: 5s, rewind: b/1, for: 2s}
  - {at: 6s, link: [b, a], mbps: 5}
  - {at: 8s, cut: c, for: 5s}
  - {at: 9s, retry: sorted}
  - {at: 9s, cancel: invalid}
`), "--timeout", "10m")
	if got, want := states(report), "rollup:finished invalid:failed sorted:finished empty:finished"; got != want {
		t.Errorf("the jobs ended as %+v", report.Jobs)
	}
	if !strings.Contains(report.Jobs[1].Reason, "no_such_column") || report.Jobs[3].SubmittedS < 14 || report.Jobs[3].EndedS < report.Jobs[3].SubmittedS {
		t.Errorf("the jobs' reasons or times are wrong: %+v", report.Jobs)
	}
	if report.SiteKilled == "" || len(report.Links) != 6 || report.WANBytesBeforeStart == 0 {
		t.Errorf("site killed %q, %d links, %d bytes before the start", report.SiteKilled, len(report.Links), report.WANBytesBeforeStart)
	}
	if ab := report.Links[0]; ab.To != "b" || ab.Bytes == 0 || ab.MbpsBySecond[len(ab.MbpsBySecond)-1] != 5 {
		t.Errorf("the link from a to b is reported as %+v", ab)
	}
	if b := report.Bytes; b.Input == 0 || b.Tasks["scan"]["input"] == 0 || b.Store["written"] == 0 {
		t.Errorf("the bytes inside the sites are reported as %+v", b)
	}
}

func TestASiteThatLacksADateIsNotLateInAScenario(t *testing.T) {
	t.Parallel()
	s := night(t, smallSites+"jobs: [{name: days, at: 0s}]")
	for i, folder := range []string{"a/days/day=2024-03-01", "a/days/day=2024-03-02", "b/days/day=2024-03-01"} {
		must(t, oracle.Write(filepath.Join(s.Dir, "data", folder, "0.parquet"), fmt.Sprintf("SELECT %d AS v", i)))
	}
	// The job has its table's name, and names a day that b lacks and one that no site has.
	if report := play(t, s, "--timeout", "2m"); states(report) != "days:finished" {
		t.Errorf("the job ended as %+v", report.Jobs)
	}
}

// While b is dark, no job can finish before it is cancelled.
func TestCancelAndRetry(t *testing.T) {
	t.Parallel()
	report := play(t, night(t, smallSites+`
jobs: [{name: dropped, at: 1s}, {name: resumed, at: 1s}]
events:
  - {at: 0s, cut: b, for: 40s}
  - {at: 2s, cancel: dropped}
  - {at: 2s, cancel: resumed}
  - {at: 3s, retry: resumed}
`), "--timeout", "10m")
	if states(report) != "dropped:cancelled resumed:finished" || report.Jobs[1].EndedS < 40 {
		t.Errorf("the jobs ended as %+v", report.Jobs)
	}
}

func TestTheTimeoutEndsANightThatCannot(t *testing.T) {
	t.Parallel()
	report := play(t, night(t, smallSites+`
jobs: [{name: rollup, at: 2s}, {name: sorted, at: 1h}]
events: [{at: 0s, kill: b}]
`), "--timeout", "5s")
	if states(report) != "rollup:unfinished sorted:unfinished" || report.Jobs[0].EndedS < 5 || report.SiteKilled != "" {
		t.Errorf("the jobs ended as %+v, and the site killed was %q", report.Jobs, report.SiteKilled)
	}
}

func TestNothingOutlivesALabThatIsKilled(t *testing.T) {
	t.Parallel()
	needShaping(t)
	sh, s := newShell(t), night(t, smallSites+"jobs: [{name: rollup, at: 1h}]\nevents: [{at: 0s, pause: a}]")
	cmd := sh.command("lab", "run", s.Dir, "--out", t.TempDir())
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	cmd.Stderr = log
	must(t, cmd.Start())
	defer cmd.Process.Kill()
	labtest.Eventually(t, func() error {
		if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "pause=a") {
			return fmt.Errorf("the lab has said only: %s", text)
		}
		return nil
	})
	if sh.leftovers() == nil {
		t.Fatal("a running lab was not found")
	}
	must(t, cmd.Process.Kill())
	cmd.Wait()
	labtest.Eventually(t, sh.leftovers)
}

func TestALabByHand(t *testing.T) {
	t.Parallel()
	sh, s := newShell(t), night(t, smallSites)
	up := []string{"lab", "up", s.Dir}
	if n, err := network.Start(s.Sites, s.Links); err == nil {
		n.Close()
	} else if printed, _ := sh.command(up...).CombinedOutput(); !strings.Contains(string(printed), "not permitted") {
		t.Fatalf("where %v, lab up said: %s", err, printed)
	} else {
		up = append(up, "--unshaped")
	}
	t.Cleanup(func() { sh.command("lab", "down").Run() })
	sh.run(up...)
	if printed, err := sh.command(up...).CombinedOutput(); err == nil || !strings.Contains(string(printed), "up already") {
		t.Errorf("a second lab of the same name said: %s", printed)
	}
	if printed, err := sh.command("lab", "event", "kill: z").CombinedOutput(); err == nil {
		t.Errorf("killing an unknown site said: %s", printed)
	}
	sh.run("lab", "event", "kill: b, for: 1s")
	if printed := sh.run("lab", "exec", "c", "--", "braid", "sql", queries["dropped"]); !strings.Contains(printed, "60000") {
		t.Errorf("the count of rows is: %s", printed)
	}
	checkDashboardOpens(t, sh.command("lab", "exec", "c", "--", "braid", "dashboard"))
	sh.run("lab", "down")
	labtest.Eventually(t, sh.leftovers)
}

// checkDashboardOpens fetches the address that a command prints, from outside the sites' networks.
func checkDashboardOpens(t *testing.T, cmd *exec.Cmd) {
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	var address string
	_, err = fmt.Fscanf(out, "The dashboard is at %s", &address)
	must(t, err)
	page, err := http.Get(address)
	must(t, err)
	if page.Body.Close(); page.StatusCode != http.StatusOK {
		t.Errorf("%s answers %s", address, page.Status)
	}
}

// The demo runs in a folder that has nothing but the program, and each command that it suggests is run as printed.
func TestTheDemo(t *testing.T) {
	t.Parallel()
	sh, dir := newShell(t), t.TempDir()
	must(t, os.Symlink(labtest.Program(t), filepath.Join(dir, "braid")))
	typed := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", "exec "+line)
		cmd.Dir, cmd.Env = dir, append(sh.command().Env, "SUDO_USER=", "BRAID_LAB=")
		return cmd
	}
	demo := typed("./braid demo --rows 2000 --stay")
	out, err := demo.StdoutPipe()
	must(t, err)
	demo.Stderr = demo.Stdout
	must(t, demo.Start())
	var said string
	for lines := bufio.NewScanner(out); !strings.Contains(said, "Watch at") && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	hints := regexp.MustCompile(`\./braid lab .*`).FindAllString(said, -1)
	if !strings.Contains(said, "its merge ran here") || !strings.Contains(said, "All four answers are right") || len(hints) < 6 {
		t.Fatalf("the demo said:\n%s", said)
	}
	for i, hint := range hints { // the first counts the rows, and the last takes the demo down
		if printed, err := typed(hint).CombinedOutput(); err != nil || i == 0 && !strings.Contains(string(printed), "28000") {
			t.Fatalf("%s: %v\n%s", hint, err, printed)
		}
	}
	if rest, _ := io.ReadAll(out); demo.Wait() != nil {
		t.Errorf("the demo ended with %v, after:\n%s", demo.ProcessState, rest)
	}
	labtest.Eventually(t, sh.leftovers)
}
