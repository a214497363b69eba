package ledger

// This file lets a job be recorded before its SQL can be bound, which means finding the tables and columns that its names stand for.
//
// A folder's statements create and change the tables that its other jobs read. So those jobs are recorded with their SQL alone, and
// wait. When its turn comes, a job's driver submits it again in its user's name, and that write replaces the record. The job
// keeps its id and its attempt, so it can be waited for and cancelled throughout, and it happens once. See journal/nights-with-state.md.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Deferral says when a job's SQL is bound.
type Deferral struct {
	// After lists the jobs that must have finished. The job fails if one of them does.
	After []tabledb.JobID `cbor:"1,keyasint,omitempty"`
	// Reads and Writes name tables and other definitions. The job does not overtake an earlier one that it conflicts with.
	Reads  []string `cbor:"2,keyasint,omitempty"`
	Writes []string `cbor:"3,keyasint,omitempty"`
	// Inputs are those of Spec.Inputs that were fixed at submission.
	Inputs map[string]tabledb.JobID `cbor:"4,keyasint,omitempty"`
	// Label is the client's own.
	Label string `cbor:"7,keyasint,omitempty"`
	// Bound says that the rest of the Spec has been filled in.
	Bound bool `cbor:"5,keyasint,omitempty"`
	// Changes is set with Bound, unless the job is a query or has nothing to do, as CREATE TABLE IF NOT EXISTS may.
	Changes bool `cbor:"6,keyasint,omitempty"`
	// RefusedAt is the Seq of the record of its request's refusal, if the request was refused before it was accepted.
	RefusedAt int64 `cbor:"8,keyasint,omitempty"`
}

// Needs lists the jobs that must have finished, with those whose outputs are read.
func (d *Deferral) Needs() []tabledb.JobID {
	return slices.AppendSeq(slices.Clip(d.After), maps.Values(d.Inputs))
}

// IsUnbound reports whether it is not yet known what the job's SQL reads or does.
func (s Spec) IsUnbound() bool { return s.Deferral != nil && !s.Deferral.Bound }

// AsSubmitted undoes the binding of a deferred job, so that a retry goes by the tables as they then are. Any other job stays as it is.
func (s Spec) AsSubmitted() Spec {
	if s.Deferral == nil {
		return s
	}
	d := *s.Deferral
	d.Bound, d.Changes = false, false
	return Spec{
		RequestID: s.RequestID, User: s.User, Name: s.Name, SQL: s.SQL, Statement: s.Statement, Now: s.Now, TimeZone: s.TimeZone,
		SearchPath: s.SearchPath, Priority: s.Priority, Deadline: s.Deadline, Placement: s.Placement, Limits: s.Limits,
		AllowPartial: s.AllowPartial, Outstanding: s.Outstanding, Night: s.Night, AnyDates: s.AnyDates, Inputs: d.Inputs, Deferral: &d,
		Conditions: s.Conditions,
	}
}

// ConflictsWith reports whether a deferred job must let an earlier one end first. Only one user's jobs conflict, since
// the lists are the submitter's own word, and must not be a way to hold up other users.
func (j Job) ConflictsWith(other Job) bool {
	mine, theirs := j.Deferral, other.Deferral
	return theirs != nil && other.User == j.User && other.Seq < j.Seq &&
		(shareAny(mine.Writes, theirs.Writes) || shareAny(mine.Writes, theirs.Reads) || shareAny(mine.Reads, theirs.Writes))
}

// CorrectDeferred gives a deferred job that has failed or was cancelled the SQL and the order of its request's repeat. It has had no
// effect, and a new request id would run its folder's other statements twice. Any other job is returned as it is.
// It also loses the lineage by which its error was withheld, so the given reason takes that error's place.
func CorrectDeferred(ctx context.Context, l *Ledger, first Job, repeat Spec, reason string) (Job, error) {
	if first.Deferral == nil || repeat.Deferral == nil || !first.IsNamed(repeat.Name) || first.Night != repeat.Night ||
		!first.State.Ended() || first.State == Finished {
		return first, nil
	}
	return l.changeAttempt(ctx, first.Attempt, func(_ *txn, j Job) (Job, error) {
		if j.Attempt != first.Attempt {
			return j, nil
		}
		d := *repeat.Deferral
		d.RefusedAt = j.Deferral.RefusedAt
		d.Inputs = maps.Collect(maps.All(j.Deferral.Inputs))
		maps.Copy(d.Inputs, repeat.Inputs)
		j.SQL, j.AnyDates, j.Deferral = repeat.SQL, repeat.AnyDates, &d
		j.Spec, j.Pin, j.Partial, j.Reason = j.AsSubmitted(), nil, nil, reason
		return j, nil
	})
}

func shareAny(a, b []string) bool {
	return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
}

// A binding is the write that binds a job.
type binding struct {
	spec Spec
	// finish is set if the job ends in that write.
	finish *Change
	// pin, if it is set, has the guards and writes that give a new job the input of pinned.
	pin    *kv.Txn
	pinned Job
}

// bindDeferred is Submit or Apply for a spec that Binds a deferred job. It gives ErrFenced, or ErrChanged if a premise or a definition
// that was consulted has changed, or the job's turn has not come. If the tables have changed, the job is left for its driver to pin.
func bindDeferred(ctx context.Context, l *Ledger, driver piece.Site, b binding) (Job, error) {
	spec, from, finish := b.spec, *b.spec.Binds, b.finish
	return l.changeAttempt(ctx, from.Attempt, func(t *txn, j Job) (Job, error) {
		pin := b.pin
		b.pin = nil // if this write does not apply, its guards may be why
		if err := j.drivenBy(from.Attempt, from.Epoch); err != nil || !j.IsUnbound() {
			return j, err
		}
		if err := b.guard(t, j); err != nil {
			return j, err
		}
		deferral, outstanding := *j.Deferral, j.Outstanding
		if pin != nil {
			t.Guards, t.Writes = append(t.Guards, pin.Guards...), append(t.Writes, pin.Writes...)
			j = j.asPinned(b.pinned)
		}
		deferral.Bound, j.Spec = true, spec
		deferral.Changes = spec.Creates != nil || spec.Writes != nil || finish != nil && finish.Put != nil
		j.Deferral, j.Outstanding, j.Binds = &deferral, outstanding, nil
		if finish != nil {
			j.State, j.Ended, j.Output.Dropped, j.Unsettled = Finished, l.Now(), noOutput, t.Ledger.Voters.Lopsided()
			return j, finish.write(t)
		}
		if pin == nil {
			t.expectReading(j)
		}
		if driver != j.Driver {
			j.Driver, j.Epoch = driver, j.Epoch+1
		}
		return j, nil
	})
}

// asPinned gives a new job's record all that has happened to one that is still in its first attempt, and has only waited.
func (j Job) asPinned(fresh Job) Job {
	fresh.Seq, fresh.Driver, fresh.Epoch, fresh.Crashes, fresh.Histories = j.Seq, j.Driver, j.Epoch, j.Crashes, j.Histories
	fresh.PinID = tabledb.Nonce() // a restored ledger may bind the attempt again
	fresh.Pin = slices.Clone(fresh.Pin)
	for i := range fresh.Pin {
		fresh.Pin[i].CutName = ""
	}
	return fresh.withCutsNamed()
}

// reopenedKey is written whenever a job that had ended is retried. Nothing else can give a job an open one to wait for,
// since a member that has its record has those of all earlier jobs.
const reopenedKey = core.AnsweredPrefix + "reopened"

// guard checks all that the submission went by, and that no earlier job which this one conflicts with is open.
// So its driver need not ask the leader.
func (b binding) guard(t *txn, j Job) error {
	if err := cmp.Or(checkUses(t, b.spec.Consulted), checkPremises(t, b.spec.Premises)); err != nil {
		return err
	}
	guardPremises(t, b.spec.Premises)
	if _, err := t.Get(reopenedKey, new(bool)); err != nil {
		return err
	}
	open, err := t.openJobs(kv.PassOver)
	if i := slices.IndexFunc(open, j.ConflictsWith); i >= 0 {
		return fmt.Errorf("job %s comes after job %s, which has %w", j.ID, open[i].ID, core.ErrChanged)
	} else if err != nil {
		return err
	}
	return refuseLaterTable(t, j, b.spec.Writes)
}

// refuseLaterTable keeps a write out of a table that has taken the place of the one which it was meant for. It is bound after
// a wait or a retry, so its name may by now stand for a later night's table. The first table of a name has taken no other's place.
func refuseLaterTable(t *txn, j Job, w *Write) error {
	if w == nil {
		return nil
	}
	found, err := findDefinitions(t, w.Key, ddl.Key{Schema: w.Key.Schema})
	if err != nil || found[0].Seq < j.Seq {
		return err
	}
	dropped, err := lastDropped(t, w.Key)
	if err != nil {
		return err
	}
	creator, err := t.job(w.Table)
	if err != nil || max(dropped, found[1].Seq) < j.Seq && creator.Creates.Found.Revision == 0 {
		return err
	}
	return fmt.Errorf("%w: a statement that was submitted later has made table %s anew, so this one would not do what it "+
		"would have done in its turn; if its SQL is still right, run that with `braid sql`", core.ErrInvalid, w.Key)
}
