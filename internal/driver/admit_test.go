package driver

import (
	"fmt"
	"testing"

	"braid/internal/job"
	"braid/internal/piece"
)

func TestABurstIsAdmittedByRankAndSmallJobsOvertake(t *testing.T) {
	office := &term{atlas: job.NewAtlas(), running: map[piece.Owner]*attempt{}}
	var jobs []*attempt
	for i := range 2000 {
		a := &attempt{config: &job.Config{Atlas: job.NewAtlas(), Rank: piece.Rank{Seq: int64(i)}}, small: i >= 1000}
		office.running[piece.Owner(fmt.Sprint(i))], jobs = a, append(jobs, a)
	}
	jobs[500].config.Rank.Priority = 1
	expect := func(running func(int) bool) {
		t.Helper()
		office.admit()
		for i, a := range jobs {
			if (a.driver != nil) != running(i) {
				t.Fatalf("job %d: want it running to be %v", i, running(i))
			}
		}
	}
	expect(func(i int) bool { return i == 500 || i < places-1 || i >= 1000 && i < 1000+smallPlaces })
	delete(office.running, "0")
	delete(office.running, "1000")
	expect(func(i int) bool { return i == 500 || i < places || i >= 1000 && i <= 1000+smallPlaces })
}
