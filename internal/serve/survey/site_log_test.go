package survey

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/ledger/voter"
)

// M5601.
func TestTheDoctorWarnsOfABacklogAndOfASiteThatDidNotCountItsLoads(t *testing.T) {
	for want, u := range map[string]Unpublished{
		"": {Known: true, Loads: 700},
		"site a is behind with publishing its loads: 21677 wait": {Known: true, Loads: 21677, Behind: true},
		"site a has not counted its unpublished loads in time":   {Late: true},
	} {
		site := Site{Name: "a", Checkup: Checkup{Log: []voter.Standing{{Phase: voter.Serving}}, Unpublished: u}}
		var told []string
		Picture{Sites: []Site{site}}.checkLoads(func(_ Level, _, format string, args ...any) {
			told = append(told, fmt.Sprintf(format, args...))
		})
		if got := strings.Join(told, "\n"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
