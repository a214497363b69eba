package main

// These tests give a shell the commands that braid advises, and check that they delete no more than they were advised for.

import (
	"os"
	"os/exec"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/source/origin"
)

const advisedDrop = "`(braid drop [^`]*)`"

func (o operator) paste(commands string) {
	o.t.Helper()
	shell := exec.CommandContext(o.Context(), "sh", "-ec", commands)
	shell.Env = userEnv(o.t, o.Cluster, "c", o.dir)
	if said, err := shell.CombinedOutput(); err != nil {
		o.t.Fatalf("%s: %v\n%s", commands, err, said)
	}
}

func TestAdviceForLostRowsDeletesNoOthers(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	o.write("depts/dept=R/x.csv", numbers(1, 1), "half/day=1/x.csv", numbers(1, 1), "half/day=1/y.csv", numbers(10, 10), "late/day=1/z.csv", numbers(100, 100))
	for i, dept := range []string{"A", "R&D", "R D", "R's"} {
		o.write("depts/dept="+dept+"/x.csv", numbers(10+i, 10+i))
	}
	o.says("load depts ./depts", "^loaded 5 rows")
	o.says("load half ./half", "^loaded 2 rows")
	o.wipeSite("depts", "half")

	t.Run("a load whose files are gone", func(t *testing.T) {
		o := operator{o.Cluster, t, o.dir}
		o.says("load depts ./depts/dept=R", "^healed 1 lost row")
		o.says("doctor", "`braid drop --table depts --load LOAD --partition PARTITION`")
		o.paste("braid loads depts --lost 2>&1 | grep '^ *braid drop' | sh -e")
		o.says("loads depts --lost --json", "^<nil>$")
		o.answer("SELECT dept, n FROM depts", "R,1")
	})
	t.Run("a load of which one file is gone", func(t *testing.T) {
		o := operator{o.Cluster, t, o.dir}
		o.says("load half ./late", "^loaded 1 row")
		o.Must(os.Remove(o.dir + "/half/day=1/y.csv"))
		o.paste(o.says("load half ./half", advisedDrop))
		o.says("load half ./half", "^loaded 1 row")
		o.answer("SELECT sum(n) FROM half", "101")
	})
}

func TestAdviceForARefusedFileSparesOtherPartitions(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Attach: map[piece.Site]origin.Config{"c": {Folders: []string{dir}}}})
	operator{c, t, dir}.write("north/day=1/x.csv", numbers(1, 1), "south/day=2/y.csv", numbers(10, 10), "copy/day=1/x.csv", numbers(1, 1), "top.csv", "n,day\n100,9\n", "empty.csv", "n,day\n")
	for table, folder := range map[string]string{"attached": "north", "copied": "copy"} {
		t.Run(table, func(t *testing.T) {
			o := operator{c, t, dir}
			o.says("load "+table+" ./north ./south", "^loaded 2 rows")
			o.paste(o.says("attach "+table+" ./"+folder, advisedDrop))
			o.Do("c", "attach", table, dir+"/"+folder)
			o.answer("SELECT sum(n) FROM "+table, "11")
		})
	}
	t.Run("an empty replacement of the top level", func(t *testing.T) {
		o := operator{c, t, dir}
		o.says("load mixed ./north", "^loaded 1 row")
		o.says("load mixed ./top.csv --append", "^loaded 1 row")
		o.paste(o.says("load mixed ./empty.csv --replace --append", advisedDrop) + "; braid forgo mixed")
		o.answer("SELECT sum(n) FROM mixed", "1")
	})
}
