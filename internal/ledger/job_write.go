package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// maxReason keeps a long error from a row out of every voter's log.
const maxReason = 4 << 10

// Submit records a job, or returns the job that the same user and request id
// made before. If ready is set the job awaits nothing, and is pinned to the
// given tables in the same write, unless one of them has changed since it was
// read. A job that comes back Waiting is for its driver to pin. It gives ErrChanged
// if a premise or a definition that was consulted has changed, or its program must be stored again.
// Ahead is told of a pinned job just before the write, which may then fail (ahead.go).
func (l *Ledger) Submit(ctx context.Context, spec Spec, driver piece.Site, tables []tabledb.Table, ready bool, ahead ...func(Job)) (Job, error) {
	if spec.RequestID == "" {
		return Job{}, fmt.Errorf("%w: a submission needs a request id", core.ErrInvalid)
	}
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	job := NewJob(spec, driver, tabledb.Nonce()+originMark(l))
	if spec.Binds != nil {
		job.Attempt, ready, ahead = spec.Binds.Attempt, ready && spec.Binds.Try() == 1, nil // a later attempt may have to keep an earlier pin
	}
	var pin *kv.Txn
	if ready {
		if pin, err = pinning(ctx, l, &job, tables); err != nil {
			return Job{}, err
		}
	}
	if pin != nil {
		job.State, job.Pin = Running, tabledb.PinsOf(tables)
		job.Asking = job.asksSites()
		job = job.withCutsNamed()
		for _, tell := range ahead {
			tell(job)
		}
	}
	if spec.Binds != nil {
		return bindDeferred(ctx, l, driver, binding{spec: spec, pinned: job, pin: pin})
	}
	for {
		stored, applied, err := l.create(ctx, job, pin)
		if applied || err != nil {
			return stored, err
		}
		stored, found, err := l.submitted(ctx, job)
		if found || err != nil {
			return stored, err
		}
		job, pin = NewJob(spec, driver, tabledb.Nonce()), nil // nothing that was made for the other pin may count
	}
}

// enterWindow waits for the turn of a write that comes in bursts. See submitWindow.
func (l *Ledger) enterWindow(ctx context.Context) (leave func(), err error) {
	if leave, err = l.submits.Acquire(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	return leave, nil
}

// RecordRefusal records a submission that was refused, as a job that has failed and
// cannot be retried. The job has a request id of its own, so that the submitter's
// stays free for the corrected query. Repeats is the job that the submitter's already belongs to, if any.
func (l *Ledger) RecordRefusal(ctx context.Context, spec Spec, at piece.Site, repeats tabledb.JobID, reason string) error {
	spec = Spec{
		RequestID: "refused-" + tabledb.Nonce(), User: spec.User, Name: spec.Name, SQL: spec.SQL[:min(len(spec.SQL), maxReason)],
		Now: spec.Now, Outstanding: spec.Outstanding,
	}
	spec.SQL = strings.ToValidUTF8(spec.SQL, "")
	job := NewJob(spec, at, tabledb.Nonce())
	job.State, job.Refused, job.Repeats, job.Ended = Failed, true, repeats, spec.Now
	job.Reason = strings.ToValidUTF8("it was refused: "+reason[:min(len(reason), maxReason)], "")
	_, applied, err := l.create(ctx, job, nil)
	if !applied && err == nil {
		_, _, err = l.submitted(ctx, job)
	}
	return err
}

// create writes a job without reading first, since nearly every job is new.
func (l *Ledger) create(ctx context.Context, job Job, pin *kv.Txn) (_ Job, applied bool, err error) {
	revision, err := l.Store.Create(ctx, func(raw *kv.Txn) {
		t := wrap(l, raw)
		for _, key := range jobKeys(job.ID) {
			t.Guard(key, 0)
		}
		if pin != nil {
			t.Guards, t.Writes = append(t.Guards, pin.Guards...), append(t.Writes, pin.Writes...)
		} else {
			t.expectReading(job)
		}
		for _, use := range job.Consulted {
			t.Guard(definitionKey(use.Key), use.Revision)
		}
		guardPremises(t, job.Premises)
		t.guardProgram(job)
		t.fenceSubmission(job)
		t.putJob(Job{}, job)
	})
	if revision != 0 {
		job.Seq = revision
	}
	return job, revision != 0, err
}

// submitted looks for the record that made create fail.
func (l *Ledger) submitted(ctx context.Context, job Job) (stored Job, found bool, err error) {
	expired := false
	stored, err = view(ctx, l.Local(), func(t *txn) (j Job, err error) {
		if j, found, expired, err = t.findJob(job.ID); !found && !expired && err == nil {
			err = cmp.Or(t.checkSubmission(job), checkUses(t, job.Consulted), checkPremises(t, job.Premises), t.checkProgram(job))
		}
		return j, err
	})
	if expired || found && (stored.RequestID != job.RequestID || stored.User != job.User) {
		return Job{}, false, fmt.Errorf("%w: request id %q was used before; choose another", core.ErrInvalid, job.RequestID)
	}
	return stored, found, err
}

// change applies a pure change to a job, and returns the record as it then is,
// even with a refusal. The change may add writes of its own to the transaction;
// they are dropped if the record stays the same.
func (l *Ledger) change(ctx context.Context, id tabledb.JobID, step func(*txn, Job) (Job, error)) (after Job, err error) {
	err = l.update(ctx, func(t *txn) error {
		before, err := t.job(id)
		if err != nil {
			return err
		}
		if after, err = step(t, before); err != nil || reflect.DeepEqual(before, after) {
			t.Discard()
			return err
		}
		if after.State.Ended() && !before.State.Ended() {
			after.Ended, err = t.Stamp(after.Ended)
		}
		t.putJob(before, after)
		return err
	})
	return after, err
}

// changeAttempt is change for a driver, which names its job by its attempt.
func (l *Ledger) changeAttempt(ctx context.Context, attempt piece.Owner, step func(*txn, Job) (Job, error)) (Job, error) {
	id, ok := tabledb.JobOf(attempt)
	if !ok {
		return Job{}, fmt.Errorf("%w: %q is not an attempt", core.ErrInvalid, attempt)
	}
	j, err := l.change(ctx, id, step)
	if id.IsSlice() && errors.Is(err, core.ErrNotFound) {
		err = fmt.Errorf("%s is %w: its slice has been dropped", attempt, core.ErrFenced)
	}
	return j, err
}

// Pin starts a waiting job on the tables as they were read, or gives ErrChanged.
// Without lists the input that the job goes without. Use the pin in the result: an
// earlier one may have come first.
func (l *Ledger) Pin(ctx context.Context, attempt piece.Owner, epoch int64, tables []tabledb.Table, without ...tabledb.Shortfall) (Job, error) {
	return LineagesOf(l).Pin(ctx, attempt, epoch, tables, nil, without...)
}

// Pin is Ledger.Pin, which may be given the columns of a plan on those very tables, as for Trace.
func (ls Lineages) Pin(ctx context.Context, attempt piece.Owner, epoch int64, tables []tabledb.Table, columns map[string][]tabledb.SourceColumn, without ...tabledb.Shortfall) (Job, error) {
	l := ls.l
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		pinned, err := j.WithPin(attempt, epoch, tabledb.PinsOf(tables))
		if err != nil || j.State == Running {
			return pinned, err
		}
		for _, table := range tables {
			if table.Reading != nil {
				err = pinOutput(t, j, table)
			} else if !table.Kept {
				err = t.checkPin(j, table)
			}
			if err != nil {
				return j, err
			}
		}
		if pinned.BaseVersion, err = baseVersion(t, pinned); err != nil {
			return j, err
		}
		if pinned.Lineage, err = lineageAtPin(t, j, tables, columns); err != nil {
			return j, err
		}
		pinned.PinID, pinned.Partial = tabledb.Nonce(), partialOf(without, tables)
		pinned.Regions, err = regionsOf(t, pinned.Pin)
		return pinned.withCutsNamed(), err
	})
}

// Claim takes a job from the driver of the given epoch, or gives ErrFenced.
func (l *Ledger) Claim(ctx context.Context, id tabledb.JobID, epoch int64, driver piece.Site) (Job, error) {
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	return l.change(ctx, id, func(_ *txn, j Job) (Job, error) { return j.Claim(epoch, driver) })
}

// Publish finishes a job, or gives ErrFenced. Two sites must just have confirmed each part, and it gives
// ErrChanged if one of them, or a node that it went by, has been removed. The final status is kept for FinalStatus, and the job's name passes to this
// output unless a newer job has it. The final status is the short form of the manifest's Detail.
// A job that creates a table does so in the same write, or else comes back Failed. A slice's comes back Cancelled if it has lost a unit.
// It records the answers of the job's sites as Hear does, which a brief job has had no time for.
func (l *Ledger) Publish(ctx context.Context, attempt piece.Owner, epoch int64, m piece.Manifest, finalStatus []byte, answers ...Answers) (Job, error) {
	return publish(ctx, l, attempt, epoch, m, finalStatus, nil, answers)
}

func publish(ctx context.Context, l *Ledger, attempt piece.Owner, epoch int64, m piece.Manifest, finalStatus []byte, w *tableWrite, answers []Answers) (Job, error) {
	if err := m.Check(l.Sites()); err != nil {
		return Job{}, fmt.Errorf("publish %s %w: %w", attempt, core.ErrInvalid, err)
	}
	if IsSlice(attempt) { // nobody can ask how it went
		finalStatus, m.Detail = nil, nil
	}
	catalog, out, finalStatus, err := l.newCatalog(ctx, attempt, m, finalStatus)
	if err != nil {
		return Job{}, err
	}
	var last [2]clientv3.Op
	var both errgroup.Group // the job is waiting, so they share their rounds
	both.Go(func() (err error) {
		out.Manifest, last[0], err = l.Stage(ctx, attempt, catalog)
		return err
	})
	both.Go(func() (err error) {
		out.FinalStatus, last[1], err = l.Stage(ctx, attempt, finalStatus)
		return err
	})
	if err := both.Wait(); err != nil {
		return Job{}, err
	}
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		if j = j.withAccount(attempt, m.Account); j.State == Running {
			j = j.hearing(answers...)
		}
		finished, err := j.Publish(attempt, epoch, out, l.Now())
		if j.State == Running && err == nil {
			if reason, err := stricterRule(t, j); err != nil {
				return j, err
			} else if reason != "" {
				return j.Fail(attempt, epoch, reason+"; retry it", finished.Ended)
			}
			if reason, err := changeTable(t, &finished, m.Columns, w); reason != "" || err != nil {
				j.Lineage = finished.Lineage
				return giveWay(t, j, reason, finished.Ended, err)
			}
		}
		if j.IsSlice() && j.State == Running && err == nil {
			if whole, err := keptItsUnits(t, j); err != nil {
				return j, err
			} else if !whole {
				return j.Cancel("some of its rows have left the table", finished.Ended)
			}
			finished.Output.Sent = m.Account.Sent.Total()
		}
		if j.State == Running && err == nil {
			if err := t.admitOutput(out, slices.Concat(m.Witnesses, catalog.witnesses)); err != nil {
				return j, err
			}
			finished.Unsettled = l.Voters.Lopsided() && !j.IsSlice()
		}
		t.Writes = append(t.Writes, last[:]...)
		t.deleteProgram(j)
		if j.Name != "" {
			j.takeName(t)
		}
		return finished, err
	})
}

// Fail ends an attempt with a reason and its account, or gives ErrFenced.
func (l *Ledger) Fail(ctx context.Context, attempt piece.Owner, epoch int64, reason string, account ...piece.Account) (Job, error) {
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		failed, err := j.withAccount(attempt, account...).Fail(attempt, epoch, reason[:min(len(reason), maxReason)], l.Now())
		if err == nil && j.State == Waiting {
			failed.Lineage, err = lineageBeforePin(t, j)
		}
		return failed, err
	})
}

// Crashed records that the driver of an epoch crashed in the attempt's work. It may fail the job.
func (l *Ledger) Crashed(ctx context.Context, attempt piece.Owner, epoch int64, how string) (Job, error) {
	return l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		return j.Crashed(attempt, epoch, how[:min(len(how), maxReason)], l.Now()), nil
	})
}

// Cancel ends a job, unless it has gone on to another attempt. For a finished job
// it gives the record and ErrFinished.
func (l *Ledger) Cancel(ctx context.Context, attempt piece.Owner, reason string) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) { return j.Cancel(reason, l.Now()) })
}

// Retry replaces an attempt by a new one, driven from the given site, unless that
// has happened already. For a finished job it gives the record and ErrFinished.
func (l *Ledger) Retry(ctx context.Context, attempt piece.Owner, driver piece.Site) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) { return j.Retry(driver, tabledb.Nonce(), l.Now()) })
}

// RetryPartial is Retry, but from now on the job does not wait for late sites.
func (l *Ledger) RetryPartial(ctx context.Context, attempt piece.Owner, driver piece.Site) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		j, err := j.Retry(driver, tabledb.Nonce(), l.Now())
		j.AllowPartial = j.AllowPartial || err == nil
		return j, err
	})
}

// changeOnce keeps a write that is repeated, or late, from hitting the next attempt.
func (l *Ledger) changeOnce(ctx context.Context, attempt piece.Owner, step func(Job) (Job, error)) (Job, error) {
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		if j.Attempt != attempt && j.State != Finished {
			return j, nil
		}
		after, err := step(j)
		if err == nil && j.State.Ended() && !after.State.Ended() { // one that is still open has held on to its inputs
			if err := cmp.Or(after.checkRetry(t), t.checkSentAfterCancel(j)); err != nil {
				return j, err
			}
			t.expectReading(after)
			t.Put(reopenedKey, true)
		}
		return after, err
	})
}

// DropOutput removes a finished job's output, and frees its name. The job stays
// in the history, with the reason. It is refused while a running job reads it, or it is a table.
func (l *Ledger) DropOutput(ctx context.Context, id tabledb.JobID, reason string) (Job, error) {
	return l.dropOutput(ctx, id, reason, func(*txn, Job) error { return nil })
}

// DropSuperseded is DropOutput for an output that seems to have lost its name, and gives ErrInvalid if it has not.
func (l *Ledger) DropSuperseded(ctx context.Context, id tabledb.JobID, reason string) (Job, error) {
	return l.dropOutput(ctx, id, reason, refuseIfNamed)
}

func (l *Ledger) dropOutput(ctx context.Context, id tabledb.JobID, reason string, check func(*txn, Job) error) (Job, error) {
	return l.change(ctx, id, func(t *txn, j Job) (Job, error) {
		if j.State != Finished {
			return j, fmt.Errorf("%w: job %s is %s, and has no output to drop", core.ErrInvalid, id, j.State)
		}
		if j.Output.Dropped != "" {
			return j, j.refuseIfTable(t) // which may have outlived its creator's output
		}
		if err := check(t, j); err != nil {
			return j, err
		}
		dropped, err := releaseOutput(t, j)
		if err != nil {
			return j, err
		}
		j.freeName(t)
		t.Delete(j.Output.Manifest.Prefix(j.Attempt), clientv3.WithPrefix())
		j.Output.Dropped = cmp.Or(dropped, "dropped: "+reason)
		return j, nil
	})
}
