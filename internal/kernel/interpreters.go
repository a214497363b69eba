package kernel

// This file keeps the Python interpreters of a child, from one task of a job to the next.
//
// No interpreter serves two jobs. A function can remember the rows that it has seen, and could otherwise
// hand them to a user who may not read them.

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
	memory int64 // of the slot

	// mu is held throughout a task that calls Python.
	mu      sync.Mutex
	running []*interpreter // the most recently used last
	task    *Task
	hidden  []string
}

// An interpreter serves one job's functions in one environment.
type interpreter struct {
	*python.Interpreter
	job     piece.Owner
	env     python.Environment
	failed  bool
	used    time.Time
	counted time.Duration // of its processor time, by earlier tasks
}

// begin lets a task call its functions, until it calls end. That gives the processor time which they took.
func (all *interpreters) begin(t *Task, hidden []string) (end func() time.Duration) {
	if len(t.Python()) == 0 {
		return func() time.Duration { return 0 }
	}
	all.mu.Lock()
	all.task, all.hidden = t, hidden
	room := all.memory / 4 // for other jobs' interpreters, so that jobs which take turns do not import their packages at each
	all.closeIf(func(p *interpreter) bool {
		if p.job != t.Job {
			room -= p.Memory()
		}
		return p.job != t.Job && room < 0
	})
	return all.end
}

func (all *interpreters) end() (cpu time.Duration) {
	defer all.mu.Unlock()
	for _, p := range all.running {
		if p.job == all.task.Job && !p.failed {
			total := max(p.CPU(), p.counted)
			cpu, p.counted, p.used = cpu+total-p.counted, total, time.Now()
		}
	}
	all.task = nil
	slices.SortStableFunc(all.running, func(a, b *interpreter) int { return a.used.Compare(b.used) })
	all.closeIf(func(p *interpreter) bool { return p.failed || p.job == "" })
	time.AfterFunc(idleLife, func() { // other tasks may keep the child itself busy
		all.mu.Lock()
		defer all.mu.Unlock()
		all.closeIf(func(p *interpreter) bool { return time.Since(p.used) >= idleLife })
	})
	return cpu
}

// closeIf asks about the most recently used first.
func (all *interpreters) closeIf(unwanted func(*interpreter) bool) {
	for i, p := range slices.Backward(all.running) {
		if unwanted(p) {
			p.Close()
			all.running = slices.Delete(all.running, i, i+1)
		}
	}
}

// find gives the present job's interpreter for an environment, and starts it if need be.
func (all *interpreters) find(env python.Environment) (*interpreter, error) {
	if i := slices.IndexFunc(all.running, func(p *interpreter) bool { return p.job == all.task.Job && p.env == env }); i >= 0 {
		return all.running[i], nil
	}
	started, err := python.Start(env, all.memory/2, all.hidden)
	if err != nil {
		return nil, err
	}
	p := &interpreter{Interpreter: started, job: all.task.Job, env: env}
	all.running = append(all.running, p)
	return p, nil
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
	p, err := all.find(env)
	if err != nil {
		return nil, blameCommand(functionError+spec.Name, err)
	}
	blame := func(err error) error {
		if err == nil {
			return nil
		}
		p.failed = true
		return blameCommand(functionError+spec.Name, err)
	}
	f, err := p.Load(spec, arguments, result)
	return func(arguments arrow.RecordBatch) (arrow.RecordBatch, error) {
		values, err := f.Call(arguments)
		return values, blame(err)
	}, blame(err)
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
