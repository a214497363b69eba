package sim

import "testing"

func TestBugM931(t *testing.T) {
	if result := chaos(2063000900, nil); result.violation != "" {
		t.Error(result.violation)
	}
}
