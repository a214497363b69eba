package kernel

// This file keeps the Python interpreters of a child, from one task of a job to the next.
//
// No interpreter serves two jobs. A function can remember the rows that it has seen, and could otherwise
// hand them to a user who may not read them. So a child has those of one job at a time.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/apache/arrow-go/v18/arrow"

	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/python"
)

// MaxEnvironments bounds those of one job, since each has an interpreter with half a slot's memory.
const MaxEnvironments = 3

// Python lists the functions that a task may call.
func (t *Task) Python() (calls piece.PythonCalls) {
	switch {
	case t.Stage == nil:
	case t.Op == Map && t.Side >= 0 && t.Side < len(t.Stage.Sides):
		return t.Stage.Sides[t.Side].Python()
	case t.Op == Reduce && t.Unshuffled:
		return slices.Concat(t.Stage.Sides[0].Python(), piece.PythonIn(t.Stage.Reduce))
	case t.Op == Reduce:
		return piece.PythonIn(t.Stage.Reduce)
	}
	return nil
}

// interpreters are one child's.
type interpreters struct {
	memory int64

	// mu is held throughout a task that calls Python.
	mu      sync.Mutex
	job     piece.Owner
	running map[python.Environment]*python.Interpreter
	retire  *time.Timer
	task    *Task
	hidden  []string
	failed  bool
}

// begin lets a task call its functions, until it calls end. That gives the processor time which they took.
func (all *interpreters) begin(t *Task, hidden []string) (end func() time.Duration) {
	if len(t.Python()) == 0 {
		return func() time.Duration { return 0 }
	}
	all.mu.Lock()
	if all.retire != nil {
		all.retire.Stop()
	}
	if t.Job != all.job || t.Job == "" {
		all.closeAll()
	}
	all.job, all.task, all.hidden, all.failed = t.Job, t, hidden, false
	before := all.cpu()
	return func() time.Duration {
		defer all.mu.Unlock()
		used := max(all.cpu()-before, 0)
		if all.task = nil; all.failed {
			all.closeAll()
		}
		all.retire = time.AfterFunc(idleLife, func() { // other tasks may keep the child itself busy
			all.mu.Lock()
			defer all.mu.Unlock()
			all.closeAll()
		})
		return used
	}
}

func (all *interpreters) cpu() (sum time.Duration) {
	for _, p := range all.running {
		sum += p.CPU()
	}
	return sum
}

func (all *interpreters) closeAll() {
	for _, p := range all.running {
		p.Close()
	}
	all.running = map[python.Environment]*python.Interpreter{}
}

// bind is the engine's duck.PythonBinder.
func (all *interpreters) bind(encoded string, arguments, result *arrow.Schema) (duck.PythonHandler, error) {
	spec, err := piece.DecodePython(encoded)
	if err != nil || all.task == nil {
		return nil, errorf(Query, "this step of the job cannot call Python; please report that as a bug in braid")
	}
	env, given := all.task.Environments[spec.Environment]
	if !given && spec.Environment != "" {
		return nil, errorf(Input, "the task was not given the environment of the function %s", spec.Name)
	}
	if all.running[env] == nil {
		started, err := python.Start(env, all.memory/2, all.hidden)
		if err != nil {
			return nil, all.blame(spec, err)
		}
		all.running[env] = started
	}
	f, err := all.running[env].Load(spec, arguments, result)
	return func(arguments arrow.RecordBatch) (arrow.RecordBatch, error) {
		values, err := f.Call(arguments)
		return values, all.blame(spec, err)
	}, all.blame(spec, err)
}

func (all *interpreters) blame(f piece.PythonFunction, err error) error {
	if err == nil {
		return nil
	}
	all.failed = true
	return blameCommand(functionError+f.Name, err)
}

const functionError = "the Python function "

// IsFunctionError reports whether a task failed because of one.
func IsFunctionError(err error) bool {
	return ClassOf(err) == Query && strings.HasPrefix(err.Error(), functionError)
}

// blameCommand makes the failure of a user's command the job's own.
func blameCommand(command string, err error) error {
	if _, own := errors.AsType[*confine.Failure](err); own {
		return errorf(Query, "%s %v", command, err)
	} else if errors.Is(err, confine.ErrUnavailable) {
		return errorf(Query, "%v", err)
	}
	return err
}

// PythonVersion gives that of the python3 which functions would get on this machine.
func (p *Pool) PythonVersion() (string, error) { return python.Version(p.config.Hidden) }

// CheckPython is python.Check, for a few callers at a time.
func (p *Pool) CheckPython(ctx context.Context, f piece.PythonFunction) (fault string, _ error) {
	leave, err := p.sessions.Acquire(ctx)
	if err != nil {
		return "", err
	}
	defer leave()
	return python.Check(f, p.config.Hidden)
}
