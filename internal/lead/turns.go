package lead

import "slices"

// smallWork is the rank of a job whose exchange is over in a moment.
const smallWork = 24

// A turn is one attempt's chance at the free slots.
type turn struct {
	*attempt
	stepsOnly bool
}

// turns says who is offered slots, in order. It goes by rank, but for this: among
// jobs of one priority and deadline, least work first would map the largest job
// last, and leave the links idle until then and the processors idle after. So
// when the small jobs have had their turn, slots go to what keeps the links full:
// the groups under way, and then the job with the most to exchange.
func (l *Lead) turns() (turns []turn) {
	rest := slices.DeleteFunc(slices.Clone(l.attempts), func(a *attempt) bool { return len(a.wanted) == 0 && a.rank.Work <= smallWork })
	for len(rest) > 0 {
		if rest[0].rank.Work <= smallWork {
			turns, rest = append(turns, turn{attempt: rest[0]}), rest[1:]
			continue
		}
		n := 1
		for n < len(rest) && rest[n].rank.Priority == rest[0].rank.Priority && rest[n].rank.Deadline == rest[0].rank.Deadline {
			n++
		}
		peers := rest[:n]
		for _, a := range peers {
			turns = append(turns, turn{a, true})
		}
		largest := slices.MaxFunc(peers, func(a, b *attempt) int { return a.rank.Work - b.rank.Work })
		turns = append(turns, turn{attempt: largest})
		for _, a := range peers {
			turns = append(turns, turn{attempt: a})
		}
		rest = rest[n:]
	}
	return turns
}
