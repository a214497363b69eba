package schedule_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

func (r *race) queued() (count int) {
	for n := range r.View().Nodes().All() {
		count += n.Queued().Len()
	}
	return count
}

func (r *race) count(event string) int {
	return len(slices.DeleteFunc(slices.Clone(r.events), func(e string) bool { return !strings.Contains(e, event) }))
}

func TestTheNextTaskWaitsAtTheNodeOnlyBehindABriefOne(t *testing.T) {
	for task, want := range map[time.Duration]int{100 * time.Millisecond: 4, time.Second: 0} {
		r := newRace(2, 2)
		r.enter("job", piece.Rank{Work: 30, Seq: 1}, task)
		if r.run(5 * time.Second); r.queued() != want {
			t.Errorf("behind tasks of %v, %d are queued; want %d", task, r.queued(), want)
		}
	}
}

func TestAQueuedTaskIsTakenBackIfTheOneBeforeItHangs(t *testing.T) {
	r := newRace(1)
	r.enter("job", piece.Rank{Work: 30, Seq: 1}, 100*time.Millisecond)
	r.run(time.Second)
	r.tasks[0].left = time.Hour
	if r.run(time.Second); r.queued() != 0 || r.count("ends") != 1 {
		t.Errorf("%d tasks are still queued, after:\n%s", r.queued(), strings.Join(r.events, "\n"))
	}
}

// Work in the background has no time slice, so it is paused while another of its tasks is still queued.
func TestAPausedTasksSlotGoesToTheUrgentJobAndNotToTheQueue(t *testing.T) {
	r := newRace(1)
	r.enter("background", piece.Rank{Priority: -1, Work: 30, Seq: 1}, 100*time.Millisecond)
	r.run(time.Second)
	for _, task := range r.tasks {
		task.left = time.Hour
	}
	r.enterWith("urgent", piece.Rank{Work: 30, Seq: 2}, 100*time.Millisecond, 1)
	if r.run(300 * time.Millisecond); r.finished["urgent"] == 0 || r.count("pauses") == 0 {
		t.Errorf("the urgent job got no slot:\n%s", strings.Join(r.events, "\n"))
	}
}

func TestALongTaskIsRacedSoonerWhileMostSlotsAreIdle(t *testing.T) {
	for slots, want := range map[int]int{1: 0, 4: 1} {
		r := newRace(slots, slots)
		r.enterWith("job", piece.Rank{Work: 30, Seq: 1}, 4*time.Second, 1)
		r.run(5 * time.Second)
		r.tasks[0].left = time.Hour
		if r.run(6 * time.Second); r.count("starts") != want {
			t.Errorf("with %d slots a node, want %d rivals:\n%s", slots, want, strings.Join(r.events, "\n"))
		}
	}
}

func TestATaskOnAHalfSpeedNodeIsRacedAtOnceWhileMostSlotsAreIdle(t *testing.T) {
	r := newRace(4, 4, 4, 4)
	r.slow = "a/0"
	r.enter("earlier", piece.Rank{Work: 30, Seq: 1}, time.Second)
	r.run(20 * time.Second)
	r.Ended("earlier")
	r.enterWith("last", piece.Rank{Work: 30, Seq: 2}, 10*time.Second, 4)
	r.run(12 * time.Second) // so that the usual time is known
	r.tasks = slices.DeleteFunc(r.tasks, func(task *racing) bool { task.fault = lead.Lost; return r.ends(task) })
	r.run(time.Second)
	if slow := r.count("a/0 starts"); slow != 1 || r.count("starts") != 5 {
		t.Errorf("want four tasks, and a rival for the one on a/0:\n%s", strings.Join(r.events, "\n"))
	}
}

func TestAJobThatWillEndTheNightKeepsAThirdOfTheSlotsAmongBriefJobs(t *testing.T) {
	r := newRace(18)
	r.enter("largest", piece.Rank{Work: 36, Seq: 1}, time.Second)
	r.run(2 * time.Second) // until its maps have been timed
	r.enter("brief", piece.Rank{Work: piece.LongWork, Seq: 2}, time.Second)
	if shares := r.shares(); shares["largest"] < 0.33 || shares["brief"] < 0.55 {
		t.Errorf("the shares are %v", shares)
	}
}
