package replica

import (
	"fmt"
	"slices"
	"time"
)

// This file deletes surplus copies, as are left when a node returns after its files were copied.
//
// That is an exception to rule 6, since the file's owner lives. The danger is that two leads,
// of which one is stale or cut off, each see four copies and each delete another, and so on until
// none is left. A lead's list proves nothing either: a copy on it may be corrupt, or on a disk that
// has been swapped. So a copy goes only in a round of three steps:
//
//  1. The lead names the survivors, as many as the file should have copies, and the other holders
//     as victims. It notes each victim's session: its present connection to this lead.
//  2. Every survivor reads the file from its disk, checks its hash, syncs it, and says so.
//  3. Only then is each victim told to delete its copy, under the session that was noted. A node
//     refuses that in any other session.
//
// The session is the fence. A node has one session at a time, and has ended all tasks of one before it
// begins the next. A restart, with whatever disk, is a new session. So from step 1 until a victim deletes,
// it has listened to this lead alone. And a lead has one round at a time for a file: the next begins only
// when every victim has answered, or has lost its session. A round that is given up before step 3 deletes nothing.
//
// Why no file falls below its copies: of all rounds that ever delete a copy of it, by any lead, take the
// one whose step 1 is the last, in real time. Each of its survivors had the file at its step 2. Could an
// earlier round delete that copy afterwards? It would have noted the survivor's session before this
// round began, and that session would have lasted past step 2. So it is the very session in which the
// survivor confirmed, and both rounds are one lead's; but that lead would not have begun this round yet.
// There is no later round, and this one does not name its own survivors. So deletion takes none of their
// copies. The argument uses no clock and no ledger, and holds however long any node or lead is paused.

// stuckAfter is how long the backlog may stand still before its surplus is taken to stay. It is the time
// in which a task on a file of a gigabyte becomes overdue, and a little more.
const stuckAfter = 10 * time.Minute

// MayHaveSurplus reports whether such copies are being deleted, or a node has come whose files have not all been counted.
// Jobs wait for that space, and so must not count on copies whose deletion keeps failing.
func (m *Manager) MayHaveSurplus() bool {
	return m.backlog.surplus && m.now < m.backlog.movedAt+stuckAfter || len(m.nodes) > 1 && slices.ContainsFunc(m.nodes, func(n *node) bool { return n.walk > m.audit.ended })
}

// trim begins a round, if the survivors are free to read the file.
func (m *Manager) trim(f *file, isFree func(*node) bool) bool {
	survivors, victims := m.survivors(f)
	if len(survivors) != f.copies || f.copies < 1 || len(victims) == 0 {
		panic(fmt.Sprintf("file %v of %s should have %d copies, and would keep %d and lose %d", f.hash, f.owner, f.copies, len(survivors), len(victims)))
	}
	if f.trimming {
		panic(fmt.Sprintf("two rounds at once for file %v of %s", f.hash, f.owner))
	}
	if slices.ContainsFunc(survivors, func(n *node) bool { return !isFree(n) }) || slices.ContainsFunc(f.holders, func(n *node) bool { return n.overdue > 0 }) {
		return false
	}
	f.trimming = true
	vacate, ended := m.occupy(f, survivors...), func(ok bool) {
		f.trimming = false
		m.tried(f, Trim, ok)
	}
	m.startOnAll(survivors, Confirm, f, func(confirmed bool) {
		vacate()
		// The argument does not need the survivors to be well still, but the file does.
		lostOne := staying(survivors) < f.copies || slices.ContainsFunc(survivors, func(n *node) bool { return !slices.Contains(f.holders, n) })
		if !confirmed || lostOne || slices.ContainsFunc(victims, func(n *node) bool { return n.gone }) {
			ended(false)
			return
		}
		f.doomed = slices.Clone(victims)
		m.startOnAll(victims, Trim, f, ended)
	})
	return true
}

// lasting lists the holders that have not been told to delete their copy.
func (f *file) lasting() []*node {
	if len(f.doomed) == 0 {
		return f.holders
	}
	return slices.DeleteFunc(slices.Clone(f.holders), func(n *node) bool { return slices.Contains(f.doomed, n) })
}

// startOnAll calls ended when the task has ended on all of the nodes, and says whether it succeeded on all.
func (m *Manager) startOnAll(nodes []*node, op Op, f *file, ended func(ok bool)) {
	running, allOK := len(nodes), true
	for _, n := range nodes {
		m.start(n, f, Task{Op: op, Session: n.session}, func(ok bool) {
			f.doomed = slices.DeleteFunc(f.doomed, func(victim *node) bool { return victim == n })
			if running, allOK = running-1, allOK && ok; running == 0 {
				ended(allOK)
			}
		})
	}
}
