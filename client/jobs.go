package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
)

// Submit records a job, which outlives the client. A request without a request
// id is given a new one.
//
// In a cluster of two sites the job may be Unconfirmed. Then wait for it, or submit it again with its RequestId until it is not.
func (c *Client) Submit(ctx context.Context, req *api.SubmitRequest) (*api.Job, error) {
	if req.RequestId == "" {
		req = proto.CloneOf(req)
		req.RequestId = api.DrawnRequestID + rand.Text()
	}
	job, err := ask(ctx, c, api.BraidClient.Submit, req)
	if err != nil && req.Name != "" && isUnreadable(req, err) {
		// The cluster must still learn that the name's output is out of date. It can only repeat the error.
		_, _ = ask(ctx, c, api.BraidClient.Submit, &api.SubmitRequest{RequestId: strings.ToValidUTF8(req.RequestId, "?"), Name: req.Name,
			ClientRefusal: fmt.Sprintf("%.1000s", strings.ToValidUTF8(err.Error(), "?"))})
	}
	return job, err
}

// isUnreadable reports whether a submission failed before any node had read it: it is too large, or has text that is not UTF-8.
func isUnreadable(req *api.SubmitRequest, err error) bool {
	_, malformed := proto.Marshal(req)
	return malformed != nil || connect.CodeOf(err) == connect.CodeResourceExhausted
}

// TablesRead gives the names that a query reads, directly or through views and macros.
func (c *Client) TablesRead(ctx context.Context, sql string, searchPath []string) ([]string, error) {
	read, err := ask(ctx, c, api.BraidClient.TablesRead, &api.TablesReadRequest{Sql: sql, SearchPath: searchPath})
	return read.GetNames(), err
}

// MayRead is TablesRead for any statement, and for SQL that names things which are yet to be created.
func MayRead(ctx context.Context, c *Client, sql string, searchPath []string) (*api.TableNames, error) {
	return ask(ctx, c, api.BraidClient.TablesRead, &api.TablesReadRequest{Sql: sql, SearchPath: searchPath, Lenient: true})
}

// Status gives a job and its progress. Here and below, a job is named by its
// id, or by a name, which means the newest job of that name.
func (c *Client) Status(ctx context.Context, job string) (*api.JobStatus, error) {
	return ask(ctx, c, api.BraidClient.Status, &api.JobRequest{Job: job})
}

// Jobs lists jobs, oldest first.
func (c *Client) Jobs(ctx context.Context, req *api.JobsRequest) ([]*api.Job, error) {
	return collect(ctx, c, func(node api.BraidClient) (*connect.ServerStreamForClient[api.Job], error) {
		return node.Jobs(ctx, req)
	})
}

// Wait returns the job once it has finished, failed or been cancelled. If
// progress is not nil, it is called about once a second. Once the job has been
// found, no outage ends the wait.
func (c *Client) Wait(ctx context.Context, job string, progress func(*api.JobStatus)) (*api.Job, error) {
	var last *api.Job
	watch := func(node api.BraidClient) error {
		stream, err := node.Watch(ctx, &api.WatchRequest{Job: job, Progress: progress != nil, LateSites: c.lateSites != nil})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			last = stream.Msg().GetJob()
			job = last.GetId() // its name may pass to a newer job
			if progress != nil {
				progress(stream.Msg())
			} else if c.lateSites != nil && stream.Msg().GetRemedy() != "" {
				c.lateSites(stream.Msg())
			}
			if last.GetState().Ended() {
				return nil
			}
		}
		if stream.Err() == nil {
			return connect.NewError(connect.CodeUnavailable, io.ErrUnexpectedEOF)
		}
		return stream.Err()
	}
	err := c.try(ctx, c.patience, watch)
	if last != nil && IsUnavailable(err) {
		err = c.try(ctx, 0, watch)
	}
	return last, err
}

// tidyLimit bounds what is done for a caller who no longer waits.
const tidyLimit = 10 * time.Second

// ErrUnknownOutcome marks an error of Run after which the job may have finished, or may yet.
var ErrUnknownOutcome = errors.New("it is not known whether the statement has taken effect, or will")

// ErrLeaving, as the cause that ends the context of Run, says that the caller is going away and that nobody has asked for a cancellation.
// A CREATE, DROP or ALTER then goes on, as it would if the caller had crashed. A query is still cancelled, since nobody would read its rows.
var ErrLeaving = errors.New("the caller is shutting down")

// Run submits a job and waits for it. Unlike Submit's, this job does not outlive
// the context: it is cancelled, if any node can be reached; but see ErrLeaving.
//
// A job that finishes first is returned as usual, since it may have changed a table.
// So the context's error means that the job has changed nothing, and never will.
func (c *Client) Run(ctx context.Context, req *api.SubmitRequest, progress func(*api.JobStatus)) (*api.Job, error) {
	if ctx.Err() != nil && req.RequestId != "" { // an earlier try may have made the job
		return nil, fmt.Errorf("%w; if it was sent before, look for it in `braid jobs`: %v", ErrUnknownOutcome, context.Cause(ctx))
	} else if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	// The submission is given a little longer, or there would be no id to cancel.
	graceful, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	tooLate := connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node answered within %v of the interruption", tidyLimit))
	defer context.AfterFunc(ctx, func() { time.AfterFunc(tidyLimit, func() { cancel(tooLate) }) })()
	job, err := c.Submit(graceful, req)
	if IsUnavailable(err) {
		return nil, fmt.Errorf("%w; look for it in `braid jobs`: %w", ErrUnknownOutcome, err)
	} else if err != nil {
		return nil, err
	}
	ended, err := c.Wait(ctx, job.Id, progress)
	switch {
	case err == nil:
		// Only the submission is told these.
		ended.ReplacedInput, ended.RemovedInput = job.ReplacedInput, job.RemovedInput
		ended.ChangedInput, ended.NameTakenBy = job.ChangedInput, job.NameTakenBy
		return ended, nil
	case job.State == api.State_FINISHED:
		return job, nil
	case ctx.Err() == nil, job.Statement != "" && errors.Is(context.Cause(ctx), ErrLeaving):
		return nil, fmt.Errorf("%w; see `braid status %s`: %w", ErrUnknownOutcome, job.Id, err)
	}
	switch change, failure := cancelJob(graceful, c.change, job.Id, errors.Is(context.Cause(ctx), ErrAbandoned)); {
	case failure != nil:
		return nil, fmt.Errorf("%w; job %s could not be cancelled, so see `braid status %[2]s`: %w", ErrUnknownOutcome, job.Id, failure)
	case change.Job.State == api.State_FINISHED:
		return change.Job, nil
	}
	return nil, err
}

// Discard has a finished job's output dropped, and does not wait for that. If it fails, the output expires in time.
func (c *Client) Discard(job *api.Job) {
	ctx, cancel := context.WithTimeout(context.Background(), tidyLimit)
	defer cancel()
	_, _ = ask(ctx, c, api.BraidClient.Drop, &api.DropRequest{Subject: &api.DropRequest_Output{Output: job.Id}, NoWait: true})
}

// Explain gives the stages of a query or a job, and where a job's groups went.
func (c *Client) Explain(ctx context.Context, req *api.ExplainRequest) (*api.Explanation, error) {
	return ask(ctx, c, api.BraidClient.Explain, req)
}

// Cancel ends a job. A job that has ended already is left as it is.
func (c *Client) Cancel(ctx context.Context, job string) (*api.Change, error) {
	return cancelJob(ctx, c.change, job, false)
}

// ErrAbandoned, as the cause that ends the context of Run, says that whoever wanted the job has gone.
var ErrAbandoned = fmt.Errorf("%w: %s", context.Canceled, api.Abandoned)

type changeMethod = func(api.BraidClient, context.Context, *api.ChangeRequest) (*api.Change, error)

func cancelJob(ctx context.Context, send func(context.Context, changeMethod, *api.ChangeRequest) (*api.Change, error),
	job string, abandoned bool) (*api.Change, error) {
	for {
		change, err := send(ctx, api.BraidClient.Cancel, &api.ChangeRequest{Job: job, Abandoned: abandoned})
		if err != nil || change.Job.State.Ended() {
			return change, err
		}
		job = change.Job.Id // a retry came between
	}
}

// Retry starts a new attempt at a job. A finished job is left as it is.
func (c *Client) Retry(ctx context.Context, job string) (*api.Change, error) {
	return c.change(ctx, api.BraidClient.Retry, &api.ChangeRequest{Job: job})
}

// RetryPartial is Retry, but the job then runs on what is there, without waiting for late sites.
func (c *Client) RetryPartial(ctx context.Context, job string) (*api.Change, error) {
	return c.change(ctx, api.BraidClient.Retry, &api.ChangeRequest{Job: job, AllowPartial: true})
}

// change aims a request at the job's present attempt, so that a copy of it
// which a stalled node acts on later can undo nothing.
func (c *Client) change(ctx context.Context, method changeMethod, req *api.ChangeRequest) (*api.Change, error) {
	now, err := ask(ctx, c, api.BraidClient.GetJob, &api.JobRequest{Job: req.Job})
	if err != nil {
		return nil, err
	}
	req.Job, req.Attempt = now.Id, now.Attempt
	return ask(ctx, c, method, req)
}
