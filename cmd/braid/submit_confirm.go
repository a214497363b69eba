package main

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"braid/api"
)

// confirmEvery spaces out the repeats, each of which a node answers at once while the other site is dark.
const confirmEvery = 500 * time.Millisecond

var errUnconfirmed = errors.New("the submission is recorded, but not confirmed: only one site has the record of it, and would take that with it if it were lost; " +
	"bring the other site back, or remove it, and then `braid wait`, or repeat the command with its request id")

// confirm repeats a request until the record of its job would outlive any one site, and with it those of all earlier jobs.
// A command that waits for the job needs none of this, since the job's outcome is confirmed.
func (s *session) confirm(ctx context.Context, req *api.SubmitRequest, job *api.Job) error {
	req = proto.CloneOf(req)
	req.RequestId = job.RequestId
	for began := time.Now(); job.Unconfirmed; {
		if s.patience > 0 && time.Since(began) > s.patience {
			return exitError{exitUnavailable, errUnconfirmed}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(confirmEvery):
		}
		again, err := s.Submit(ctx, req)
		if err != nil {
			return exitError{exitUnavailable, errors.Join(errUnconfirmed, err)}
		}
		job.Unconfirmed = again.Unconfirmed
	}
	return nil
}
