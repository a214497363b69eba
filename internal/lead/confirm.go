package lead

import (
	"braid/internal/order"
	"braid/internal/piece"
)

// A confirmation is one round of asking nodes to read their disks (rule 5).
type confirmation struct {
	round   int
	unseen  map[piece.Hash]bool
	waiting int // for so many nodes
}

func (l *Lead) startConfirming(a *attempt, ask *order.Confirm) {
	c := &confirmation{round: ask.Round, unseen: map[piece.Hash]bool{}}
	a.confirm = c
	byNode := map[*node][]Input{}
	for _, f := range ask.Files {
		if !c.unseen[f.Hash] {
			c.unseen[f.Hash] = true
			for _, n := range l.catalog.keepers(holdKey{a.owner, f.Hash}) {
				byNode[n] = append(byNode[n], Input{File: f})
			}
		}
	}
	for _, n := range l.nodes {
		inputs := byNode[n]
		if inputs == nil {
			continue
		}
		c.waiting++
		l.start(n, Task{Op: Confirm, Owner: a.owner, Inputs: inputs}, a, func(_ *run, o Outcome) {
			c.waiting--
			if o.Fault == None {
				for _, in := range inputs {
					delete(c.unseen, in.File.Hash)
				}
			}
			a.answer(c)
		})
	}
	a.answer(c)
}

// answer ends a confirmation as soon as its result is certain.
func (a *attempt) answer(c *confirmation) {
	if a.confirm == c && (len(c.unseen) == 0 || c.waiting == 0) {
		a.confirm = nil
		a.report.Confirmed = &order.Confirmed{Round: c.round, All: len(c.unseen) == 0}
	}
}
