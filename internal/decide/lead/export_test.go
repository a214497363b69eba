package lead

import "braid/internal/base/piece"

// SpoilPlan makes the next planning of a job panic.
func (l *Lead) SpoilPlan(attempt piece.Owner) {
	a := l.byOwner[attempt]
	a.dirty, a.standsUntil, a.stages[0].feed = true, 0, nil
}
