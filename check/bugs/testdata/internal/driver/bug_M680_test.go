package driver

import (
	"testing"
	"time"
)

func TestBugM680(t *testing.T) {
	n := newNight(t)
	run := n.replacement()
	j, _ := n.run("FROM t, u")
	began := j.Now.Add(-time.Hour)
	n.tellFound(run, began, "p=1")
	j = n.startAgain(j)
	n.replace(run, began, "p=1")
	if _, got := n.pinAgain(j); got != "101 and 2" {
		t.Errorf("the replacement began before the job, and the job got: %s", got)
	}
}
