package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"

	"golang.org/x/sync/errgroup"
)

const (
	// A copy of a disk from within markEvery of the node's crash has the latest mark; position.go tells those.
	markEvery    = 500 * time.Millisecond
	greetEvery   = 2 * time.Second
	greetTimeout = 3 * time.Second
	hurry        = 100 * time.Millisecond
	// reportEvery is how often a child that has no news shows that it is still running.
	reportEvery = time.Second
	// tellEvery is how often a member that is catching up logs how far it has come.
	tellEvery = 10 * time.Second
	// ledFor outlasts an election, so that clients do not leave during one.
	ledFor = 7 * time.Second
	// A member whose mark has not reached its disk in hungAfter asks to be replaced. Its etcd goes on naming a leader, though it applies nothing.
	hungAfter = 15 * time.Second
	// A member is slow once slowMarks marks in a row have each taken slowAfter. A request needs several syncs, and so would
	// outlast its time. It keeps its seat, since another at its site may be no better, and the quorum need not wait for it.
	slowAfter, slowMarks = 1500 * time.Millisecond, 3
	// After so many short runs in a row, a member asks to be replaced.
	maxCrashes = 3
	shortRun   = 30 * time.Second
)

var (
	errOld     = errors.New("this disk is older than the last one that held the seat")
	errRemoved = errors.New("the seat has been removed")
)

// A tenure is a node's holding of one seat.
type tenure struct {
	*Voter
	seat MemberID
	log  *slog.Logger
	end  func()
	// copied is what answer.Copied tells. A copy that fails and begins again is no progress until it has got further.
	copied atomic.Int64
	memory memoryLimit
	// elected wakes the steward when the member begins to lead.
	elected chan struct{}

	state  sync.Mutex
	phase  Phase
	unfit  bool
	lost   bool  // see answer.Lost
	marks  marks // its own is the one on disk
	unread bool  // see answer.Unread
	led    time.Time
	leader bool
	alone  bool     // see readAlone
	child  *process // nil while none runs
	// marking is when the write of its mark began, while one is under way.
	marking time.Time
	// late counts the latest marks in a row that were slow.
	late int
	// unreported counts the beats since the child's last report; see pulse.go.
	unreported int
}

// sit begins a tenure. A seat that was just made has no past to check.
func (v *Voter) sit(seat MemberID, invited bool) {
	ctx, cancel := context.WithCancel(v.ctx)
	ended := make(chan struct{})
	t := &tenure{Voter: v, seat: seat, log: v.config.Log.With("seat", seat.String()), phase: Checking, elected: make(chan struct{}, 1)}
	t.memory = memoryLimit{database: databaseIn(v.config.Dir), doublings: -v.config.memoryHalvings}
	t.marks, t.unread = marks{}, !invited
	t.end = func() {
		cancel()
		<-ended
	}
	v.mu.Lock()
	v.tenure = t
	v.mu.Unlock()
	if !v.spawn(func() { defer close(ended); t.hold(ctx, invited) }) {
		close(ended)
	}
}

func (t *tenure) set(change func()) {
	t.state.Lock()
	defer t.state.Unlock()
	change()
}

func (t *tenure) fit() (fit bool) {
	t.set(func() { fit = !t.unfit })
	return fit
}

func (t *tenure) mark() (mark uint64) {
	t.set(func() { mark = t.marks[t.seat] })
	return mark
}

// hear notes another voter's mark, and answers its greeting.
func (t *tenure) hear(g greeting, memberList MemberList) answer {
	t.state.Lock()
	defer t.state.Unlock()
	if g.Seat != t.seat && slices.Contains(memberList.voters(), Member{Seat: g.Seat, Node: g.from}) {
		t.marks[g.Seat] = max(t.marks[g.Seat], g.Mark)
	}
	a := answer{Seat: t.seat, Phase: t.phase, Led: time.Since(t.led) < ledFor, Mark: t.marks[g.Seat], Alone: t.alone}
	a.Slow, a.Unread, a.Lost = t.late >= slowMarks, t.unread, t.lost
	if t.phase == Learning {
		a.Copied = t.copied.Load()
	}
	if t.phase == Serving && t.unreported >= silentBeats {
		a.Phase = Silent
	}
	if t.unfit || !t.marking.IsZero() && time.Since(t.marking) > hungAfter {
		a.Phase = Unfit
	}
	return a
}

// hold runs the member, again and again, until the seat is lost.
func (t *tenure) hold(ctx context.Context, invited bool) {
	for crashes := 0; ctx.Err() == nil; invited = false {
		var err error
		if !invited {
			err = t.check(ctx)
		}
		began := time.Now()
		if err == nil {
			err = t.runBetweenMarks(ctx)
		}
		if time.Since(began) > shortRun || errors.Is(err, errOutgrown) {
			crashes = 0
		}
		if crashes++; crashes >= maxCrashes && t.config.group == siteGroup {
			err = errors.Join(err, t.findRot())
		}
		lost := errors.Is(err, errOld) || errors.Is(err, errRotten) || errors.Is(err, errDiffers) || errors.Is(err, errDamaged) || errors.Is(err, errRemoved)
		t.set(func() { t.phase, t.leader, t.lost, t.unfit = Checking, false, lost, lost || crashes >= maxCrashes })
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errRemoved):
			t.log.Info("ledger: this node's seat has been removed", "cleanup", t.giveUpSeat())
			return
		case lost:
			// The files stay: if no quorum is left, they are all that there is.
			t.log.Warn("ledger: not voting until the other voters give this site a new seat", "err", err, "remedy", t.config.group.lostSeatRemedy())
			return
		default:
			t.log.Warn("ledger: this node's member stopped, and will start again", "err", err)
			ctxtime.Sleep(ctx, min(time.Duration(crashes)*markEvery, 5*time.Second))
		}
	}
}

// check waits until most voters have said that they know no later mark than the
// one on this disk. They answer from their own disks, whether or not etcd runs,
// so a cluster that has lost power comes back when most of its voters do.
func (t *tenure) check(ctx context.Context) error {
	if err := t.checkDisk(); err != nil {
		return err
	}
	mark := t.mark()
	if mark > 0 && t.config.group == ledgerGroup { // without a mark it has never run, and has nothing to read
		defer t.readAlone(ctx)()
	}
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, 2*hurry) {
		memberList, answers := t.round(ctx)
		if clear, err := judge(t.seat, mark, memberList, answers); clear || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// checkDisk gives errOld if the node's own files prove the disk old. A read that fails proves nothing, and hold tries again.
func (t *tenure) checkDisk() error {
	stored, err := readMarks(filepath.Join(t.config.Dir, marksFile))
	if err != nil {
		return err
	}
	mark := stored[t.seat]
	t.set(func() {
		for seat, theirs := range stored {
			t.marks[seat] = max(t.marks[seat], theirs)
		}
		t.marks[t.seat], t.unread = mark, false
	})
	if found, err := hasLog(logIn(t.config.Dir)); err != nil {
		return err
	} else if mark > 0 && !found {
		return fmt.Errorf("%w: its log is missing", errOld)
	}
	memberList, _ := t.known()
	if err := checkMemo(t.config, t.seat, mark, memberList.Era); err != nil {
		return err
	}
	return t.checkPosition()
}

// judge decides whether a disk with the mark may take up its seat.
func judge(seat MemberID, mark uint64, memberList MemberList, answers map[MemberID]answer) (clear bool, err error) {
	if !memberList.has(seat) {
		return false, errRemoved
	}
	witnesses := 0
	for _, m := range memberList.voters() {
		a := answers[m.Seat]
		if m.Seat != seat && (a.Seat != m.Seat || a.Unread) {
			continue
		}
		if witnesses++; a.Mark > mark {
			return false, fmt.Errorf("%w: it has mark %d, and %s has seen %d", errOld, mark, m.Node, a.Mark)
		}
	}
	return witnesses > len(memberList.voters())/2, nil
}

// round greets the other members, and the site's lead, whom other nodes ask for them.
func (t *tenure) round(ctx context.Context) (MemberList, map[MemberID]answer) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	memberList, _ := t.known()
	nodes := append(memberList.nodes(), t.tipped()...)
	if lead, ok := t.mesh.Lead(t.mesh.Self().Site()); ok {
		nodes = append(nodes, lead)
	}
	byNode := t.greet(ctx, nodes, greeting{Seat: t.seat, Mark: t.mark()}, nil)
	answers := map[MemberID]answer{}
	for _, m := range memberList.Members {
		answers[m.Seat] = byNode[m.Node]
	}
	memberList, _ = t.known()
	return memberList, answers
}

func (t *tenure) orders(memberList MemberList) childOrders {
	return childOrders{Dir: filepath.Join(t.config.Dir, etcdDir), MemoDir: t.config.MemoDir, Self: Member{Seat: t.seat, Node: t.mesh.Self()}, MemberList: memberList, Heartbeat: t.config.Heartbeat, Group: t.config.group}
}

// runBetweenMarks makes an old disk of every copy from before the member's start and, unless the node crashes, from before its end.
func (t *tenure) runBetweenMarks(ctx context.Context) error {
	begin := t.raiseMark
	if t.mark() == 0 { // it may have no log yet
		begin = func() error { return t.keepMemo(0) }
	}
	if err := begin(); err != nil {
		return err
	}
	err := t.run(ctx)
	if t.ctx.Err() != nil && t.mark() > 0 && !errors.Is(err, errDiffers) {
		return errors.Join(err, t.raiseMark())
	}
	return err
}

// run runs etcd until something goes wrong.
func (t *tenure) run(ctx context.Context) error {
	sockets := filepath.Join(t.config.Dir, socketDir)
	proxy, err := startProxy(t.mesh, t.config.group, t.seat, sockets, &t.copied)
	if err != nil {
		return err
	}
	defer proxy.close()
	memberList, _ := t.known()
	if err := proxy.route(memberList); err != nil {
		return err
	}
	child, err := startProcess(t.orders(memberList), sockets, t.log)
	if err != nil {
		return err
	}
	defer child.stop()
	t.set(func() { t.phase, t.child = Learning, child })
	defer t.set(func() { t.child = nil })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return t.follow(ctx, child, proxy) })
	group.Go(func() error { return t.keepMarks(ctx, child) })
	group.Go(func() error { return t.keepPulse(ctx, child) })
	group.Go(func() error { return t.keepInTouch(ctx, child) })
	group.Go(func() error { return t.keepComparing(ctx, child) })
	var memory error // the other tasks end first, when the child is stopped
	group.Go(func() error { memory = t.memory.watch(ctx, child); return memory })
	if err = group.Wait(); errors.Is(err, errDiffers) {
		return errors.Join(err, t.forgetMark())
	} else if errors.Is(memory, errOutgrown) || errors.Is(memory, errDamaged) {
		return memory
	}
	// The seat may be ending, and only the database is kept then, not the log.
	ctx, cancel := context.WithTimeout(t.ctx, greetTimeout)
	defer cancel()
	_, _ = child.call(ctx, "Reach", int64(0)) // the child may have ended
	return err
}

// follow keeps the phase, the member list and the routes up to date with the child.
func (t *tenure) follow(ctx context.Context, child *process, proxy *proxy) error {
	var saved MemberList
	var report Report
	told := time.Now()
	for reported := child.begin("Report", struct{}{}); ; {
		wasLed, wasReady, fresh := report.Led, report.Ready, false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-t.learned:
		case call := <-reported:
			var err error
			if report, err = reportOf(call); err != nil {
				return err
			}
			reported, fresh = child.begin("Await", report), true
		}
		if memberList, _ := t.known(); fresh && report.Ready && !slices.Equal(report.MemberList.Members, memberList.Members) {
			t.learn(report.MemberList)
		}
		memberList, _ := t.known()
		if !memberList.has(t.seat) {
			return errRemoved
		}
		if memberList.edition() != saved.edition() {
			if err := errors.Join(proxy.route(memberList), writeSeat(t.config.Dir, t.seat, memberList)); err != nil {
				return err
			}
			saved = memberList
		}
		if !fresh {
			continue
		}
		if report.Ready && !wasReady {
			if err := t.caughtUp(ctx, child); err != nil {
				return err
			}
		}
		if !report.Ready && time.Since(told) >= tellEvery {
			told = time.Now()
			t.log.Info("ledger: this node's member is catching up", "applied", report.MemberList.Index, "of", memberList.Index, "snapshot_bytes", t.copied.Load(), "has_leader", report.Led)
		}
		t.set(func() {
			t.unreported = 0
			if !t.leader && report.Ready && report.Leader && len(t.elected) == 0 { // nothing else sends on it
				t.elected <- struct{}{}
			}
			if t.leader = report.Ready && report.Leader; report.Ready {
				t.phase, t.unfit = Serving, false
			}
			// The loss of a leader is reported at once, so the member had one until now.
			if report.Led || wasLed {
				t.led = time.Now()
			}
		})
	}
}

// keepMarks raises the member's mark for as long as it runs.
func (t *tenure) keepMarks(ctx context.Context, child *process) error {
	// Only once there is a log: a mark without one means that it was lost.
	if _, err := child.call(ctx, "Report", struct{}{}); err != nil {
		return err
	}
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, markEvery) {
		if err := t.raiseMark(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// raiseMark writes the next mark to the member's disk, and only then lets others know it.
func (t *tenure) raiseMark() error {
	memberList, _ := t.known()
	var next marks
	t.set(func() {
		maps.DeleteFunc(t.marks, func(seat MemberID, _ uint64) bool { return seat != t.seat && !memberList.has(seat) })
		next = maps.Clone(t.marks)
	})
	next[t.seat]++
	var err error
	took := t.timeMark(func() { err = writeMarks(filepath.Join(t.config.Dir, marksFile), next) })
	if err == nil {
		t.set(func() { t.marks[t.seat] = next[t.seat] })
		took = max(took, t.timeMark(func() { err = t.keepMemo(next[t.seat]) })) // each write to the log waits for that disk too
	}
	t.set(func() { t.noteMark(took) })
	return err
}

func (t *tenure) timeMark(write func()) time.Duration {
	began := time.Now()
	t.set(func() { t.marking = began })
	defer t.set(func() { t.marking = time.Time{} })
	write()
	return time.Since(began)
}

// noteMark takes the time that a mark needed. The caller has the state's lock.
func (t *tenure) noteMark(took time.Duration) {
	if t.late++; took < slowAfter {
		t.late = 0
	}
}

// keepInTouch spreads the member's mark, and runs the steward.
func (t *tenure) keepInTouch(ctx context.Context, child *process) error {
	for s := newSteward(t, child); ctx.Err() == nil; {
		next := time.Now().Add(greetEvery)
		if s.acting && t.config.group == siteGroup && s.isShort() { // a node that comes up must not be without a copy for long
			next = time.Now().Add(3 * hurry)
		}
		if memberList, answers := t.round(ctx); s.attend(ctx, memberList, answers) {
			next = time.Now().Add(3 * hurry)
		}
		select {
		case <-ctx.Done():
		case <-t.elected:
		case <-time.After(time.Until(next)):
		}
	}
	return ctx.Err()
}
