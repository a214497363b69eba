package outbox

// This file puts a site's loaders in order, which the ledger cannot do while the site is cut off.
//
// A success makes good the failures whose search for files ended before its own began. Loaders ask a node for both times, and
// repeat them in every request, so it does not matter when a request is read. The nodes' clocks may differ or be set back, so this
// is a Lamport clock: a few nodes remember the latest time that was given, and the next one is later still.

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/pki"
)

const (
	clockMethod, timeMethod = "outbox.Clock", "outbox.Time"
	// mostTimekeepers is how many of a site's nodes remember the time. Most of them must answer, so a paused one delays nothing.
	mostTimekeepers = 5
	// clockPatience is short, since each load waits for four rounds.
	clockPatience = time.Second
	// downPatience is for a majority that needs a node which went down. That may be back already, and then it answers at once.
	downPatience = 100 * time.Millisecond
	// farthestAhead is more than two clocks may differ by. A time beyond it is forgotten, or it would never be caught up with.
	farthestAhead = 48 * time.Hour
)

// A clock is one node's memory of the latest time that its site has given.
type clock struct {
	path string

	mu     sync.Mutex
	latest time.Time
	// fastest is the time that was furthest ahead of this node's monotonic clock, which read fastestAt then.
	fastest, fastestAt time.Time

	saving sync.Mutex
	saved  time.Time
}

func openClock(path string) *clock {
	c := &clock{path: path, fastestAt: time.Now()}
	if text, err := os.ReadFile(path); err == nil && c.saved.UnmarshalText(text) == nil {
		c.latest, c.fastest = c.saved, c.saved.Add(ageOf(path))
	}
	return c
}

// ageOf says how long ago a file was written, or too long if the machine's clock has been set back since.
func ageOf(path string) time.Duration {
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) >= 0 {
		return time.Since(info.ModTime())
	}
	return farthestAhead
}

// bound is no less than any time that the node has lately noted, plus what has passed since. So a time that is
// less than a minute before the bound was given within the last minute, even if its clock was ahead and has been corrected.
func (c *clock) bound() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if passed := now.Sub(c.fastestAt); passed < farthestAhead {
		return laterOf(now.UTC(), c.fastest.Add(passed))
	}
	return now.UTC()
}

func laterOf(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// TimeAt gives the latest bound of a site's nodes, from after the call began.
func TimeAt(ctx context.Context, m *mesh.Mesh, site piece.Site) (time.Time, error) {
	return askSite[time.Time](ctx, m, site, timeMethod)
}

// note remembers a time, and gives the latest that it knows.
func (c *clock) note(at time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at.After(c.latest) || time.Until(c.latest) > farthestAhead {
		c.latest = at
	}
	if passed := time.Since(c.fastestAt); passed >= farthestAhead || at.After(c.fastest.Add(passed)) {
		c.fastest, c.fastestAt = at, time.Now()
	}
	return c.latest
}

// answer has a time on disk before it returns. The zero time only asks.
func (c *clock) answer(at *time.Time) (*time.Time, error) {
	latest := c.note(*at)
	if at.IsZero() {
		return &latest, nil
	}
	c.saving.Lock()
	defer c.saving.Unlock()
	if latest = c.note(*at); latest.Equal(c.saved) { // one write serves all who waited for the last
		return &latest, nil
	}
	err := pki.WriteSecret(c.path, latest.AppendFormat(nil, time.RFC3339Nano))
	if err == nil {
		c.saved = latest
	}
	return &latest, err
}

// Now gives the time by this node's clock or, if the site has already given a later one, a moment after that.
func (o *Outbox) Now(ctx context.Context) time.Time {
	latest := o.exchangeTime(ctx, time.Time{})
	now := laterOf(time.Now().UTC(), latest.Add(time.Nanosecond))
	o.exchangeTime(ctx, now)
	return now
}

// timekeepers includes nodes that have only just seemed to be away. A node that has just started has yet to hear
// from any other, and a large site must not choose other nodes, which know no time, whenever one restarts.
func (o *Outbox) timekeepers() (nodes []piece.Node) {
	away := o.mesh.Away()
	for _, member := range o.mesh.Roster() {
		if member.Node == o.mesh.Self() || away[member.Node] < restartWithin {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return nodes[:min(len(nodes), mostTimekeepers)]
}

// exchangeTime tells the timekeepers a time, and gives the latest that they know. It does without those that are slow, since a load must begin anyway.
func (o *Outbox) exchangeTime(ctx context.Context, at time.Time) time.Time {
	nodes := o.timekeepers()
	answers := make(chan *time.Time, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callLimit)
			defer cancel()
			theirs, err := mesh.Call[time.Time, time.Time](ctx, o.mesh, node, clockMethod, &at)
			if err != nil {
				slog.Debug("a node did not take the loaders' time", "node", node, "err", err)
				theirs = nil
			}
			answers <- theirs
		}()
	}
	briefly, cancel := context.WithTimeout(ctx, clockPatience)
	defer cancel()
	o.clock.note(at)
	up, soon := len(slices.DeleteFunc(slices.Clone(nodes), o.mesh.WentDown)), time.After(downPatience)
	for left, answered, needed := len(nodes), 0, len(nodes)/2+1; left > 0 && answered < needed; {
		select {
		case theirs := <-answers:
			if left--; theirs != nil {
				o.clock.note(*theirs)
				answered++
			}
		case <-soon:
			needed = min(needed, up)
		case <-briefly.Done():
			left = 0
		}
	}
	return o.clock.note(at)
}
