package ledger

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"braid/internal/piece"
)

// maxReason keeps a long error from a row out of every voter's log.
const maxReason = 4 << 10

// Submit records a job, or returns the job that the same user and request id
// made before. If ready is set the job awaits nothing, and is pinned to the
// given tables in the same write, unless one of them has changed since it was
// read. A job that comes back Waiting is for its driver to pin. It gives ErrChanged
// if a definition that was consulted has changed, or its program must be stored again.
func (l *Ledger) Submit(ctx context.Context, spec Spec, driver piece.Site, tables []Table, ready bool) (Job, error) {
	if spec.RequestID == "" {
		return Job{}, fmt.Errorf("%w: a submission needs a request id", ErrInvalid)
	}
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	job := NewJob(spec, driver, nonce())
	if ready && len(spec.Inputs) == 0 {
		job.State, job.Pin = Running, pinsOf(tables)
	}
	for {
		stored, applied, err := l.create(ctx, job, tables)
		if applied || err != nil {
			return stored, err
		}
		stored, found, err := l.submitted(ctx, job)
		if found || err != nil {
			return stored, err
		}
		job.State, job.Pin = Waiting, nil
	}
}

// enterWindow waits for the turn of a write that comes in bursts. See submitWindow.
func (l *Ledger) enterWindow(ctx context.Context) (leave func(), err error) {
	if leave, err = l.submits.Acquire(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return leave, nil
}

// RecordRefusal records a submission that was refused, as a job that has failed and
// cannot be retried. The job has a request id of its own, so that the submitter's
// stays free for the corrected query. Repeats is the job that the submitter's already belongs to, if any.
func (l *Ledger) RecordRefusal(ctx context.Context, spec Spec, at piece.Site, repeats JobID, reason string) error {
	spec = Spec{RequestID: "refused-" + nonce(), User: spec.User, Name: spec.Name, SQL: spec.SQL[:min(len(spec.SQL), maxReason)], Now: spec.Now}
	spec.SQL = strings.ToValidUTF8(spec.SQL, "")
	job := NewJob(spec, at, nonce())
	job.State, job.Refused, job.Repeats, job.Ended = Failed, true, repeats, spec.Now
	job.Reason = strings.ToValidUTF8("it was refused: "+reason[:min(len(reason), maxReason)], "")
	_, applied, err := l.create(ctx, job, nil)
	if !applied && err == nil {
		_, _, err = l.submitted(ctx, job)
	}
	return err
}

// create writes a job without reading first, since nearly every job is new.
func (l *Ledger) create(ctx context.Context, job Job, tables []Table) (_ Job, applied bool, err error) {
	err = l.try(ctx, func(ctx context.Context, client *clientv3.Client) error {
		t := &txn{ctx: ctx, client: client}
		for _, key := range jobKeys(job.ID) {
			t.guard(key, 0)
		}
		if job.State == Running {
			t.guardTables(tables)
		}
		for _, use := range job.Consulted {
			t.guard(definitionKey(use.Key), use.Revision)
		}
		t.guardProgram(job)
		t.fenceSubmission(job)
		t.putJob(Job{}, job)
		t.expectReading(job)
		resp, err := t.commit()
		if applied = err == nil && resp.Succeeded; applied {
			job.Seq = resp.Header.Revision
		}
		return err
	})
	return job, applied, err
}

// submitted looks for the record that made create fail.
func (l *Ledger) submitted(ctx context.Context, job Job) (stored Job, found bool, err error) {
	expired := false
	stored, err = view(ctx, l.Local(), func(t *txn) (j Job, err error) {
		if j, found, expired, err = t.findJob(job.ID); !found && !expired && err == nil {
			err = cmp.Or(t.checkSubmission(job), checkUses(t, job.Consulted), t.checkProgram(job))
		}
		return j, err
	})
	if expired || found && (stored.RequestID != job.RequestID || stored.User != job.User) {
		return Job{}, false, fmt.Errorf("%w: request id %q was used before; choose another", ErrInvalid, job.RequestID)
	}
	return stored, found, err
}

// change applies a pure change to a job, and returns the record as it then is,
// even with a refusal. The change may add writes of its own to the transaction;
// they are dropped if the record stays the same.
func (l *Ledger) change(ctx context.Context, id JobID, step func(*txn, Job) (Job, error)) (after Job, err error) {
	err = l.update(ctx, func(t *txn) error {
		before, err := t.job(id)
		if err != nil {
			return err
		}
		if after, err = step(t, before); err != nil || reflect.DeepEqual(before, after) {
			t.writes = nil
			return err
		}
		if after.State.Ended() && !before.State.Ended() {
			after.Ended, err = t.stamp(after.Ended)
		}
		t.putJob(before, after)
		return err
	})
	return after, err
}

// changeAttempt is change for a driver, which names its job by its attempt.
func (l *Ledger) changeAttempt(ctx context.Context, attempt piece.Owner, step func(*txn, Job) (Job, error)) (Job, error) {
	id, ok := JobOf(attempt)
	if !ok {
		return Job{}, fmt.Errorf("%w: %q is not an attempt", ErrInvalid, attempt)
	}
	return l.change(ctx, id, step)
}

// Pin starts a waiting job on the tables as they were read, or gives ErrChanged.
// Without lists the input that the job goes without. Use the pin in the result: an
// earlier one may have come first.
func (l *Ledger) Pin(ctx context.Context, attempt piece.Owner, epoch int64, tables []Table, without ...Shortfall) (Job, error) {
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		pinned, err := j.WithPin(attempt, epoch, pinsOf(tables))
		if err != nil || j.State == Running {
			return pinned, err
		}
		pinned.Added = addedOf(tables)
		for _, table := range tables {
			if table.reading != nil {
				err = t.beginReading(table.reading)
			} else {
				err = t.checkPin(j, table)
			}
			if err != nil {
				return j, err
			}
		}
		pinned.PinID, pinned.Partial = nonce(), partialOf(without, tables)
		return pinned, nil
	})
}

// Claim takes a job from the driver of the given epoch, or gives ErrFenced.
func (l *Ledger) Claim(ctx context.Context, id JobID, epoch int64, driver piece.Site) (Job, error) {
	leave, err := l.enterWindow(ctx)
	if err != nil {
		return Job{}, err
	}
	defer leave()
	return l.change(ctx, id, func(_ *txn, j Job) (Job, error) { return j.Claim(epoch, driver) })
}

// Publish finishes a job, or gives ErrFenced. Two sites must just have confirmed each part, and it gives
// ErrChanged if one of them, or a node that it went by, has been removed. The story is kept for Story, and the job's name passes to this
// output unless a newer job has it. The story is the short form of the manifest's Detail.
// A job that creates a table does so in the same write, or else comes back Failed.
func (l *Ledger) Publish(ctx context.Context, attempt piece.Owner, epoch int64, m piece.Manifest, story []byte) (Job, error) {
	if err := m.Check(l.sites()); err != nil {
		return Job{}, fmt.Errorf("publish %s %w: %w", attempt, ErrInvalid, err)
	}
	catalog, out, story, err := l.newCatalog(ctx, attempt, m, story)
	if err != nil {
		return Job{}, err
	}
	var last [2]clientv3.Op
	var both errgroup.Group // the job is waiting, so they share their rounds
	both.Go(func() (err error) {
		out.Manifest, last[0], err = l.stage(ctx, attempt, catalog)
		return err
	})
	both.Go(func() (err error) {
		out.Story, last[1], err = l.stage(ctx, attempt, story)
		return err
	})
	if err := both.Wait(); err != nil {
		return Job{}, err
	}
	return l.changeAttempt(ctx, attempt, func(t *txn, j Job) (Job, error) {
		finished, err := j.Publish(attempt, epoch, out, l.Now())
		if j.Creates != nil && j.State == Running && err == nil {
			if reason, err := j.obstacle(t); err != nil {
				return j, err
			} else if reason != "" {
				return j.Fail(attempt, epoch, reason+", so this one has changed nothing", finished.Ended)
			}
			finished.publishTable(t, m.Columns)
		}
		if j.State == Running && err == nil {
			if err := t.admitOutput(out, slices.Concat(m.Witnesses, catalog.witnesses)); err != nil {
				return j, err
			}
			finished.Unsettled = l.voters.Lopsided()
		}
		t.writes = append(t.writes, last[:]...)
		t.deleteProgram(j)
		if j.Name != "" {
			key, mine := namePrefix+j.Name, j.nameValue()
			newer := clientv3.Compare(clientv3.Value(key), ">", mine)
			t.writes = append(t.writes, clientv3.OpTxn([]clientv3.Cmp{newer}, nil, []clientv3.Op{clientv3.OpPut(key, mine)}))
		}
		return finished, err
	})
}

// Fail ends an attempt with a reason, or gives ErrFenced.
func (l *Ledger) Fail(ctx context.Context, attempt piece.Owner, epoch int64, reason string) (Job, error) {
	return l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		return j.Fail(attempt, epoch, reason[:min(len(reason), maxReason)], l.Now())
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
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) { return j.Retry(driver, nonce(), l.Now()) })
}

// RetryPartial is Retry, but from now on the job does not wait for late sites.
func (l *Ledger) RetryPartial(ctx context.Context, attempt piece.Owner, driver piece.Site) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		j, err := j.Retry(driver, nonce(), l.Now())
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
		}
		return after, err
	})
}

// DropOutput removes a finished job's output, and frees its name. The job stays
// in the history, with the reason. It is refused while a running job reads it, or it is a table.
func (l *Ledger) DropOutput(ctx context.Context, id JobID, reason string) (Job, error) {
	return l.dropOutput(ctx, id, reason, func(*txn, Job) error { return nil })
}

// DropSuperseded is DropOutput for an output that seems to have lost its name, and gives ErrInvalid if it has not. The write
// guards the name's record, so that one member which has lost that record cannot have the others delete the output.
func (l *Ledger) DropSuperseded(ctx context.Context, id JobID, reason string) (Job, error) {
	return l.dropOutput(ctx, id, reason, func(t *txn, j Job) error {
		kvs, err := t.peek(namePrefix + j.Name)
		if err != nil {
			return err
		}
		if t.guard(namePrefix+j.Name, kvs[0].GetModRevision()); kvs[0] != nil && string(kvs[0].Value) == j.nameValue() {
			return fmt.Errorf("%w: the output of job %s still has the name %s", ErrInvalid, id, j.Name)
		}
		return nil
	})
}

func (l *Ledger) dropOutput(ctx context.Context, id JobID, reason string, check func(*txn, Job) error) (Job, error) {
	return l.change(ctx, id, func(t *txn, j Job) (Job, error) {
		if j.State != Finished {
			return j, fmt.Errorf("%w: job %s is %s, and has no output to drop", ErrInvalid, id, j.State)
		}
		if j.Output.Dropped != "" {
			return j, nil
		}
		if err := check(t, j); err != nil {
			return j, err
		}
		if err := j.refuseIfTable(t); err != nil {
			return j, err
		}
		if err := t.refuseIfRead(j); err != nil {
			return j, err
		}
		key := namePrefix + j.Name
		mine := clientv3.Compare(clientv3.Value(key), "=", j.nameValue())
		t.writes = append(t.writes, clientv3.OpTxn([]clientv3.Cmp{mine}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
		t.delete(j.Output.Manifest.prefix(j.Attempt), clientv3.WithPrefix())
		j.Output.Dropped = "dropped: " + reason
		return j, nil
	})
}
