package job

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/piece"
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
func (d *Driver) Outlook() Outlook {
	o := Outlook{Unsent: map[[2]piece.Site]int64{}}
	net := d.newNetwork()
	carrying, link := d.slowestLink(net, o.Unsent)
	var mapping, placed time.Duration
	var mapper, reducers string
	for _, st := range d.stages {
		o.Done += st.progress() / float64(len(d.stages))
		placed = max(placed, st.matching.left)
		for _, sh := range st.shares {
			if left := sh.left(d.now); st.underWay() && !sh.mapped() && left >= mapping {
				mapping, mapper = left, fmt.Sprintf("it waits for %s to map its input: %d of %d batches are done", d.sites[sh.site].name, sh.Mapped, sh.Batches)
				if sh.Batches == 0 {
					mapper = fmt.Sprintf("it waits for %s to begin mapping", d.sites[sh.site].name)
				}
			}
		}
		if st.needed && st.layout != nil && st.done < len(st.groups) {
			reducers = fmt.Sprintf("it waits for sites to combine and reduce: %d of %d groups are done", st.done, len(st.groups))
		}
	}
	// A site without room has no links to reckon with, and nobody knows how long other jobs will keep its disks.
	if len(d.stages) == 0 || !d.lacksRoom() && d.waitsForDisk() == "" {
		o.Left = max(mapping, carrying, placed) + d.toCome(net)
	}
	switch {
	case len(d.stages) == 0:
		o.Pace = "it is being planned"
	case d.publishing.manifest != nil:
	case mapper != "" && carrying <= max(mapping, time.Second):
		o.Pace = mapper
	case carrying > time.Second && !d.isSending():
		o.Pace = "it waits for sites to combine their pieces, before the links can carry them"
	case carrying > time.Second:
		o.Pace = link
	default:
		o.Pace = reducers
	}
	if why := d.waitsForDisk(); why != "" {
		o.ForDisk = why == d.Waiting()
	}
	if stall, sentence := d.meter.worstStall(d.sites); sentence != "" {
		o.Stalled, o.Blocked = stall.Holds(), stall.Waits()
		o.Pace, o.Left = sentence, 0 // no pace so far says how long that will take
	}
	return o
}

// toCome guesses the time of the exchanges that are not laid out yet, if they
// kept every link full.
func (d *Driver) toCome(net *network) time.Duration {
	var rate, bytes float64
	for site := range d.sites {
		rate += net.rateFrom(site)
	}
	for _, st := range d.stages {
		if st.layout != nil || !st.needed {
			continue
		}
		size := st.expected()
		if !slices.ContainsFunc(st.spec.Sides, piece.Side.IsTagged) { // or else its rows stay where they lie
			bytes += size * (1 - 1/float64(len(d.sites)))
		}
		if st.last {
			bytes += size * min(st.spec.Yield, 1)
		}
	}
	if rate == 0 {
		return 0
	}
	const year = 365 * 24 * 3600 // a wild guess must not overflow
	return time.Duration(min(bytes/rate, year) * float64(time.Second))
}

// expected is the bytes of a stage's pieces: the plan's guess, until maps say better.
func (st *stage) expected() float64 {
	var bytes, mapped, batches float64
	for _, sh := range st.shares {
		bytes, mapped, batches = bytes+float64(sh.Bytes), mapped+float64(sh.Mapped), batches+float64(sh.Batches)
	}
	guess := float64(st.spec.Bytes)
	switch {
	case mapped == 0:
		return guess
	case isRollup(st.spec): // combining will shrink it, but not below one batch
		return max(min(bytes/mapped*batches, guess), bytes/mapped)
	}
	return bytes / mapped * batches
}

// slowestLink fills in the unsent bytes, and finds the link that needs longest for its own.
func (d *Driver) slowestLink(net *network, unsent map[[2]piece.Site]int64) (longest time.Duration, sentence string) {
	for from, links := range net.links {
		for to, link := range links {
			size := d.unsent(from, to)
			if size == 0 || link.Rate == 0 {
				continue
			}
			a, b := d.sites[from].name, d.sites[to].name
			unsent[[2]piece.Site{a, b}] = size
			if need := time.Duration(float64(size) / link.Rate * float64(time.Second)); need > longest {
				longest, sentence = need, fmt.Sprintf("it waits most for the link from %s to %s, which has %s of it to carry at %s",
					a, b, humanize.Bytes(uint64(size)), humanize.SIWithDigits(8*link.Rate, 1, "bit/s"))
			}
		}
	}
	return longest, sentence
}

func (d *Driver) isSending() bool {
	return slices.ContainsFunc(d.owed, func(row []int64) bool { return slices.Max(row) > 0 })
}

// progress counts mapping as a quarter of a stage.
func (st *stage) progress() float64 {
	if st.layout != nil {
		return 0.25 + 0.75*float64(st.done)/float64(len(st.groups))
	}
	var mapped, batches int
	for _, sh := range st.shares {
		mapped, batches = mapped+sh.Mapped, batches+sh.Batches
	}
	return 0.25 * float64(mapped) / float64(max(batches, 1))
}
