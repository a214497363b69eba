package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/lab/scenario"
	"braid/internal/ledger"
	"braid/internal/sim/profile"
)

// A Night is what Predict plays.
type Night struct {
	*scenario.Scenario
	Profile   *profile.Profile
	Placement string
	// So many nodes, or all, share each machine. If Cores is 0, every slot has its own.
	Machine struct{ Nodes, Cores int }
	// Hardware is each machine's.
	Hardware Hardware
	// Step is the least time between a decider's decisions. A long one is
	// quicker to simulate, and makes braid look slower than it is.
	Step  time.Duration
	Trace io.Writer // nil for none
}

// A Prediction is a night as the model played it.
type Prediction struct {
	Makespan time.Duration
	Waits    map[string]time.Duration // by job
	WANBytes int64
	Inside   Inside
	CPU      time.Duration // of all tasks
	Links    []LinkUse
}

// A LinkUse is what a link carried and what it could have, in bytes for each second from time 0.
type LinkUse struct {
	From, To          piece.Site
	Carried, Capacity []int64
}

const (
	// goodput is the share of a link's rate that is left for files.
	goodput = 0.94
	// longestNight ends a prediction in which some job never does.
	longestNight = 48 * time.Hour
)

// Predict plays a night without its data.
func Predict(ctx context.Context, s Night) (Prediction, error) {
	if err := s.check(); err != nil {
		return Prediction{}, err
	}
	w := newWorld(1, s.Trace)
	const warmUp = 3 * time.Second // for leads to settle, before time 0
	var links []LinkUse
	violation := w.play(func() {
		w.build(s, warmUp)
		links = w.meterLinks(warmUp)
		if !w.runUntil(longestNight, func() bool { return ctx.Err() != nil || len(w.queries) == len(s.Jobs) && w.allEnded() }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
	if ctx.Err() != nil {
		return Prediction{}, fmt.Errorf("stopped %v into the night: %w", w.now-warmUp, ctx.Err())
	}
	if violation != "" {
		return Prediction{}, errors.New("simulate the night: " + violation)
	}
	p := Prediction{Waits: map[string]time.Duration{}, WANBytes: w.carried(), Inside: w.inside, Links: links}
	for _, q := range w.queries {
		if q.State == ledger.Failed {
			slog.Warn("a job failed in the simulation", "job", q.Name, "reason", q.Reason)
		}
		p.Makespan, p.Waits[q.Name] = max(p.Makespan, q.ended-warmUp), q.ended-q.submitted
	}
	for _, n := range w.nodes {
		p.CPU += n.worked
	}
	return p, nil
}

func (s Night) check() error {
	for _, j := range s.Jobs {
		if len(s.Profile.Jobs[j.Name]) == 0 {
			return fmt.Errorf("job %s is not in the profile; write it with bench/model.py", j.Name)
		}
	}
	for _, site := range s.Sites {
		if !slices.Contains(s.Profile.Sites, site.Name) {
			return fmt.Errorf("site %s is not in the profile; write it with bench/model.py", site.Name)
		}
	}
	return nil
}

func (w *world) carried() (bytes int64) {
	w.eachLink(func(l *link) { bytes += int64(l.carried / goodput) })
	return bytes
}

// meterLinks returns each link's use, and adds to that every second from the time zero.
func (w *world) meterLinks(zero time.Duration) []LinkUse {
	var links []*link
	w.eachLink(func(l *link) { links = append(links, l) })
	uses, before := make([]LinkUse, len(links)), make([]float64, len(links))
	var read func()
	read = func() {
		for i, l := range links {
			l.book()
			capacity := l.rate
			if !l.open() {
				capacity = 0
			}
			uses[i] = LinkUse{l.from.name, l.to.name, append(uses[i].Carried, int64((l.carried-before[i])/goodput)), append(uses[i].Capacity, int64(capacity/goodput))}
			before[i] = l.carried
		}
		w.after(time.Second, read)
	}
	w.after(zero+time.Second, read)
	return uses
}

// logProgress is for nights of terabytes, which take many minutes to play.
func (w *world) logProgress(zero time.Duration) {
	w.after(5*time.Minute, func() {
		running := slices.DeleteFunc(slices.Clone(w.queries), func(q *query) bool { return q.State.Ended() })
		slog.Info("simulated so far", "night", w.now-zero, "submitted", len(w.queries), "running", len(running), "wan_gb", w.carried()/1e9)
		w.logProgress(zero)
	})
}

// build makes the night's cluster, and sets its jobs and events to happen from the time zero.
func (w *world) build(s Night, zero time.Duration) {
	k := profiled{w, s.Profile, slices.ContainsFunc(s.Sites, func(site scenario.Site) bool { return site.DiskMB > 0 })}
	w.kernel, w.pace = k, pace{tick: max(lead.Tick, s.Step), rest: max(time.Millisecond, s.Step), plan: planTime}
	for _, site := range s.Sites {
		added := w.addSite(string(site.Name), site.Nodes, max(site.Cores, 1))
		added.uplink = payload(site.UplinkMbps)
		for _, n := range added.nodes {
			n.size = site.DiskMB << 20
		}
	}
	w.shareMachines(s.Machine.Nodes, s.Machine.Cores)
	w.hardware = s.Hardware
	k.load()
	for i, j := range s.Jobs {
		w.after(zero+j.At, func() {
			spec := ledger.Spec{Name: j.Name, User: j.User, Priority: j.Priority, Placement: s.Placement, Tables: s.Profile.Reads(j.Name)}
			if j.Deadline > 0 {
				spec.Deadline = epoch.Add(w.now + j.Deadline)
			}
			q, at := &query{submitted: w.now}, w.sites[i%len(w.sites)]
			w.after(2*w.ledgerDelay(at), func() { w.submit(q, spec, at) }) // to pin its input, and to write it
		})
	}
	w.start(func(a, b *site) (float64, time.Duration) {
		l := s.Links[slices.IndexFunc(s.Links, func(l scenario.Link) bool {
			return l.Between == [2]piece.Site{a.name, b.name} || l.Between == [2]piece.Site{b.name, a.name}
		})]
		return payload(l.Mbps), seconds(l.RTTms / 1000)
	})
	w.after(zero, func() { w.logProgress(zero) })
	for _, e := range s.Events {
		w.after(zero+e.At, func() { w.happen(s.Scenario, e) })
	}
}

// payload is the bytes of files that so many megabits carry.
func payload(mbps float64) float64 { return mbps * 1e6 / 8 * goodput }
