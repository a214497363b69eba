package budget

// This file applies the budget to a call over HTTP, which the API, Flight SQL and the dashboard all use.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"braid/internal/ledger/kv"
)

// A Cost says what the calls of one route may hold.
type Cost struct {
	// Kind is nil for a route that has a kind of its own.
	Kind *Kind
	// Request is the limit on a request's bytes, or on each of its messages if it is streamed.
	Request int
	// Streamed is for a handler that stores a request's messages as they come. Its calls never wait, since their unread bytes would
	// hold up the other calls of their connection. The connection's own account, in package mesh, bounds them.
	Streamed bool
	// Dir is where a long request lies until there is room for it.
	Dir func() (string, error)
	// Decoded bounds what a request of so many bytes takes once it is decoded. It is nil if that is no more than its copies.
	Decoded func(bytes int) int
	// Answer is the least that is reserved for making an answer. More is, if the route's latest answers took more.
	Answer int
	// Lists says that the handler keeps what it reads from the ledger, and all its answer until that has been sent.
	Lists bool
}

// writeAtOnce is little enough for a slow link to take well within stallLimit.
const writeAtOnce = 64 << 10

// Handler runs each call once its request has come whole, and its user has room for that and for the answer.
func (b *Budgets) Handler(cost Cost, user func(context.Context) string, next http.Handler) http.Handler {
	if cost.Streamed {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r = r.WithContext(r.Context())
			r.Body = &messages{ReadCloser: r.Body, limit: cost.Request}
			next.ServeHTTP(w, r)
		})
	}
	if cost.Kind == nil {
		cost.Kind = NewKind()
	}
	var usual atomic.Int64 // what answers have lately taken
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &call{ResponseWriter: w, hold: b.Hold(user(r.Context()), cost.Kind), lists: cost.Lists}
		body, err := receive(w, r, cost)
		if err == nil {
			defer body.Close()
			c.body, c.estimate = Copies*body.size, max(cost.Answer, int(usual.Load()))
			if cost.Decoded != nil {
				c.decoded = cost.Decoded(body.size)
			}
			err = c.hold.Reserve(r.Context(), c.bytes())
		}
		if err != nil {
			if errors.Is(err, ErrFull) {
				err = connect.NewError(connect.CodeResourceExhausted, err)
			} else if connect.CodeOf(err) == connect.CodeUnknown {
				err = connect.NewError(connect.CodeUnavailable, err)
			}
			_ = refusals.Write(w, r, err) // the caller has gone
			return
		}
		defer c.change(func() {
			c.ended = true
			usual.Store(max(int64(min(c.answerBytes(), largest)), usual.Load()/8*7))
		})
		ctx := context.WithValue(r.Context(), callKey{}, c)
		if cost.Lists {
			ctx = kv.WithMeter(ctx, func(bytes int) { c.change(func() { c.read += bytes }) })
		}
		r = r.WithContext(ctx)
		r.Body = body
		next.ServeHTTP(c, r)
	})
}

type callKey struct{}

// A call keeps its hold at what it has in memory.
type call struct {
	http.ResponseWriter
	hold *Hold

	mu            sync.Mutex
	body, decoded int  // for the request
	estimate      int  // for the answer, until that has begun or, of a list, ended
	read, written int  // from the ledger, and in the longest write
	page          int  // the most that was read for one page
	lists         bool // the handler keeps its whole answer
	ended         bool
}

func (c *call) answerBytes() int { return Copies * max(c.read, c.page, c.written) }

func (c *call) bytes() int {
	if c.ended {
		return 0
	}
	return c.body + c.decoded + max(c.estimate, c.answerBytes())
}

func (c *call) change(apply func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.bytes()
	if apply(); c.bytes() != before {
		c.hold.Settle(c.bytes())
	}
}

// Decoded replaces the bound that Cost.Decoded gave with what the request has taken.
func Decoded(ctx context.Context, bytes int) {
	if c, ok := ctx.Value(callKey{}).(*call); ok {
		c.change(func() { c.decoded = bytes })
	}
}

// NextPage says that a handler which lists has let go of all that it has read so far.
func NextPage(ctx context.Context) {
	if c, ok := ctx.Value(callKey{}).(*call); ok {
		c.change(func() { c.page, c.read, c.lists = max(c.page, c.read), 0, false })
	}
}

func (c *call) Write(b []byte) (sent int, err error) {
	if !c.hold.kind.lasting {
		c.change(func() {
			if c.written = max(c.written, len(b)); !c.lists {
				c.estimate = 0
			}
		})
	}
	for part := range slices.Chunk(b, writeAtOnce) {
		var n int
		c.unlessStalled(func() { n, err = c.ResponseWriter.Write(part) })
		if sent += n; err != nil {
			break
		} else if n == writeAtOnce {
			c.hold.Moved()
		}
	}
	return sent, err
}

func (c *call) Flush() { c.unlessStalled(c.ResponseWriter.(http.Flusher).Flush) }

// Unwrap is for http.ResponseController.
func (c *call) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// unlessStalled runs a write, and ends the call if its client takes nothing while other work waits. Such a call is safe to repeat.
func (c *call) unlessStalled(write func()) {
	if c.hold.kind.lasting {
		write()
		return
	}
	var watch *time.Timer // nil once the write is over
	c.change(func() {
		watch = time.AfterFunc(stallLimit, func() {
			c.change(func() {
				if watch != nil && c.hold.account.hasWaiters() {
					_ = http.NewResponseController(c.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) // it fails only if the connection has ended
				} else if watch != nil {
					watch.Reset(lookGap)
				}
			})
		})
	})
	defer c.change(func() {
		watch.Stop()
		watch = nil
	})
	write()
}
