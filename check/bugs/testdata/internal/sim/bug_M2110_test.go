package sim

import "testing"

// The job may be said not to fit only if it also fails alone, from every site, and its bytes show that it fits on no node.
func TestBugM2110(t *testing.T) {
	if violation, excused := broken(4009200210, false); violation != "" && !excused {
		t.Error(violation)
	}
}
