package client_test

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
)

// A hastyNode has one job, whose caller loses patience as it is submitted.
type hastyNode struct {
	api.UnimplementedBraidHandler
	giveUp func()
	// submitted and cancelled are the job's states in the answers to those calls. If the latter is nil, Cancel fails.
	submitted api.State
	cancelled *api.State
}

func (n hastyNode) Submit(context.Context, *api.SubmitRequest) (*api.Job, error) {
	n.giveUp()
	return &api.Job{Id: "j", State: n.submitted}, nil
}

func (n hastyNode) GetJob(context.Context, *api.JobRequest) (*api.Job, error) {
	return &api.Job{Id: "j", State: n.submitted}, nil
}

func (n hastyNode) Cancel(context.Context, *api.ChangeRequest) (*api.Change, error) {
	if n.cancelled == nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("the token was revoked"))
	}
	return &api.Change{Job: &api.Job{Id: "j", State: *n.cancelled}}, nil
}

func TestRunSaysCancelledOnlyOfAJobThatHasChangedNothing(t *testing.T) {
	for name, test := range map[string]struct {
		node hastyNode
		want error
	}{
		"it finished as it was submitted": {hastyNode{submitted: api.State_FINISHED}, nil},
		"it finished as it was cancelled": {hastyNode{submitted: api.State_RUNNING, cancelled: new(api.State_FINISHED)}, nil},
		"it was cancelled":                {hastyNode{submitted: api.State_RUNNING, cancelled: new(api.State_CANCELLED)}, context.Canceled},
		"it could not be cancelled":       {hastyNode{submitted: api.State_RUNNING}, client.ErrUnknownOutcome},
	} {
		ctx, giveUp := context.WithCancel(t.Context())
		test.node.giveUp = giveUp
		c := must(client.New(serve(t, test.node), client.Options{}))
		job, err := c.Run(ctx, new(api.SubmitRequest), nil)
		if !errors.Is(err, test.want) || errors.Is(err, context.Canceled) != (test.want == context.Canceled) || err == nil && job.GetState() != api.State_FINISHED {
			t.Errorf("%s: got %v, %v, want %v", name, job, err, test.want)
		}
		c.Close()
	}
}

func TestRunDoesNotSayCancelledOfARequestThatMayHaveBeenSentBefore(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	c := must(client.New(serve(t, hastyNode{}), client.Options{}))
	defer c.Close()
	if _, err := c.Run(ctx, &api.SubmitRequest{RequestId: "night"}, nil); !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, context.Canceled) {
		t.Errorf("with a request id: %v", err)
	}
	if _, err := c.Run(ctx, new(api.SubmitRequest), nil); !errors.Is(err, context.Canceled) {
		t.Errorf("without one: %v", err)
	}
}
