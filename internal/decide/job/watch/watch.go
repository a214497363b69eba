// Package watch decides when a job should stop waiting. It says what holds the job up, and fails
// it if that will not come, if it does not fit on the disks, or if it is over its limits.
//
// Like package route it only reads the job's state. It can fail a job or have work redone,
// and so can cost time, but it has no way to finish one.
package watch

import (
	"cmp"
	"maps"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// These are all of the package's constants. Each was chosen by hand.
const (
	// LongestWait ends any one wait of a job that has no deadline, unless that is for other jobs. It is
	// one night: by then someone must be told, and a mistyped date never arrives.
	LongestWait = 6 * time.Hour
	// missedAfter is how long a split must be missing before that is worth saying.
	missedAfter = 2 * time.Second
	// goneAfter is how long a split must be missing while all of its site's nodes
	// are up. One that has just returned may not have listed its files yet.
	goneAfter = 10 * time.Second
	// absentFor is how long a job without a deadline waits for dead nodes that
	// may hold a split's last copies. It is about what a machine needs to reboot.
	absentFor = 5 * time.Minute
	// A job that has filled a site's disks is given leastPatience to make some progress elsewhere, and a
	// patienceShare-th of its age: a job that has run for long has long tasks, and more to lose by failing.
	leastPatience, patienceShare = 5 * time.Second, 32
	// leastOutput is the bytes below which the default limit on output never falls. With less room than
	// that it is the disks that are at fault and not the job, which waits for them.
	leastOutput = 64 << 20
)

// Config is what a Watch goes by, beside its view of the job.
type Config struct {
	Atlas *atlas.Atlas
	// Deadline, if it is not 0, is when waiting becomes failing.
	Deadline time.Duration
	// TakenOver says that another driver may have begun the attempt.
	TakenOver bool
	// IsOutput reports whether one of the job's tables is another job's output.
	IsOutput func(table string) bool
}

// A Watch looks after one attempt.
type Watch struct {
	config Config
	view   *rules.View
	router *route.Router
	began  time.Duration
	sites  []*site
	disks  diskWatch
	// ran is the running time that sites are told. It follows the highest that any has reported, in steps.
	ran time.Duration
	// These are as of the last review.
	stalled     bool
	stalledAt   time.Duration
	missingPart *order.Missing
}

// A site is what one has last reported of the job's use of it.
type site struct {
	name     piece.Site
	usage    order.Usage
	shortage order.Shortage
	stall    order.Stall
	sent     map[piece.Site]int64
	cpu      piece.Millis
	filler   int64
}

// New returns a watch that has heard nothing yet.
func New(c Config, view *rules.View, router *route.Router) *Watch {
	w := &Watch{config: c, view: view, router: router, began: view.Now()}
	for _, name := range view.Sites() {
		w.sites = append(w.sites, &site{name: name, sent: map[piece.Site]int64{}})
	}
	return w
}

// Hear takes a report from the site with this number.
func (w *Watch) Hear(number int, r order.Report) {
	s := w.sites[number]
	if r.Fresh {
		*s = site{name: s.name, sent: s.sent, cpu: s.cpu, filler: s.filler}
	}
	s.cpu, s.filler = max(s.cpu, r.CPU), max(s.filler, r.Filler)
	s.usage, s.stall = *cmp.Or(r.Usage, &s.usage), *cmp.Or(r.Stall, &s.stall)
	for to, bytes := range r.Sent {
		if w.view.Number(to) >= 0 {
			s.sent[to] = bytes
		}
	}
	w.setShortage(number, *cmp.Or(r.Shortage, &s.shortage))
	if len(r.Holdings) > 0 {
		w.disks.movedAt = w.view.Now()
	}
	if r.Ran >= w.ran+order.RanStep {
		w.ran = r.Ran
	}
}

// Ran is the job's running time, as sites should be told it.
func (w *Watch) Ran() time.Duration { return w.ran }

// Traffic is what the sites have said that the job has put on each link.
func (w *Watch) Traffic() piece.Traffic {
	links := map[[2]piece.Site]int64{}
	for _, s := range w.sites {
		for to, bytes := range s.sent {
			links[[2]piece.Site{s.name, to}] = bytes
		}
	}
	return piece.NewTraffic(links)
}

// SentBy is one site's part of that, by receiver.
func (w *Watch) SentBy(site int) map[piece.Site]int64 { return maps.Clone(w.sites[site].sent) }

// Cost is Traffic with the probes' filler, at some prices.
func (w *Watch) Cost(prices piece.Prices) piece.Traffic {
	t := w.Traffic().At(prices)
	for _, s := range w.sites {
		t.Filler, t.FillerCost = t.Filler+s.filler, t.FillerCost+prices.Of(s.name, s.filler)
	}
	return t
}

// FillerFrom is one site's part of the filler.
func (w *Watch) FillerFrom(site int) int64 { return w.sites[site].filler }

// CPU is the processor time that the sites have reported for the job's tasks.
func (w *Watch) CPU() (cpu piece.Millis) {
	for _, s := range w.sites {
		cpu += s.cpu
	}
	return cpu
}

// CPUAt is one site's part of that.
func (w *Watch) CPUAt(site int) piece.Millis { return w.sites[site].cpu }

// Usage is the disk space that the job takes at a site.
func (w *Watch) Usage(site int) order.Usage { return w.sites[site].usage }

func (w *Watch) isLive(site int) bool { return w.view.Live().Has(site) }
