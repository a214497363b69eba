package node_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

func TestMapsReadSplitsOfOneHomeAndCheckWhatTheyRead(t *testing.T) {
	t.Parallel()
	const nodes, splits, rows = 5, 20, 25_000 // too few rows for a task a node, but for their homes
	c := labtest.Start(t, []scenario.Site{{Name: "a", Nodes: nodes}, {Name: "b", Nodes: 1}})
	folder := scenario.Folder{Site: "a", Table: "t", Dir: t.TempDir()}
	for i := range splits {
		path := filepath.Join(folder.Dir, fmt.Sprint(i, ".parquet"))
		c.Must(oracle.Write(path, fmt.Sprintf("SELECT hash(i) %% 50 AS k, sha256(i::VARCHAR) || md5(i::VARCHAR) AS label FROM range(%d, %d) r(i)", i*rows, (i+1)*rows)))
		folder.Files = append(folder.Files, path)
	}
	c.Do("a", "load", "t", folder.Dir)
	c.Data = append(c.Data, folder)

	c.Check(c.Submit("a", "SELECT k, count(*) AS n FROM t GROUP BY k"))
	var runs, input, fetched, checked float64
	for _, n := range c.Nodes("a") {
		scraper, err := n.NewScraper()
		c.Must(err)
		defer scraper.Close()
		metrics, err := scraper.Read(c.Context(), "/metrics")
		c.Must(err)
		of := func(name string) float64 { return metrics["braid_task_"+name+`_total{kind="scan"}`] }
		runs, input, fetched, checked = runs+of("runs"), input+of("input_bytes"), fetched+of("fetched_bytes"), checked+of("checked_bytes")
	}
	// A split that was fetched, as by a straggler's rival, is checked whole.
	if runs < nodes || checked == 0 || checked > input/10+fetched {
		t.Errorf("%.0f maps of one small column checked %.0f of their %.0f bytes", runs, checked, input)
	}

	c.Fault("corrupt: a/1")
	c.Fault("corrupt: a/2")
	c.Check(c.Submit("a", "SELECT k, bit_xor(hash(label)) AS labels FROM t GROUP BY k"))
}
