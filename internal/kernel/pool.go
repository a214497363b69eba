// Package kernel does all that a node does to rows, with DuckDB, in child
// processes.
//
// A child runs one task at a time, on one thread, within a memory limit. Its SQL
// sees the task's inputs and no other file. So a bad query can cost its own
// child and nothing else. Children start on demand, end when idle, and die with
// their parent. A program that uses a Pool must call RunChildIfAsked first.
//
// A child serves three kinds of request, each with its own instance of DuckDB:
//
//   - A job's tasks (Pool.Run) go to the engine, whose SQL is the user's and is locked in.
//   - The user's own files (Infer, Convert, Survey, Export) go to the clerk, which
//     reaches any file and so runs only braid's SQL.
//   - A Session reaches no file at all. Nor does the DuckDB of a Function, which is
//     how the planner runs in a child.
//
// The same task over the same inputs, in the same order and with the same memory,
// writes the same bytes. Every error from a child has a Class.
package kernel

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"braid/internal/base/fair"
	"braid/internal/kernel/proctree"
)

const (
	// DefaultSlotMemory is in bytes.
	DefaultSlotMemory = 2 << 30
	asideMemory       = 256 << 20
	// maxSessions bounds the children that plan, which a burst of jobs would
	// otherwise start by the hundred.
	maxSessions = 3
	// idleLife outlasts the pauses within a job, so that few tasks wait for a start.
	idleLife = 30 * time.Second
)

// ErrClosed is what a pool answers after Close.
var ErrClosed = errors.New("the kernel is closed")

// Config sizes a pool.
type Config struct {
	// Nice is how far the CPU priority of tasks is below that of this process.
	Nice int
	// Slots is how many tasks run at once. The default is 1.
	Slots int
	// Memory is in bytes, for all slots together. The default is 2 GiB a slot.
	Memory int64
	// Dir holds each child's own folder, where it spills. It should be on the
	// file system of the tasks' files, or they are copied. The default is the
	// system's temporary folder.
	Dir string
	// Programs allows stages with a piece.Program. A command gets half a slot's
	// memory, and of the machine's files sees only /usr and the like, less the
	// Hidden folders.
	Programs bool
	Hidden   []string
	// CallCPU is the most CPU time for one call of a Function. The default is 30 s.
	CallCPU time.Duration
}

// A Pool owns child processes. It is safe for concurrent use.
type Pool struct {
	config   Config
	slots    chan struct{}
	sessions *fair.Semaphore
	life     context.Context
	close    context.CancelFunc
	children sync.WaitGroup
	aside    *Pool
	tenants  tenants
	caller   *caller

	mu   sync.Mutex
	idle []*child // the most recently used last
}

// NewPool makes a pool. It starts no process yet.
func NewPool(config Config) *Pool {
	config.Slots = max(config.Slots, 1)
	if config.Memory <= 0 {
		config.Memory = int64(config.Slots) * DefaultSlotMemory
	}
	if config.Dir == "" {
		config.Dir = os.TempDir()
	}
	if config.CallCPU <= 0 {
		config.CallCPU = defaultCallCPU
	}
	p := emptyPool(config)
	p.caller = newCaller(config)
	p.aside = emptyPool(Config{Slots: 1, Memory: min(asideMemory, config.Memory/int64(config.Slots)), Dir: config.Dir})
	return p
}

func emptyPool(config Config) *Pool {
	p := &Pool{config: config, slots: make(chan struct{}, config.Slots), sessions: fair.NewSemaphore(maxSessions)}
	p.life, p.close = context.WithCancel(context.Background())
	return p
}

// Slots is how many tasks it runs at once.
func (p *Pool) Slots() int { return p.config.Slots }

// Aside is one more slot, with little memory, for tasks that should not wait for
// the others. It closes with the pool.
func (p *Pool) Aside() *Pool { return p.aside }

// Close kills the children, and returns when they and their folders are gone.
func (p *Pool) Close() {
	p.mu.Lock()
	p.close()
	p.mu.Unlock()
	p.children.Wait()
	if p.aside != nil {
		p.aside.Close()
		p.caller.close()
	}
}

// ask has a child answer one request, once a slot is free. Tasks may hold all the slots for
// ever, and nobody pauses them for a request. So while there are any, the slot beside them
// will do too, unless the request proves to need more memory than that has.
func (p *Pool) ask(ctx context.Context, req request, each func(*reply) error) (rep *reply, err error) {
	var beside chan struct{}
	if p.tenants.any() && len(p.slots) == cap(p.slots) && (req.Convert == nil || !req.Convert.InTurn) {
		beside = p.aside.slots
	}
	for {
		from := p
		select {
		case p.slots <- struct{}{}:
		case beside <- struct{}{}:
			from = p.aside
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		err = from.lend(func(c *child) (err error) {
			rep, err = c.call(ctx, req, each)
			return err
		})
		if <-from.slots; from == p || ClassOf(err) != Memory {
			return rep, err
		}
		beside = nil
	}
}

// Check starts a fresh child and has it answer. So it tells a node that can run nothing from a task that kills its child.
func (p *Pool) Check(ctx context.Context) error {
	p.mu.Lock()
	if p.life.Err() != nil {
		p.mu.Unlock()
		return ErrClosed
	}
	c, err := startChild(p.life, p.config.Dir, asideMemory)
	if err == nil {
		p.children.Go(c.reap)
	}
	p.mu.Unlock()
	if err != nil {
		return err
	}
	defer c.kill()
	_, err = c.call(ctx, request{}, nil)
	return err
}

// inTurn lends a child that takes no slot, once it is the turn of the context's user.
func (p *Pool) inTurn(ctx context.Context, use func(*child) error) error {
	leave, err := p.sessions.Acquire(ctx)
	if err != nil {
		return err
	}
	defer leave()
	return p.lend(use)
}

func (p *Pool) lend(use func(*child) error) error {
	c, err := p.take(false)
	if err != nil {
		return err
	}
	defer p.put(c)
	if err = use(c); err != nil && p.life.Err() != nil {
		return ErrClosed
	}
	return err
}

// take returns an idle child of the kind that is asked for, or starts one.
func (p *Pool) take(background bool) (*child, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return nil, ErrClosed
	}
	for i, c := range slices.Backward(p.idle) {
		if c.background != background {
			continue
		}
		if p.idle = slices.Delete(p.idle, i, i+1); c.retire.Stop() && c.life.Err() == nil {
			return c, nil
		}
	}
	c, err := startChild(p.life, p.config.Dir, p.config.Memory/int64(p.config.Slots))
	if err != nil {
		return nil, err
	}
	if c.background = background; background {
		proctree.Yield(c.cmd.Process.Pid, proctree.Lowest)
	} else if p.config.Nice > 0 {
		proctree.Yield(c.cmd.Process.Pid, p.config.Nice)
	}
	p.children.Go(c.reap)
	return c, nil
}

func (p *Pool) put(c *child) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.DeleteFunc(p.idle, func(c *child) bool { return c.life.Err() != nil })
	c.retire = time.AfterFunc(idleLife, c.kill)
	p.idle = append(p.idle, c)
}
