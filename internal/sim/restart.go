package sim

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// This file is what a node's disk has of its running jobs after a kill or a power cut. It stands for site/restart.go and store/notes.go.

// restartedFor is package site's.
const restartedFor = time.Minute

// A notebook is the labels and memos on a disk.
type notebook struct {
	labels labels
	saved  map[piece.Owner]lead.SavedMemo
}

func newNotebook() notebook { return notebook{labels{}, map[piece.Owner]lead.SavedMemo{}} }

func (b notebook) clone() notebook {
	clone := notebook{labels{}, maps.Clone(b.saved)}
	for _, p := range b.labels.inOrder() {
		clone.labels.add(p, b.labels[p.Label.Attempt][p.File.Hash].since)
	}
	return clone
}

func (b notebook) memos() (memos []lead.SavedMemo) {
	for _, owner := range slices.Sorted(maps.Keys(b.saved)) {
		memos = append(memos, b.saved[owner])
	}
	return memos
}

// cutPower loses or tears some of what was never synced. Files, labels and memos fare independently, since
// a disk may write them in any order. It has its own dice, so that it changes no other draw of a seed.
func (n *node) cutPower() {
	percent := pick(n.tears, []int{0, 10, 50, 100})
	hit := func() bool { return n.tears.IntN(100) < percent }
	for _, file := range n.disk.sorted() {
		switch {
		case slices.ContainsFunc(file.holds, func(h lead.Hold) bool { return h.Durable }), !hit():
		case n.tears.IntN(2) == 0:
			delete(n.disk, file.Hash)
		default:
			file.corrupt = true
			n.reach("a power cut tore a file")
		}
	}
	for _, p := range n.labels.inOrder() {
		if hit() {
			delete(n.labels[p.Label.Attempt], p.File.Hash)
		}
	}
	for _, m := range n.memos() {
		if hit() {
			delete(n.saved, m.Attempt)
		}
	}
}

// foundLabels are those that a node is about to announce after a restart.
type foundLabels []lead.Product

// recoverWork leaves the disk with the scratch that has a label, and with the labels that the node announces.
func (p *process) recoverWork() {
	if p.forgetful {
		p.notebook = newNotebook()
	}
	for _, file := range p.disk.sorted() {
		file.holds = slices.DeleteFunc(slices.Clone(file.holds), func(h lead.Hold) bool { return !h.Durable && p.labels[h.Owner][file.Hash] == nil })
		if len(file.holds) == 0 {
			delete(p.disk, file.Hash)
		}
	}
	found := lead.Found(p.labels.inOrder(), func(owner piece.Owner, file piece.File) bool {
		_, held := p.disk.hold(owner, file.Hash)
		return held
	})
	p.labels = labels{}
	if len(found) == 0 {
		return
	}
	p.witness.overhear(foundLabels(found))
	p.reach("a restarted node found its work")
	p.restartedUntil = p.now + restartedFor
	for _, product := range found {
		p.labels.add(product, p.now)
	}
}
