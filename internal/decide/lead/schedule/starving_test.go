package schedule_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// docs/sharing.md: "So no job starves." A job with seven steps of half a second at a busy site must get through
// them, whatever else is running there. The control, in which it is the oldest job, takes under half a minute.
func TestNoJobStarvesBehindAnOlderOne(t *testing.T) {
	const steps, limit = 7, 3 * time.Minute
	background, middling := piece.Rank{Priority: -1, Work: 23, Seq: 2}, piece.Rank{Work: piece.LongWork, Seq: 2}
	for _, c := range []struct {
		name   string
		slots  []int
		victim piece.Rank
		// An older job, which finishes tasks and is not starving, has so many at once, each so long.
		olderTasks int
		olderTask  time.Duration
	}{
		{"control: it is the oldest", []int{2}, background, 0, 0},
		{"same user and priority, between a larger job and smaller ones", []int{2}, middling, 200, time.Second},
		{"the same on sixteen slots", []int{8, 8}, middling, 200, time.Second},
		{"lower priority, and the older job has all the slots that it can use", []int{8, 8}, background, 1, 8 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRace(c.slots...)
			if c.olderTasks > 0 {
				r.enterWith("older", piece.Rank{Work: 30, Seq: 1}, c.olderTask, c.olderTasks)
			}
			r.enter("stream of small jobs", piece.Rank{Work: 22, Seq: 3}, time.Second/2)
			r.run(2 * time.Second)
			r.enterWith("victim", c.victim, time.Second/2, 1)
			done, others, began := 0, 0, r.now
			for done < steps && r.now-began < limit {
				r.run(time.Second)
				done, others = done+r.finished["victim"], others+r.finished["older"]+r.finished["stream of small jobs"]
			}
			if done < steps {
				t.Errorf("in %v it finished %d of its %d tasks of half a second, while other jobs finished %d", limit, done, steps, others)
			}
			t.Logf("%d tasks in %v", done, r.now-began)
		})
	}
}

// docs/sharing.md: "A job that is owed a slot by rules 1 to 4 has it within five seconds", with one exception, which needs an
// eviction. A job of priority 1 whose task is paused on one node must not watch a job of priority 0 run on the other.
func TestAPausedJobGetsTheSlotOfALowerPriority(t *testing.T) {
	for _, c := range []struct {
		name     string
		isPaused bool
	}{{"control: its task has not begun", false}, {"its task is paused", true}} {
		t.Run(c.name, func(t *testing.T) {
			r := newRace(1, 1)
			enterMiddle := func() { r.enterWith("middle", piece.Rank{Priority: 1, Work: 30, Seq: 2}, time.Minute, 1) }
			if c.isPaused {
				enterMiddle()
			}
			r.enterWith("low", piece.Rank{Work: 30, Seq: 1}, 10*time.Minute, 1)
			r.run(4 * time.Second)
			// Two urgent jobs take both slots. One soon ends, and the other has a task of ten seconds.
			r.enterWith("brief", piece.Rank{Priority: 5, Work: 30, Seq: 3}, time.Hour, 1)
			r.run(1500 * time.Millisecond)
			r.enterWith("urgent", piece.Rank{Priority: 5, Work: 30, Seq: 4}, 10*time.Second, 1)
			r.run(1500 * time.Millisecond)
			r.Ended("brief")
			if r.run(time.Second / 2); !c.isPaused {
				enterMiddle()
			}
			var low, middle time.Duration
			var events []string
			for range 16 {
				r.run(time.Second / 2)
				low, middle, events = low+r.used["low"], middle+r.used["middle"], append(events, r.events...)
			}
			if middle == 0 && low > 5*time.Second {
				t.Errorf("for 8 s the job of priority 1 had no slot, while that of priority 0 had one for %v: %q", low, events)
			}
		})
	}
}

func TestNoJobStarvesInRandomMixes(t *testing.T) {
	// On one slot, six jobs with tasks of 4 s need 24 s of a sixteenth of it for one task each.
	const settled, limit = 15 * time.Second, 8 * time.Minute
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newRace([][]int{{1}, {2}, {2, 2}, {8, 8}}[dice.IntN(4)]...)
		finished := map[piece.Owner]int{}
		for seq := range int64(3 + dice.IntN(5)) {
			rank := piece.Rank{Priority: dice.IntN(3) - 1, User: fmt.Sprint(dice.IntN(2)), Work: 20 + dice.IntN(12), Seq: seq + 1}
			name := piece.Owner(fmt.Sprintf("%+v", rank))
			r.enterWith(name, rank, []time.Duration{time.Second / 2, time.Second, 4 * time.Second}[dice.IntN(3)], []int{1, 200}[dice.IntN(2)])
			finished[name] = 0
		}
		r.run(settled) // so that no job passes by what it got as the others arrived
		for r.now < limit && slices.Contains(slices.Collect(maps.Values(finished)), 0) {
			r.run(time.Second)
			for name := range finished {
				finished[name] += r.finished[name]
			}
		}
		for name, tasks := range finished {
			if tasks == 0 {
				t.Errorf("seed %d: the job %s finished no task, beside %d others", seed, name, len(finished)-1)
			}
		}
	}
}

// A dozen short jobs wait at a small site, while the same user keeps sending shorter ones. Each needs seven tasks there.
func TestShorterJobsThatCameLaterDoNotHoldUpTheEarlierOnesForMinutes(t *testing.T) {
	const waiting, steps, limit = 12, 7, time.Minute
	r, left := newRace(2), map[piece.Owner]int{}
	r.enter("the first shorter job", piece.Rank{Work: 20, Seq: 1}, time.Second/2)
	for seq := range int64(waiting) {
		name := piece.Owner(fmt.Sprint("earlier", seq))
		r.enterWith(name, piece.Rank{Work: 25, Seq: 2 + seq}, time.Second/2, 1)
		left[name] = steps
	}
	var later time.Duration
	for last := piece.Owner("the first shorter job"); len(left) > 0 && r.now < limit; {
		r.run(time.Second / 2)
		for name := range left {
			if left[name] -= r.finished[name]; left[name] <= 0 {
				r.Ended(name)
				delete(left, name)
			}
		}
		if later += r.used[last]; r.now%(5*time.Second) == 0 {
			r.Ended(last)
			last = piece.Owner(fmt.Sprint("later at ", r.now))
			r.enter(last, piece.Rank{Work: 20, Seq: int64(r.now)}, time.Second/2)
		}
	}
	if len(left) > 0 {
		t.Errorf("after %v these jobs still had tasks of half a second to run: %v", limit, left)
	}
	if later < r.now*3/4 {
		t.Errorf("in %v the shorter jobs had the two slots for only %v", r.now, later)
	}
}

// Each of the urgent jobs' tasks never ends, so each turn that one has out of the neglected jobs' quota is a long one.
func TestManyEndlessUrgentJobsDoNotUseUpTheTurnsOfAnotherPriority(t *testing.T) {
	const steps, limit = 7, 3 * time.Minute
	r := newRace(2)
	for seq := range int64(34) {
		r.enterWith(piece.Owner(fmt.Sprint("endless", seq)), piece.Rank{Priority: 1, Work: 22, Seq: seq}, time.Hour, 1)
	}
	r.run(2 * time.Second)
	r.enterWith("victim", piece.Rank{Work: 22, Seq: 100}, lead.Tick, 1)
	done := 0
	for done < steps && r.now < limit {
		r.run(time.Second)
		done += r.finished["victim"]
	}
	if done < steps {
		t.Errorf("in %v it finished %d of its %d brief tasks", limit, done, steps)
	}
}

// Each urgent job is of a user who has no other, so its pool is new and has never had a turn.
func TestUsersWhoComeAndGoDoNotUseUpTheTurnsOfOneWhoStays(t *testing.T) {
	const steps, every, life, limit = 3, 4, 8, 15 * time.Minute
	r, done := newRace(2), 0
	r.enterWith("oldest", piece.Rank{Priority: 1, Work: 30}, time.Second, 4)
	r.enterWith("victim", piece.Rank{Work: 22, Seq: 1}, lead.Tick, 1)
	for n := 0; done < steps && r.now < limit; n++ {
		r.enterWith(piece.Owner(fmt.Sprint(n)), piece.Rank{Priority: 1 + n%3, User: fmt.Sprint(n), Work: 30, Seq: int64(2 + n)}, 4*time.Second, 4)
		if n >= life {
			r.Ended(piece.Owner(fmt.Sprint(n - life)))
		}
		r.run(every * time.Second)
		done += r.finished["victim"]
	}
	if done < steps {
		t.Errorf("in %v it finished %d of its %d brief tasks", limit, done, steps)
	}
}
