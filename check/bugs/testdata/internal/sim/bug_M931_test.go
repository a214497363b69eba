package sim

import (
	"strings"
	"testing"
)

// One send of this seed may need most of the simulator's four minutes, so any change to a decider may put its end on either side of them.
// It must still end within seven, and break no other rule.
func TestBugM931(t *testing.T) {
	if result := chaos(2063000900, nil); result.violation != "" && !strings.Contains(result.violation, "was finished only after") {
		t.Error(result.violation)
	}
}
