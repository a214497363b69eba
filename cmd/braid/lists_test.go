package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// listsOf gives the files that a node keeps for a load, less its splits.
func (o operator) listsOf(node, load string) []string {
	paths, err := filepath.Glob(filepath.Join(o.Nodes(node)[0].Data, "store", "kept", load, "*"))
	o.Must(err)
	return slices.DeleteFunc(paths, cluster.IsParquet)
}

func (o operator) awaitLists(node, load string, want int) {
	o.t.Helper()
	labtest.Eventually(o.t, func() error {
		if got := o.listsOf(node, load); len(got) != want {
			return fmt.Errorf("%s keeps %d lists of %s, want %d", node, len(got), load, want)
		}
		return nil
	})
}

func TestALoadWhoseListIsLostOrCorruptFailsItsJobsUntilItIsHealed(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	// Day 1 has so many files, splits and statistics that it has a list of each kind.
	header, text := "n", strings.Repeat(","+strings.Repeat("x", 40), 40)
	for c := range 40 {
		header += fmt.Sprint(",c", c)
	}
	for n := 1; n <= 50; n++ {
		o.write(fmt.Sprintf("logs/day=1/shop=%d/x.csv", n), fmt.Sprintf("%s\n%d%s\n", header, n, text))
	}
	o.write("logs/day=2/shop=1/x.csv", "n\n10000\n", "logs/day=3/shop=1/x.csv", "n\n20000\n")
	var loads []string
	for day := 1; day <= 3; day++ {
		o.says(fmt.Sprint("load t ./logs/day=", day), "^loaded")
		loads = append(loads, o.says(fmt.Sprint("loads t --partition day=", day), `load-\S+`))
	}
	o.Must(os.CopyFS(o.dir+"/restored", os.DirFS(o.dir+"/logs")))
	for node, want := range map[string]int{"a/0": 1, "b/0": 1, "c/0": 3} {
		o.awaitLists(node, loads[0], want)
	}
	o.answer("SELECT sum(n) FROM t WHERE n BETWEEN 2 AND 4", "9")

	// Every split is sound, but the lists of day 1 have gone bad, and that of day 2 is gone. Site a loses its list too.
	back, backToo := o.Fault("kill: c/0"), o.Fault("kill: a/0")
	_, err := o.Nodes("c/0")[0].CorruptOnly(func(path string) bool { return slices.Contains(o.listsOf("c/0", loads[0]), path) })
	o.Must(err)
	o.Must(os.Remove(o.listsOf("c/0", loads[1])[0]))
	o.Must(os.Remove(o.listsOf("a/0", loads[0])[0]))
	back()
	backToo()
	jobs := []*api.Job{o.Submit("b", "SELECT sum(n) FROM t WHERE day = 1"), o.Submit("b", "SELECT sum(n) FROM t WHERE day >= 2")}
	o.answer("SELECT sum(n) FROM t WHERE day = 3", "20000")
	for i, job := range jobs {
		if job = o.Wait(job); job.State != api.State_FAILED || !strings.Contains(job.Reason, "list of the splits of "+loads[i]) || !strings.Contains(job.Reason, "load its files again") {
			t.Fatalf("the job is %s: %s", job.State.Word(), job.Reason)
		}
	}
	o.awaitLists("a/0", loads[0], 1)
	lost := o.says(o.says("doctor", "`braid (loads t --lost)`"), "(?s).*")
	if !strings.Contains(lost, loads[0]) || !strings.Contains(lost, loads[1]) || strings.Contains(lost, loads[2]) {
		t.Fatalf("of %v, the first two are lost, and braid says:\n%s", loads, lost)
	}
	o.says("load t ./logs", "^healed 51 lost rows")
	for i, want := range []string{"1275", "30000"} {
		o.says("retry "+jobs[i].Id, "")
		o.says("wait "+jobs[i].Id, "finished")
		o.says("get "+jobs[i].Id+" -", "\n"+want+"\n")
	}
	for _, node := range []string{"a/0", "b/0", "c/0"} {
		o.awaitLists(node, loads[0], 0)
	}

	// Now the whole site is erased. The other sites have the list by which it knows its files again.
	o.wipeSite("t")
	o.says("load t ./restored", "^healed 52 lost rows")
	o.says("load t ./logs", "^nothing to load")
	o.answer("SELECT count(*), sum(n) FROM t", "52,31275")
}
