package lead

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is a site's part in rule 5: it says that it has a job's output only from its disks.
//
// The catalog is not enough. It is what nodes last said, and a disk may have failed since, or this lead may
// be a stale one that hears few of the nodes. So the catalog only says whom to ask. A file is seen when a node
// that holds it synced for this attempt has found it on its disk, in this round, and the answer is yes
// only when every file has been. A node that is lost or slow can thus make the answer no, but never yes.
// An answer bears its round's number, and a new round or a new driver drops the old one unanswered, so
// what was seen for one question never answers another. From then on rule 6 keeps the files: the attempt is
// alive until the write that publishes, and after it the manifest names them.
// A small output is also read back without a question (short.go). That answer names its file, and the driver bounds its age.
// The answer names the nodes that it rests on, so that this write cannot cross the removal of one (ledger/leave.go).

// A confirmation is one round of asking nodes to read their disks.
type confirmation struct {
	round   int
	unasked []piece.File // the files, if the driver has not named them
	unseen  map[piece.Hash]bool
	waiting int // for so many nodes
	// witness has a node that has seen each file, and doubtful those files that only draining nodes have.
	witness  map[piece.Hash]piece.Node
	doubtful map[piece.Hash]bool
}

func (l *Lead) startConfirming(a *Job, ask *order.Confirm) {
	c := &confirmation{round: ask.Round, unseen: map[piece.Hash]bool{}, witness: map[piece.Hash]piece.Node{}, doubtful: map[piece.Hash]bool{}}
	if a.confirm = c; ask.Round == order.Unasked {
		c.unasked = ask.Files
	}
	byNode := map[*Node][]Input{}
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
		l.start(n, Task{Op: Confirm, Owner: a.owner, Inputs: inputs}, a, func(_ *TaskRun, o Outcome) {
			c.waiting--
			if o.Fault == None {
				for _, in := range inputs {
					c.see(in.File.Hash, n)
				}
			}
			a.answer(c)
		})
	}
	a.answer(c)
}

// see prefers a witness that stays, since to rest on one that is draining makes its removal begin again.
func (c *confirmation) see(file piece.Hash, n *Node) {
	if !c.unseen[file] && !c.doubtful[file] {
		return
	}
	delete(c.unseen, file)
	delete(c.doubtful, file)
	if c.witness[file] = n.Name(); n.draining {
		c.doubtful[file] = true
	}
}

// answer ends a confirmation as soon as no node can better its result.
func (a *Job) answer(c *confirmation) {
	if a.confirm == c && (len(c.unseen)+len(c.doubtful) == 0 || c.waiting == 0) {
		a.confirm = nil
		a.report.Confirmed = &order.Confirmed{Round: c.round, All: len(c.unseen) == 0, Witnesses: slices.Compact(slices.Sorted(maps.Values(c.witness)))}
		a.report.Confirmed.Files = c.unasked
	}
}
