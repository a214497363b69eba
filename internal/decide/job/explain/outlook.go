package explain

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/base/piece"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/place"
)

// An Outlook says how a job is getting on. It decides nothing.
type Outlook struct {
	// Left is the time that the work under way needs at the present pace, and then
	// that of the exchanges to come. It knows nothing of jobs yet to be submitted.
	Left time.Duration
	// Pace is one sentence on the slowest thing that is going on.
	Pace string
	// Slowest is that thing. Its Kind is empty if there is none.
	Slowest piece.Cause
	// Stalled says that the job holds slots without progress, and Blocked that it
	// waits for the slots of one that does. Pace then says where.
	Stalled, Blocked bool
	// ForDisk says that disk space is what the job is Waiting for.
	ForDisk bool
	// Done is the finished share of the plan, from 0 to 1.
	Done float64
	// Unsent is the bytes that are planned for each link, by sender and receiver.
	Unsent map[[2]piece.Site]int64
	// Unrouted guesses the bytes on links of the exchanges that are not laid out yet.
	Unrouted int64
}

// Outlook costs a look at each stage, share and link, and at no group.
func (j Job) Outlook() Outlook {
	o := Outlook{Unsent: map[[2]piece.Site]int64{}, Unrouted: j.unrouted()}
	stages := j.view.Stages()
	_, links := j.router.Network()
	carrying, slowest, link := j.slowestLink(links, o.Unsent)
	var mapping, placed time.Duration
	var mapper, reducers string
	var mapsLast piece.Site
	for _, st := range stages {
		o.Done += progress(st) / float64(len(stages))
		left, _ := j.router.Matching(st)
		placed = max(placed, left)
		for _, sh := range st.Shares() {
			if left := route.MapLeft(sh, j.view.Now()-st.FedAt()); st.UnderWay() && !sh.IsMapped() && left >= mapping {
				mapping, mapper = left, fmt.Sprintf("it waits for %s to map its input: %d of %d batches are done", j.sites[sh.Site], sh.Mapped, sh.Batches)
				if mapsLast = j.sites[sh.Site]; sh.Batches == 0 {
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
		o.Left = max(mapping, carrying, placed) + timeOn(links, o.Unrouted)
	}
	switch {
	case len(stages) == 0:
		o.Pace = "it is being planned"
	case j.view.IsPublishing():
	case mapper != "" && carrying <= max(mapping, noticeable):
		o.Pace, o.Slowest = mapper, piece.Cause{Kind: piece.ForMap, Site: mapsLast}
	case carrying > noticeable && !j.router.IsSending():
		o.Pace, o.Slowest.Kind = "it waits for sites to combine their pieces, before the links can carry them", piece.ForReduce
	case carrying > noticeable:
		o.Pace, o.Slowest = link, slowest
	case carrying > 0 && j.router.IsSending(): // its few bytes may queue behind other jobs'
		o.Pace, o.Slowest = reducers, slowest
	case reducers != "":
		o.Pace, o.Slowest.Kind = reducers, piece.ForReduce
	}
	if why := j.watch.WaitsForDisk(); why != "" {
		o.ForDisk = why == j.Waiting()
	}
	if stall, at, sentence := j.watch.WorstStall(); sentence != "" {
		o.Stalled, o.Blocked = stall.Holds(), stall.Waits()
		o.Pace, o.Left = sentence, 0 // no pace so far says how long that will take
		if o.Blocked {
			o.Slowest = piece.Cause{Kind: piece.ForSlots, Site: at}
		}
	}
	return o
}

// timeOn is the time that some bytes would take if they kept every link full.
func timeOn(links [][]place.Link, bytes int64) time.Duration {
	var rate float64
	for _, link := range slices.Concat(links...) {
		rate += link.Rate
	}
	if rate == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/rate, longest) * float64(time.Second))
}

func (j Job) unrouted() int64 {
	var bytes float64
	for _, st := range j.view.Stages() {
		if !st.IsCut() && st.IsNeeded() {
			bytes += expected(st) * crossing(st.Spec(), st.IsOutput(), len(j.sites))
		}
	}
	return int64(min(bytes, mostBytes))
}

// Unrouted is that of the Outlook, for a job that has only a plan.
func Unrouted(stages []piece.Stage, sites int) int64 {
	var bytes float64
	for i := range stages {
		bytes += float64(stages[i].Bytes) * crossing(&stages[i], i == len(stages)-1, sites)
	}
	return int64(min(bytes, mostBytes))
}

// crossing guesses the bytes on links for each byte of a stage's pieces.
func crossing(spec *piece.Stage, isOutput bool, sites int) (share float64) {
	if !slices.ContainsFunc(spec.Sides, piece.Side.IsTagged) { // or else its rows stay where they lie
		share = 1 - 1/float64(max(sites, 1))
	}
	if isOutput {
		share += min(spec.Yield, 1)
	}
	return share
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
func (j Job) slowestLink(links [][]place.Link, unsent map[[2]piece.Site]int64) (most time.Duration, which piece.Cause, sentence string) {
	for from, row := range j.router.Unsent() {
		for to, size := range row {
			link := links[from][to]
			if size == 0 || link.Rate == 0 {
				continue
			}
			a, b := j.sites[from], j.sites[to]
			unsent[[2]piece.Site{a, b}] = size
			if need := time.Duration(float64(size) / link.Rate * float64(time.Second)); need > most {
				which = piece.Cause{Kind: piece.ForLink, Site: a, To: b}
				most, sentence = need, fmt.Sprintf("it waits most for the link from %s to %s, which has %s of it to carry at %s",
					a, b, humanize.Bytes(uint64(size)), humanize.SIWithDigits(8*link.Rate, 1, "bit/s"))
			}
		}
	}
	return most, which, sentence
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
