// Package flight serves Arrow Flight SQL on the node's port, so that ADBC's and JDBC's clients get large results with their true types.
//
// Like pgwire it is only a client of the public API. The caller's token goes with every call, so roles, limits and revocation are the API's.
//
// It keeps nothing between calls, so any node can take any call. A query's ticket is its SQL, and it runs when its rows are asked for,
// so that no result outlives its reader. A ticket may be read any number of times, or never, so a statement that changes something
// runs before it gets one. See journal/flight-sql.md.
package flight

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"runtime/debug"
	"strings"

	"connectrpc.com/connect"
	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"github.com/apache/arrow-go/v18/arrow/flight/flightsql"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
)

// maxRequest is more than the longest SQL that the API takes.
const maxRequest = 1 << 20

// maxPut is for all the rows of values that one call binds.
const maxPut = 4 << 20

// callBytes allows for a call's own connection to the API. Its rows are reserved as they are sent.
const callBytes = 1 << 20

// Config is what a node lends to its Flight SQL clients.
type Config struct {
	Mesh *mesh.Mesh
	Gate *auth.Gate
	// Address is where this node serves the public API.
	Address string
	// Dir is for parts on their way to a client.
	Dir string
}

type server struct {
	flightsql.BaseServer
	Config
	// pool is not the node's, so that results never wait behind tasks.
	pool *kernel.Pool
}

// Register serves clients from now on. Its result ends the kernel's processes.
func Register(c Config) (closePool func()) {
	s := &server{Config: c, pool: kernel.NewPool(kernel.Config{Slots: partsAtOnce, Memory: 2 << 30, Dir: c.Dir})}
	s.Alloc = memory.DefaultAllocator
	for id, value := range abilities() {
		_ = s.RegisterSqlInfo(id, value) // it fails only for a value of another type
	}
	cost := budget.Cost{Kind: budget.Sessions, Request: maxRequest, Answer: callBytes, Dir: func() (string, error) { return os.MkdirTemp(c.Dir, "") }}
	c.Mesh.HandlePublic(http.MethodPost+" /arrow.flight.protocol.FlightService/", c.Gate.Admit(auth.Read, cost, s.handler(s.Alloc)))
	c.Mesh.HandlePublic(http.MethodPost+" /arrow.flight.protocol.FlightService/DoPut", c.Gate.Admit(auth.Read, budget.Cost{Streamed: true, Request: maxPut}, s.withRoomToPut(s.handler(noDecompression{}))))
	return s.pool.Close
}

func (s *server) handler(alloc memory.Allocator) http.Handler {
	rpc := grpc.NewServer(grpc.MaxRecvMsgSize(maxPut),
		grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (res any, err error) {
			err = coded(func() (err error) { res, err = handle(ctx, req); return err })
			return res, err
		}),
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return coded(func() error { return handle(service, stream) })
		}))
	flight.RegisterFlightServiceServer(rpc, flightsql.NewFlightServerWithAllocator(s, alloc))
	return rpc
}

// withRoomToPut is for the one call that has several messages. The library reads them all ahead.
func (s *server) withRoomToPut(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hold := s.Gate.Budgets.Hold(auth.From(r.Context()).Name, budget.Sessions)
		defer hold.Release()
		if err := hold.Try(callBytes + 2*maxPut); err != nil {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, err)) // the caller has gone
			return
		}
		r.Body = http.MaxBytesReader(w, r.Body, maxPut)
		next.ServeHTTP(w, r)
	})
}

// noDecompression is the allocator of the library's reader of parameters, which needs one only for compressed batches.
// A few bytes of those can ask for gigabytes. The reader turns the panic into an error.
type noDecompression struct{}

func (noDecompression) Allocate(size int) []byte {
	if size > 0 {
		panic("braid takes no compressed parameters")
	}
	return nil
}

func (n noDecompression) Reallocate(size int, _ []byte) []byte { return n.Allocate(size) }

func (noDecompression) Free([]byte) {}

// coded gives a call's error its code. As in net/http, a panic ends only the call.
func coded(call func() error) (err error) {
	defer func() {
		if bug := recover(); bug != nil {
			slog.Error("serve a Flight SQL client", "panic", bug, "stack", string(debug.Stack()))
			err = status.Error(codes.Internal, fmt.Sprint(bug))
		}
	}()
	err = call()
	if refusal, ok := errors.AsType[*connect.Error](err); ok { // its codes have gRPC's numbers
		return status.Error(codes.Code(refusal.Code()), err.Error())
	}
	if kernel.ClassOf(err) == kernel.Query {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if errors.Is(err, budget.ErrFull) || errors.Is(err, budget.ErrLongRow) {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	return err
}

// hasRun begins the ticket of a statement that has been carried out, which no SQL does. Its warnings follow.
const hasRun = "\x00"

// GetFlightInfoStatement gives no schema, so a client takes that from the rows.
func (s *server) GetFlightInfoStatement(ctx context.Context, query flightsql.StatementQuery, about *flight.FlightDescriptor) (*flight.FlightInfo, error) {
	return s.flightOf(ctx, query.GetQuery(), "", about)
}

func (s *server) flightOf(ctx context.Context, handle, once string, about *flight.FlightDescriptor) (*flight.FlightInfo, error) {
	if strings.HasPrefix(handle, hasRun) {
		return nil, status.Error(codes.InvalidArgument, "the SQL begins with a zero byte")
	} else if !isQuery(handle) {
		job, err := s.carryOut(ctx, handle, once)
		if err != nil {
			return nil, err
		}
		handle = hasRun + warningsOf(job)
	}
	ticket, err := flightsql.CreateStatementQueryTicket([]byte(handle))
	endpoint := &flight.FlightEndpoint{Ticket: &flight.Ticket{Ticket: ticket}}
	return &flight.FlightInfo{FlightDescriptor: about, Endpoint: []*flight.FlightEndpoint{endpoint}, TotalRecords: -1, TotalBytes: -1}, err
}

func (s *server) DoGetStatement(ctx context.Context, ticket flightsql.StatementQueryTicket) (*arrow.Schema, <-chan flight.StreamChunk, error) {
	a := &answer{schema: make(chan *arrow.Schema), chunks: make(chan flight.StreamChunk), hold: s.Gate.Budgets.Hold(auth.From(ctx).Name, budget.Rows)}
	go func() {
		defer close(a.chunks)
		defer func() { context.AfterFunc(ctx, a.hold.Release) }() // the library has the last batch until the call ends
		if err := coded(func() error { return s.answer(ctx, string(ticket.GetStatementHandle()), a) }); err != nil {
			a.chunks <- flight.StreamChunk{Err: err} // the library drains the channel, and would take a closed one for the end of the rows
		}
	}()
	select {
	case schema := <-a.schema:
		return schema, a.chunks, nil
	case failed := <-a.chunks:
		return nil, nil, failed.Err
	}
}

func (s *server) DoPutCommandStatementUpdate(ctx context.Context, update flightsql.StatementUpdate) (int64, error) {
	return s.update(ctx, update.GetQuery())
}

func (s *server) update(ctx context.Context, sql string) (int64, error) {
	if isQuery(sql) {
		return 0, invalid("an update must change a table or a definition; run this as a query, which JDBC can only once its tables have been loaded")
	}
	job, err := s.carryOut(ctx, sql, "")
	return job.GetRows(), err
}
