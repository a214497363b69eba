package explain

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/job/route"
	"braid/internal/job/rules"
	"braid/internal/piece"
	"braid/internal/place"
)

// An Outlook says how a job is getting on. It decides nothing.
type Outlook struct {
	// Left is the time that the work under way needs at the present pace, and then
	// that of the exchanges to come. It knows nothing of jobs yet to be submitted.
	Left time.Duration
	// Pace is one sentence on the slowest thing that is going on.
	Pace string
	// Stalled says that the job holds slots without progress, and Blocked that it
	// waits for the slots of one that does. Pace then says where.
	Stalled, Blocked bool
	// ForDisk says that disk space is what the job is Waiting for.
	ForDisk bool
	// Done is the finished share of the plan, from 0 to 1.
	Done float64
	// Unsent is the bytes that are planned for each link, by sender and receiver.
	Unsent map[[2]piece.Site]int64
}

// Outlook costs a look at each stage, share and link, and at no group.
func (j Job) Outlook() Outlook {
	o := Outlook{Unsent: map[[2]piece.Site]int64{}}
	stages := j.view.Stages()
	_, links := j.router.Network()
	carrying, link := j.slowestLink(links, o.Unsent)
	var mapping, placed time.Duration
	var mapper, reducers string
	for _, st := range stages {
		o.Done += progress(st) / float64(len(stages))
		left, _ := j.router.Matching(st)
		placed = max(placed, left)
		for _, sh := range st.Shares() {
			if left := route.MapLeft(sh, j.view.Now()-st.FedAt()); st.UnderWay() && !sh.IsMapped() && left >= mapping {
				mapping, mapper = left, fmt.Sprintf("it waits for %s to map its input: %d of %d batches are done", j.sites[sh.Site], sh.Mapped, sh.Batches)
				if sh.Batches == 0 {
					mapper = fmt.Sprintf("it waits for %s to begin mapping", j.sites[sh.Site])
				}
			}
		}
		if done, all := st.Progress(); st.IsNeeded() && done < all {
			reducers = fmt.Sprintf("it waits for sites to combine and reduce: %d of %d groups are done", done, all)
		}
	}
	// A site without room has no links to reckon with, and nobody knows how long other jobs will keep its disks.
	if len(stages) == 0 || !j.watch.LacksRoom() && j.watch.WaitsForDisk() == "" {
		o.Left = max(mapping, carrying, placed) + j.toCome(links)
	}
	switch {
	case len(stages) == 0:
		o.Pace = "it is being planned"
	case j.view.IsPublishing():
	case mapper != "" && carrying <= max(mapping, noticeable):
		o.Pace = mapper
	case carrying > noticeable && !j.router.IsSending():
		o.Pace = "it waits for sites to combine their pieces, before the links can carry them"
	case carrying > noticeable:
		o.Pace = link
	default:
		o.Pace = reducers
	}
	if why := j.watch.WaitsForDisk(); why != "" {
		o.ForDisk = why == j.Waiting()
	}
	if stall, sentence := j.watch.WorstStall(); sentence != "" {
		o.Stalled, o.Blocked = stall.Holds(), stall.Waits()
		o.Pace, o.Left = sentence, 0 // no pace so far says how long that will take
	}
	return o
}

// toCome guesses the time of the exchanges that are not laid out yet, if they
// kept every link full.
func (j Job) toCome(links [][]place.Link) time.Duration {
	var rate, bytes float64
	for _, link := range slices.Concat(links...) {
		rate += link.Rate
	}
	for _, st := range j.view.Stages() {
		if st.IsCut() || !st.IsNeeded() {
			continue
		}
		size := expected(st)
		if !slices.ContainsFunc(st.Spec().Sides, piece.Side.IsTagged) { // or else its rows stay where they lie
			bytes += size * (1 - 1/float64(len(j.sites)))
		}
		if st.IsOutput() {
			bytes += size * min(st.Spec().Yield, 1)
		}
	}
	if rate == 0 {
		return 0
	}
	return time.Duration(min(bytes/rate, longest) * float64(time.Second))
}

// expected is the bytes of a stage's pieces: the plan's guess, until maps say better.
func expected(st *rules.Stage) float64 {
	var bytes, mapped, batches float64
	for _, sh := range st.Shares() {
		bytes, mapped, batches = bytes+float64(sh.Bytes), mapped+float64(sh.Mapped), batches+float64(sh.Batches)
	}
	guess := float64(st.Spec().Bytes)
	switch {
	case mapped == 0:
		return guess
	case route.IsRollup(st.Spec()): // combining will shrink it, but not below one batch
		return max(min(bytes/mapped*batches, guess), bytes/mapped)
	}
	return bytes / mapped * batches
}

// slowestLink fills in the unsent bytes, and finds the link that needs longest for its own.
func (j Job) slowestLink(links [][]place.Link, unsent map[[2]piece.Site]int64) (most time.Duration, sentence string) {
	for from, row := range j.router.Unsent() {
		for to, size := range row {
			link := links[from][to]
			if size == 0 || link.Rate == 0 {
				continue
			}
			a, b := j.sites[from], j.sites[to]
			unsent[[2]piece.Site{a, b}] = size
			if need := time.Duration(float64(size) / link.Rate * float64(time.Second)); need > most {
				most, sentence = need, fmt.Sprintf("it waits most for the link from %s to %s, which has %s of it to carry at %s",
					a, b, humanize.Bytes(uint64(size)), humanize.SIWithDigits(8*link.Rate, 1, "bit/s"))
			}
		}
	}
	return most, sentence
}

// progress is the finished share of a stage.
func progress(st *rules.Stage) float64 {
	if done, all := st.Progress(); all > 0 {
		return mapShare + (1-mapShare)*float64(done)/float64(all)
	}
	var mapped, batches int
	for _, sh := range st.Shares() {
		mapped, batches = mapped+sh.Mapped, batches+sh.Batches
	}
	return mapShare * float64(mapped) / float64(max(batches, 1))
}
