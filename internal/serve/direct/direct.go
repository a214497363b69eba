// Package direct runs a plan.Selection on one part of a finished output, with no job.
//
// The work is done at a site that holds the part, so only the selected rows cross a link: by the node that
// was asked if its own site does, and otherwise by the lead of the nearest one. It is a task of the kernel like a job's, in the
// same sandbox. Nothing is recorded or kept, so any failure may be tried again anywhere. See journal/direct-reads.md.
package direct

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

const (
	procedure = "/direct/select"
	// These slots are apart from the node's own, so that a read never waits behind a night's tasks.
	slots, memory = 4, 2 << 30
)

// Config is what a node lends to its Selector.
type Config struct {
	Mesh  *mesh.Mesh
	Store *store.Store
	// Dir and Nice are as in kernel.Config.
	Dir  string
	Nice int
	// Locate lists the live nodes of a site that hold each file.
	Locate func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error)
	// Resolve is site.Vectors.Resolve.
	Resolve func(ctx context.Context, segments []piece.Split, numbered bool) error
}

// A Selector is safe for concurrent use.
type Selector struct {
	Config
	pool  *kernel.Pool
	turns *fair.Semaphore

	mu sync.Mutex
	// delays has how long each other site last took to answer, less the task's own time. One that has not been asked is tried first.
	delays map[piece.Site]time.Duration
}

// A Request is one part, and what to do with it.
type Request struct {
	User   string
	Part   piece.File
	Mask   *piece.Mask
	Stage  piece.Stage
	Limits piece.Limits // the policy's
	// Trial is as in api.SelectPartRequest.
	Trial bool
}

// A Reply is one message of the answer. The first describes a Parquet file, and the rest have its bytes.
type Reply struct {
	File piece.File
	Rows int64
	Took time.Duration
	Data []byte
}

// Open also serves other sites' nodes.
func Open(config Config) *Selector {
	s := &Selector{Config: config, turns: fair.NewSemaphore(slots - 1), delays: map[piece.Site]time.Duration{}} // it adds a spare place
	s.pool = kernel.NewPool(kernel.Config{Slots: slots, Memory: memory, Dir: config.Dir, Nice: config.Nice})
	serve := func(ctx context.Context, req *connect.Request[Request], stream *connect.ServerStream[Reply]) error {
		return s.runHere(ctx, req.Msg, stream.Send)
	}
	s.Mesh.Handle(procedure, connect.NewServerStreamHandler(procedure, serve, options))
	return s
}

var options = connect.WithOptions(connect.WithCodec(mesh.Codec{}), connect.WithReadMaxBytes(mesh.MaxMessage),
	connect.WithCompressMinBytes(mesh.MaxMessage)) // Parquet is compressed already

// Close ends the kernel's processes.
func (s *Selector) Close() { s.pool.Close() }

// Select asks the sites that hold the part, the nearest first, until one begins to answer. An error has
// connect's code for an invalid argument or an exhausted resource if no other site would do better.
func (s *Selector) Select(ctx context.Context, req *Request, holders []piece.Site, send func(*Reply) error) error {
	err, began := errors.New("no site holds the part"), false
	for _, site := range s.nearestFirst(holders) {
		asked, delay := time.Now(), time.Duration(math.MaxInt64)
		err = s.ask(ctx, site, req, func(r *Reply) error {
			if !began {
				began, delay = true, time.Since(asked)-r.Took
			}
			return send(r)
		})
		if code := connect.CodeOf(err); ctx.Err() != nil || code == connect.CodeInvalidArgument || code == connect.CodeResourceExhausted {
			return err
		}
		s.mu.Lock()
		s.delays[site] = delay
		s.mu.Unlock()
		if err == nil {
			return nil
		} else if began {
			break
		}
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("it is stored at %v: %w", holders, err))
}

func (s *Selector) nearestFirst(sites []piece.Site) []piece.Site {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays[s.Mesh.Self().Site()] = -1
	return slices.SortedStableFunc(slices.Values(sites), func(a, b piece.Site) int { return cmp.Compare(s.delays[a], s.delays[b]) })
}

func (s *Selector) ask(ctx context.Context, site piece.Site, req *Request, send func(*Reply) error) error {
	if site == s.Mesh.Self().Site() {
		return s.runHere(ctx, req, send)
	}
	lead, ok := s.Mesh.Lead(site)
	if !ok || !s.Mesh.Reachable(site) {
		return fmt.Errorf("site %s: %w", site, mesh.ErrUnreachable)
	}
	ctx, cancel := s.Mesh.WhileAlive(ctx, lead)
	defer cancel()
	stream, err := connect.NewClient[Request, Reply](s.Mesh.Client(), s.Mesh.URL(lead)+procedure, options).CallServerStream(ctx, connect.NewRequest(req))
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := send(stream.Msg()); err != nil {
			return err
		}
	}
	return stream.Err()
}
