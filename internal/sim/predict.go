package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"braid/internal/lab/scenario"
	"braid/internal/lead"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/sim/profile"
)

// A Night is what Predict plays.
type Night struct {
	*scenario.Scenario
	Profile   *profile.Profile
	Placement string
	// So many nodes, or all, share each machine. If Cores is 0, every slot has its own.
	Machine struct{ Nodes, Cores int }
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
	CPU      time.Duration // of all tasks
}

const (
	// goodput is the share of a link's rate that is left for files.
	goodput = 0.94
	// longestNight ends a prediction in which some job never does.
	longestNight = 48 * time.Hour
)

// Predict plays a night without its data.
func Predict(ctx context.Context, s Night) (Prediction, error) {
	for _, j := range s.Jobs {
		if len(s.Profile.Jobs[j.Name]) == 0 {
			return Prediction{}, fmt.Errorf("job %s is not in the profile; write it with bench/model.py", j.Name)
		}
	}
	w := newWorld(1, s.Trace)
	const warmUp = 3 * time.Second // for leads to settle, before time 0
	violation := w.play(func() {
		w.build(s, warmUp)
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
	p := Prediction{Waits: map[string]time.Duration{}, WANBytes: w.carried()}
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

func (w *world) carried() (bytes int64) {
	w.eachLink(func(l *link) { bytes += int64(l.carried / goodput) })
	return bytes
}

// logProgress is for nights of terabytes, which take many minutes to play.
func (w *world) logProgress(zero time.Duration) {
	w.after(5*time.Minute, func() {
		running := slices.DeleteFunc(slices.Clone(w.queries), func(q *query) bool { return q.State.Ended() })
		slog.Info("simulated so far", "night", w.now-zero, "submitted", len(w.queries), "running", len(running), "wan_gb", w.carried()/1e9)
		w.logProgress(zero)
	})
}

func (w *world) build(s Night, zero time.Duration) {
	k := profiled{w, s.Profile}
	w.kernel, w.pace = k, pace{tick: max(lead.Tick, s.Step), rest: max(time.Millisecond, s.Step), plan: planTime}
	for _, site := range s.Sites {
		w.addSite(string(site.Name), site.Nodes, max(site.Cores, 1)).uplink = payload(site.UplinkMbps)
	}
	w.shareMachines(s.Machine.Nodes, s.Machine.Cores)
	k.load()
	for i, j := range s.Jobs {
		w.after(zero+j.At, func() {
			spec := ledger.Spec{Name: j.Name, Priority: j.Priority, Placement: s.Placement, Tables: s.Profile.Reads(j.Name)}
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
	if w.trace != nil {
		w.chart(map[*link]float64{})
	}
	for _, e := range s.Events {
		w.after(zero+e.At, func() { w.happen(s.Scenario, e) })
	}
}

// chart traces each second how full each link was, in tenths, by sender.
func (w *world) chart(carried map[*link]float64) {
	var line []byte
	w.eachLink(func(l *link) {
		if l.to.number == 0 || l.from.number == 0 && l.to.number == 1 {
			line = fmt.Appendf(line, " %.3s ", l.from.name)
		}
		l.serve()
		line = append(line, ".123456789#"[min(10, int((l.carried-carried[l])/l.rate*10+0.5))])
		carried[l] = l.carried
	})
	w.say("use:%s", line)
	w.after(time.Second, func() { w.chart(carried) })
}

func (w *world) happen(s *scenario.Scenario, e scenario.Event) {
	kind, target := e.What()
	var cures []func()
	switch named := slices.IndexFunc(w.queries, func(q *query) bool { return q.Name == target }); {
	case kind == scenario.Reshape:
		cures = w.reshape(e)
	case kind == scenario.Cut:
		cures = append(cures, raise(&w.byName[piece.Site(target)].dark))
	case kind == scenario.Cancel && named >= 0:
		w.cancel(w.queries[named])
	case kind == scenario.Retry && named >= 0:
		w.retry(w.queries[named], w.sites[0])
	}
	// A disk as it was at time 0 has only splits, so a rewind costs what a kill does.
	strikes := map[scenario.Kind]func(*node) func(){
		scenario.Kill: (*node).kill, scenario.Rewind: (*node).kill, scenario.Pause: (*node).pause,
		scenario.Wipe: (*node).wipe, scenario.Corrupt: (*node).corrupt,
	}
	if strike := strikes[kind]; strike != nil {
		for _, name := range s.Nodes(target) {
			if cure := strike(w.nodes[name]); cure != nil {
				cures = append(cures, cure)
			}
		}
	}
	w.rewire()
	if e.For != nil {
		w.after(*e.For, func() {
			for _, cure := range cures {
				cure()
			}
			w.rewire()
		})
	}
}

// reshape gives a link another rate, until the cure gives it the old one back.
func (w *world) reshape(e scenario.Event) (cures []func()) {
	a, b := w.byName[e.Link[0]], w.byName[e.Link[1]]
	links := []*link{a.links[b.number], b.links[a.number]}
	if e.OneWay {
		links = links[:1]
	}
	for _, l := range links {
		rate, cut := l.rate, l.cut
		cures = append(cures, func() { l.rate, l.cut = rate, cut })
		l.setRate(payload(*e.Mbps))
	}
	return cures
}

// payload is the bytes of files that so many megabits carry.
func payload(mbps float64) float64 { return mbps * 1e6 / 8 * goodput }
