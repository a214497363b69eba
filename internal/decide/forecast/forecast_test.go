package forecast

import (
	"fmt"
	"testing"
	"time"
)

func TestForecasts(t *testing.T) {
	const s = time.Second
	link := []Link{{From: "a", To: "b", Rate: 1e6, Backlog: 100e6}}
	small, large := Job{Left: 25 * s, Routed: 25e6}, Job{Left: 75 * s, Routed: 75e6}
	for name, c := range map[string]struct {
		night Night
		want  string
	}{
		"no jobs":                       {Night{Links: link}, "{[] []  }"},
		"jobs share a link":             {Night{Links: link, Jobs: []Job{large, small}}, "{[1m40s 25s] [0] a b}"},
		"a higher priority goes first":  {Night{Links: link, Jobs: []Job{{Priority: 1, Routed: 75e6}, small}}, "{[1m15s 1m40s] [1] a b}"},
		"a job follows its last input":  {Night{Links: link, Jobs: []Job{large, small, {After: []int{0, 1}, Left: 20 * s}}}, "{[1m40s 25s 2m0s] [0 2] a b}"},
		"a long chain names no link":    {Night{Links: link, Jobs: []Job{large, small, {After: []int{1}, Left: time.Hour}}}, "{[1m40s 25s 1h0m25s] [1 2]  }"},
		"a queued job's bytes count":    {Night{Links: link, Jobs: []Job{{Routed: 100e6}, {Unrouted: 200e6}}}, "{[1m40s 5m0s] [1] a b}"},
		"a wild guess has a limit":      {Night{Links: link, Jobs: []Job{{Unrouted: 1e30}}}, "{[8760h0m0s] [0] a b}"},
		"nothing has been measured yet": {Night{Jobs: []Job{{Unrouted: 1e9}}}, "{[0s] [0]  }"},
		"slots are scarcer than links": {
			Night{Links: link, Sites: []Site{{"a", 4, s}, {"b", 4, 170 * s}}, Jobs: []Job{{CPU: 80 * s}}}, "{[3m0s] [0] b }"},
		"a crowded link is relayed around": {
			Night{Links: append([]Link{{"a", "c", 1e6, 0}, {"c", "b", 3e6, 0}}, link...), Jobs: []Job{{Routed: 100e6}}}, "{[50s] [0] a b}"},
	} {
		if got := fmt.Sprint(Make(c.night)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
