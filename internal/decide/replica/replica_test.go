package replica

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
)

const (
	fileSize = 100 << 20
	// soon is long enough to notice a change, list the files and copy them.
	soon = 10 * time.Second
)

// A fakeSite does at each tick all that its Manager asked for at the one before.
type fakeSite struct {
	*Manager
	t     *testing.T
	clock time.Duration
	busy  bool
	disks map[piece.Node]*Inventory
	up    map[piece.Node]bool
	free  map[piece.Node]int64
	// mute nodes are connected, and do nothing. A spoilt node finds every file that it reads to be corrupt.
	// A sick one ends a task only when it is cancelled.
	mute, spoilt, sick map[piece.Node]bool
	// A hung node's disk does not return, so its tasks cannot even be cancelled. They wait in stuck.
	hung  map[piece.Node]bool
	stuck map[piece.Node][]func(obey bool)

	undeletable key // no surplus copy of this can be deleted
	// wrongSize is that of a copy which has been cut short, or has grown.
	wrongSize int64

	inbox     map[piece.Node][]func(obey bool)
	done      map[Op]int
	questions int
	unjudged  []piece.Owner
	stock     map[piece.Owner]int // as last found
}

func name(i int) piece.Node { return piece.Node(fmt.Sprint("a/", i)) }

func newFakeSite(t *testing.T, nodes int) *fakeSite {
	s := &fakeSite{
		t: t, disks: map[piece.Node]*Inventory{}, up: map[piece.Node]bool{}, free: map[piece.Node]int64{},
		mute: map[piece.Node]bool{}, spoilt: map[piece.Node]bool{}, sick: map[piece.Node]bool{}, inbox: map[piece.Node][]func(bool){}, done: map[Op]int{},
		stock: map[piece.Owner]int{}, hung: map[piece.Node]bool{}, stuck: map[piece.Node][]func(bool){},
	}
	for i := range nodes {
		s.disks[name(i)], s.free[name(i)] = &Inventory{}, 1<<40
	}
	s.Manager = New(s)
	s.SetRoster(s.names())
	return s
}

func (s *fakeSite) names() []piece.Node { return slices.Sorted(maps.Keys(s.disks)) }

// store puts a file on some nodes, of which the lead is not told.
func (s *fakeSite) store(owner piece.Owner, id int, nodes ...int) key {
	f := piece.File{Hash: sha256.Sum256(fmt.Append(nil, owner, id)), Size: fileSize}
	for _, n := range nodes {
		s.disks[name(n)].Add(owner, f)
	}
	return key{owner, f.Hash}
}

// start connects all nodes but some, and lets the Manager finish its first walk.
func (s *fakeSite) start(but ...int) {
	for i := range len(s.disks) {
		if !slices.Contains(but, i) {
			s.join(i)
		}
	}
	s.wait(soon)
}

func (s *fakeSite) join(i int) {
	s.up[name(i)] = true
	s.Joined(name(i), uint64(s.clock))
}

func (s *fakeSite) leave(i int) {
	s.up[name(i)] = false
	s.Left(name(i))
	s.deliver(name(i), false)
}

func (s *fakeSite) deliver(n piece.Node, obey bool) {
	inbox := s.inbox[n]
	delete(s.inbox, n)
	for _, do := range inbox {
		do(obey)
	}
}

func (s *fakeSite) wait(d time.Duration) {
	for until := s.clock + d; s.clock < until; s.clock += 100 * time.Millisecond {
		for _, n := range s.names() {
			if !s.mute[n] {
				s.deliver(n, true)
			}
		}
		for _, found := range s.Decide(s.clock).Owners {
			if s.stock[found.Owner] = found.Files; found.Unjudged {
				s.unjudged = append(s.unjudged, found.Owner)
			}
		}
	}
}

func (s *fakeSite) drop(n piece.Node, k key) {
	s.disks[n].Remove(k.owner, k.hash)
	s.Changed(n, k.owner, k.hash, false)
}

func (s *fakeSite) holders(k key) (nodes []piece.Node) {
	for _, n := range s.names() {
		if _, held := s.disks[n].Size(k.owner, k.hash); held && s.up[n] {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (s *fakeSite) expect(when string, k key, copies int) {
	s.t.Helper()
	if holders := s.holders(k); len(holders) != copies {
		s.t.Errorf("%s, a file of %s is on %v, want %d connected nodes", when, k.owner, holders, copies)
	}
}

func (s *fakeSite) Copies(owner piece.Owner) int {
	if strings.HasPrefix(string(owner), "job") {
		return 2
	}
	return 3
}

func (s *fakeSite) Running(piece.Owner) bool { return false }
func (s *fakeSite) Busy() bool               { return s.busy }

func (s *fakeSite) Room(n piece.Node) (int64, bool) {
	return s.free[n], !slices.Contains(s.draining, n)
}

func (s *fakeSite) post(n piece.Node, do func(obey bool)) {
	if !s.up[n] {
		s.t.Fatalf("%s is sent a message while it is not connected", n)
	}
	s.inbox[n] = append(s.inbox[n], do)
}

func (s *fakeSite) Ask(n piece.Node, q Question) {
	s.questions++
	s.post(n, func(obey bool) {
		if obey {
			s.Answered(n, s.disks[n].Answer(q))
		}
	})
}

func (s *fakeSite) Release(n piece.Node, owner piece.Owner, files []piece.File) {
	s.post(n, func(obey bool) {
		for i := 0; obey && i < len(files); i++ {
			s.drop(n, key{owner, files[i].Hash})
		}
	})
}

func (s *fakeSite) Start(n piece.Node, t Task, ended func(bool)) (cancel func()) {
	if s.sick[n] {
		return func() { s.post(n, func(bool) { ended(false) }) }
	}
	do := func(obey bool) {
		k := key{t.Owner, t.File.Hash}
		switch {
		case !obey:
		case t.Op == Copy && t.File.Size == s.wrongSize: // it fails its hash, and each source checks its own copy
			for _, source := range t.From {
				if size, held := s.disks[source].Size(k.owner, k.hash); held && size == s.wrongSize {
					s.drop(source, k)
				}
			}
			obey = false
		case t.Op == Copy:
			s.disks[n].Add(t.Owner, t.File)
			s.Changed(n, k.owner, k.hash, true)
		case t.Op == Confirm && s.spoilt[n]:
			s.drop(n, k)
			obey = false
		case t.Op == Trim && k == s.undeletable:
			obey = false
		case t.Op == Trim:
			s.drop(n, k)
		}
		if obey {
			s.done[t.Op]++
		}
		ended(obey)
	}
	if s.hung[n] {
		s.stuck[n] = append(s.stuck[n], do)
	} else {
		s.post(n, do)
	}
	return func() {}
}

// thaw lets a hung node carry out all that it was told.
func (s *fakeSite) thaw(i int) {
	n := name(i)
	s.inbox[n], s.stuck[n], s.hung[n] = append(s.inbox[n], s.stuck[n]...), nil, false
}

func TestAnAbsentNodeHasItsGraceButALastCopyDoesNot(t *testing.T) {
	s := newFakeSite(t, 6)
	split, twice, part := s.store("load", 0, 0, 1, 2), s.store("load", 1, 0, 1, 3), s.store("job", 0, 0, 4)
	s.start()
	s.leave(0)
	s.wait(soon)
	s.expect("with one of three away", split, 2)
	s.expect("with one of two away", part, 2)
	if health := s.Health(); health.Short != 2 || health.Auditing {
		t.Errorf("with two splits waiting for a node, the health is %+v", health)
	}
	s.leave(3)
	s.wait(soon)
	s.expect("with two of three away, one copy is made and the other waits", twice, 2)
	s.wait(DefaultGrace - 3*soon)
	s.expect("just within the grace", split, 2)
	s.wait(2 * soon)
	s.expect("after it", split, 3)
}

func TestANewLeadDoesNotBeginTheGraceAgain(t *testing.T) {
	s := newFakeSite(t, 5)
	split := s.store("load", 0, 0, 1, 2)
	s.WasAway(map[piece.Node]time.Duration{name(0): DefaultGrace - time.Minute, name(1): DefaultGrace})
	s.start(0)
	s.expect("with a minute of the grace left", split, 2)
	s.wait(time.Minute)
	s.expect("after that minute", split, 3)
}

func TestANodeThatReturnsInTimeCostsNoCopy(t *testing.T) {
	s := newFakeSite(t, 5)
	s.store("load", 0, 0, 1, 2)
	s.start(0)
	for range 3 {
		s.wait(DefaultGrace / 2)
		s.join(0)
		s.wait(time.Second)
		s.leave(0)
	}
	s.join(0)
	s.wait(2 * DefaultGrace)
	if len(s.done) > 0 || s.Health().Short > 0 {
		t.Errorf("tasks: %v; health: %+v", s.done, s.Health())
	}
}

func TestWhatIsKnownToBeLostIsCopiedAtOnceThoughAnotherNodeIsAway(t *testing.T) {
	for loss, lose := range map[string]func(*fakeSite, key){
		"corrupt": func(s *fakeSite, k key) { s.drop(name(1), k) },
		"a new disk": func(s *fakeSite, _ key) {
			s.leave(1)
			s.wait(time.Minute)
			s.disks[name(1)] = &Inventory{}
			s.join(1)
		},
		"a new disk, at once": func(s *fakeSite, _ key) {
			s.leave(1)
			s.disks[name(1)] = &Inventory{}
			s.join(1)
		},
		"removed": func(s *fakeSite, _ key) {
			s.leave(1)
			s.wait(time.Minute)
			s.SetRoster(slices.Delete(s.names(), 1, 2))
		},
		"drained while away": func(s *fakeSite, _ key) {
			s.leave(1)
			s.SetDraining([]piece.Node{name(1)})
		},
	} {
		s := newFakeSite(t, 8)
		awaited, lost := s.store("load", 0, 0, 4, 5), s.store("load", 1, 1, 2, 3)
		s.start(0)
		lose(s, lost)
		s.wait(soon)
		s.expect(loss, lost, 3)
		s.expect(loss+" elsewhere", awaited, 2)
	}
}

// Other sites replace an output's file only when this site's count of that output's files has changed.
func TestTheLossOfALastCopyIsCountedWheneverItComes(t *testing.T) {
	for gap := time.Duration(0); gap < soon; gap += 100 * time.Millisecond {
		s := newFakeSite(t, 3)
		part := s.store("job", 0, 0, 1)
		s.start()
		s.sick[name(0)], s.sick[name(2)] = true, true // so that no copy is made meanwhile
		s.drop(name(0), part)
		s.wait(gap)
		s.drop(name(1), part)
		s.wait(soon)
		if s.stock["job"] != 0 {
			t.Fatalf("both copies of its only file went, %v apart, and the job is still said to have %d", gap, s.stock["job"])
		}
	}
}

func TestANewLeadHearsItsNodesFirst(t *testing.T) {
	s := newFakeSite(t, 8)
	s.store("job", 0, 0, 7)
	for i := range 8 {
		s.join(i)
		s.wait(hearingGap - time.Second)
	}
	s.wait(soon)
	if len(s.done) > 0 {
		t.Errorf("while nodes were still coming, there were tasks: %v", s.done)
	}
}

func TestAFileOnANodeThatHasYetToAnswerIsNotShort(t *testing.T) {
	s := newFakeSite(t, 4)
	part := s.store("job", 0, 0, 1)
	s.mute[name(0)] = true
	s.start()
	if health := s.Health(); len(s.done) > 0 || health.Short > 0 || !health.Auditing {
		t.Errorf("tasks: %v; health: %+v", s.done, health)
	}
	s.leave(0)
	s.wait(soon)
	s.expect("once it has lost its connection", part, 2)
}

func TestCopiesStopWhenTheNodeReturnsAndThoseMadeAreDeleted(t *testing.T) {
	const files = 300
	s := newFakeSite(t, 5)
	s.busy = true
	s.SetGrace(time.Second)
	var splits []key
	for i := range files {
		splits = append(splits, s.store("load", i, 0, 1, 2))
	}
	s.start()
	s.leave(0)
	s.wait(time.Minute)
	// Two nodes give and two take, at the throttled rate.
	made, most := s.done[Copy], int(2*60*throttledRate/fileSize)
	if made < most*3/4 || made > most {
		t.Errorf("beside jobs %d files were copied in a minute, want nearly %d", made, most)
	}
	s.join(0)
	s.busy = false
	s.wait(time.Minute)
	if s.done[Copy] > made+2 || s.done[Trim] != s.done[Copy] || s.done[Confirm] != 3*s.done[Trim] {
		t.Errorf("%d copies were made before the node returned, and in all the tasks were %v", made, s.done)
	}
	for _, split := range splits {
		s.expect("in the end", split, 3)
	}
}

func TestACopyThatHangsIsMadeElsewhere(t *testing.T) {
	s := newFakeSite(t, 6)
	part := s.store("job", 0, 0)
	for i := range 6 {
		s.join(i)
	}
	to, _ := s.Receiver(fileSize, part.hash, []piece.Node{name(0)})
	s.sick[to] = true
	s.wait(soon)
	s.expect("while the task hangs", part, 1)
	s.wait(5 * time.Minute)
	s.expect("later", part, 2)
}

func TestANodeWhoseDiskHangsBlocksNoRepair(t *testing.T) {
	const overdue = 2 * time.Minute
	for step, hung := range map[string]int{"a survivor's confirmation": 0, "the victim's deletion": 3} {
		s := newFakeSite(t, 7)
		split := s.store("load", 0, 0, 1, 2, 3)
		s.free[name(3)], s.hung[name(hung)] = 1<<30, true
		s.start()
		s.drop(name(1), split)
		s.drop(name(2), split)
		s.wait(soon)
		if sound := slices.DeleteFunc(s.holders(split), func(n piece.Node) bool { return s.hung[n] }); len(sound) < 2 {
			t.Errorf("while %s hangs, a file that has lost two copies stays on %v", step, sound)
		}
		s.wait(10 * overdue)
		if given := len(s.stuck[name(hung)]); given != 1 {
			t.Errorf("while %s hangs, its node has been given %d tasks", step, given)
		}
		// A deletion may come at any time, so the file must have all its copies without that one.
		s.thaw(hung)
		s.wait(1)
		s.expect("as soon as "+step+" has ended", split, 3)
		s.wait(soon)
		s.expect("in the end", split, 3)
	}

	s := newFakeSite(t, 6)
	part := s.store("job", 0, 0)
	for i := range 6 {
		s.join(i)
		s.hung[name(i)] = i > 0 && i < 5
	}
	s.wait(5 * overdue)
	s.expect("though copies to four nodes hang", part, 2)
	for i := range 6 {
		s.thaw(i)
	}
	s.wait(soon)
	s.expect("once those have arrived too", part, 2)
}

// Found by the simulator. The copy ends, and its file leaves the backlog, between the answers to one listing.
func TestACopyThatASlowNewcomerMakesSurplusIsDeleted(t *testing.T) {
	s := newFakeSite(t, 4)
	split := s.store("load", 0, 0, 1, 2)
	s.start(0)
	s.mute[name(0)] = true
	s.join(0)
	s.wait(2 * settle)
	s.SetGrace(time.Second)
	s.wait(soon)
	s.expect("while the newcomer is silent", split, 4)
	s.mute[name(0)] = false
	s.wait(soon)
	s.expect("once it has answered", split, 3)
}

func TestRepairOfOtherFilesGivesNoHopeForASurplusCopyThatCannotBeDeleted(t *testing.T) {
	const minutes = int(stuckAfter/time.Minute) + 2
	s := newFakeSite(t, 4)
	s.undeletable = s.store("load", 0, 0, 1, 2, 3)
	other := s.store("load", 1, 0, 1, 2)
	if s.start(); !s.MayHaveSurplus() {
		t.Fatal("the surplus copy was given up at once")
	}
	for range minutes {
		s.drop(s.holders(other)[0], other)
		s.wait(time.Minute)
	}
	if s.MayHaveSurplus() || s.done[Copy] != minutes {
		t.Errorf("after %d minutes and %d copies, the surplus is still expected to go: %t", minutes, s.done[Copy], s.MayHaveSurplus())
	}
}

// The throttle is on bytes. A small file's copy is all latency, so one at a time would use a sliver of the rate.
func TestSmallFilesAreCopiedSeveralAtOnceBesideJobs(t *testing.T) {
	const files = 1000
	s := newFakeSite(t, 3)
	s.busy = true
	for i := range files {
		f := piece.File{Hash: sha256.Sum256(fmt.Append(nil, i)), Size: 30 << 10}
		s.disks[name(0)].Add("load", f)
		s.disks[name(1)].Add("load", f)
	}
	s.start()
	before := s.done[Copy]
	s.wait(time.Second) // ten round trips
	if made := s.done[Copy] - before; made != 10*tasksAtOnce {
		t.Errorf("%d files were copied in ten round trips, want %d in each", made, tasksAtOnce)
	}
}

func TestALastCopyIsNotThrottled(t *testing.T) {
	s := newFakeSite(t, 4)
	s.busy = true
	for i := range 100 {
		s.store("job", i, 0, 1)
	}
	s.start()
	s.leave(0)
	if s.wait(soon); s.done[Copy] != 100 {
		t.Errorf("%d of 100 were copied", s.done[Copy])
	}
}

func TestNoCopyGoesUnlessEverySurvivorConfirms(t *testing.T) {
	s := newFakeSite(t, 4)
	split := s.store("load", 0, 0, 1, 2, 3)
	s.spoilt[name(0)], s.free[name(3)] = true, 1<<30
	s.start()
	if holders := s.holders(split); s.done[Trim] > 0 || len(holders) != 3 || holders[0] == name(0) {
		t.Errorf("with a survivor's copy corrupt the file is on %v, after %v", holders, s.done)
	}
}

func TestAVictimThatHasBeenAwayIsNotToldToDelete(t *testing.T) {
	s := newFakeSite(t, 4)
	split := s.store("load", 0, 0, 1, 2, 3)
	s.free[name(3)] = 1 << 30
	for i := range 4 {
		s.join(i)
	}
	for f := s.backlog.files[split]; f == nil || !f.trimming; f = s.backlog.files[split] {
		s.wait(1)
	}
	s.mute[name(2)] = true
	s.wait(time.Second) // the other survivors confirm
	// Nodes 0 and 3 visit another lead, which has 3 confirm and 0 delete. This one has yet to miss node 0.
	s.leave(3)
	s.disks[name(0)].Remove(split.owner, split.hash)
	s.join(3)
	s.mute[name(0)], s.mute[name(2)] = true, false
	s.wait(soon)
	s.expect("after the stale round", split, 3)
}

func TestCopiesGoToOtherRacksAndByFreeSpace(t *testing.T) {
	s := newFakeSite(t, 7)
	s.SetRacks(map[piece.Node]string{"a/0": "x", "a/1": "y", "a/2": "x", "a/3": "y", "a/4": "z", "a/5": "z", "a/6": "z"})
	s.free["a/4"], s.free["a/5"], s.free["a/6"] = 2<<40, 1<<40, 1<<30
	won := map[piece.Node]int{}
	s.start()
	for i := range 900 {
		to, _ := s.Receiver(fileSize, s.store("load", i).hash, []piece.Node{"a/0", "a/1"})
		won[to]++
	}
	if len(won) != 2 || won["a/4"] < 550 || won["a/4"] > 650 {
		t.Errorf("copies went to %v, want two thirds to a/4 and the rest to a/5", won)
	}

	crowded := s.store("load", 0, 0, 1, 2, 6)
	s.Recheck()
	s.wait(soon)
	if holders := s.holders(crowded); len(holders) != 3 || !slices.Contains(holders, "a/6") || !slices.Contains(holders, "a/1") {
		t.Errorf("the copies that stayed are on %v, want one in each rack, however full", holders)
	}
}

func TestADrainingNodeIsStrandedUntilItsFilesAreListedAndCopied(t *testing.T) {
	s := newFakeSite(t, 5)
	split := s.store("load", 0, 0, 1, 2)
	s.start()
	s.SetDraining([]piece.Node{name(0)})
	for stranded, counted := 0, false; !counted || stranded > 0; stranded, counted = s.Health().Stranded[name(0)] {
		if s.wait(1); s.clock > time.Minute {
			t.Fatalf("still %+v", s.Health())
		}
	}
	s.expect("when nothing is stranded", split, 4)
	s.wait(soon)
	s.expect("later, since a draining node's copy is not surplus", split, 4)
}

// Otherwise an operator could remove every survivor, and the victim would then delete the last copy.
func TestNoNodeIsRemovedOnTheStrengthOfACopyThatIsBeingDeleted(t *testing.T) {
	s := newFakeSite(t, 4)
	s.store("load", 0, 0, 1, 2, 3)
	s.sick[name(3)], s.free[name(3)] = true, 1<<30
	s.start()
	if s.done[Confirm] != 3 {
		t.Fatalf("the victim has not been told to delete, after %v", s.done)
	}
	s.SetDraining([]piece.Node{name(0), name(1), name(2)})
	s.wait(soon)
	if h := s.Health(); h.Short != 1 || h.Stranded[name(0)] != 1 {
		t.Errorf("the only copy that would stay is being deleted, and the lead says %+v", h)
	}
	s.wait(2 * time.Minute) // the deletion is overdue, and the victim gives it up
	if h := s.Health(); h.Short != 0 || h.Stranded[name(0)] != 0 {
		t.Errorf("the copy has been kept after all, and the lead says %+v", h)
	}
}

func TestASiteAtRestAsksNothingAndOnlyNewFilesAreUnjudged(t *testing.T) {
	s := newFakeSite(t, 4)
	s.store("load", 0, 0, 1, 2)
	kept, stray := s.store("job", 0, 1, 2), s.store("job", 1, 1, 2)
	s.start()
	expect := func(when string, want ...piece.Owner) {
		t.Helper()
		if !slices.Equal(s.unjudged, want) {
			t.Errorf("%s the unjudged owners are %v, want %v", when, s.unjudged, want)
		}
		s.unjudged, s.questions = nil, 0
	}
	expect("to a new lead", "job", "load")
	if s.wait(time.Hour); s.questions > 0 {
		t.Errorf("in an hour at rest, nodes were asked %d questions", s.questions)
	}
	s.leave(0)
	s.store("job-old", 0, 0)
	s.join(0)
	s.wait(settle + time.Second)
	expect("when a node returns with a file of its own", "job-old")

	s.Judged("job-old", func(piece.Hash) bool { return false })
	s.Judged("job", func(hash piece.Hash) bool { return hash == kept.hash })
	s.wait(soon)
	s.expect("kept", kept, 2)
	s.expect("not kept", stray, 0)
	if s.done[Copy] > 0 || len(s.disks[name(0)].Files("job-old")) > 0 {
		t.Errorf("a dead owner's last copy is not simply deleted: %v", s.done)
	}
}

func TestAnOlderAnswerOfTheLedgerDoesNotUndoANewerOne(t *testing.T) {
	s := newFakeSite(t, 4)
	file := s.store("job", 0, 1, 2)
	s.start()
	s.Judged("job", func(piece.Hash) bool { return false })
	s.Judged("job", func(piece.Hash) bool { return true })
	s.wait(soon)
	s.expect("the dropped output's file", file, 0)
}

// The nodes' files are so uneven that pages end at different owners, and more are short than the backlog takes.
func TestAWalkOfManyPagesMissesNothingWhenTheBacklogOverflows(t *testing.T) {
	s := newFakeSite(t, 100)
	s.backlog.room = 100
	var files []key
	for i := range 6000 {
		nodes := []int{1 + i%2, 3 + i%90, 99}
		if i%20 == 0 {
			nodes[2] = 0
		}
		files = append(files, s.store(piece.Owner(fmt.Sprint("load", i%700)), i, nodes...))
	}
	part := s.store("zzz", 0, 98)
	s.start(0)
	s.wait(soon)
	s.expect("though the backlog is full, a last copy", part, 2)
	if health := s.Health(); health.Short != 301 || !health.Auditing || len(s.backlog.files) > 101 || s.done[Copy] != 1 {
		t.Errorf("the backlog has %d files, after %v, and the health is %+v", len(s.backlog.files), s.done, health)
	}
	s.SetGrace(time.Second)
	s.wait(time.Minute)
	for _, f := range files {
		s.expect("in the end", f, 3)
	}
	if health := s.Health(); health.Short != 0 || health.Auditing || s.done[Copy] != 302 {
		t.Errorf("in the end the health is %+v, after %v", health, s.done)
	}
}

func TestACopyOfTheWrongSizeDoesNotStopTheRepair(t *testing.T) {
	for _, size := range []int64{4096, fileSize + 1} {
		s := newFakeSite(t, 3)
		split := s.store("load", 0, 2)
		s.wrongSize = size
		s.disks[name(0)].Add(split.owner, piece.File{Hash: split.hash, Size: size})
		s.start()
		s.wait(soon)
		s.expect(fmt.Sprintf("after a copy of %d bytes", size), split, 3)
	}
}

// At a small site every load leaves a copy on the draining node too.
func TestADrainEndsWhileItsNodeGoesOnGainingFiles(t *testing.T) {
	s := newFakeSite(t, 3)
	s.start()
	s.SetDraining([]piece.Node{name(0)})
	s.wait(soon)
	gain := func(id int, nodes ...int) {
		k := s.store(piece.Owner(fmt.Sprint("load", id)), id, nodes...)
		for _, n := range nodes {
			s.Changed(name(n), k.owner, k.hash, true)
		}
	}
	for id := range 20 {
		gain(id, 0, 1, 2)
		s.wait(time.Second / 2)
		if stranded, counted := s.Health().Stranded[name(0)]; !counted || stranded > 0 {
			t.Fatalf("after load %d the lead says %+v", id, s.Health())
		}
	}
	gain(20, 0)
	if s.wait(settle + time.Second); s.Health().Stranded[name(0)] != 1 {
		t.Errorf("it alone has gained a file, and the lead says %+v", s.Health())
	}
}
