package kernel

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/crash"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
)

// This file runs Go code in a child process. Go can neither stop a goroutine nor bound
// its memory, nor recover from a stack overflow, so code that a user's SQL can drive
// to any of those cannot safely run in a node.
//
// A call is first tried in one of a few warm children, with little CPU time and
// memory. If it breaks down there, it is tried again in a new child with the full
// limits, one call at a time (or two, of different users). That has two effects. Costly calls queue behind each
// other and hardly delay the cheap ones. And only a breakdown in a new process is
// held against a call, so nothing that an earlier call left behind can fail it.
//
// No limit is on the wall clock, so a busy or paused machine never fails a call.
// Nor does a child that could not start, or that someone killed.

const (
	// firstTryCPU is several times what the hardest TPC-DS query takes to plan.
	firstTryCPU = 2 * time.Second
	// defaultCallCPU is how long one bad call can keep other costly ones waiting.
	defaultCallCPU = 30 * time.Second
	// These are in bytes, and count as a slot's memory does: see guardMemory.
	firstTryMemory, lastTryMemory = 256 << 20, 1 << 30
	// maxResultBytes keeps a huge result out of the node, and a plan well within one
	// message between nodes (64 MiB).
	maxResultBytes = 16 << 20
	// resultCacheBytes holds the plans of a night's jobs many times over.
	resultCacheBytes = 16 << 20
	// exitCPU is the status of a child whose call used up its CPU time.
	exitCPU = 98
)

// A Breakdown is a call that crashed or passed a limit, even with a new process
// to itself. It would do so again on any node.
type Breakdown struct {
	// How completes a sentence such as "The planner ...".
	How string
	// stack is the start of what the child printed as it died.
	stack string
}

func (b *Breakdown) Error() string { return b.How }

// A Function is Go code that runs in a child, beside an empty DuckDB.
type Function[In, Out any] struct{ name string }

// functions is filled while the program starts, so a child has the same as its parent.
var functions = map[string]func(*Database, []byte) ([]byte, error){}

// Define makes a Function, and may only initialize a package's variable. Only the
// exported fields of In and Out reach the other process. Unless it is Run, the body must give
// the same result for the same argument, since results are cached. An error that is
// the argument's fault must have the class Query; any other is a Breakdown.
func Define[In, Out any](name string, body func(*Database, In) (Out, error)) Function[In, Out] {
	if functions[name] != nil {
		panic("two functions are named " + name)
	}
	functions[name] = func(db *Database, argument []byte) ([]byte, error) {
		var in In
		if err := codec.Canonical.Unmarshal(argument, &in); err != nil {
			return nil, err
		}
		out, err := body(db, in)
		if err != nil {
			return nil, err
		}
		return codec.Canonical.Marshal(out)
	}
	return Function[In, Out]{name}
}

// Call runs the function. It never waits behind tasks. An error that is neither of
// class Query nor a *Breakdown is the machine's, and another call may succeed.
func (f Function[In, Out]) Call(ctx context.Context, p *Pool, in In) (Out, error) {
	return f.call(ctx, p, in, firstTryCPU, true)
}

// Try is Call with only the first try, in a warm child, and so much CPU time. It is for a function that keeps
// something in that child, or a caller that has another way to do what proves costly. Its *Breakdown says
// only that: the call might succeed with the full limits.
func (f Function[In, Out]) Try(ctx context.Context, p *Pool, in In, cpu time.Duration) (Out, error) {
	return f.call(ctx, p, in, cpu, false)
}

// Run is for a function that talks to its caller, and so may take long and give another result each time. It waits for no
// other call, and has one try, with the full memory and so much CPU time.
func (f Function[In, Out]) Run(ctx context.Context, p *Pool, in In, cpu time.Duration) (out Out, err error) {
	argument, err := codec.Canonical.Marshal(in)
	if err != nil {
		return out, fmt.Errorf("encode the argument of %s: %w", f.name, err)
	}
	err = p.caller.runs.lend(func(c *child) error {
		result, err := c.try(ctx, &call{f.name, argument, cpu, true})
		if err != nil {
			return err
		}
		return codec.Canonical.Unmarshal(result, &out)
	})
	return out, err
}

func (f Function[In, Out]) call(ctx context.Context, p *Pool, in In, firstCPU time.Duration, insist bool) (out Out, err error) {
	argument, err := codec.Canonical.Marshal(in)
	if err != nil {
		return out, fmt.Errorf("encode the argument of %s: %w", f.name, err)
	}
	result, err := despiteKills(ctx, func() ([]byte, error) { return p.caller.call(ctx, f.name, argument, firstCPU, insist) })
	if err != nil {
		return out, err
	}
	return out, codec.Canonical.Unmarshal(result, &out)
}

// despiteKills repeats work that has no effects, if its child died through no fault of its own.
// One event, such as a lack of memory, may have killed the idle child that the second try gets.
func despiteKills[T any](ctx context.Context, work func() (T, error)) (result T, err error) {
	const tries = 3
	for range tries {
		if result, err = work(); ClassOf(err) != Crash || ctx.Err() != nil {
			break
		}
	}
	return result, err
}

// A call is a request to run a Function.
type call struct {
	Name     string
	Argument []byte
	CPU      time.Duration
	// Roomy says that the memory is for Go's heap, and not for DuckDB.
	Roomy bool
}

// A caller has the children that run a pool's functions.
type caller struct {
	firstTry, lastTry, runs *Pool
	cpu                     time.Duration
	// lostChild says that a child has died, or not started, through no fault of its call.
	lostChild atomic.Bool

	mu sync.Mutex
	// results spares the children what a job's driver asks again after its submission. Once they have half of
	// resultCacheBytes they become the older ones, so that the latest are never dropped.
	results, older map[[sha256.Size]byte][]byte
	bytes          int
}

func newCaller(config Config) *caller {
	slot := config.Memory / int64(config.Slots)
	c := &caller{
		firstTry: emptyPool(Config{Slots: 1, Memory: min(firstTryMemory, slot), Dir: config.Dir}),
		lastTry:  emptyPool(Config{Slots: 1, Memory: min(lastTryMemory, slot), Dir: config.Dir}),
		runs:     emptyPool(Config{Slots: 1, Memory: min(lastTryMemory, slot), Dir: config.Dir}),
		cpu:      config.CallCPU,
	}
	c.lastTry.sessions = fair.NewSemaphore(1)
	return c
}

func (c *caller) close() {
	c.firstTry.Close()
	c.lastTry.Close()
	c.runs.Close()
}

func (c *caller) call(ctx context.Context, name string, argument []byte, firstCPU time.Duration, insist bool) (result []byte, err error) {
	key := sha256.Sum256(append([]byte(name+"\n"), argument...))
	if result, known := c.cached(key); known {
		return result, nil
	}
	err = c.firstTry.inTurn(ctx, func(warm *child) (err error) {
		result, err = warm.try(ctx, &call{name, argument, min(firstCPU, c.cpu), false})
		return err
	})
	if errors.As(err, new(*Breakdown)) {
		if !insist {
			return nil, err
		}
		err = c.lastTry.inTurn(ctx, func(fresh *child) (err error) {
			defer fresh.kill()
			result, err = fresh.try(ctx, &call{name, argument, c.cpu, false})
			return err
		})
	}
	if b, broke := errors.AsType[*Breakdown](err); broke {
		slog.Warn("a call broke down in a child process", "function", name, "how", b.How, "stack", b.stack)
	} else if err == nil {
		c.cache(key, result)
	} else if ClassOf(err) == Crash {
		c.lostChild.Store(true)
	}
	return result, err
}

// LostChild reports whether, since it was last asked, a Function's process has died or not started for a reason that may be the machine's.
func (p *Pool) LostChild() bool { return p.caller.lostChild.Swap(false) }

func (c *caller) cached(key [sha256.Size]byte) (result []byte, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if result, known = c.results[key]; !known {
		result, known = c.older[key]
	}
	return result, known
}

func (c *caller) cache(key [sha256.Size]byte, result []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.results == nil || c.bytes > resultCacheBytes/2 {
		c.older, c.results, c.bytes = c.results, map[[sha256.Size]byte][]byte{}, 0
	}
	c.results[key] = result
	c.bytes += 2*len(key) + len(result)
}

// faultSignals are those that a process brings on itself.
var faultSignals = []syscall.Signal{syscall.SIGSEGV, syscall.SIGBUS, syscall.SIGILL, syscall.SIGFPE, syscall.SIGABRT}

// try has the child make a call, and decides whose fault an error is.
func (c *child) try(ctx context.Context, f *call) ([]byte, error) {
	const exitGoCrash = 2 // the status after a panic or a fatal error
	began := false
	rep, err := c.call(ctx, request{Call: f, EndSession: true}, func(*reply) error { began = true; return nil })
	switch {
	case err == nil:
		return rep.Returned, nil
	case !began, ctx.Err() != nil, ClassOf(err) == Query:
		return nil, err
	case ClassOf(err) == Memory:
		return nil, &Breakdown{How: "ran out of memory", stack: err.Error()}
	case rep != nil:
		return nil, crashed(err.Error())
	}
	status := c.cmd.ProcessState.Sys().(syscall.WaitStatus) // without a reply, call has waited for the end
	switch {
	case status.ExitStatus() == exitCPU:
		return nil, &Breakdown{How: fmt.Sprintf("used more than %v of CPU time", f.CPU)}
	case status.ExitStatus() == exitGoCrash:
		return nil, crashed(string(c.stderr))
	case slices.Contains(faultSignals, status.Signal()):
		return nil, crashed(c.cmd.ProcessState.String())
	}
	return nil, err
}

func crashed(report string) *Breakdown {
	first, _, _ := strings.Cut(strings.TrimSpace(report), "\n")
	return &Breakdown{How: fmt.Sprintf("crashed (%.200s)", first), stack: report}
}

// call is the child's end of try.
func (w *worker) call(f *call, rep *reply) (err error) {
	if err := w.needSession(); err != nil {
		return err
	}
	// The parent holds against the call only what happens after this reply.
	if err := w.replies.Encode(reply{More: true}); err != nil {
		return err
	}
	defer guardCPU(f.CPU)()
	if f.Roomy {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(w.memory + memorySlack/2))
	}
	crash.Misbehave(f.Name, f.Argument)
	result, err := functions[f.Name](&Database{w}, f.Argument)
	if len(result) > maxResultBytes {
		return errorf(Memory, "the result has %d bytes, and the limit is %d", len(result), maxResultBytes)
	}
	rep.Returned = result
	return err
}

// guardCPU ends the process if it uses so much more CPU time before stop is called.
func guardCPU(limit time.Duration) (stop func()) {
	spent := cpuTime() + limit
	return guard(func() {
		if cpuTime() > spent {
			os.Exit(exitCPU)
		}
	})
}

// A Database is a Session as a Function sees it, from within the child. Its errors
// have a Class, and it stays usable after one of class Query.
type Database struct{ worker *worker }

// Query is Session.Query.
func (db *Database) Query(sql string, args ...string) ([][]string, error) {
	var rep reply
	err := db.worker.execute(&statement{SQL: sql, Args: args}, &rep)
	return rep.Rows, classified(err)
}

// Exec is Session.Exec.
func (db *Database) Exec(script string) error {
	return classified(db.worker.execute(&statement{SQL: script, Script: true}, new(reply)))
}

// KeySQL gives the BLOB expression, over a side's Columns, whose bytes are a
// row's piece.Key. It reads only the side's Key and Columns.
func (db *Database) KeySQL(side piece.Side) (string, error) {
	db.worker.marked = true
	sql, err := keySQL(db.worker.session, &side)
	return sql, classified(err)
}

// Folds reports whether tasks combine a side by its Folds. They leave that to DuckDB for a type that they cannot order or add.
func (db *Database) Folds(side piece.Side) (bool, error) {
	db.worker.marked = true
	f, err := (&engine{db: db.worker.session}).formOf(&side)
	return f.folds != nil, classified(err)
}

// classified is classify as an error, which is nil if there is none.
func classified(err error) error {
	if err == nil {
		return nil
	}
	return classify(err)
}
