package flight

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/pki"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
)

const (
	// These bound what is fetched and converted while one part is sent. It lies on this node's disk until the client has taken it.
	partsAtOnce, bytesAhead = 4, 96 << 20
	// A client that takes nothing for this long loses its result.
	writeLimit = 5 * time.Minute
	patience   = time.Minute
	// One batch is read while the library encodes another and sends it.
	batchesAtOnce = 2

	partialHeader = "braid-allow-partial"
	warningsKey   = "braid.warnings"
)

// requestOf reads a call's settings from its headers.
func requestOf(ctx context.Context, sql string) (*api.SubmitRequest, error) {
	req := &api.SubmitRequest{Sql: sql}
	headers, _ := metadata.FromIncomingContext(ctx)
	for name, values := range headers {
		switch value := values[len(values)-1]; {
		case name == "braid-time-zone":
			req.TimeZone = value
		case name == "braid-search-path":
			for schema := range strings.SplitSeq(value, ",") {
				req.SearchPath = append(req.SearchPath, strings.TrimSpace(schema))
			}
		case name == partialHeader && (value == "true" || value == "false"):
			req.AllowPartial = value == "true"
		case strings.HasPrefix(name, "braid-"):
			return nil, status.Errorf(codes.InvalidArgument, "braid cannot heed the header %s: %s; it knows braid-time-zone, braid-search-path and %s: true",
				name, value, partialHeader)
		}
	}
	return req, nil
}

// asCaller lends a client with the caller's token, and the request for some SQL.
func (s *server) asCaller(ctx context.Context, sql string, use func(*client.Client, *api.SubmitRequest) error) error {
	req, err := requestOf(ctx, sql)
	if err != nil {
		return err
	}
	profile := client.Profile{Addresses: []string{s.Address}, Authority: string(pki.PEM(s.Mesh.Identity().Authority())), Token: auth.Token(ctx)}
	c, err := client.New(profile, client.Options{Patience: patience})
	if err != nil {
		return err
	}
	defer c.Close()
	return use(c, req)
}

func finishJob(ctx context.Context, c *client.Client, req *api.SubmitRequest) (*api.Job, error) {
	job, err := c.Run(ctx, req, nil)
	if err == nil && job.State != api.State_FINISHED {
		err = status.Errorf(codes.InvalidArgument, "job %s is %s: %s", job.Id, job.State.Word(), job.Reason)
	}
	return job, err
}

// isQuery is false for whatever may change a table or a definition, even if it is misspelled.
func isQuery(sql string) bool {
	statement, err := ddl.Parse(sql)
	return statement == nil && err == nil
}

// carryOut runs a statement that is no query. Once, unless it is empty, is a request id that must not have been used.
func (s *server) carryOut(ctx context.Context, sql, once string) (job *api.Job, err error) {
	err = s.asCaller(ctx, sql, func(c *client.Client, req *api.SubmitRequest) error {
		if req.RequestId = once; once != "" {
			earlier := ledger.IDOf(auth.From(ctx).Name, once)
			if _, err := c.Status(ctx, string(earlier)); err == nil {
				return invalid("no new values were given, and the last ones have been run as job %s", earlier)
			} else if connect.CodeOf(err) != connect.CodeNotFound {
				return err
			}
		}
		job, err = finishJob(ctx, c, req)
		return err
	})
	return job, err
}

// answer gives the result of a ticket, and changes nothing.
func (s *server) answer(ctx context.Context, sql string, a *answer) error {
	if warnings, done := strings.CutPrefix(sql, hasRun); done {
		a.schema <- withWarnings(arrow.NewSchema(nil, nil), warnings)
		return nil
	} else if !isQuery(sql) {
		return status.Error(codes.InvalidArgument, "this ticket is of a statement that has not run; send the statement again")
	}
	return s.asCaller(ctx, sql, func(c *client.Client, req *api.SubmitRequest) error {
		spool := func(ctx context.Context, part client.Fetched) (*kernel.ArrowFile, error) {
			file, err := kernel.SpoolArrow(ctx, s.pool, part.Path, part.File, part.Columns, req.TimeZone, part.Path+".arrow")
			return file, errors.Join(err, os.Remove(part.Path))
		}
		spooling := client.Streaming[*kernel.ArrowFile]{Client: c, Dir: s.Dir, AtOnce: partsAtOnce, BytesAhead: bytesAhead, Convert: spool}
		if parts, err := spooling.Query(ctx, req); err == nil {
			return a.send(ctx, parts)
		} else if !errors.Is(err, client.ErrNeedsJob) {
			return err
		}
		job, err := finishJob(ctx, c, req)
		if err != nil {
			return err
		}
		defer func() { go c.Discard(job) }()
		if len(job.Partial) > 0 && !req.AllowPartial { // no driver would show a warning
			return status.Errorf(codes.FailedPrecondition, "this result is partial: %s; to take it all the same, send the header %s: true", job.Shortfalls(), partialHeader)
		}
		out, err := c.FindOutput(ctx, &api.OutputRequest{Job: job.Id, JustRun: true})
		if err != nil {
			return err
		}
		return a.send(ctx, spooling.Output(ctx, out))
	})
}

// An answer hands a result to the library: its schema once, and then its batches.
type answer struct {
	schema chan *arrow.Schema
	chunks chan flight.StreamChunk
	hold   *budget.Hold
}

func (a *answer) send(ctx context.Context, parts *client.Stream[*kernel.ArrowFile]) error {
	defer parts.Close()
	began, largest := false, 0
	sendBatch := func(batch arrow.RecordBatch) error {
		if !began {
			began = true
			a.schema <- withWarnings(batch.Schema(), warningsOf(parts.Job))
		}
		select {
		case a.chunks <- flight.StreamChunk{Data: batch}:
			return ctx.Err()
		case <-time.After(writeLimit):
			return status.Errorf(codes.DeadlineExceeded, "the client took no rows for %v", writeLimit)
		}
	}
	for file, err := parts.Next(ctx); err != io.EOF; file, err = parts.Next(ctx) {
		if err == nil && file.LargestBatch() > largest {
			largest = file.LargestBatch()
			err = a.hold.ReserveRows(ctx, largest, batchesAtOnce)
		}
		if err == nil {
			err = file.Each(sendBatch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func warningsOf(job *api.Job) string { return strings.Join(job.Caveats(), "\n") }

func withWarnings(schema *arrow.Schema, warnings string) *arrow.Schema {
	if warnings == "" {
		return schema
	}
	return arrow.NewSchema(schema.Fields(), new(arrow.MetadataFrom(map[string]string{warningsKey: warnings})))
}
