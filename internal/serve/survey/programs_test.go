package survey

import (
	"fmt"
	"testing"
)

func TestTheDoctorNamesNodesWithoutProgramsOnlyIfOthersAllowThem(t *testing.T) {
	for allowed, want := range map[[2]bool]string{{}: "", {true, true}: "", {true, false}: "programs fail at b/0: only other nodes allow them"} {
		p, got := Picture{Sites: []Site{{Name: "a"}, {Name: "b"}}}, ""
		p.Sites[0].Checkup.add("a/0", Vitals{Node: "a/0", Programs: allowed[0]})
		p.Sites[1].Checkup.add("b/0", Vitals{Node: "b/0", Programs: allowed[1]})
		p.checkReach(func(_ Level, _, format string, args ...any) { got += fmt.Sprintf(format, args...) })
		if got != want {
			t.Errorf("%v: got %q", allowed, got)
		}
	}
}
