package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/ddl"
)

// ErrNeedsJob tells the caller of Query to run the request as a job.
var ErrNeedsJob = errors.New("the query needs a job")

// Query streams the answer to a query that only selects, filters or limits one finished output, with no job. The rows
// are those of the output that the name meant at some moment during the call. The stream outlives the context.
//
// It gives ErrNeedsJob for any other query, for a request that asks something of its job, such as a name, and if the first
// part fails or proves costly.
func (how Streaming[T]) Query(ctx context.Context, req *api.SubmitRequest) (*Stream[T], error) {
	if !isOnlyQuery(req) {
		return nil, ErrNeedsJob
	}
	// The first parts are fetched on the nearest voter's word while the leader is asked, which saves a round trip.
	guess, err := planRead(ctx, how.Client, req, true)
	if err != nil {
		return nil, err
	}
	s := how.begin(ctx, guess)
	plan, err := planRead(ctx, how.Client, req, false)
	if err != nil {
		s.Close()
		return nil, err
	}
	if plan.Output.Job.Id != s.Job.Id || !proto.Equal(plan.Selection, guess.Selection) || !proto.Equal(plan.Limits, guess.Limits) ||
		!slices.Equal(api.Columns(plan.Output.Columns), s.Columns) || !slices.EqualFunc(plan.Output.Parts, guess.Output.Parts, sameSegment) {
		s.Close()
		s = how.begin(ctx, plan)
	}
	s.Job = plan.Output.Job // with its warnings
	if _, err := s.head(ctx); err != nil {
		s.Close()
		return nil, cmp.Or(context.Cause(ctx), ErrNeedsJob)
	}
	return s, nil
}

func sameSegment(a, b *api.Part) bool { return proto.Equal(a.Segment, b.Segment) }

// ofPart addresses a request to the job that wrote a part, if that is a table's segment.
func ofPart(req *api.SelectPartRequest, part *api.Part) *api.SelectPartRequest {
	if part.Segment != nil {
		req = proto.CloneOf(req)
		req.Job, req.Index, req.Segment = part.Segment.Job, part.Segment.Index, part.Segment
	}
	return req
}

// saveMasked saves the rows that a segment has in its table. The part then describes that file.
func saveMasked(ctx context.Context, c *Client, part *api.Part, path string) error {
	saved, _, err := saveSelected(ctx, c, ofPart(&api.SelectPartRequest{Selection: &api.Selection{Sql: "FROM segment"}}, part), path)
	if err != nil {
		return err
	} else if saved.Rows != part.Rows {
		return fmt.Errorf("a part of job %s gave %d rows in place of %d; please report this as a bug in braid", part.Segment.Job, saved.Rows, part.Rows)
	}
	part.File = saved.File
	return nil
}

func isOnlyQuery(req *api.SubmitRequest) bool {
	statement, err := ddl.Parse(req.Sql)
	plain := &api.SubmitRequest{Sql: req.Sql, TimeZone: req.TimeZone, SearchPath: req.SearchPath, Params: req.Params, AllowPartial: req.AllowPartial}
	return statement == nil && err == nil && proto.Equal(req, plain)
}

func planRead(ctx context.Context, c *Client, req *api.SubmitRequest, unconfirmed bool) (*api.ReadPlan, error) {
	plan, err := ask(ctx, c, api.BraidClient.PlanRead, &api.PlanReadRequest{Sql: req.Sql, TimeZone: req.TimeZone, SearchPath: req.SearchPath, Unconfirmed: unconfirmed})
	if err == nil && plan.Output == nil {
		err = ErrNeedsJob
	}
	return plan, err
}

// saveSelected saves the rows that a query takes from one part, and checks them against their hash.
func saveSelected(ctx context.Context, c *Client, req *api.SelectPartRequest, path string) (*api.Part, time.Duration, error) {
	var first *api.SelectedPart
	err := c.try(ctx, c.patience, func(node api.BraidClient) error {
		stream, err := node.SelectPart(ctx, req)
		if err != nil {
			return err
		}
		defer stream.Close()
		first, err = receiveSelected(stream, path)
		return err
	})
	if err != nil {
		return nil, 0, fmt.Errorf("read part %d of job %s: %w", req.Index, req.Job, err)
	}
	return first.Part, first.Took.AsDuration(), nil
}

func receiveSelected(stream *connect.ServerStreamForClient[api.SelectedPart], path string) (first *api.SelectedPart, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sum := sha256.New()
	for to := io.MultiWriter(file, sum); err == nil && stream.Receive(); {
		first = cmp.Or(first, stream.Msg())
		_, err = to.Write(stream.Msg().Data)
	}
	if err := cmp.Or(err, stream.Err()); err != nil {
		return nil, err
	} else if !bytes.Equal(sum.Sum(nil), first.GetPart().GetFile().GetHash()) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("its bytes do not match its hash"))
	}
	return first, file.Close()
}
