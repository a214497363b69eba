package lead

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/replica"
)

// This file copies running jobs' parts onto enough nodes. Their jobs wait for that, so it has
// no grace period and no throttle. All other synced files are left to package replica.

// repairs tracks the synced files of running jobs that may be on too few nodes.
type repairs struct {
	due     map[holdKey]time.Duration // since when
	running map[holdKey]bool
	next    time.Duration // no repair is due before this
	recount bool          // the set of nodes changed, and with it what is enough
}

func (l *Lead) suspect(key holdKey) {
	if l.byOwner[key.owner] == nil {
		return
	}
	if _, known := l.repairs.due[key]; !known {
		l.repairs.due[key] = l.now
	}
	l.repairs.next = l.now
}

// kept reports whether a file is synced on as many nodes as it can be.
func (l *Lead) kept(key holdKey) bool {
	keepers := l.catalog.keepers(key)
	return staying(keepers) >= l.Copies(key.owner) || len(keepers) > 0 && !slices.ContainsFunc(l.nodes, func(n *Node) bool {
		return !l.View().IsSpared(n) && !slices.Contains(keepers, n)
	})
}

func (l *Lead) repair() {
	r := &l.repairs
	if l.now < r.next && !r.recount {
		return
	}
	r.next, r.recount = l.now+time.Second, false
	for _, key := range slices.SortedFunc(maps.Keys(r.due), compareKeys) {
		switch {
		case l.byOwner[key.owner] == nil, len(l.sources(key)) == 0, staying(l.catalog.keepers(key)) >= l.Copies(key.owner):
			delete(r.due, key)
		case (!l.lookups.isListed(key.owner) || l.catalog.awaitsLabel(l.byOwner[key.owner], key.hash)) && l.now < r.due[key]+lookupPatience:
			r.next = l.now // a node that has yet to answer may have the copy
		case !r.running[key]:
			l.copy(key)
		}
	}
}

// sources lists the nodes that a part can be copied from. It may be left
// only as scratch, at a node that fetched it to send it on.
func (l *Lead) sources(key holdKey) []*Node {
	if keepers := l.catalog.keepers(key); len(keepers) > 0 {
		return keepers
	}
	return l.catalog.holders(key.hash)
}

func (l *Lead) copy(key holdKey) {
	input := Input{File: piece.File{Hash: key.hash, Size: l.catalog.files[key.hash][0].size}, From: names(l.sources(key))}
	to, found := l.Replicas.Receiver(input.File.Size, l.catalog.lot(l.byOwner[key.owner], key.hash), names(l.catalog.keepers(key)))
	if !found {
		return
	}
	l.repairs.running[key] = true
	l.start(l.node(to), Task{Op: Copy, Owner: key.owner, Inputs: []Input{input}, Durable: true}, nil, func(_ *TaskRun, o Outcome) {
		delete(l.repairs.running, key)
		if o.Fault == None {
			l.repairs.next = l.now
		}
	})
}

// lot decides which node gets a part's copy. The parts of all slices that begin at one key have the same, so a job that reads
// that range finds them on one node.
func (c *catalog) lot(a *Job, part piece.Hash) piece.Hash {
	for _, label := range c.labels[a.owner].byFile[part] {
		for _, st := range a.stages {
			if st.feed.MakesSlice && st.isUnder(label.Of) && label.Group > 0 && label.Group < st.layout.Groups() {
				return sha256.Sum256(st.layout.Bounds.Range(label.Group).From)
			}
		}
	}
	return part
}

// awaitsLabel reports whether a file is a slice's, whose group is not known yet. A node may tell of it a moment before its label.
func (c *catalog) awaitsLabel(a *Job, part piece.Hash) bool {
	return len(c.labels[a.owner].byFile[part]) == 0 && slices.ContainsFunc(a.stages, func(st *Stage) bool { return st.feed.MakesSlice })
}

// Health is that of the files at rest. Running jobs' parts count only towards
// the files that draining nodes would strand: every new part is short for a moment.
func (l *Lead) Health() replica.Health {
	health, most := l.Replicas.Health(), staying(l.nodes)
	for key := range l.repairs.due {
		keepers := l.catalog.keepers(key)
		for _, n := range keepers {
			if _, counted := health.Stranded[n.name]; counted && staying(keepers) < min(l.Copies(key.owner), most) {
				health.Stranded[n.name]++
			}
		}
	}
	return health
}

// Ship sends a synced file to another site, and calls ended when that has succeeded or failed.
// Urgent files together get the share of the link that one user of ordinary priority would.
// The others go behind all jobs.
func (l *Lead) Ship(owner piece.Owner, file piece.File, to piece.Site, urgent bool, ended func(Outcome)) {
	lost := Outcome{Fault: Lost, Error: "no live node holds the file, or none carries the link"}
	if len(l.links.carriers[to]) == 0 {
		ended(lost)
		return
	}
	l.lookups.find(nil, []piece.Hash{file.Hash}, func() {
		carriers := l.links.usable(to)
		if len(carriers) == 0 || l.catalog.files[file.Hash] == nil {
			ended(lost)
			return
		}
		task := Task{
			Op: Send, Owner: owner, Inputs: l.catalog.inputs([]piece.File{file}), Durable: true,
			To: to, Rank: piece.Rank{Work: math.MaxInt8}, Again: true,
		}
		if !urgent {
			task.Rank.Priority = math.MinInt32
		}
		l.start(carriers[int(file.Hash[0])%len(carriers)], task, nil, func(_ *TaskRun, o Outcome) { ended(o) })
	})
}

// A replicaSite is the lead as package replica sees it.
type replicaSite struct{ l *Lead }

func (s replicaSite) Copies(owner piece.Owner) int   { return s.l.Copies(owner) }
func (s replicaSite) Running(owner piece.Owner) bool { return s.l.byOwner[owner] != nil }
func (s replicaSite) Busy() bool                     { return len(s.l.attempts) > 0 }

func (s replicaSite) Room(name piece.Node) (free int64, open bool) {
	n := s.l.node(name)
	return n.DiskFree(), !s.l.View().IsSpared(n)
}

func (s replicaSite) Ask(name piece.Node, q replica.Question) {
	n := s.l.node(name)
	n.directive.Questions = append(n.directive.Questions, q)
}

var replicaOps = map[replica.Op]Op{replica.Copy: Copy, replica.Confirm: Confirm, replica.Trim: Trim}

func (s replicaSite) Start(name piece.Node, t replica.Task, ended func(ok bool)) (cancel func()) {
	task := Task{Op: replicaOps[t.Op], Owner: t.Owner, Inputs: []Input{{File: t.File, From: t.From}}, Durable: true, Session: t.Session}
	r := s.l.start(s.l.node(name), task, nil, func(_ *TaskRun, o Outcome) { ended(o.Fault == None) })
	return r.cancel
}

func (s replicaSite) Release(name piece.Node, owner piece.Owner, files []piece.File) {
	n, release := s.l.node(name), Release{Owner: owner}
	for _, f := range files {
		release.Holds = append(release.Holds, Hold{owner, f, true})
	}
	n.directive.Release = append(n.directive.Release, release)
}
