package driver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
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

func TestOneUsersThousandsOfJobsDelayNobodyElse(t *testing.T) {
	office, seq := &term{atlas: job.NewAtlas(), running: map[piece.Owner]*attempt{}}, int64(0)
	submit := func(count int, rank piece.Rank) (jobs []*attempt) {
		for range count {
			seq++
			rank.Seq = seq
			a := &attempt{config: &job.Config{Atlas: job.NewAtlas(), Rank: rank}}
			office.running[piece.Owner(fmt.Sprint(seq))], jobs = a, append(jobs, a)
		}
		office.admit()
		return jobs
	}
	running := func(jobs []*attempt) []*attempt {
		return slices.DeleteFunc(slices.Clone(jobs), func(a *attempt) bool { return a.driver == nil })
	}
	forDisk := func(a, b *attempt) int { return a.config.Rank.CompareForDisk(b.config.Rank) }

	// Their deadlines put them before the same user's other jobs, but not before another user's.
	flood := submit(2000, piece.Rank{User: "ann", Deadline: 99})
	if ann := running(flood); len(ann) != places || !slices.IsSortedFunc(ann, forDisk) {
		t.Fatalf("%d of one user's jobs run, want %d with their turns for disk in order", len(ann), places)
	}
	one := submit(1, piece.Rank{User: "bob"})[0]
	if one.driver == nil || forDisk(one, flood[1]) > 0 {
		t.Errorf("another user's only job has turn %d, want it running, and before turn %d", one.config.Rank.Turn, flood[1].config.Rank.Turn)
	}
	if cat := running(submit(2000, piece.Rank{User: "cat"})); len(cat) != places/2-1 {
		t.Errorf("%d of a third user's jobs run, want half of the places but for the second user's", len(cat))
	}
	if urgent := submit(1, piece.Rank{User: "ann", Priority: 1})[0]; urgent.driver == nil || forDisk(urgent, flood[0]) > 0 {
		t.Error("a job of higher priority waits for a place, or for disk")
	}
}

func TestAQueuedJobStartsThoughMoreUrgentOnesNeverStopComing(t *testing.T) {
	office := &term{atlas: job.NewAtlas(), running: map[piece.Owner]*attempt{}, began: time.Now()}
	submit := func(priority int) *attempt {
		a := &attempt{config: &job.Config{Atlas: job.NewAtlas(), Rank: piece.Rank{Priority: priority, Seq: int64(len(office.running))}}}
		office.running[piece.Owner(fmt.Sprint(len(office.running)))] = a
		office.admit()
		return a
	}
	for range places {
		submit(1)
	}
	patient := submit(0)
	for range places {
		submit(1)
	}
	if patient.driver != nil {
		t.Fatal("it did not wait for the more urgent jobs")
	}
	office.began = office.began.Add(-time.Minute)
	last := submit(1)
	if patient.driver == nil || last.driver != nil {
		t.Errorf("after a minute it runs: %v; a new urgent job does: %v", patient.driver != nil, last.driver != nil)
	}
}

func TestLongJobsDoNotKeepThePlacesForStarvedOnes(t *testing.T) {
	office := &term{atlas: job.NewAtlas(), running: map[piece.Owner]*attempt{}, began: time.Now()}
	submit := func(priority, count int) (last *attempt) {
		for range count {
			last = &attempt{config: &job.Config{Atlas: job.NewAtlas(), Rank: piece.Rank{Priority: priority, Seq: int64(len(office.running))}}}
			office.running[piece.Owner(fmt.Sprint(len(office.running)))] = last
			office.admit()
		}
		return last
	}
	wait := func(minutes int) (running int) {
		for range minutes {
			office.began = office.began.Add(-time.Minute)
			office.admit()
		}
		for _, a := range office.running {
			if a.driver != nil {
				running++
			}
		}
		return running
	}
	submit(1, 2*places)
	wait(1)
	first, second := submit(0, 1), submit(0, 1)
	if wait(1); first.driver == nil {
		t.Error("a job waits for all the more urgent ones that were queued before it, though none of its kind runs")
	}
	if wait(places / starvedPlaces); second.driver == nil {
		t.Error("a job stays queued for as long as those before it run")
	}
	submit(0, 2*mostRunning)
	if running := wait(mostRunning); running > mostRunning+starvedPlaces {
		t.Errorf("%d jobs run", running)
	}
}
