package kernel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"braid/internal/kernel/proctree"
)

// This file lets a task give up its slot for a while. Its processes are stopped, so it
// takes no processor time, and the watchdogs inside it stand still too. It does keep its
// memory, beside that of the task which gets the slot. So for as long as any task is paused
// the pool weighs its children, and ends paused ones when together they pass Config.Memory.

// ErrEvicted says that a paused task was ended to free what it held. It is not the task's fault.
var ErrEvicted = errors.New("the task was paused, and the node needed its memory or disk")

// weighEvery is as often as a child checks its own memory (guardMemory).
const weighEvery = 100 * time.Millisecond

// A Switch pauses and resumes one task, before or while it runs.
type Switch struct {
	paused  atomic.Bool
	flipped chan struct{}
	// Queued is how long the task waited for its first slot. It may be read once the task has ended.
	Queued time.Duration
}

// NewSwitch returns a switch that lets its task run.
func NewSwitch() *Switch { return &Switch{flipped: make(chan struct{}, 1)} }

// Set pauses the task, or lets it go on once a slot is free. It does not wait.
func (s *Switch) Set(paused bool) {
	s.paused.Store(paused)
	select {
	case s.flipped <- struct{}{}:
	default:
	}
}

// Paused reports how the switch is set.
func (s *Switch) Paused() bool { return s.paused.Load() }

// awaitSlot takes one of the slots, at a moment when the task is not paused.
func (s *Switch) awaitSlot(ctx context.Context, slots chan struct{}) error {
	for {
		wanted := slots
		if s.paused.Load() {
			wanted = nil
		}
		select {
		case wanted <- struct{}{}:
			return nil
		case <-s.flipped:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitPause reports whether the task was paused before the context ended.
func (s *Switch) awaitPause(ctx context.Context) bool {
	for !s.paused.Load() {
		select {
		case <-s.flipped:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// A tenant is a child that is running a task, or has been paused in one.
type tenant struct {
	*child
	evict     func()
	paused    bool
	wasPaused bool
}

// tenants are a pool's tasks under way. The lock also keeps stopping and continuing in order.
type tenants struct {
	mu       sync.Mutex
	all      map[*tenant]bool
	weighing bool
}

// withSlot lends a child to use, which holds a slot whenever the switch does not pause it.
func (p *Pool) withSlot(ctx context.Context, s *Switch, background bool, use func(context.Context, *child) error) error {
	began := time.Now()
	if err := s.awaitSlot(ctx, p.slots); err != nil {
		return err
	}
	s.Queued = time.Since(began)
	c, err := p.take(background)
	if err != nil {
		<-p.slots
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	t := &tenant{child: c, evict: func() { end(ErrEvicted) }}
	p.tenants.add(t)
	hasSlot := make(chan bool)
	go func() { hasSlot <- p.follow(ctx, s, t) }()
	err = use(ctx, c)
	end(nil)
	release := <-hasSlot
	if p.tenants.remove(t); t.wasPaused && (!release || !p.maySpare(c)) { // without a slot it is still stopped
		c.kill()
	}
	if p.put(c); release {
		<-p.slots
	}
	switch {
	case err != nil && p.life.Err() != nil:
		return ErrClosed
	case err != nil && errors.Is(context.Cause(ctx), ErrEvicted):
		return ErrEvicted
	}
	return err
}

// maySpare reports whether a child whose task was paused may stay, beside the one that was started for its slot.
// On busy cores a start takes seconds, for which its task holds a slot and is then paused in turn. So the next pause
// should find an idle child (journal/process-starts.md). Only a few light ones stay, since nothing weighs them later.
func (p *Pool) maySpare(c *child) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.idle) <= p.config.Slots && p.weigh(c) <= p.config.Memory/int64(8*p.config.Slots)
}

// follow obeys the switch until the context ends, and reports whether the task then has a slot.
func (p *Pool) follow(ctx context.Context, s *Switch, t *tenant) (hasSlot bool) {
	for s.awaitPause(ctx) {
		if startWeighing := p.tenants.pause(t); startWeighing {
			go p.keepWithinMemory()
		}
		<-p.slots
		if s.awaitSlot(ctx, p.slots) != nil {
			return false
		}
		p.tenants.resume(t)
	}
	return true
}

func (ts *tenants) add(t *tenant) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.all == nil {
		ts.all = map[*tenant]bool{}
	}
	ts.all[t] = true
}

func (ts *tenants) any() bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return len(ts.all) > 0
}

func (ts *tenants) remove(t *tenant) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	delete(ts.all, t)
}

func (ts *tenants) pause(t *tenant) (startWeighing bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.paused, t.wasPaused = true, true
	t.stop()
	startWeighing, ts.weighing = !ts.weighing, true
	return startWeighing
}

func (ts *tenants) resume(t *tenant) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.paused = false
	t.whileAlive(proctree.Continue)
}

func (c *child) stop() {
	if c.ranCommands.Load() {
		c.whileAlive(proctree.Stop)
	} else {
		_ = c.cmd.Process.Signal(syscall.SIGSTOP) // it fails only for a process that has ended
	}
}

// whileAlive acts on the child's process id, unless that may be another's by now.
func (c *child) whileAlive(act func(pid int)) {
	if c.life.Err() == nil {
		act(c.cmd.Process.Pid)
	}
}

// keepWithinMemory runs until no task that was paused is left, and so only light children beyond the slots.
func (p *Pool) keepWithinMemory() {
	for p.shed() {
		time.Sleep(weighEvery)
	}
}

// shed ends children until the rest fit in the pool's memory: idle ones first, which lose
// nothing, and then the largest paused ones. It reports whether to go on weighing.
func (p *Pool) shed() (goOn bool) {
	ts := &p.tenants
	ts.mu.Lock()
	defer ts.mu.Unlock()
	var total int64
	paused := map[*tenant]int64{}
	for t := range ts.all {
		size := p.weigh(t.child)
		goOn = goOn || t.wasPaused
		if total += size; t.paused {
			paused[t] = size
			t.stop() // again, for a process that was being born or that someone has continued
		}
	}
	if ts.weighing = goOn; !goOn {
		return false
	}
	p.shedIdle(p.config.Memory - total)
	largestFirst := func(a, b *tenant) int { return cmp.Compare(paused[b], paused[a]) }
	for _, t := range slices.SortedFunc(maps.Keys(paused), largestFirst) {
		if total > p.config.Memory {
			t.evict()
			total -= paused[t]
		}
	}
	return true
}

// shedIdle ends the idle children that do not fit in so many bytes.
func (p *Pool) shedIdle(room int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range slices.Backward(p.idle) {
		if room -= p.weigh(c); room < 0 {
			c.kill()
		}
	}
}

// weigh is a child's memory in bytes, with that of a user's command and of the files that this keeps in memory.
func (p *Pool) weigh(c *child) (size int64) {
	c.whileAlive(func(pid int) {
		if !c.ranCommands.Load() {
			size = proctree.OwnMemory(pid)
			return
		}
		size = proctree.Memory(pid)
		for _, command := range proctree.Children(pid) {
			// Until the command has entered its own small root, it still has the machine's.
			var root syscall.Statfs_t
			if syscall.Statfs(fmt.Sprintf("/proc/%d/root", command), &root) == nil && int64(root.Blocks)*int64(root.Bsize) <= p.config.Memory {
				size += int64(root.Blocks-root.Bfree) * int64(root.Bsize)
			}
		}
	})
	return size
}
