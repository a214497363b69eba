package attach

// A store may refuse one node, as for a wrong clock or a stale key, and a share may be missing on one. Any node can make a listing,
// since the ledger's write decides. So a lead that cannot see the location asks others.

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"

	"braid/internal/base/piece"
)

// mostDeputies is few, so that a job soon hears that a store is down for all. It then asks again, and others are drawn.
const mostDeputies = 2

// An unseen is a failure to look at a location, which may be this node's alone.
type unseen struct{ error }

func (u unseen) Unwrap() error { return u.error }

// listAnywhere gives the answer of the first node that can see the location, or else this node's.
func (d *desk) listAnywhere(q Question, known *memory, tell func(string)) Answer {
	answer, err := d.list(d.ctx, q, known, tell)
	if err == nil {
		return answer
	} else if q.Ahead { // the next job's listing will say what is wrong
		return Answer{Why: errLeftToJobs.Error()}
	}
	answer = d.failure(q, err)
	if answer.Unseen = errors.As(err, new(unseen)) && !isRefusal(err); !answer.Unseen || q.Deputed {
		return answer
	}
	others := slices.DeleteFunc(d.Mesh.Live(), func(n piece.Node) bool { return n == d.Mesh.Self() })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, node := range others[:min(len(others), mostDeputies)] {
		if theirs, failed := d.askDeputy(d.ctx, node, q, tell); failed == nil && !theirs.Unseen {
			slog.Warn("this node cannot list an attached table, so another has taken over", "table", q.Table, "node", node, "err", err)
			return *theirs
		}
	}
	// A job would wait, but whoever attaches has most likely given a wrong name.
	answer.Refused = q.New != nil
	return answer
}

func (d *desk) askDeputy(ctx context.Context, node piece.Node, q Question, tell func(string)) (*Answer, error) {
	for q.Deputed, q.Ticket = true, 0; ; {
		asking, cancel := context.WithTimeout(ctx, askLimit)
		answer, err := call[Question, Answer](asking, d.Mesh, node, listMethod, q)
		if cancel(); err != nil || answer.Ticket == 0 {
			return answer, err
		}
		q.Ticket = answer.Ticket
		tell(answer.Why)
	}
}
