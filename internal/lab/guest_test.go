package lab_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/lab"
	"braid/internal/lab/labtest"
)

// The guest ends one job, never ends the other, and starts a process that ignores it.
func TestAGuestIsTimedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	needShaping(t)
	s := night(t, smallSites+`
jobs: [{name: rollup, at: 0s}, {name: sorted, at: 1s}]
events: [{at: 0s, link: [a, b], mbps: 5}, {at: 0s, wipe: a/0}]
`)
	sh, out := newShell(t), t.TempDir()
	sh.run("lab", "guest", s.Dir, "--out", out, "--timeout", "10s", `
		grep -q '"name":"sorted","sql":"SELECT k, max.*"at_s":1' || exit
		sleep 600 &
		echo ready
		echo '{"name": "rollup", "state": "finished"}'
		wait`)
	labtest.Eventually(t, sh.leftovers)
	var report lab.Report
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	must(t, errors.Join(err, json.Unmarshal(text, &report)))
	if states(report) != "rollup:finished sorted:unfinished" || report.Jobs[1].SubmittedS != 1 || report.Jobs[1].EndedS < 10 {
		t.Errorf("the jobs ended as %+v", report.Jobs)
	}
	if ab := report.Links[0]; ab.MbpsBySecond[len(ab.MbpsBySecond)-1] != 5 {
		t.Errorf("the link from a to b is reported as %+v", ab)
	}
}
