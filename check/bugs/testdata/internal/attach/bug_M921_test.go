package attach_test

import "testing"

// A Spark job has moved one task's file into the day. Another task has begun, and has not yet opened its file for that day.
func TestBugM921(t *testing.T) {
	w := start(t)
	w.write("scans/day=2024-03-02/0.csv", "note\nmoved\n")
	w.write("scans/_temporary/0/_temporary/attempt_1/day=2024-03-01/1.csv", "note\nbegun\n")
	const why = "_temporary has files of a Spark or Hadoop job"
	w.refused("b", why, "load", "whole", w.shared+"/scans") // the control
	w.refused("b", why, "load", "half", w.shared+"/scans/day=2024-03-02")
}
