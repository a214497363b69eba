// Package forecast guesses when the open jobs will have ended, and what sets that time. Nothing that braid decides depends on it.
//
// The jobs share the links and the slots, so together they need as long as the busiest site's links or slots do. Within that time
// they end about in the order in which the sites serve them: by priority, and then the smallest first. A job that waits for others begins when
// they have ended. journal/night-forecast.md says how far off this is, and what else was tried.
package forecast

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// longest, in seconds, keeps a wild guess from overflowing a Duration.
const longest = 365 * 24 * 3600

// A Job is open, and is not held. All of its amounts are those that are left.
type Job struct {
	Priority int
	// After has the places, in Night.Jobs, of the jobs that must end before it begins.
	After []int
	// Left is the time that it needs once it has begun, if no other job is in its way.
	Left time.Duration
	// Routed is its bytes in the links' Backlog, and Unrouted those that have no link yet.
	Routed, Unrouted float64
	// CPU is the time of a slot for the tasks of which no site knows yet.
	CPU time.Duration
}

// A Link is up, and has been measured.
type Link struct {
	From, To piece.Site
	// Rate is in bytes a second.
	Rate, Backlog float64
}

// A Site is in reach.
type Site struct {
	Name  piece.Site
	Slots int
	// Queue is how long its slots need for the tasks that it knows of.
	Queue time.Duration
}

// A Night is all that a forecast goes by.
type Night struct {
	// Jobs has each job after those that it waits for.
	Jobs  []Job
	Links []Link
	Sites []Site
}

// A Forecast gives times from now.
type Forecast struct {
	// Ends has one for each job.
	Ends []time.Duration
	// Chain has the places of the jobs that lead up to the last end. Each waits for the one before.
	Chain []int
	// Site is the one whose slots set the pace or, with To, the link that does. It is empty if only the chain does.
	Site, To piece.Site
}

// Make takes time in proportion to the jobs, but for one sort.
func Make(n Night) (f Forecast) {
	if len(n.Jobs) == 0 {
		return f
	}
	busy, site, to := n.busiest()
	shared, before := n.shares(busy), make([]int, len(n.Jobs))
	last := 0
	for i, j := range n.Jobs {
		var begins time.Duration
		before[i] = -1
		for _, other := range j.After {
			if f.Ends[other] >= begins {
				begins, before[i] = f.Ends[other], other
			}
		}
		if f.Ends = append(f.Ends, max(duration(begins.Seconds()+j.Left.Seconds()), shared[i])); f.Ends[i] >= f.Ends[last] {
			last = i
		}
	}
	for i := last; i >= 0; i = before[i] {
		f.Chain = append(f.Chain, i)
	}
	if slices.Reverse(f.Chain); busy > f.Ends[last]/2 {
		f.Site, f.To = site, to
	}
	return f
}

// busiest finds the link or the site that needs longest for all jobs' work. What has no place yet is spread by capacity.
func (n Night) busiest() (busy time.Duration, site, to piece.Site) {
	var unrouted, cpu, rate, slots float64
	for _, j := range n.Jobs {
		unrouted, cpu = unrouted+j.Unrouted, cpu+j.CPU.Seconds()
	}
	for _, l := range n.Links {
		rate += l.Rate
	}
	for _, s := range n.Sites {
		slots += float64(s.Slots)
	}
	if seconds, worst := busiestLinks(n.Links); rate > 0 {
		busy, site, to = duration(seconds+unrouted/rate), worst.From, worst.To
	}
	for _, s := range n.Sites {
		if need := duration(s.Queue.Seconds() + cpu/max(slots, 1)); need > busy {
			busy, site, to = need, s.Name, ""
		}
	}
	return busy, site, to
}

// busiestLinks finds the site whose links out, or in, need longest together, since jobs relay around any one that is crowded.
// It also gives the most crowded of those links.
func busiestLinks(links []Link) (seconds float64, worst Link) {
	out, in := map[piece.Site]Link{}, map[piece.Site]Link{}
	for _, l := range links {
		out[l.From], in[l.To] = out[l.From].plus(l), in[l.To].plus(l)
	}
	for i, l := range links {
		need := max(out[l.From].seconds(), in[l.To].seconds())
		if i == 0 || cmp.Or(cmp.Compare(need, seconds), cmp.Compare(l.seconds(), worst.seconds()), cmp.Compare(worst.Rate, l.Rate)) > 0 {
			seconds, worst = need, l
		}
	}
	return seconds, worst
}

func (l Link) plus(m Link) Link { return Link{Rate: l.Rate + m.Rate, Backlog: l.Backlog + m.Backlog} }

func (l Link) seconds() float64 { return l.Backlog / l.Rate }

// shares says when each job has had its share of the busy time.
func (n Night) shares(busy time.Duration) []time.Duration {
	size := func(i int) float64 { return 1 + n.Jobs[i].Routed + n.Jobs[i].Unrouted }
	order, all := make([]int, len(n.Jobs)), 0.0
	for i := range order {
		order[i], all = i, all+size(i)
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(n.Jobs[b].Priority, n.Jobs[a].Priority), cmp.Compare(size(a), size(b)))
	})
	ends, served := make([]time.Duration, len(order)), 0.0
	for _, i := range order {
		served += size(i)
		ends[i] = duration(busy.Seconds() * served / all)
	}
	return ends
}

func duration(seconds float64) time.Duration {
	return time.Duration(min(seconds, longest) * float64(time.Second)).Round(time.Millisecond)
}
