package driver

// This file has the rule for every step that a driver tries again. The job's status shows the step's last error. The job
// fails at once if no try could do better, and otherwise when any other wait would end.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger"
	"braid/internal/plan"
)

// briefSetback is how long a step may keep failing whatever the deadline, since a job that is merely late goes on.
const briefSetback = 5 * time.Second

// A refusal is a reason to fail a job that no second try would change.
type refusal struct{ error }

func isFinal(err error) bool {
	return errors.As(err, new(*plan.Refusal)) || errors.As(err, new(refusal)) || ledger.IsFinal(err)
}

// A setback is a step whose every try has failed for some time.
type setback struct {
	wait
	since time.Time
}

// persist tries a step until it works, the attempt ends, or the job has failed by it.
func persist[T any](a *attempt, step string, try func(context.Context) (T, error)) (result T, ok bool) {
	for a.ctx.Err() == nil {
		began := time.Now()
		result, err := try(a.ctx)
		slog.Debug("job step", "job", a.record.ID, "step", step, "took", time.Since(began), "err", err)
		if !a.shouldTryAgain(step, err) {
			return result, err == nil
		}
		ctxtime.Sleep(a.ctx, time.Second)
	}
	return result, false
}

// shouldTryAgain takes the outcome of a try, and fails the job if that is due.
func (a *attempt) shouldTryAgain(step string, err error) bool {
	now := a.term.Ledger.Now()
	s := a.noteTry(step, err, now)
	switch {
	case err == nil, a.ctx.Err() != nil:
		return false
	case isFinal(err):
		a.fail(err.Error())
		return false
	}
	if reason := s.giveUp(a.record, s.since, now); reason != nil && now.Sub(s.since) >= briefSetback {
		a.failForGood(reason.Error())
		return false
	}
	slog.Warn("drive a job; will try again", "job", a.record.ID, "step", step, "err", err)
	return true
}

func (a *attempt) noteTry(step string, err error, now time.Time) setback {
	a.term.mu.Lock()
	defer a.term.mu.Unlock()
	if err == nil {
		delete(a.setbacks, step)
		return setback{}
	}
	s, again := a.setbacks[step]
	if !again {
		s.since = now
	}
	s.wait = wait{why: fmt.Sprintf("its driver at %s cannot %s: %v", a.term.self, step, err), remedy: "see `braid doctor`"}
	if a.setbacks == nil {
		a.setbacks = map[string]setback{}
	}
	a.setbacks[step] = s
	return s
}

// setback is the wait for the step that has been failing longest, if any. It needs the term's lock.
func (a *attempt) setback() wait {
	if len(a.setbacks) == 0 {
		return wait{}
	}
	return slices.MinFunc(slices.Collect(maps.Values(a.setbacks)), func(s, t setback) int { return s.since.Compare(t.since) }).wait
}
