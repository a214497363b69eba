package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
)

func folder(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755)
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestTheDocumentedExampleReadsAndWrites(t *testing.T) {
	doc, err := os.ReadFile("../../../bench/scenario.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(doc), "```yaml")
	example, _, _ = strings.Cut(example, "```")
	s, err := Read(folder(t, map[string]string{
		"scenario.yaml": example, "jobs/route-rollup.sql": "SELECT 1", "jobs/fraud.sql": "SELECT 2", "jobs/late.sql": "SELECT 3", "jobs/slip.sql": "SELECT 4",
	}))
	if err != nil {
		t.Fatal(err)
	}
	if want := (Job{Name: "late", At: 5 * time.Second, Deadline: 2 * time.Minute, MayFail: true, SQL: "SELECT 3"}); s.Jobs[2] != want {
		t.Errorf("the third job is %+v", s.Jobs[2])
	}
	if limits, _ := s.Jobs[3].Limits.Parse(); limits != (piece.Limits{piece.Spill: 1e9, piece.Time: 30e9}) || s.Jobs[4].Program.Mapper != "sleep 9999" {
		t.Errorf("the last jobs are %+v", s.Jobs[3:])
	}
	var kinds []Kind
	for _, event := range s.Events {
		kind, _ := event.What()
		kinds = append(kinds, kind)
	}
	if want := []Kind{Reshape, Reshape, Kill, Pause, Wipe, Rewind, Corrupt, Cut, Cancel, Retry}; !reflect.DeepEqual(kinds, want) {
		t.Errorf("the events are %v", kinds)
	}
	s.Dir = t.TempDir()
	if err := s.Write(); err != nil {
		t.Fatal(err)
	}
	if again, err := Read(s.Dir); err != nil || !reflect.DeepEqual(again, s) {
		t.Errorf("written and read again: %+v, %v", again, err)
	}
}

const twoSites = "sites: [{name: a, nodes: 2}, {name: b, nodes: 1}]\n"
const linked = twoSites + "links: [{between: [a, b], mbps: 1, rtt_ms: 1}]\n"

func TestJobsAndDataComeFromTheFolder(t *testing.T) {
	s, err := Read(folder(t, map[string]string{
		"scenario.yaml": linked, "jobs/x.sql": "SELECT 1", "data/a/t/day=1/0.csv": "", "data/a/t/1.csv": "", "data/b/stray.txt": "",
	}))
	if err != nil {
		t.Fatal(err)
	}
	folders, err := s.Data()
	if err != nil || len(folders) != 1 || len(folders[0].Files) != 2 || folders[0].Table != "t" {
		t.Errorf("the data is %+v, %v", folders, err)
	}
	if want := []Job{{Name: "x", SQL: "SELECT 1"}}; !reflect.DeepEqual(s.Jobs, want) {
		t.Errorf("the jobs are %+v", s.Jobs)
	}
}

func TestSlipsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		twoSites:                                         "no link between a and b",
		linked + "jobs: [{name: x}]":                     "read job x",
		linked + "events: [{at: 1s, kill: a/2}]":         "a/2 is neither a site nor a node",
		linked + "events: [{at: 1s, cut: a/0}]":          "no site a/0",
		linked + "events: [{at: 1s, link: [a, b]}]":      "needs mbps",
		linked + "events: [{at: 1s, cancel: x}]":         "no job x",
		linked + "events: [{at: 1s, kill: a, pause: b}]": "exactly one thing",
	} {
		if _, err := Read(folder(t, map[string]string{"scenario.yaml": text})); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngave %v, want %q", text, err, want)
		}
	}
}

func TestParseEvent(t *testing.T) {
	event, err := ParseEvent("kill: a/1, for: 15s")
	if err != nil || event.Kill != "a/1" || *event.For != 15*time.Second {
		t.Errorf("got %+v, %v", event, err)
	}
	if _, err := ParseEvent("kil: a/1"); err == nil {
		t.Error("a misspelt event was accepted")
	}
}
