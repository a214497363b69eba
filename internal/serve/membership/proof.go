package membership

// This file has files read back from the disks that stay, before a node or a site may go. A listing proves nothing: a copy
// on it may have rotted unseen, and a file whose last copy is on a node that is down is on no listing at all.
//
// Reading may take hours, and a request has seconds. So it goes on in the background, and each request takes up what has been
// found. A removal has everything read afresh, since its drain may have read it days ago.

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	claimsAtOnce = 16
	// proofWait is for how long a request waits for the reading.
	proofWait = 5 * time.Second
	// proofGoodFor is how long what has been read waits for the next question.
	proofGoodFor = 10 * time.Minute
	// A removal that was refused or broken off can be taken up again within a tenth of the time for which it has read.
	// So one failure does not cost hours, and what was read grows little older than it must.
	resumeShare = 10
	// removalGap is the longest time between two requests of one removal that waits.
	removalGap = 30 * time.Second
)

// A claim is that the files of one load or output can do without whatever is leaving.
type claim struct {
	// key changes with the files, or with where they should be.
	key string
	// of names the table or the job, for people.
	of string
	// check has the files read, and names the nodes or sites that read them.
	check func(context.Context) (readers []string, holds bool)
}

// Witnesses are the nodes or sites that stay. Each has a number that changes when it may have lost a file.
type witnesses map[string]uint64

// An outcome is that of one check.
type outcome struct {
	holds bool
	// readers are as they were before the check.
	readers witnesses
}

// A verdict is how some claims stand.
type verdict struct {
	// Failed has what each claim that does not hold is of.
	Failed []string
	// Unchecked counts those that are still to be checked.
	Unchecked int
	// Obstacles are those that the site's log has to a node's removal.
	Obstacles notes
}

// An inquiry is one request for a verdict.
type inquiry struct {
	Name Name
	// StatusChange is the Count of the drain. Nothing that was read for one counts for the next.
	StatusChange uint64
	Removal      bool
}

// A proof is what has been read for one name. Its zero value has nothing.
type proof struct {
	mu           sync.Mutex
	statusChange uint64
	outcomes     map[string]outcome
	// reading ends with the round of checks that is under way, if any.
	reading context.Context
	stop    context.CancelFunc
	// usedAt is the time of the last question or outcome.
	usedAt time.Time
	// The last removal began its reading at removalBegan, and a request before removalEnds is part of it.
	removalBegan, removalEnds time.Time
}

func (d *Manager) proofFor(name Name) *proof {
	p, _ := d.proofs.LoadOrStore(name, new(proof))
	return p.(*proof)
}

// judge has the claims checked that have not been found to hold, and waits a while for that.
func (p *proof) judge(ctx context.Context, q inquiry, staying witnesses, claims []claim) (v verdict) {
	select {
	case <-p.advance(ctx, q, staying, claims).Done():
	case <-time.After(proofWait):
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range claims {
		if found, checked := p.outcomes[c.key]; !checked || found.holds && !found.stands(staying) {
			v.Unchecked++
		} else if !found.holds {
			v.Failed = append(v.Failed, c.of)
		}
	}
	if q.Removal && (v.Unchecked == 0 || len(v.Failed) > 0) {
		p.removalEnds = p.resumableUntil()
	}
	return v
}

func (o outcome) stands(staying witnesses) bool {
	for name, then := range o.readers {
		if now, stays := staying[name]; !stays || now != then {
			return false
		}
	}
	return true
}

// advance begins a round of checks, unless one is under way. The context that it returns ends with the round.
func (p *proof) advance(ctx context.Context, q inquiry, staying witnesses, claims []claim) context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	busy := p.reading != nil && p.reading.Err() == nil
	afresh := q.Removal && !time.Now().Before(p.removalEnds)
	if afresh || p.outcomes == nil || p.statusChange != q.StatusChange || !busy && time.Since(p.usedAt) > proofGoodFor {
		if busy {
			p.stop()
		}
		busy, p.statusChange, p.outcomes = false, q.StatusChange, map[string]outcome{}
		p.removalBegan, p.removalEnds = time.Now(), time.Time{}
	}
	if p.usedAt = time.Now(); q.Removal {
		p.removalEnds = p.resumableUntil().Add(removalGap)
	}
	maps.DeleteFunc(p.outcomes, func(_ string, o outcome) bool { return o.holds && !o.stands(staying) })
	if !busy {
		var due []claim
		for _, c := range claims {
			if !p.outcomes[c.key].holds {
				due = append(due, c)
			}
		}
		p.reading, p.stop = context.WithCancel(context.WithoutCancel(ctx))
		go p.read(p.reading, p.stop, staying, due)
	}
	return p.reading
}

func (p *proof) resumableUntil() time.Time {
	return time.Now().Add(time.Since(p.removalBegan) / resumeShare)
}

func (p *proof) read(ctx context.Context, done func(), staying witnesses, claims []claim) {
	defer done()
	var checking errgroup.Group
	checking.SetLimit(claimsAtOnce)
	for _, c := range claims {
		if ctx.Err() != nil {
			break
		}
		checking.Go(func() error {
			readers, holds := c.check(ctx)
			found := outcome{holds, witnesses{}}
			for _, name := range readers {
				found.readers[name] = staying[name]
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			if ctx.Err() == nil { // or else the proof has been begun again
				p.outcomes[c.key], p.usedAt = found, time.Now()
			}
			return nil
		})
	}
	_ = checking.Wait() // none fails
}
