package sim

import "slices"

// A fault is struck by a call, and ended by calling its cure. One that could not
// strike has no cure. Either call must be followed by rewire.

func raise(count *int) (cure func()) {
	*count++
	return func() { *count-- }
}

func nothing() {}

func (n *node) kill() (cure func()) {
	n.killed++
	n.stop(n.chance(70))
	return func() {
		if n.killed--; n.killed == 0 {
			n.start()
		}
	}
}

func (n *node) pause() (cure func()) {
	n.paused++
	return func() {
		if n.paused--; n.paused == 0 && n.process != nil {
			n.process.wake()
		}
	}
}

// swapDisk gives the node another disk, and records which files the site has
// lost by it. It does nothing if that would lose a split, unless it may.
func (n *node) swapDisk(other disk, restart bool) (cure func()) {
	if n.deadForGood { // or else a rewind would give it copies that count, and that nobody can ever read
		other = disk{}
	}
	was := n.disk
	n.disk = other
	var lost []copyAt
	for _, file := range was.synced().sorted() {
		for _, h := range file.holds {
			if !file.corrupt && n.site.keepers(h.Owner, file.Hash) == 0 {
				lost = append(lost, copyAt{n.site.name, h.Owner, file.Hash})
			}
		}
	}
	if !n.reckless && slices.ContainsFunc(lost, func(c copyAt) bool { return c.owner == loads }) {
		n.disk = was
		return nil
	}
	for _, file := range was {
		for _, h := range file.holds {
			if !n.keeps(h.Owner, file.Hash) {
				n.destroyed[copyOn{n, h.Owner, file.Hash}] = n.now
			}
		}
	}
	for _, c := range lost {
		n.lost[c] = n.now
	}
	if restart {
		return n.kill()
	}
	return nothing
}

// restore restarts the node from another disk, with its notes.
func (n *node) restore(files disk, notes notebook) (cure func()) {
	if cure = n.swapDisk(files, true); cure != nil {
		n.notebook = notes
	}
	return cure
}

func (n *node) wipe() (cure func()) { return n.restore(disk{}, newNotebook()) }

// corrupt spoils some files. The scrub finds those that nobody reads.
func (n *node) corrupt() (cure func()) {
	spoiled, percent := disk{}, pick(n.rng, []int{20, 100})
	for _, file := range n.disk.sorted() {
		spoiled[file.Hash] = &stored{file.File, file.holds, file.corrupt || n.chance(percent)}
	}
	return n.swapDisk(spoiled, false)
}
