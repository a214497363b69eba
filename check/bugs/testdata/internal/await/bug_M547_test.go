package await_test

import "testing"

// Each night brings its own day and one or two more. The table is attached, so the times of its loads are unknown.
func TestBugM547(t *testing.T) {
	uneven := func(night int) []string { return reaching(0, 1+night&1)(night) }
	a, c := nightsOf("a", -30, onlyOn(), uneven), nightsOf("c", -30, onlyOn(-20), uneven)
	a.Arrived, c.Arrived = nil, nil
	if got := lateByTheOtherDate(a, c); got != "made=2026-12-11" {
		t.Errorf("c lacks made=2026-12-11, but a job without a filter waits for %q", got)
	}
}
