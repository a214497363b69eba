package mesh

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"braid/internal/base/piece"
)

const (
	whoMethod = "mesh.Who"
	// askLimit is the least that a node of the same site gets to say who leads.
	askLimit = 500 * time.Millisecond
	halfLife = 3 * time.Second
)

// An asker keeps a starved site from making itself worse. If every question
// that timed out were dropped and asked again, handshakes would take all the
// time that there is. So one question at a time goes to each node and runs to
// its end, and slow answers lengthen the wait for later ones.
type asker struct {
	calls singleflight.Group

	mu      sync.Mutex
	slowest time.Duration
	at      time.Time // when that answer came
}

// recent fades the slowest answer, which may have come from a node waking up.
func (a *asker) recent() time.Duration { return a.slowest >> (time.Since(a.at) / halfLife) }

func (a *asker) patience() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(max(askLimit, 2*a.recent()), dialLimit/2)
}

func (a *asker) answered(after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if after > a.recent() {
		a.slowest, a.at = after, time.Now()
	}
}

// ask returns the zero claim if the node does not answer in time.
func (m *Mesh) ask(ctx context.Context, node piece.Node) claim {
	call := m.asker.calls.DoChan(string(node), func() (any, error) {
		ctx, cancel := context.WithTimeout(m.ctx, dialLimit)
		defer cancel()
		began := time.Now()
		answer, err := Call[claim, claim](ctx, m, node, whoMethod, new(m.claim()))
		if err != nil || answer.From != node {
			m.noteRefusal(node, err)
			return claim{}, nil
		}
		m.asker.answered(time.Since(began))
		return *answer, nil
	})
	select {
	case result := <-call:
		return result.Val.(claim)
	case <-time.After(m.asker.patience()):
	case <-ctx.Done():
	}
	return claim{}
}

// answerWho also gives way if the asker is a stronger lead.
func (m *Mesh) answerWho(ctx context.Context, asker *claim) (*claim, error) {
	if asker.From != Caller(ctx) || asker.From.Site() != m.Self().Site() {
		return nil, fmt.Errorf("%s is not of this site", Caller(ctx))
	}
	own := m.claim()
	if r := m.currentLeadership(); r != nil && asker.leads() && asker.beats(own) {
		m.view.meet(asker.Lead)
		r.end()
		return &claim{From: m.Self(), Lead: asker.Lead, Term: asker.Term}, nil
	}
	return &own, nil
}
