package sim

import "testing"

func TestBugM2110(t *testing.T) {
	if result := chaos(4009200210, nil); result.violation != "" {
		t.Error(result.violation)
	}
}
