package ledger

// This file does for submissions what call.go does for other requests. A job that was accepted is found again by its
// request id, so only a refusal is recorded as an answer. The write that makes a job reads nothing first, so it only has guards.

import (
	"cmp"
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A Submission is one of the copies of a request for a job.
type Submission struct {
	core.Call
	// Changes lists the subjects that its job changes, such as its name. Follows lists those on which a later job must not be undone by it.
	Changes, Follows []string
	// Turn is the subject for which it takes turns with others (call_turn.go). Commutes says that it needs none with its like.
	Turn     string
	Commutes bool
}

type submissionKey struct{}

// Within gives a context in which a job is made only while the submission is neither refused nor overtaken.
func (s Submission) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, submissionKey{}, s)
}

func submittedKey(subject string) string {
	return core.AnsweredPrefix + "submitted/" + piece.Name(subject).String()
}

// AdmitSubmission spares the planning of a copy that would be turned back. It goes by the nearest voter, since the job's write has the last word.
func (l *Ledger) AdmitSubmission(ctx context.Context, s Submission) error {
	if len(s.Follows) == 0 {
		return nil
	}
	mustQueue, err := view(ctx, l.Local(), func(t *txn) (bool, error) {
		_, isOthers, err := s.whoseTurn(t, l.Now())
		if err == nil && isOthers {
			return true, core.OvertakenError{Revision: t.Revision}
		}
		return s.Since != 0, cmp.Or(err, t.checkFollows(s)) // a first copy knows of nothing, so that is no sign of a rival
	})
	if overtaken, is := errors.AsType[core.OvertakenError](err); is && mustQueue {
		return s.Queue(ctx, l, overtaken)
	}
	return err
}

// AnswerRefusal must succeed before a submission is refused. No copy of it makes a job afterwards.
func (l *Ledger) AnswerRefusal(ctx context.Context) error {
	s, within := ctx.Value(submissionKey{}).(Submission)
	if !within {
		return nil
	}
	s.Aimed = true
	return l.Answer(ctx, s.Call, true)
}

// fenceSubmission guards the write that makes a job. The record of a refusal follows its answer, so that must not hold it back.
func (t *txn) fenceSubmission(job Job) {
	s, within := t.Ctx.Value(submissionKey{}).(Submission)
	if !within {
		return
	}
	if !job.Refused {
		t.Guard(s.Key(), 0)
	}
	for _, subject := range s.Follows {
		t.Guards = append(t.Guards, clientv3.Compare(clientv3.ModRevision(submittedKey(subject)), "<", s.Since+1))
	}
	for _, subject := range s.Changes {
		t.Put(submittedKey(subject), true)
	}
}

// checkSubmission says why the guards of fenceSubmission do not hold, if so.
func (t *txn) checkSubmission(job Job) error {
	s, within := t.Ctx.Value(submissionKey{}).(Submission)
	if !within {
		return nil
	}
	if kvs, err := t.Peek(s.Key()); err != nil {
		return err
	} else if kvs[0] != nil && !job.Refused {
		return core.ErrRefusedBefore
	}
	return t.checkFollows(s)
}

func (t *txn) checkFollows(s Submission) error {
	var keys []string
	for _, subject := range s.Follows {
		keys = append(keys, submittedKey(subject))
	}
	kvs, err := t.Peek(keys...)
	for _, stored := range kvs {
		if stored.GetModRevision() > s.Since {
			return core.OvertakenError{Revision: t.Revision}
		}
	}
	return err
}

// checkSentAfterCancel keeps a retry from undoing a later cancel, which leaves the job the attempt that the retry names.
func (t *txn) checkSentAfterCancel(j Job) error {
	if j.State != Cancelled {
		return nil
	}
	kvs, err := t.Peek(j.key())
	if err != nil {
		return err
	}
	return t.CheckSentAfter(kvs[0].GetModRevision())
}
