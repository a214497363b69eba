package attach

import (
	"maps"
	"testing"
	"time"
)

func TestDeliveriesAreThoseOfTheNewestDate(t *testing.T) {
	const first, second, wrong = "day=2027-01-03", "day=2027-01-04", "day=2072-01-04"
	hour := time.Hour.Milliseconds()
	for name, c := range map[string]struct {
		files deliveries
		want  map[string]int
	}{
		"a stream's commits":                {deliveries{first: {{7, 1}, {5, 2}, {9, 3}}, second: {{4, 4}}}, map[string]int{first: 3, second: 1}},
		"one of them has a wrong clock":     {deliveries{first: {{7, 1}, {5, 2}, {9, 3}}, wrong: {{7, 1}}}, map[string]int{first: 3}},
		"nightly commits with stragglers":   {deliveries{first: {{7, 1}, {5, 2}, {9, 3}}, second: {{5, 2}}}, map[string]int{first: 1, second: 1}},
		"commits without sequence numbers":  {deliveries{first: {{7, 0}, {5, 0}, {9, 0}}, second: {{9, 0}}}, map[string]int{first: 2, second: 1}},
		"a batch that wrote for 50 minutes": {deliveries{first: {{0, hour / 2}, {0, hour}, {0, hour * 4 / 3}}}, map[string]int{first: 1}},
		"a shipper's files":                 {deliveries{first: {{0, hour}, {0, 3 * hour}, {0, 30 * hour}}, second: {{0, 24 * hour}}}, map[string]int{first: 3, second: 1}},
	} {
		if got := c.files.counts(time.Date(2027, 1, 5, 1, 0, 0, 0, time.UTC)); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
