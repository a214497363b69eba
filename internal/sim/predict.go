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
	// Played is how many of the day's loads before the last are copied by real jobs. Earlier ones are put where the first of those went.
	Played int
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
	// Copying is the longest time from one of the day's loads until all was copied, and DayBytes is what crossed the links meanwhile.
	Copying  time.Duration
	DayBytes int64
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
	// warmUp lets the leads settle before anything is asked of them.
	warmUp = 3 * time.Second
)

// Predict plays a night without its data.
func Predict(ctx context.Context, s Night) (Prediction, error) {
	if err := s.check(); err != nil {
		return Prediction{}, err
	}
	w := newWorld(1, s.Trace)
	p, zero := Prediction{Waits: map[string]time.Duration{}}, warmUp
	var jobs []*query
	violation := w.play(func() {
		k := w.build(s)
		if len(k.Day.Dates) > 0 {
			p.Copying, p.DayBytes = k.playDay(ctx, max(s.Played, 1)), w.carried()
			zero, w.inside = w.now, Inside{}
			for _, n := range w.nodes {
				n.worked = 0
			}
		}
		jobs, p.Links = k.schedule(s, zero-w.now), w.meterLinks(zero-w.now)
		isOpen := func(q *query) bool { return q.ID == "" || !q.State.Ended() }
		if !w.runUntil(zero+longestNight, func() bool { return ctx.Err() != nil || !slices.ContainsFunc(jobs, isOpen) }) {
			w.violate("jobs do not end: %s", w.stuck())
		}
	})
	if ctx.Err() != nil {
		return Prediction{}, fmt.Errorf("stopped %v into the night: %w", w.now-zero, ctx.Err())
	}
	if violation != "" {
		return Prediction{}, errors.New("simulate the night: " + violation)
	}
	p.WANBytes, p.Inside = w.carried()-p.DayBytes, w.inside
	for _, q := range jobs {
		if q.State == ledger.Failed {
			slog.Warn("a job failed in the simulation", "job", q.Name, "reason", q.Reason)
		}
		p.Makespan, p.Waits[q.Name] = max(p.Makespan, q.ended-zero), q.ended-q.submitted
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

// meterLinks returns each link's use, and adds to that every second once the night has begun.
func (w *world) meterLinks(beginsIn time.Duration) []LinkUse {
	var links []*link
	w.eachLink(func(l *link) { links = append(links, l) })
	uses, before := make([]LinkUse, len(links)), make([]float64, len(links))
	for i, l := range links {
		before[i] = l.carried
	}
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
	w.after(beginsIn+time.Second, read)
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

// build makes the night's cluster.
func (w *world) build(s Night) profiled {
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
	w.start(func(a, b *site) (float64, time.Duration) {
		l := s.Links[slices.IndexFunc(s.Links, func(l scenario.Link) bool {
			return l.Between == [2]piece.Site{a.name, b.name} || l.Between == [2]piece.Site{b.name, a.name}
		})]
		return payload(l.Mbps), seconds(l.RTTms / 1000)
	})
	return k
}

// schedule sets the night's jobs and events to happen, and returns the jobs.
func (k profiled) schedule(s Night, beginsIn time.Duration) []*query {
	jobs := make([]*query, len(s.Jobs))
	for i, j := range s.Jobs {
		q := &query{submitted: k.now + beginsIn + j.At, chain: k.chainBehind(j.Name, s.Jobs)}
		jobs[i], q.then = q, []func(){func() { k.keepOutput(q) }}
		k.after(beginsIn+j.At, func() {
			spec := ledger.Spec{Name: j.Name, User: j.User, Priority: j.Priority, Placement: s.Placement, Tables: k.Reads(j.Name)}
			if j.Deadline > 0 {
				spec.Deadline = epoch.Add(k.now + j.Deadline)
			}
			k.submitWhenWritten(q, spec, k.sites[i%len(k.sites)])
		})
	}
	k.after(beginsIn, func() { k.logProgress(k.now) })
	for _, e := range s.Events {
		k.after(beginsIn+e.At, func() { k.happen(s.Scenario, e) })
	}
	return jobs
}

// chainBehind is the length of the longest chain of jobs that wait for one's output.
func (k profiled) chainBehind(writer string, jobs []scenario.Job) (length int) {
	for table, name := range k.Day.Writers {
		for _, j := range jobs {
			if name == writer && slices.Contains(k.Reads(j.Name), table) {
				length = max(length, 1+k.chainBehind(j.Name, jobs))
			}
		}
	}
	return length
}

// submitWhenWritten holds a job back until the jobs whose outputs it reads have ended.
func (k profiled) submitWhenWritten(q *query, spec ledger.Spec, at *site) {
	if slices.ContainsFunc(spec.Tables, func(name string) bool { return k.tables[name] == nil }) {
		k.after(k.pace.tick, func() { k.submitWhenWritten(q, spec, at) })
		return
	}
	k.after(2*k.ledgerDelay(at), func() { k.submit(q, spec, at) }) // to pin its input, and to write it
}

// payload is the bytes of files that so many megabits carry.
func payload(mbps float64) float64 { return mbps * 1e6 / 8 * goodput }
