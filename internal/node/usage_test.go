package node_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// The table is made from debug lines, so a change to one of those would otherwise break it unseen.
func TestDebugLogsShowWhereTheTimeWent(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"debug", "debug,json"} {
		c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(2, 1), Env: []string{"BRAID_LOG=" + level}})
		c.Load("a", "t", "SELECT range AS k FROM range(1000)")
		c.Load("b", "t", "SELECT range AS k FROM range(1000)")
		c.Do("a", "submit", "--wait", "--name", "rollup", "SELECT k, count(*) FROM t GROUP BY k")
		logs := filepath.Dir(filepath.Dir(c.Nodes("a")[0].Log()))
		wanted := regexp.MustCompile(`(?s)with 1 jobs on 2 nodes.*\| Map \|.*\| Reduce \|.*A call to the ledger.*Cores: in nodes.*Slots: idle.*Links: nothing.*\| rollup \|`)
		labtest.Eventually(t, func() error { // the driver logs its write only after the client may have heard of it
			table, err := exec.Command(labtest.Python(t, "json"), "-B", "../../bench/where.py", logs).CombinedOutput()
			if err == nil && !wanted.Match(table) {
				t.Fatalf("the table lacks something:\n%s", table)
			}
			return err
		})
	}
}
