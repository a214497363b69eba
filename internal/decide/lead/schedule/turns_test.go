package schedule_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/lead/schedule"
	"braid/internal/decide/order"
)

// Every job has one stage, of which site a maps copies of one split.
var (
	splits = []piece.Split{{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Rows: 1e6, Owner: "load"}}
	stage  = &piece.Stage{ID: piece.Name("rollup"), Title: "rollup", Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}, Map: "FROM input"}}}
	feed   = &order.Feed{ID: piece.Name("feed"), Stage: stage, Sites: []piece.Site{"a", "b"}, Publish: true}
)

type started struct {
	lead.Task
	node piece.Node
}

// A race is jobs with no end of maps. It plays the nodes, whose tasks take a set time.
type race struct {
	*lead.Lead
	now   time.Duration
	split piece.Split // that the next job reads
	took  map[piece.Owner]time.Duration
	slots map[piece.Node]int
	tasks []*racing
	aside []lead.Task

	slow     piece.Node // whose tasks take twice as long
	evicting bool       // nodes have no memory for paused tasks
	used     map[piece.Owner]time.Duration
	finished map[piece.Owner]int
	events   []string
}

// racing is a task under way.
type racing struct {
	started
	left   time.Duration
	paused bool
	fault  lead.Fault // that it is about to end with
}

func newRace(slots ...int) *race {
	r := &race{Lead: lead.New(lead.Config{Site: "a", Copies: func(piece.Owner) int { return 1 }, Scheduler: schedule.New(), Stalls: explain.Stalls}), split: splits[0], took: map[piece.Owner]time.Duration{}}
	r.slots = map[piece.Node]int{}
	for i, slots := range slots {
		r.slots[piece.Node(fmt.Sprint("a/", i))] = slots
		r.Heard(piece.Node(fmt.Sprint("a/", i)), lead.News{Slots: slots, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}}})
	}
	return r
}

func (r *race) enter(job piece.Owner, rank piece.Rank, eachTask time.Duration) {
	r.enterWith(job, rank, eachTask, 200)
}

func (r *race) enterWith(job piece.Owner, rank piece.Rank, eachTask time.Duration, maps int) {
	r.took[job] = eachTask
	r.Ordered("b", order.Orders{Attempt: job, Fresh: true, Rank: rank, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
	r.Resolved(lead.Resolve{Attempt: job, Feed: feed}, [][]piece.Split{slices.Repeat([]piece.Split{r.split}, maps)}, nil)
}

// run plays so much time. No task leaves a file, so each is wanted again.
func (r *race) run(d time.Duration) {
	r.used, r.finished, r.events = map[piece.Owner]time.Duration{}, map[piece.Owner]int{}, nil
	for end := r.now + d; r.now < end; r.now += lead.Tick {
		r.tasks = slices.DeleteFunc(r.tasks, r.ends)
		decisions := r.Decide(r.now)
		for _, d := range decisions.Directives {
			r.obey(d)
		}
		for _, report := range decisions.Reports {
			if report.Failure != "" {
				r.events = append(r.events, fmt.Sprintf("%s fails: %s", report.Attempt, report.Failure))
			}
		}
		r.work()
	}
}

// work plays one tick. A task that finds its node's slots taken waits for one.
func (r *race) work() {
	taken := map[piece.Node]int{}
	for _, task := range r.tasks {
		if task.paused || task.fault != lead.None {
			continue
		}
		if !task.Aside {
			if taken[task.node]++; taken[task.node] > r.slots[task.node] {
				continue
			}
			r.used[task.Owner] += lead.Tick
		}
		if task.left -= lead.Tick; task.node == r.slow {
			task.left += lead.Tick / 2
		}
	}
}

func (r *race) ends(task *racing) bool {
	if task.left > 0 && task.fault == lead.None {
		return false
	}
	if task.fault == lead.None {
		r.finished[task.Owner]++
		r.note(task, "finishes")
	}
	r.Heard(task.node, lead.News{Outcomes: []lead.Outcome{{Task: task.ID, Fault: task.fault}}})
	return true
}

func (r *race) obey(d lead.Directive) {
	for _, task := range r.tasks {
		if slices.Contains(d.Pause, task.ID) {
			task.paused = true
			r.note(task, "pauses")
		}
	}
	for _, task := range r.tasks {
		if slices.Contains(d.Resume, task.ID) {
			task.paused = false
			r.note(task, "resumes")
		}
		if slices.Contains(d.Cancel, task.ID) {
			task.fault = lead.Lost
			r.note(task, "ends")
		} else if task.paused && r.evicting && task.fault == lead.None {
			task.fault = lead.Evicted
			r.note(task, "evicts")
		}
	}
	for _, task := range d.Start {
		r.tasks = append(r.tasks, &racing{started: started{task, d.Node}, left: r.took[task.Owner]})
		if task.Aside {
			r.aside = append(r.aside, task)
		}
		r.note(r.tasks[len(r.tasks)-1], "starts")
	}
}

func (r *race) note(task *racing, verb string) {
	event := fmt.Sprintf("%5.2fs %s %s %s's task %d", r.now.Seconds(), task.node, verb, task.Owner, task.ID)
	if task.Aside {
		event += ", beside the slots"
	}
	r.events = append(r.events, event)
}

// shares runs for a minute, and gives each job's share of the slots' time.
func (r *race) shares() map[piece.Owner]float64 {
	r.run(time.Minute)
	shares, all := map[piece.Owner]float64{}, time.Duration(0)
	for _, used := range r.used {
		all += used
	}
	for job, used := range r.used {
		shares[job] = used.Seconds() / all.Seconds()
	}
	return shares
}

func (r *race) expect(t *testing.T, want map[piece.Owner]float64) {
	t.Helper()
	got := r.shares()
	for job := range r.took {
		if math.Abs(got[job]-want[job]) > 0.04 {
			t.Fatalf("the slots were shared as %v, want %v", got, want)
		}
	}
}

func TestTheLargestJobHasItsShareOfAnySite(t *testing.T) {
	for _, slots := range []int{1, 3, 16} {
		r := newRace(slots)
		r.enter("small", piece.Rank{Work: 22, Seq: 1}, lead.Tick)
		r.enter("medium", piece.Rank{Work: 25, Seq: 2}, lead.Tick)
		r.enterWith("large", piece.Rank{Work: 28, Seq: 3}, time.Second, slots)
		r.enterWith("largest", piece.Rank{Work: 31, Seq: 4}, time.Second, 3*slots)
		// The two between them get only a turn every ten seconds, which on one slot is all of the neglected jobs' sixteenth.
		neglected := 1.0 / 16 / float64(slots)
		r.expect(t, map[piece.Owner]float64{"small": 1.0/3 - neglected, "large": neglected, "largest": 2.0 / 3})
	}
}

func TestALargeJobWaitsForSmallOnesWhileALargerKeepsTheLinksBusy(t *testing.T) {
	for name, c := range map[string]struct {
		larger piece.Rank
		waits  bool
	}{
		"a long exchange":                {piece.Rank{Work: 36}, true},
		"one that will soon end":         {piece.Rank{Work: 28}, false},
		"one that waits for a dark site": {piece.Rank{Work: 36, Stalled: true}, false},
		"one of another user":            {piece.Rank{Work: 36, User: "other"}, false},
		"one with a deadline":            {piece.Rank{Work: 36, Deadline: 1}, false},
	} {
		r := newRace(12)
		r.enterWith("larger", c.larger, time.Second, 0)
		r.enter("small", piece.Rank{Work: 22, Seq: 1}, lead.Tick)
		r.enterWith("large", piece.Rank{Work: 27, Seq: 2}, time.Second, 24)
		if got := r.shares()["large"]; c.waits && (got == 0 || got > 0.1) || !c.waits && got < 0.6 {
			t.Errorf("beside %s, the large job had %.2f of the slots", name, got)
		}
	}
}

func TestALargeJobDoesNotWaitForAStreamOfLaterSmallOnes(t *testing.T) {
	r := newRace(12)
	r.enterWith("larger", piece.Rank{Work: 36}, time.Second, 0)
	r.enter("oldest", piece.Rank{Work: 25, Seq: 1}, lead.Tick)
	r.enterWith("large", piece.Rank{Work: 27, Seq: 2}, time.Second, 24)
	r.run(20 * time.Second)
	r.enter("small", piece.Rank{Work: 22, Seq: 3}, lead.Tick)
	r.run(20 * time.Second)
	if got := r.shares()["large"]; got < 0.6 {
		t.Errorf("the large job had %.2f of the slots", got)
	}
}

func TestBriefJobsGoFirstInALongSpellOfLargeWork(t *testing.T) {
	r := newRace(20)
	r.enter("large", piece.Rank{Work: 31, Seq: 1}, time.Second)
	r.run(2 * time.Second) // until its maps have been timed
	r.enter("brief", piece.Rank{Work: piece.LongWork, Seq: 2}, time.Second)
	r.expect(t, map[piece.Owner]float64{"brief": 0.9, "large": 0.1})
}

func TestTheHeadOfTheLongestChainGoesBeforeLargerAndBrieferJobs(t *testing.T) {
	for _, other := range []piece.Rank{{Work: 31}, {Work: piece.LongWork}, {Work: 31, Chain: 2}} {
		r := newRace(18)
		r.enter("other", other, time.Second)
		r.enter("head", piece.Rank{Work: 29, Seq: 2, Chain: 3}, time.Second)
		if got := r.shares(); got["head"] < 0.64 || got["other"] == 0 {
			t.Errorf("beside a job of rank %+v, the shares are %v", other, got)
		}
	}
}

func TestABurstOfSmallJobsGoesBeforeAllButTheJobThatFeedsTheLinks(t *testing.T) {
	r := newRace(18)
	r.enterWith("largest", piece.Rank{Work: 37, Seq: 1}, time.Second, 100)
	r.enterWith("quickest to map", piece.Rank{Work: 35, Seq: 2}, time.Second, 20)
	r.run(3 * time.Second) // until their maps have been timed
	for i := range 8 {
		r.enterWith(piece.Owner(fmt.Sprint("small", i)), piece.Rank{Work: 22, Seq: int64(3 + i)}, time.Second, 4)
	}
	if got := r.shares(); got["quickest to map"] < 0.3 || got["quickest to map"]+got["largest"] > 0.45 {
		t.Errorf("the shares are %v", got)
	}
}

func TestAJobBeginsWithProbesFromAllOverItsShare(t *testing.T) {
	r := newRace(14)
	r.enter("large", piece.Rank{Work: 28, Seq: 1}, time.Hour)
	var batches []int
	for _, task := range r.Decide(time.Second).Directives[0].Start {
		batches = append(batches, task.Outputs[0].Batch)
	}
	if len(batches) != 14 || batches[0] > 20 || batches[13] < 180 {
		t.Errorf("the large job began with batches %v, want 14 from all over its 200", batches)
	}
}

func TestPriorityAndDeadlineComeFirstButStarveNobody(t *testing.T) {
	for _, urgent := range []piece.Rank{{Priority: 1, Work: 24, Seq: 2}, {Deadline: 99, Work: 24, Seq: 2}} {
		r := newRace(3)
		r.enter("oldest", piece.Rank{Work: 31, Seq: 1}, 10*lead.Tick)
		r.enter("urgent", urgent, lead.Tick)
		r.enter("small", piece.Rank{Work: 22, Seq: 3}, lead.Tick)
		r.expect(t, map[piece.Owner]float64{"urgent": 15.0 / 16, "oldest": 1.0 / 16})
	}
}

func TestWorkAheadTakesNoSlotFromAUsersJob(t *testing.T) {
	r := newRace(4)
	r.enter("slice", piece.Rank{Priority: piece.AheadPriority, Work: 30, Seq: 1}, time.Second)
	r.run(5 * time.Second)
	r.enter("backfill", piece.Rank{Priority: -1, Work: 30, Seq: 2}, time.Second)
	r.run(5 * time.Second)
	if r.run(time.Minute); r.used["slice"] > 0 {
		t.Errorf("the slots' time went so: %v", r.used)
	}
}

func TestASmallJobDoesNotWaitForALongTask(t *testing.T) {
	r := newRace(1)
	r.enter("large", piece.Rank{Work: 30, Seq: 1}, time.Hour)
	r.Decide(r.now)
	r.enter("medium", piece.Rank{Work: 26, Seq: 2}, lead.Tick)
	r.enter("small", piece.Rank{Work: 22, Seq: 3}, time.Second)
	r.run(9 * time.Second) // after which the large job would count as stalled, and lose its slot
	if len(r.aside) != 9 || slices.ContainsFunc(r.aside, func(task lead.Task) bool { return task.Owner != "small" }) {
		t.Errorf("%d tasks ran beside the slot, want 9 of the small job's, one at a time", len(r.aside))
	}
}

func TestANewLeadLearnsWhatNodesRemember(t *testing.T) {
	firstTask := func(recipes ...piece.ID) lead.Task {
		r := newRace(1)
		r.Heard("a/0", lead.News{Recipes: recipes})
		r.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
		r.Resolved(lead.Resolve{Attempt: "job", Feed: feed}, [][]piece.Split{splits[:1]}, nil)
		return r.Decide(0).Directives[0].Start[0]
	}
	mapped := firstTask()
	if again := firstTask(*mapped.Recipe); mapped.Op != lead.Map || again.Op != lead.Reuse {
		t.Errorf("it began with %v, and then with %v", mapped.Op, again.Op)
	}
}

func TestTheQueueCountsWhatMustFollowAMap(t *testing.T) {
	r := newRace(2)
	r.enter("large", piece.Rank{Work: 30}, time.Second)
	r.shares()
	if queue := explain.Bulletin(r.View()).Queue; queue < 165*time.Second || queue > 200*time.Second {
		t.Errorf("200 maps of a second on 2 slots make a queue of %v, want about twice their own 100 s", queue)
	}
}

// The quota for starving jobs does not help here: it serves only the oldest, and on two slots seldom.
func TestAShortJobIsNotPassedOverForEverByShorterOnes(t *testing.T) {
	r := newRace(2)
	r.enter("oldest", piece.Rank{Priority: -1, Work: 23, Seq: 1}, time.Second)
	r.enter("short", piece.Rank{Work: 23, Seq: 2}, time.Second/2)
	r.enter("shorter", piece.Rank{Work: 20, Seq: 3}, time.Second/2)
	r.run(time.Minute)
	if short, shorter := r.finished["short"], r.finished["shorter"]; short < 12 || shorter < 4*short {
		t.Errorf("the short job finished %d tasks and the shorter %d, want a dozen or more, and most for the shorter", short, shorter)
	}
}

func TestInABurstOfShortJobsTheFirstIsNotHeldUpByTheOverdue(t *testing.T) {
	r := newRace(2)
	r.enter("first", piece.Rank{Work: 23, Seq: 1}, time.Second/2)
	for n := range 20 {
		r.enter(piece.Owner(fmt.Sprint("later-", n)), piece.Rank{Work: 23, Seq: int64(2 + n)}, time.Second/2)
	}
	r.run(time.Minute)
	if used := r.used["first"]; used < 90*time.Second {
		t.Errorf("the first job had %v of two slots' minute, want three quarters or more", used)
	}
}
