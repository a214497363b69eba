package pgwire

// This file lets a client send a message again. A statement outlives its connection, so a client that has lost one, or has been told
// that the outcome is unknown, cannot tell whether it took effect. Under the same resendSetting, each statement gives its first job.

import (
	"context"
	"fmt"
	"maps"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/ledger"
)

// requestIDs numbers the statements that change something, for each value of the setting. An error or
// a ROLLBACK may bring an earlier value back, and its numbers must then go on.
type requestIDs struct {
	// taken counts the statements so far, and answered those of earlier messages.
	taken, answered map[string]int
}

// next gives the request id of the next statement, or nothing if that is to be drawn.
func (r *requestIDs) next(resendID string) string {
	if resendID == "" {
		return ""
	}
	return fmt.Sprint(api.DrawnRequestID, resendID, "/", r.taken[resendID]+1)
}

func (r *requestIDs) take(resendID string) string {
	id := r.next(resendID)
	if r.taken == nil {
		r.taken = map[string]int{}
	}
	r.taken[resendID]++
	return id
}

// restart is for each SET of an id, even to the value that it has.
func (r *requestIDs) restart(resendID string) {
	delete(r.taken, resendID)
	delete(r.answered, resendID)
}

// rewind gives the next message the ids of this one, whose outcome is unknown. The client may well send it again with no new SET.
func (r *requestIDs) rewind() { r.taken = maps.Clone(r.answered) }

// settle follows a message after which only a SET can change the id, or a RESET bring back the one that the connection began with.
func (r *requestIDs) settle(resendID, atStart string) {
	maps.DeleteFunc(r.taken, func(id string, _ int) bool { return id != resendID && id != atStart })
	r.answered = maps.Clone(r.taken)
}

// unlessSentBefore is for an error that has kept a statement from being submitted. It would tell the client
// that nothing has changed, so it stands only if no earlier try has made a job.
func unlessSentBefore(ctx context.Context, s *session, err error) error {
	request := s.requests.next(s.settings[resendSetting])
	if request == "" || err == nil {
		return err
	}
	job := ledger.IDOf(s.user, request)
	if _, lookup := s.client.Status(ctx, string(job)); connect.CodeOf(lookup) == connect.CodeNotFound {
		return err
	}
	return fmt.Errorf("%w; if it was sent before, see `braid status %s`: %w", client.ErrUnknownOutcome, job, err)
}

// whilePreparing is unlessSentBefore for the steps that come before a prepared statement runs. A query's error stays as it is.
func whilePreparing(ctx context.Context, s *session, name string, err error) error {
	if st := s.statements[name]; err != nil && st != nil {
		if changes, _ := ddl.Parse(st.sql); changes != nil {
			return unlessSentBefore(ctx, s, err)
		}
	}
	return err
}
