package core

// This file gives the time that jobs go by: for now() in SQL, for deadlines, and for which partitions are due.
// It is the machine's, unless most other clocks say that the machine's is wrong.

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// ClockTolerance is the difference at which two clocks disagree. It outlasts the delay of an answer on a busy link.
	ClockTolerance = 30 * time.Second
	// A clock that was found to be right is trusted for long, since a step of it shows against the monotonic clock.
	rightFor, doubtedFor = 10 * time.Minute, 5 * time.Second
)

// A ClockComparison says how far the machine's clock is behind others.
type ClockComparison struct {
	// Agreed says that most clocks agree. They are then ahead by Behind, and otherwise that is how far the latest one is ahead.
	Agreed bool
	// Sure says that those are the clocks of most sites, and not just most of those that answered.
	Sure bool
	// OneSite says that the cluster had no other. Its word is then that of most sites only until another joins.
	OneSite bool
	Behind  time.Duration
}

// A clusterClock is shared by all of a node's handles.
type clusterClock struct {
	Read func(context.Context) (ClockComparison, error)
	last atomic.Pointer[timedComparison]
	// asked is the last reading, whether or not it changed last.
	asked atomic.Pointer[timedComparison]
}

type timedComparison struct {
	ClockComparison
	at time.Time
	// sites is how many the cluster had. The clocks are read again once others have joined.
	sites int
}

// behind allows for steps of the machine's clock since the reading, by comparing its two clocks.
func (r *timedComparison) behind(now time.Time) time.Duration {
	if r == nil {
		return 0
	}
	stepped := now.Round(0).Sub(r.at.Round(0)) - now.Sub(r.at)
	if behind := r.Behind - stepped; behind.Abs() > ClockTolerance {
		return behind
	}
	return 0
}

// CompareClockBy says how other clocks are read. It must be called before the handle is used for jobs.
func (l *Ledger) CompareClockBy(read func(context.Context) (ClockComparison, error)) {
	l.ClusterClock.Read = read
}

// CheckClock brings Now and Latest up to date. It seldom has to ask another node.
func (l *Ledger) CheckClock(ctx context.Context) error {
	p := l.ClusterClock
	last, asked := p.last.Load(), p.asked.Load()
	switch {
	case p.Read == nil:
		return nil
	case l.IsSureOfTime() && last.sites >= l.Sites() && last.behind(time.Now()) == 0 && time.Since(last.at) < rightFor:
		return nil
	case asked != nil && asked.sites >= l.Sites() && time.Since(asked.at) < doubtedFor:
		return nil
	}
	sites := l.Sites()
	found, err := p.Read(ctx)
	if err != nil {
		return err
	}
	reading := &timedComparison{found, time.Now(), sites}
	// What most sites have once said still holds, since it is carried on by the monotonic clock.
	if found.Sure || !l.IsSureOfTime() {
		p.last.Store(reading)
	}
	p.asked.Store(reading)
	return nil
}

// Now is the time that most clocks agree on, or else the machine's.
func (l *Ledger) Now() time.Time {
	now, last := time.Now(), l.ClusterClock.last.Load()
	if last == nil || !last.Agreed {
		return now.UTC()
	}
	return now.Add(last.behind(now)).UTC()
}

// IsSureOfTime reports whether Now rests on the word of most sites.
func (l *Ledger) IsSureOfTime() bool {
	last := l.ClusterClock.last.Load()
	return last != nil && last.Sure && !(last.OneSite && l.Sites() > 1)
}

// Latest is Now, unless clocks disagree and none has most on its side. Then it is the latest of them, by which a job waits for the most.
func (l *Ledger) Latest() time.Time {
	now, last := time.Now(), l.ClusterClock.last.Load()
	if last == nil || last.Agreed {
		return l.Now()
	}
	return now.Add(max(0, last.behind(now))).UTC()
}
