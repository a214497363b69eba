package replica

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// This file works off the backlog: the files that are on too few nodes, or too many.
//
// A file that is down to its last copy is urgent, and is copied at once. So is one that lacks a
// copy which no absent node can have, though that is throttled while jobs run. Any other waits
// until its absent node has come back without it, has been drained or removed, or has been
// away for longer than the grace period.
//
// The backlog's holders are kept exact. Nodes tell of every change, and one that joins is asked
// which of these files it has. Each file is judged again at the moment when its turn comes.
//
// A node whose disk hangs stays connected, and can neither end a task nor cancel it. So no copy waits
// for a trim, and nothing waits for a task that is overdue. Only the next trim of a file waits for
// its deletions however long they take, since trim.go's argument needs that.

const (
	// mostBacklog bounds the files in the backlog, which take about 250 bytes each. That is a dozen nodes' worth
	// after ninety nights. Urgent files have as much room again. The rest are found by a later walk.
	mostBacklog = 1 << 18
	// tasksAtOnce is how many copies a node gives or takes at once.
	tasksAtOnce = 4
	// throttledRate is the bytes a second that each node gives or takes while jobs run: a fifth of a
	// gigabit port. All nodes share a repair, so at a site of 400 a lost 4 TB takes a quarter of an hour.
	throttledRate = 25 << 20
	// A throttled node may have this many bytes under way, or be as far ahead of its rate, and still begin
	// a task. A small file's copy is all latency, and one at a time they would use a hundredth of the rate.
	throttledBurst = 256 << 10
	burstLasts     = time.Second * throttledBurst / throttledRate
	// A task that takes longer than this, and its file at this many bytes a second, is on a sick node.
	overdueAfter, overdueRate = 10 * time.Second, 2 << 20
	// retryAfter follows a task that failed, and sortEvery spaces out passes over the whole backlog.
	retryAfter, sortEvery = time.Second, 500 * time.Millisecond
	// mostBlocked is how many files one decision may pass over, because their nodes are busy. If it
	// begins none, the next looks only after blockedFor, or when a task has ended.
	mostBlocked, blockedFor = 64, 100 * time.Millisecond
)

type key struct {
	owner piece.Owner
	hash  piece.Hash
}

type file struct {
	key
	size    int64
	copies  int // that it should have
	holders []*node
	// suspects are the absent nodes that may have the copies which it lacks. The slice is shared.
	suspects []*node
	// doomed are the holders that have been told to delete their copy, and have not answered.
	doomed    []*node
	notBefore time.Duration
	failures  uint8 // changes the lots, so that the next try is likely to be on another node
	// While a copy or a trim is under way the file stays in the backlog, so that no second of its kind can begin.
	copying, trimming bool
	// unneeded says that the ledger has given it up.
	unneeded bool
}

// A need is what should be done with a file now. The most pressing comes first.
type need uint8

const (
	lastCopy need = iota
	lostCopy
	surplusCopy
	waiting
	nothing
)

type backlog struct {
	room  int // mostBacklog, but in tests
	files map[key]*file
	order []*file // the same, oldest first
	// due has the files that were found to have each need, in the last pass.
	due       [waiting][]*file
	surplus   bool          // some file had too many copies in that pass, though it may not be due
	untried   bool          // and no task on that file has failed
	movedAt   time.Duration // when surplus first appeared, or last came nearer to being deleted
	unsorted  bool
	sortedAt  time.Duration
	idleUntil time.Duration // all that is due was blocked, and no task has ended since
	wake      time.Duration // when a file's need will change by itself, or 0
}

type change struct {
	node *node
	key
	held bool
}

// apply reports whether the backlog takes care of the change, so that its owner need not be listed again. It
// does not if the site has lost the file or got it back: only a listing tells the caller of the new count.
func (b *backlog) apply(c change) bool {
	f := b.files[c.key]
	if f == nil {
		return false
	}
	wasHere := slices.ContainsFunc(f.holders, isHere)
	f.holders, b.unsorted = slices.DeleteFunc(f.holders, func(n *node) bool { return n == c.node }), true
	if c.held {
		f.holders = append(f.holders, c.node)
	}
	return !f.unneeded && wasHere && slices.ContainsFunc(f.holders, isHere)
}

func (b *backlog) abandon(k key) {
	if f := b.files[k]; f != nil {
		f.unneeded, b.unsorted = true, true
	}
}

// enlist adds a file to the backlog, if it is not there and there is room.
func (m *Manager) enlist(k key, size int64, holders, suspects []*node) {
	b := &m.backlog
	if known := b.files[k]; known != nil {
		known.size = size
		return
	}
	f := file{key: k, size: size, copies: m.site.Copies(k.owner), holders: holders, suspects: suspects, notBefore: m.now + settle}
	switch need := m.needOf(&f, staying(m.nodes)); {
	case need == nothing:
	case len(b.files) < b.room || need == lastCopy && len(b.files) < 2*b.room:
		kept := f
		kept.holders = slices.Clone(holders)
		b.files[k], b.order, b.unsorted = &kept, append(b.order, &kept), true
	default:
		m.audit.left++
		m.audit.surveyed = min(m.audit.surveyed, m.audit.ended-1) // a look has no later page to end with
	}
}

// probe asks a newcomer which of the backlog's files it has.
func (m *Manager) probe(n *node) {
	if n.unprobed = len(m.backlog.order) > 0; !n.unprobed {
		m.endAbsence(n.name)
		return
	}
	q := Question{Purpose: Probe, Files: make([]piece.Hash, len(m.backlog.order))}
	for i, f := range m.backlog.order {
		q.Files[i] = f.hash
	}
	m.site.Ask(n.name, q)
}

func (m *Manager) probed(n *node, a Answer) {
	for _, stock := range a.Stocks {
		for f := range stock.Files() {
			m.backlog.apply(change{n, key{stock.Owner, f.Hash}, true})
		}
	}
	n.unprobed = false
	m.endAbsence(n.name)
}

// needOf judges a file, given how many nodes could keep a copy. Holders that have left become suspects.
func (m *Manager) needOf(f *file, most int) need {
	for _, n := range f.holders {
		if n.gone {
			f.suspects = append(slices.Clip(f.suspects), n)
		}
	}
	f.holders = slices.DeleteFunc(f.holders, func(n *node) bool { return n.gone })
	lasting := f.lasting()
	have, expected := staying(lasting), 0
	for _, n := range f.suspects {
		if expected < f.copies-len(lasting) && m.isExpected(n) {
			expected++
			m.backlog.wakeBy(n.since + m.grace)
		}
	}
	switch {
	case f.unneeded, len(f.holders) == 0, have == f.copies, m.site.Running(f.owner):
		return nothing
	case have > f.copies:
		return surplusCopy
	case have < most && len(lasting) <= 1:
		return lastCopy
	case have < most && have+expected < f.copies:
		return lostCopy
	case expected > 0:
		return waiting
	}
	return nothing // every node has it
}

func (b *backlog) wakeBy(at time.Duration) { b.wake = min(cmp.Or(b.wake, at), at) }

// sortBacklog finds what is due, and forgets the files that need nothing.
func (m *Manager) sortBacklog() {
	b, most := &m.backlog, staying(m.nodes)
	b.due, b.unsorted, b.sortedAt, b.wake, b.idleUntil = [waiting][]*file{}, false, m.now, 0, 0
	if !b.surplus {
		b.movedAt = m.now
	}
	b.surplus, b.untried = false, false
	b.order = slices.DeleteFunc(b.order, func(f *file) bool {
		need := m.needOf(f, most)
		if need == surplusCopy {
			b.surplus, b.untried = true, b.untried || f.failures == 0
		}
		switch {
		case f.copying, f.trimming && need >= surplusCopy, need == waiting:
		case need == nothing:
			delete(b.files, f.key)
			return true
		case m.now < f.notBefore:
			b.wakeBy(f.notBefore)
		default:
			b.due[need] = append(b.due[need], f)
		}
		return false
	})
	if len(b.order) == 0 {
		b.files, b.order = map[key]*file{}, nil // a map never shrinks
	}
}

func (m *Manager) workOffBacklog() {
	b := &m.backlog
	if (b.unsorted || b.wake > 0 && m.now >= b.wake) && m.now >= b.sortedAt+sortEvery {
		m.sortBacklog()
	}
	// A newcomer may have the very copies that are about to be made. It does not take long to say.
	if len(b.files) == 0 || m.now < b.idleUntil || slices.ContainsFunc(m.nodes, func(n *node) bool { return n.unprobed && m.now < n.since+settle }) {
		return
	}
	most := staying(m.nodes)
	b.idleUntil = m.now + blockedFor
	for due := range waiting {
		var blocked []*file
		for len(b.due[due]) > 0 && len(blocked) < mostBlocked {
			f := b.due[due][0]
			if b.due[due] = b.due[due][1:]; m.needOf(f, most) != due {
				b.unsorted = true
			} else if !m.begin(f, due) {
				blocked = append(blocked, f)
			} else {
				b.idleUntil = 0
			}
		}
		b.due[due] = append(b.due[due], blocked...)
	}
}

// begin reports whether the nodes that the file needs were free.
func (m *Manager) begin(f *file, need need) bool {
	throttled := need != lastCopy && m.site.Busy()
	isFree := func(n *node) bool {
		return n.tasks < tasksAtOnce && (!throttled || n.bytes <= throttledBurst && n.restUntil <= m.now+burstLasts)
	}
	if need == surplusCopy {
		return m.trim(f, isFree)
	}
	sources := slices.Clone(f.holders)
	slices.SortStableFunc(sources, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.overdue, b.overdue), cmp.Compare(a.tasks, b.tasks), cmp.Compare(a.restUntil, b.restUntil))
	})
	if !isFree(sources[0]) {
		return false
	}
	to := m.receiver(f, isFree)
	if to == nil {
		return false
	}
	task := Task{Op: Copy}
	for _, n := range sources {
		task.From = append(task.From, n.name)
	}
	if f.copying {
		panic("two copies at once of file " + f.hash.String() + " of " + string(f.owner))
	}
	f.copying = true
	vacate := m.occupy(f, sources[0], to)
	m.start(to, f, task, func(ok bool) {
		vacate()
		f.copying = false
		m.tried(f, Copy, ok)
	})
	return true
}

// occupy makes some nodes busy with a file, until the function that it returns is called.
func (m *Manager) occupy(f *file, nodes ...*node) (vacate func()) {
	size := f.size // which a listing may correct meanwhile
	for _, n := range nodes {
		n.tasks, n.bytes = n.tasks+1, n.bytes+size
		// Urgent copies ignore the rate, and must not run up a debt that the others would wait out.
		n.restUntil = min(max(n.restUntil, m.now), m.now+burstLasts) + f.takes(throttledRate)
	}
	return func() {
		for _, n := range nodes {
			n.tasks, n.bytes = n.tasks-1, n.bytes-size
		}
		m.backlog.idleUntil = 0
	}
}

// tried has a file judged again after a copy or a trim.
func (m *Manager) tried(f *file, op Op, ok bool) {
	if m.backlog.unsorted = true; !ok {
		f.notBefore, f.failures = m.now+retryAfter, f.failures+1
		// Its size may have come from a bad copy, which the try has found out.
		m.doubt(f.owner)
	} else if op == Trim || m.backlog.untried { // trims wait behind copies, but those do nothing for one that has failed
		m.backlog.movedAt = m.now
	}
}

// A task is one that a node has been given.
type task struct {
	overdue time.Duration
	giveUp  func() // nil once it has ended
}

// start calls ended once. A task that is overdue counts as failed at once, unless it is a deletion:
// a copy that arrives after all is only surplus, and a late confirmation is not heeded.
func (m *Manager) start(n *node, f *file, t Task, ended func(ok bool)) {
	t.Owner, t.File = f.owner, f.File()
	started, givenUp := &task{overdue: m.now + overdueAfter + f.takes(overdueRate)}, false
	cancel := m.site.Start(n.name, t, func(ok bool) {
		if started.giveUp = nil; givenUp {
			n.overdue--
		}
		if !givenUp || t.Op == Trim {
			ended(ok)
		}
	})
	started.giveUp = func() {
		givenUp, n.overdue = true, n.overdue+1
		if cancel(); t.Op != Trim {
			ended(false)
		}
	}
	m.tasks = append(m.tasks, started)
}

func (m *Manager) giveUpOverdue() {
	var overdue []*task
	m.tasks = slices.DeleteFunc(m.tasks, func(t *task) bool {
		if t.giveUp != nil && m.now >= t.overdue {
			overdue = append(overdue, t)
			return true
		}
		return t.giveUp == nil
	})
	for _, t := range overdue {
		t.giveUp()
	}
}

func (f *file) takes(bytesPerSecond float64) time.Duration {
	return time.Duration(float64(f.size) / bytesPerSecond * float64(time.Second))
}

// File is the file as tasks name it.
func (f *file) File() piece.File { return piece.File{Hash: f.hash, Size: f.size} }
