package schedule_test

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

const mb = 1 << 20

// A disk plays a site of one node. Each map takes a tick and writes a file of its job's size, which
// stays until the lead discards it. No stage is laid out, so a job that has mapped all just holds its files.
type disk struct {
	*lead.Lead
	t          *testing.T
	now        time.Duration
	size, free int64
	kept       int64 // by loads and finished jobs
	jobs       map[piece.Owner]*tenant
	running    []lead.Task
	files      uint16
}

type tenant struct {
	rank     piece.Rank
	eachMap  func(batch int) int64
	hangs    bool // its maps never end
	silent   bool // its driver repeats no orders
	held     map[piece.File]bool
	mostHeld int
	shortage order.Shortage
}

func newDisk(t *testing.T, size int64) *disk {
	d := &disk{Lead: newRace().Lead, t: t, now: time.Second, size: size, free: size, jobs: map[piece.Owner]*tenant{}}
	d.Heard("a/0", lead.News{Slots: 4, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}}, Disk: &lead.Disk{Free: size, Size: size}})
	return d
}

// submit adds a job after all others, whose plan guesses so many bytes.
func (d *disk) submit(name piece.Owner, batches int, eachMap, guess int64) *tenant {
	job := &tenant{rank: piece.Rank{Turn: int64(len(d.jobs) + 1), Work: 30}, eachMap: func(int) int64 { return eachMap }, held: map[piece.File]bool{}}
	own := &order.Feed{ID: piece.Name(name), Stage: new(*stage), Sites: []piece.Site{"a"}}
	own.Stage.Bytes, d.jobs[name] = guess, job
	d.Ordered("b", order.Orders{Attempt: name, Fresh: true, Rank: job.rank, Memo: order.Memo{Feeds: []*order.Feed{own}}})
	d.Resolved(lead.Resolve{Attempt: name, Feed: own}, [][]piece.Split{slices.Repeat(splits[:1], batches)}, nil)
	return job
}

func (d *disk) run(duration time.Duration) {
	for end := d.now + duration; d.now < end; d.now += lead.Tick {
		var news lead.News
		d.running = slices.DeleteFunc(d.running, func(task lead.Task) bool { return d.finish(task, &news) })
		for name, job := range d.jobs {
			if !job.silent && d.now%time.Second == 0 {
				d.Ordered("b", order.Orders{Attempt: name, Rank: job.rank})
			}
		}
		news.Disk = &lead.Disk{Free: d.free, Size: d.size, Synced: d.kept}
		d.Heard("a/0", news)
		decisions := d.Decide(d.now)
		for _, directive := range decisions.Directives {
			d.running = append(d.running, directive.Start...)
			d.delete(directive.Discard)
		}
		for _, r := range decisions.Reports {
			if r.Failure != "" {
				d.t.Fatalf("%s failed: %s", r.Attempt, r.Failure)
			} else if r.Shortage != nil {
				d.jobs[r.Attempt].shortage = *r.Shortage
			}
		}
	}
}

func (d *disk) finish(task lead.Task, news *lead.News) (ended bool) {
	job := d.jobs[task.Owner]
	if job.hangs {
		return false
	}
	d.files++
	file := piece.File{Hash: piece.Hash{9, byte(d.files), byte(d.files >> 8)}, Size: job.eachMap(task.Outputs[0].Batch)}
	if file.Size > d.free {
		news.Outcomes = append(news.Outcomes, lead.Outcome{Task: task.ID, Fault: lead.Full})
		return true
	}
	d.free, job.held[file] = d.free-file.Size, true
	job.mostHeld = max(job.mostHeld, len(job.held))
	news.Gained = append(news.Gained, lead.Hold{Owner: task.Owner, File: file})
	news.Products = append(news.Products, lead.Product{Label: task.Outputs[0], File: file, Rows: 1, Tight: file.Size})
	news.Outcomes = append(news.Outcomes, lead.Outcome{Task: task.ID})
	return true
}

func (d *disk) delete(holds []lead.Hold) {
	for _, h := range holds {
		if held := d.jobs[h.Owner].held; held[h.File] {
			d.free += h.File.Size
			delete(held, h.File)
		}
	}
	d.Heard("a/0", lead.News{Dropped: holds, Disk: &lead.Disk{Free: d.free, Size: d.size, Synced: d.kept}})
}

func (d *disk) end(name piece.Owner) {
	var holds []lead.Hold
	for file := range d.jobs[name].held {
		holds = append(holds, lead.Hold{Owner: name, File: file})
	}
	d.Ended(name)
	d.delete(holds)
}

// expect demands that a job holds from least to most files, and that its driver has been told so.
func (d *disk) expect(name piece.Owner, least, most int, state order.ShortageState) {
	d.t.Helper()
	if job := d.jobs[name]; len(job.held) < least || len(job.held) > most || job.shortage.State != state {
		d.t.Fatalf("at %v %s holds %d files with %+v, want %d to %d in state %d", d.now, name, len(job.held), job.shortage, least, most, state)
	}
}

func TestAJobMapsOnlyItsProbesUntilItFits(t *testing.T) {
	d := newDisk(t, 1000*mb)
	d.submit("first", 100, 2*mb, 0)
	d.submit("second", 100, 2*mb, 0)
	d.submit("modest", 100, mb/4, 0)
	d.run(20 * time.Second)
	d.expect("first", 100, 100, order.Enough)
	d.expect("second", 1, 14, order.HeldBack)
	d.expect("modest", 100, 100, order.Enough)
	d.end("first")
	d.run(5 * time.Second)
	d.expect("second", 100, 100, order.Enough)
}

func TestACheapScanOfManySplitsPassesAJobThatHasAllTheRoom(t *testing.T) {
	for _, guess := range []int64{0, 1 << 50} {
		d := newDisk(t, 1000*mb)
		d.submit("large", 2000, mb*4/10, 0)
		d.run(20 * time.Second)
		scan := d.submit("scan", 1200, 100, guess)
		scan.rank.Work = 25
		d.run(40 * time.Second)
		d.expect("scan", 1200, 1200, order.Enough)
	}
}

// The others are let in because the first job's plan expects nothing of it.
func TestTheFirstJobTakesBackWhatItNeedsFromTheLast(t *testing.T) {
	d := newDisk(t, 1000*mb)
	first := d.submit("first", 2, mb, 0)
	d.submit("second", 10, 10*mb, 0)
	d.submit("third", 10, 14*mb, 0)
	first.hangs = true
	d.run(time.Second)
	d.expect("third", 10, 10, order.Enough)

	first.hangs, first.eachMap = false, func(batch int) int64 { return int64(1+batch*800) * mb }
	d.run(10 * time.Second)
	d.expect("first", 2, 2, order.Enough)
	d.expect("third", 0, 0, order.Evicted)
	d.end("first")
	d.run(5 * time.Second)
	d.expect("second", 10, 10, order.Enough)
	d.expect("third", 10, 10, order.Enough)
}

func TestAJobThatCannotGoOnGivesUpItsScratch(t *testing.T) {
	for name, stop := range map[string]func(*tenant){
		"a site is dark":       func(job *tenant) { job.rank.Stalled = true },
		"its driver is silent": func(job *tenant) { job.silent = true },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t, 1000*mb)
			first := d.submit("first", 100, 7*mb, 0)
			d.submit("second", 100, 7*mb, 0)
			d.run(10 * time.Second)
			d.expect("first", 100, 100, order.Enough)
			stop(first)
			d.run(time.Minute)
			d.expect("second", 100, 100, order.Enough)
			d.expect("first", 0, 0, order.Evicted)
		})
	}
}

func TestAReservationLapsesWhileItsJobHangs(t *testing.T) {
	d := newDisk(t, 1000*mb)
	d.submit("hung", 100, 3*mb, 0) // at some other site
	d.submit("next", 100, mb*14/10, 0)
	d.run(20 * time.Second)
	d.expect("next", 1, 99, order.HeldBack)
	d.run(20 * time.Second)
	d.expect("next", 100, 100, order.Enough)
}

func TestMapsThatAreTooLargeAreMeasuredWithoutFillingTheDisk(t *testing.T) {
	d := newDisk(t, 1000*mb)
	huge := d.submit("huge", 1000, 10*mb, 0)
	d.submit("next", 100, 2*mb, 0)
	d.run(15 * time.Second)
	d.expect("huge", 0, 0, order.TooLarge)
	d.expect("next", 100, 100, order.Enough)
	if s := huge.shortage; s.Least <= d.size || s.Least > d.size+100*mb || s.Need != 10_000*mb || huge.mostHeld > 8 {
		t.Errorf("it held up to %d files and was told %+v, want a few, and just over the disk's size measured of 10,000 MiB", huge.mostHeld, s)
	}
}

func TestNoJobFailsBecauseItsFirstBatchesAreLarge(t *testing.T) {
	d := newDisk(t, 1000*mb)
	job, mapped := d.submit("job", 100, 0, 0), map[int]int64{}
	job.eachMap = func(batch int) int64 {
		if mapped[batch] == 0 {
			if mapped[batch] = mb; len(mapped) <= 5 {
				mapped[batch] = 100 * mb
			}
		}
		return mapped[batch]
	}
	d.run(30 * time.Second)
	d.expect("job", 100, 100, order.Enough)
}

func TestAJobIsOutOfSpaceOnlyWhenAloneOnAWholeSite(t *testing.T) {
	d := newDisk(t, 1000*mb)
	d.Members([]piece.Node{"a/0", "a/1"}, nil, nil)
	d.submit("other", 1, mb, 0).rank.Turn = 9
	d.submit("job", 1, 1001*mb, 0)
	d.run(time.Minute)
	d.expect("job", 0, 0, order.Blocked)

	d.Members([]piece.Node{"a/0"}, nil, nil)
	d.run(time.Minute)
	d.expect("job", 0, 0, order.Exhausted)
	d.expect("other", 0, 0, order.Evicted)
}

// Its one map fills the disk for three seconds each time, before it fails and its file is deleted.
func TestADiskThatTheJobsOwnTaskFillsIsNotTakenToBeFilledByOthers(t *testing.T) {
	for _, c := range []struct {
		freeAfter int64
		want      order.ShortageState
	}{{1000 * mb, order.Exhausted}, {0, order.Blocked}} {
		d := newDisk(t, 1000*mb)
		job := d.submit("job", 1, 1001*mb, 0)
		var told []order.ShortageState
		for d.now < 2*time.Minute {
			if job.hangs = len(d.running) > 0; job.hangs {
				d.free = 0
				d.run(3 * time.Second)
				told = append(told, job.shortage.State)
				d.free, job.hangs = c.freeAfter, false
			}
			d.run(lead.Tick)
		}
		if d.expect("job", 0, 0, c.want); c.want == order.Exhausted && slices.Contains(told, order.Blocked) {
			t.Errorf("while its task ran, the driver was told %v", told)
		}
	}
}

func TestAParcelThatASlowLinkOffersSeldomStillGetsItsSpace(t *testing.T) {
	d := newDisk(t, 1000*mb)
	d.submit("first", 0, 0, 0)
	d.submit("second", 10, 20*mb, 0)
	for range 6 {
		d.run(40 * time.Second)
		d.Heard("a/0", lead.News{Refused: []piece.Owner{"first"}})
	}
	d.run(time.Second)
	d.expect("second", 0, 0, order.Evicted)
	d.expect("first", 0, 0, order.Exhausted)
}

// The site has two nodes, and the one that is left has been given copies of all that the other kept.
func TestAJobIsNotTooLargeForTheRoomThatRepairTookWhileANodeIsDown(t *testing.T) {
	for _, c := range []struct {
		batches int
		want    order.ShortageState
	}{{100, order.Blocked}, {200, order.TooLarge}} {
		d := newDisk(t, 1000*mb)
		d.Members([]piece.Node{"a/0", "a/1"}, nil, nil)
		d.free, d.kept = 400*mb, 600*mb
		d.submit("job", c.batches, 10*mb, 0)
		d.run(time.Minute)
		d.expect("job", 0, 40, c.want)
	}
}

func TestNoJobFailsForTheSpaceThatSlicesTake(t *testing.T) {
	for batches, verdict := range map[int]order.ShortageState{1: order.Exhausted, 1000: order.TooLarge} {
		d := newDisk(t, 1000*mb)
		d.HoldsSlices = true
		job := d.submit("job", batches, 10_000*mb/int64(batches), 0)
		if d.run(time.Minute); job.shortage.State != order.Blocked {
			t.Errorf("beside slices, a job of %d batches was told %+v", batches, job.shortage)
		}
		d.HoldsSlices = false
		d.run(time.Minute)
		d.expect("job", 0, 0, verdict)
	}
}
