package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
)

// Streaming says how to take a result one part at a time, as values of type T.
type Streaming[T any] struct {
	Client *Client
	// Dir is where the stream makes its folder. The default is the temporary folder.
	Dir string
	// AtOnce is how many parts are fetched ahead. The default fills a long link.
	AtOnce int
	// BytesAhead raises that towards the default where the parts are so small that it fetches no more than this.
	BytesAhead int64
	// Keep leaves each part's files until Close. Otherwise they go at the next call of Next.
	Keep bool
	// Convert is called for several parts at once, as they arrive. It may write files beside the part.
	Convert func(context.Context, Fetched) (T, error)
}

// Fetched is a Parquet file that has matched its hash.
type Fetched struct {
	Path    string
	File    piece.File
	Rows    int64
	Columns []piece.Column // which name the file's own by position
}

// A Stream gives a result's parts in order. There is at least one, though it may have no rows, unless it is the Output of a table that has been emptied.
// It belongs to one goroutine, which must call Close.
type Stream[T any] struct {
	// Job is the one whose output is read.
	Job     *api.Job
	Columns []piece.Column
	// Dir is the stream's folder, which exists once Next has given a part.
	Dir string

	how     Streaming[T]
	plan    *api.ReadPlan
	life    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	steps  []*api.SelectPartRequest // not yet begun
	queue  []*fetch[T]              // begun, and not yet given
	given  *fetch[T]
	begun  int
	window int
	wanted int64 // rows
	used   piece.Limits
}

type fetch[T any] struct {
	Fetched
	step  *api.SelectPartRequest
	ready chan struct{}
	took  time.Duration
	value T
	err   error
}

// Output streams a finished job's output. The stream outlives the context.
func (how Streaming[T]) Output(ctx context.Context, out *api.Output) *Stream[T] {
	return how.begin(ctx, &api.ReadPlan{Output: out})
}

func (how Streaming[T]) begin(ctx context.Context, plan *api.ReadPlan) *Stream[T] {
	largest := int64(1)
	for _, part := range plan.Output.Parts {
		largest = max(largest, part.File.Size)
	}
	how.AtOnce = max(cmp.Or(how.AtOnce, partsAtOnce), int(min(partsAtOnce, how.BytesAhead/largest)))
	s := &Stream[T]{Job: plan.Output.Job, Columns: api.Columns(plan.Output.Columns), how: how, plan: plan, steps: stepsOf(plan), window: how.AtOnce}
	s.Dir = filepath.Join(cmp.Or(how.Dir, os.TempDir()), ".braid-get-"+rand.Text())
	s.life, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	if s.wanted = limitOf(plan); plan.Filters && plan.Limit != nil {
		s.window = 1 // the first part may well have enough
	}
	s.fetchAhead()
	return s
}

func limitOf(plan *api.ReadPlan) int64 { return *cmp.Or(plan.Limit, new(int64(math.MaxInt64))) }

// stepsOf lists the parts that may have rows of the answer. Without a filter, their counts of rows settle which rows those are.
func stepsOf(plan *api.ReadPlan) (steps []*api.SelectPartRequest) {
	add := func(index int, offset, limit int64) {
		steps = append(steps, &api.SelectPartRequest{
			Job: plan.Output.Job.Id, Index: int32(index), Selection: plan.Selection, Offset: offset, Limit: &limit, Trial: len(steps) == 0,
		})
	}
	offset, wanted := plan.Offset, limitOf(plan)
	for i, part := range plan.Output.Parts {
		skipped := min(offset, part.Rows)
		taken := min(wanted, part.Rows-skipped)
		if offset -= skipped; taken > 0 {
			add(i, skipped, taken)
		}
		if !plan.Filters {
			wanted -= taken
		}
	}
	if len(steps) == 0 && len(plan.Output.Parts) > 0 {
		add(0, 0, 0)
	}
	return steps
}

// Next gives io.EOF itself after the last part. A part's failure is given again at each call, so no row is ever skipped.
func (s *Stream[T]) Next(ctx context.Context) (value T, err error) {
	if s.given != nil && !s.how.Keep {
		_ = os.RemoveAll(filepath.Dir(s.given.Path)) // or else it goes with the stream's folder
	}
	if len(s.queue) == 0 {
		return value, io.EOF
	}
	f, err := s.head(ctx)
	if err != nil {
		return value, err
	}
	s.given, s.queue, s.wanted, s.used = f, s.queue[1:], s.wanted-f.Rows, s.usedWith(f)
	if s.wanted == 0 {
		s.steps, s.queue = nil, nil
	}
	s.window = s.how.AtOnce
	s.fetchAhead()
	return f.value, nil
}

// head waits for the next part.
func (s *Stream[T]) head(ctx context.Context) (*fetch[T], error) {
	f := s.queue[0]
	select {
	case <-f.ready:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if f.err != nil {
		return nil, f.err
	} else if f.Rows > s.wanted { // it was begun before the earlier parts had been counted
		s.queue[0] = s.start(f.step)
		return s.head(ctx)
	}
	used := s.usedWith(f)
	for r, limit := range s.plan.Limits.Amounts() {
		if limit > 0 && used[r] > limit {
			var allowance piece.Allowance
			allowance.Policy[r] = limit
			return nil, connect.NewError(connect.CodeResourceExhausted, errors.New(allowance.Exceeded(r, limit, "the query had used "+r.Format(used[r]), "")))
		}
	}
	return f, nil
}

// usedWith adds a part to what has been used. Tasks that could run at once count once, as a job's do.
func (s *Stream[T]) usedWith(f *fetch[T]) piece.Limits {
	used := s.used
	used[piece.Output] += f.File.Size
	used[piece.Time] += int64(f.took) / partsAtOnce
	return used
}

func (s *Stream[T]) fetchAhead() {
	for ; len(s.steps) > 0 && len(s.queue) < s.window; s.steps = s.steps[1:] {
		s.queue = append(s.queue, s.start(s.steps[0]))
	}
}

func (s *Stream[T]) start(step *api.SelectPartRequest) *fetch[T] {
	s.begun++
	step.Limit = new(min(*step.Limit, s.wanted))
	f := &fetch[T]{step: step, ready: make(chan struct{})}
	f.Path, f.Columns = filepath.Join(s.Dir, strconv.Itoa(s.begun), "part"), s.Columns
	s.workers.Go(func() {
		defer close(f.ready)
		if f.err = s.save(f); f.err == nil {
			f.value, f.err = s.how.Convert(s.life, f.Fetched)
		}
		if f.err == io.EOF { // which must not pass for the end
			f.err = io.ErrUnexpectedEOF
		}
	})
	return f
}

func (s *Stream[T]) save(f *fetch[T]) (err error) {
	if err := os.MkdirAll(filepath.Dir(f.Path), 0o700); err != nil {
		return err
	}
	part := s.plan.Output.Parts[f.step.Index]
	if f.step.Selection == nil {
		err = s.how.Client.SavePart(s.life, s.plan.Output, int(f.step.Index), f.Path)
	} else {
		part, f.took, err = saveSelected(s.life, s.how.Client, ofPart(f.step, part), f.Path)
	}
	if err != nil {
		return err
	} else if !s.plan.Filters && part.Rows != *f.step.Limit {
		return fmt.Errorf("part %d of job %s gave %d rows in place of %d; please report this as a bug in braid", f.step.Index, f.step.Job, part.Rows, *f.step.Limit)
	}
	f.File, f.Rows = piece.File{Hash: piece.Hash(part.File.Hash), Size: part.File.Size}, part.Rows
	return nil
}

// Close stops the fetching, and removes the stream's folder.
func (s *Stream[T]) Close() {
	s.stop()
	s.workers.Wait()
	_ = os.RemoveAll(s.Dir) // it is in a temporary folder
}
