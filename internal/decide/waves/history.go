// Package waves decides which slices of a series to make, and when (docs/slices.md).
//
// It learns from the jobs that have asked for the series' recipe which rows they will read next (history.go). It sends
// those ahead in waves that halve as the last load comes nearer (plan.go), by the order in which loads came before (arrivals.go).
//
// All of it is a hint: a job checks each slice against its own pin, so a wrong guess here costs only bytes.
// It is pure: no clock, socket or goroutine. journal/slices-waves.md has the options that were tried.
package waves

import (
	"cmp"
	"slices"
	"time"
)

const (
	// leftOver is the most of its bytes that a job may still send, if its slices are to be worth the day's extra traffic.
	leftOver = 0.7
	// mostMisses in a row stop a job's slices. One may be the work of a fault or of a late replacement.
	mostMisses = 2
	// restRuns is how many runs later they are tried again, since data changes.
	restRuns = 30
	// patience is how many of its usual intervals a job may stay away. A weekend is three.
	patience = 4
	// leastAbsence, in seconds, keeps the series of two runs in quick succession until its slices can be of use.
	leastAbsence = 10 * 60
	// mostDemands bounds a series' record.
	mostDemands = 16

	day = 24 * 60 * 60
)

// A Span is the time that some rows are about, in Unix seconds. From is in it, and To is not. It is zero if they have no date.
type Span struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	To   int64 `cbor:"2,keyasint,omitempty"`
}

func (s Span) isDated() bool { return s != Span{} }

func (s Span) contains(other Span) bool { return s.From <= other.From && other.To <= s.To }

// A Run is one job's use of a recipe.
type Run struct {
	Job, Name        string
	Submitted, Ended time.Time
	// Unbound says that the cluster's links were not scarcer than its processors.
	Unbound bool
	// Read has the units that a slice could have stood for, and Version is the table's.
	Read    []Unit
	Version int64
	// Ready is how many of their bytes were in slices, whether or not the job chose those.
	Ready int64
	// Sent is what the whole job put on the links.
	Sent int64
}

// A Demand is what is known of the runs of one job.
type Demand struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Job is the last run, and Window is what that read.
	Job     string `cbor:"2,keyasint"`
	Window  Span   `cbor:"3,keyasint,omitzero"`
	Undated bool   `cbor:"4,keyasint,omitempty"` // it read units that have no date
	// Step is by how many seconds the window's end moves from run to run. Its start moves too if it Slides.
	Step   int64 `cbor:"5,keyasint,omitempty"`
	Slides bool  `cbor:"6,keyasint,omitempty"`
	// Pinned is the table's version in the last run, and PinnedBefore in the one before.
	Pinned       int64 `cbor:"7,keyasint,omitempty"`
	PinnedBefore int64 `cbor:"8,keyasint,omitempty"`
	// Submitted and Ended are of the last run, in Unix seconds. Interval is the seconds between the last two submissions.
	Submitted int64 `cbor:"9,keyasint,omitempty"`
	Ended     int64 `cbor:"10,keyasint,omitempty"`
	Interval  int64 `cbor:"11,keyasint,omitempty"`
	Recurs    bool  `cbor:"12,keyasint,omitempty"`
	// Cold is the bytes that it sends for each byte of this input, when it has no slices.
	Cold   float32 `cbor:"13,keyasint,omitempty"`
	Misses int     `cbor:"14,keyasint,omitempty"`
	// Rest is for how many more runs it gets no slices.
	Rest int `cbor:"15,keyasint,omitempty"`
	// Waiting says that the job has not run yet, and that Window is what it will read.
	Waiting bool `cbor:"16,keyasint,omitempty"`
	// Runs counts those that were no rerun.
	Runs int `cbor:"17,keyasint,omitempty"`
	// Unbound counts the latest runs in a row in which the links did not bind, up to mostMisses.
	Unbound int `cbor:"19,keyasint,omitempty"`
}

// A History has the demands for one series.
type History struct {
	Demands []Demand `cbor:"1,keyasint,omitempty"`
	// Clock names the column that dates the units whose partitions have no date.
	Clock string `cbor:"2,keyasint,omitempty"`
	// Spent is the bytes charged on SpentDate, which counts days from 1970. They are kept only while the policy has a cap.
	Spent     int64 `cbor:"3,keyasint,omitempty"`
	SpentDate int64 `cbor:"4,keyasint,omitempty"`
}

// With returns the history after a run. The same run may be told twice.
func (h History) With(run Run) History {
	window, undated, input := summarize(run.Read)
	h = h.Without(func(d Demand) bool { return d.Waiting && d.Job == run.Job || d.hasLapsed(run.Ended) })
	i := h.find(run, window)
	if i < 0 {
		i, h.Demands = len(h.Demands), append(h.Demands, Demand{})
	}
	d := &h.Demands[i]
	if d.Job == run.Job {
		return h
	}
	d.weigh(run, input)
	// A run of the same or an earlier window is a rerun or a backfill, and says nothing of the next night.
	if d.Step == 0 || window.To > d.Window.To {
		d.advance(run, window)
	}
	d.Name, d.Job, d.Undated, d.Ended = run.Name, run.Job, undated, run.Ended.Unix()
	return h.bounded()
}

// find goes by the job's name. A name may have the date in it, so a window that has moved on by whole days counts too.
func (h History) find(run Run, window Span) int {
	if i := slices.IndexFunc(h.Demands, func(d Demand) bool {
		return !d.Waiting && (d.Job == run.Job || d.Name != "" && d.Name == run.Name)
	}); i >= 0 {
		return i
	}
	return slices.IndexFunc(h.Demands, func(d Demand) bool {
		step := window.To - d.Window.To
		return !d.Waiting && d.Window.isDated() && step > 0 && step%day == 0 && window.From-d.Window.From == step
	})
}

func (d *Demand) advance(run Run, window Span) {
	if d.Job != "" {
		if step := window.To - d.Window.To; step > 0 && d.Window.isDated() {
			// The least step is kept, since that over a weekend is not the next one.
			d.Step, d.Slides = min(step, cmp.Or(d.Step, step)), window.From > d.Window.From
		}
		// Two runs over the same loads are more often someone's second try than a schedule.
		d.Recurs = d.Recurs || run.Version > d.Pinned || d.Runs > 1 && window == d.Window
		d.Interval = max(1, run.Submitted.Unix()-d.Submitted)
	}
	d.Runs++
	d.Window, d.PinnedBefore, d.Pinned, d.Submitted = window, d.Pinned, run.Version, run.Submitted.Unix()
}

// weigh compares what a run sent with what it sends cold.
func (d *Demand) weigh(run Run, input int64) {
	sent := float32(run.Sent) / float32(max(1, input))
	// One such run stops a job that has no slices. One that has some keeps them through a night of fast links.
	if !run.Unbound {
		d.Unbound = 0
	} else if d.Unbound++; run.Ready == 0 || d.Unbound > mostMisses {
		d.Unbound = mostMisses
	}
	switch {
	case d.Rest > 0:
		d.Rest--
	case run.Ready == 0:
		d.Cold = sent
	case 2*run.Ready < input || d.Cold == 0: // too little was ready to tell
	case sent <= leftOver*d.Cold:
		d.Misses = 0
	default:
		if d.Misses++; d.Misses == mostMisses {
			d.Misses, d.Rest = 0, restRuns
		}
	}
}

// Expecting returns the history with a job that waits for its input. So far it would read some of the table's units, and
// send so many bytes for each of their bytes. It is taken to wait for the rest of the date that is now arriving.
func (h History) Expecting(job string, read, table []Unit, cold float32) History {
	d := Demand{Job: job, Waiting: true, Cold: cold}
	d.Window, d.Undated, _ = summarize(read)
	if all, _, _ := summarize(table); d.Window.isDated() && d.Window.To == all.To {
		d.Window.To = (d.Window.To + day - 1) / day * day
	}
	for _, u := range table {
		if u.isDated() && u.To <= d.Window.To-day {
			d.Pinned = max(d.Pinned, u.Since)
		}
		if u.isDated() && u.To <= d.Window.To-2*day {
			d.PinnedBefore = max(d.PinnedBefore, u.Since)
		}
	}
	h = h.Without(func(old Demand) bool { return old.Waiting && old.Job == job })
	h.Demands = append(h.Demands, d)
	return h.bounded()
}

// Resting returns the history with no slices for some jobs, until they are tried again.
func (h History) Resting(jobs []string) History {
	h.Demands = slices.Clone(h.Demands)
	for i, d := range h.Demands {
		if slices.Contains(jobs, d.Job) {
			h.Demands[i].Misses, h.Demands[i].Rest = 0, restRuns
		}
	}
	return h
}

// Named finds what is known of the job of a name.
func (h History) Named(name string) (Demand, bool) {
	if i := slices.IndexFunc(h.Demands, func(d Demand) bool { return name != "" && d.Name == name && !d.Waiting }); i >= 0 {
		return h.Demands[i], true
	}
	return Demand{}, false
}

// Inheriting returns the history with a job's demand from before it was edited, so that its first run here counts as a recurrence.
func (h History) Inheriting(d Demand) History {
	if _, known := h.Named(d.Name); !known && d.Name != "" {
		d.Cold, d.Misses, d.Rest = 0, 0, 0
		h.Demands = append(slices.Clip(h.Demands), d)
	}
	return h
}

// Without returns a copy of the history that lacks some demands.
func (h History) Without(gone func(Demand) bool) History {
	h.Demands = slices.DeleteFunc(slices.Clone(h.Demands), gone)
	return h
}

// bounded forgets the oldest demand that gets no slices, or else the newest.
func (h History) bounded() History {
	if len(h.Demands) > mostDemands {
		i := slices.IndexFunc(h.Demands, func(d Demand) bool { return !d.Recurs && !d.Waiting })
		if i < 0 {
			i = mostDemands
		}
		h.Demands = slices.Delete(h.Demands, i, i+1)
	}
	return h
}

func (d Demand) hasLapsed(now time.Time) bool {
	return d.Recurs && now.Unix()-d.Ended > max(patience*d.Interval, leastAbsence)
}

// active lists the demands that get slices.
func (h History) active(now time.Time) []Demand {
	return h.Without(func(d Demand) bool {
		return !d.Recurs && !d.Waiting || d.Rest > 0 || d.Unbound == mostMisses || d.hasLapsed(now)
	}).Demands
}

// IsActive reports whether some job is expected that slices would serve.
func (h History) IsActive(now time.Time) bool { return len(h.active(now)) > 0 }

// IsOver reports whether every job that asked for the series has stopped coming.
func (h History) IsOver(now time.Time) bool {
	return len(h.Without(func(d Demand) bool { return d.hasLapsed(now) }).Demands) == 0
}

// WhyNone says why no slices are made, or is empty if some are.
func (h History) WhyNone(now time.Time) string {
	switch {
	case h.IsActive(now):
		return ""
	case slices.ContainsFunc(h.Demands, func(d Demand) bool { return d.Unbound == mostMisses }):
		return "the links are not scarcer than the processors, so sending ahead would save no time"
	case slices.ContainsFunc(h.Demands, func(d Demand) bool { return d.Rest > 0 }):
		return "its slices saved too few bytes, as when every key is in every load; they are tried again after 30 runs"
	}
	return "no job that needs it has recurred yet"
}

// summarize gives the time that some units span, whether any has no date, and their bytes.
func summarize(units []Unit) (span Span, undated bool, bytes int64) {
	for _, u := range units {
		switch bytes += u.Bytes; {
		case !u.isDated():
			undated = true
		case !span.isDated():
			span = u.Span
		default:
			span = Span{min(span.From, u.From), max(span.To, u.To)}
		}
	}
	return span, undated, bytes
}
