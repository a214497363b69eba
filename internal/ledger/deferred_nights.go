package ledger

// This file keeps the nights of a folder in order once their jobs have ended. Open jobs keep theirs by waiting for each other.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// Turn orders statements as Seq does, but the repeat of one that was refused has the turn of that refusal.
func (j Job) Turn() int64 {
	if j.Deferral == nil {
		return j.Seq
	}
	return cmp.Or(j.Deferral.RefusedAt, j.Seq)
}

// IsOfNight reports whether the job is known to have been submitted for a night.
func (s Spec) IsOfNight(night string) bool { return night != "" && s.Night == night }

// ReadsItsTarget is true of a MERGE, for example. The order of such statements' nights matters.
func (d *Deferral) ReadsItsTarget() bool { return d != nil && shareAny(d.Reads, d.Writes) }

// WasOvertakenBy reports whether a later night has changed what a deferred job reads, or what it writes unless it only
// adds to that. A statement that is neither of a folder nor for a date is no night: it is how the job's error is mended.
func (j Job) WasOvertakenBy(other Job, onlyAdds bool) bool {
	isNight := other.Deferral != nil && other.Deferral.Changes ||
		other.Deferral == nil && other.Night != "" && other.Night != j.Night
	if !isNight || other.Turn() <= j.Seq || other.State != Finished && other.State.Ended() {
		return false
	}
	changed := other.changed()
	return shareAny(j.Deferral.Reads, changed) || !onlyAdds && shareAny(j.Deferral.Writes, changed)
}

// changed names what a bound statement creates or writes to. Unlike Deferral.Writes it has been checked against the
// user's rights, so it may count against another user's job.
func (s Spec) changed() []string {
	if key, isTable := s.TableKey(); isTable {
		return []string{key.Unique()}
	}
	statement, _ := ddl.Parse(s.SQL) // it has been accepted
	if statement == nil || statement.Verb != ddl.Create {
		return nil
	}
	schema := cmp.Or(statement.Schema, ddl.SearchPath(s.SearchPath)[0])
	return []string{ddl.KeyOf(statement.Kind, schema, statement.Name).Unique()}
}

// sharesTarget reports whether another job is a statement of another night that reads and writes the same table.
func (j Job) sharesTarget(other Job) bool {
	return other.Deferral.ReadsItsTarget() && other.User == j.User && other.ID != j.ID && !other.IsOfNight(j.Night) &&
		shareAny(j.Deferral.Writes, other.Deferral.Writes)
}

// Nights reads and records what earlier and later nights have done.
type Nights struct{ Ledger *Ledger }

// Neighbours are the statements of other nights that keep one which reads its own table from running. Either may be zero.
type Neighbours struct {
	// Unfinished is of the night before it.
	Unfinished Job
	// Overtaker is of a later night, and has finished since the statement's own request was refused.
	Overtaker Job
}

// NeighboursOf reads the history back to the end of the night before the last.
func (ns Nights) NeighboursOf(ctx context.Context, j Job) (n Neighbours, _ error) {
	var last Job
	repeats, finished := map[int64]Job{}, map[string]bool{}
	isDecided := func(other Job) bool {
		turn := other.Seq
		switch {
		case !j.sharesTarget(other):
			return false
		case other.Turn() != turn:
			repeats[other.Turn()] = other
			return false
		case repeats[turn].ID != "":
			other = repeats[turn]
		}
		switch {
		case turn >= j.Turn():
			if turn < j.Seq && other.State == Finished {
				n.Overtaker = other
			}
			return false
		case last.ID == "":
			last = other
		case other.ID != last.ID && !other.IsOfNight(last.Night):
			return true
		}
		// A file that has since finished under another request id has made up for its failure.
		if label := other.Deferral.Label; other.State == Finished {
			finished[label] = true
		} else if !finished[label] {
			n.Unfinished = other
		}
		return n.Unfinished.ID != "" || last.Night == ""
	}
	decided := false
	_, err := ns.Ledger.FindJobs(ctx, JobSearch{Limit: 1, Where: func(other Job) bool {
		decided = decided || isDecided(other) // the search goes on to the end of its page
		return decided
	}})
	return n, err
}

func refusalIDOf(request string) string {
	return "refused-" + string(IDOf("", request))
}

// RecordRefusedStatement keeps the turn of a statement that reads its own table, so that the next night does not pass
// over it. As in RecordRefusal the request id stays free. A request has one such record, however often it is refused.
func (ns Nights) RecordRefusedStatement(ctx context.Context, spec Spec, at piece.Site, reason string) error {
	d := spec.Deferral
	job := NewJob(Spec{
		RequestID: refusalIDOf(spec.RequestID), User: spec.User, Now: spec.Now, Night: spec.Night,
		Deferral: &Deferral{Reads: d.Reads, Writes: d.Writes, Label: d.Label},
	}, at, tabledb.Nonce())
	job.State, job.Refused, job.Ended = Failed, true, spec.Now
	reason = fmt.Sprintf("request %s was refused: %s", spec.RequestID, reason)
	job.Reason = strings.ToValidUTF8(reason[:min(len(reason), maxReason)], "")
	_, applied, err := ns.Ledger.create(ctx, job, nil)
	if !applied && err == nil {
		_, _, err = ns.Ledger.submitted(ctx, job)
	}
	return err
}

// RefusedAt gives the Deferral.RefusedAt of a request.
func (ns Nights) RefusedAt(ctx context.Context, spec Spec) (int64, error) {
	refusal, err := ns.Ledger.Job(ctx, IDOf(spec.User, refusalIDOf(spec.RequestID)))
	if errors.Is(err, core.ErrNotFound) {
		return 0, nil
	}
	return refusal.Seq, err
}

// NeededByRetries gives the outputs without which the deferred jobs that have failed or were cancelled since a time
// could not be retried. Those of an input that must be retried first are among them.
func (ns Nights) NeededByRetries(ctx context.Context, since time.Time) (map[tabledb.JobID]bool, error) {
	unfinished, err := view(ctx, ns.Ledger, func(t *txn) ([]Job, error) {
		ended, err := t.endings(endedFrom(since), clientv3.GetPrefixRangeEnd(endedPrefix))
		if err != nil {
			return nil, err
		}
		var ids []tabledb.JobID
		for _, stored := range ended {
			outcome, attempt := parseEnded(stored)
			if id, ok := tabledb.JobOf(attempt); ok && (outcome == Failed || outcome == Cancelled) {
				ids = append(ids, id)
			}
		}
		return t.jobsByID(ids)
	})
	slices.SortFunc(unfinished, bySeq)
	needed := map[tabledb.JobID]bool{}
	for _, j := range slices.Backward(unfinished) {
		if j.Deferral != nil || needed[j.ID] {
			for _, id := range j.AsSubmitted().Inputs {
				needed[id] = true
			}
		}
	}
	return needed, err
}
