package pgwire

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5/pgproto3"

	"braid/client"
	"braid/internal/kernel"
	"braid/internal/kernel/lane"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
)

// flushAfter is enough bytes to make the cost of a write, and of the TLS records' ends, small.
const flushAfter = 128 << 10

// A wire is a connection's messages. It has its own buffer for sending, so that rows can be written straight into it.
type wire struct {
	conn   net.Conn
	ahead  *bufio.Reader // what in reads from
	in     *pgproto3.Backend
	out    []byte
	broken error // once it is set, nothing more is sent
}

func newWire(conn net.Conn) *wire {
	ahead := bufio.NewReader(conn)
	return &wire{conn: conn, ahead: ahead, in: pgproto3.NewBackend(ahead, conn)}
}

// whileConnected gives a context that ends if the client hangs up. Nothing may be received until stop has been called.
// The end of the connection lies behind any messages that the client has sent ahead, so it is seen only if those fit the buffer.
func (w *wire) whileConnected(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if _, err := w.ahead.Peek(w.ahead.Size()); err != nil {
			cancel(client.ErrAbandoned)
		}
	}()
	return ctx, func() {
		cancel(nil)
		_ = w.conn.SetReadDeadline(time.Unix(1, 0)) // if these fail, so does the next read
		<-done
		_ = w.conn.SetReadDeadline(time.Time{})
	}
}

func (w *wire) send(message pgproto3.BackendMessage) {
	if out, err := message.Encode(w.out); err != nil {
		w.broken = err
	} else {
		w.out = out
	}
}

// sendRow sends a message whose body is appended straight to the buffer, or nothing if that fails.
func (w *wire) sendRow(kind byte, appendBody func([]byte) ([]byte, error)) error {
	start := len(w.out) + 1
	out, err := appendBody(append(w.out, kind, 0, 0, 0, 0))
	if err != nil {
		return errorf(badCharacter, "%v", err)
	}
	binary.BigEndian.PutUint32(out[start:], uint32(len(out)-start))
	w.out = out
	return w.flushIfFull()
}

func (w *wire) flushIfFull() error {
	if len(w.out) < flushAfter {
		return w.broken
	}
	return w.flush()
}

func (w *wire) flush() error {
	if w.broken == nil {
		w.broken = w.conn.SetWriteDeadline(time.Now().Add(writeLimit))
	}
	if w.broken == nil {
		_, w.broken = w.conn.Write(w.out)
	}
	if w.out = w.out[:0]; cap(w.out) > 4*flushAfter { // as after one huge row
		w.out = nil
	}
	return w.broken
}

func (w *wire) fatal(code string, err error) error {
	w.send(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: field(err.Error())})
	return errors.Join(err, w.flush())
}

// refuseLong ends a connection over a message that is too long. It reads on for a while, since a client sends all of it before it looks for an answer.
func (w *wire) refuseLong(bytes int) error {
	err := w.fatal(overLimit, fmt.Errorf("a statement or its values may have %d MiB, and this message has %d bytes; add large data with `braid load`", maxMessage>>20, bytes))
	if w.conn.(*tls.Conn).CloseWrite() == nil && w.conn.SetReadDeadline(time.Now().Add(5*time.Second)) == nil {
		_, _ = w.ahead.Discard(bytes) // the connection ends either way
	}
	return err
}

// warn sends a notice, which psql prints and psycopg gives to a handler.
func (w *wire) warn(message, hint string) {
	w.send(&pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: warning, Message: field(message), Hint: field(hint)})
}

func (w *wire) warnOf(caveats []string) {
	for _, text := range caveats {
		w.warn(text, "")
	}
}

// field keeps a NUL in a text from ending its field.
func field(text string) string { return strings.ReplaceAll(text, "\x00", `\0`) }

// Postgres's codes for errors. Drivers choose their exceptions by them, and some act on them.
const (
	warning           = "01000"
	protocolError     = "08P01"
	unsupported       = "0A000"
	badData           = "22000"
	badCharacter      = "22021"
	badSetting        = "22023"
	inTransaction     = "25001"
	readOnly          = "25006"
	noTransaction     = "25P01"
	failedTransaction = "25P02"
	tableExists       = "42P07"
	badCopy           = "22P04"
	noColumn          = "42703"
	noStatement       = "26000"
	invalidPassword   = "28P01"
	noCursor          = "34000"
	noSavepoint       = "3B001"
	badQuery          = "42000"
	forbidden         = "42501"
	badSyntax         = "42601"
	noSuchObject      = "42704"
	noSchema          = "3F000"
	noTable           = "42P01"
	cursorExists      = "42P03"
	overLimit         = "54000"
	cancelled         = "57014"
	unavailable       = "58000"
)

// A coded error has Postgres's code for it.
type coded struct{ code, message string }

func (c *coded) Error() string { return c.message }

func errorf(code, format string, args ...any) error {
	return &coded{code, fmt.Sprintf(format, args...)}
}

// errChangedColumns has the words by which drivers know to prepare the statement again.
var errChangedColumns = errorf(unsupported, "cached plan must not change result type")

// duckCodes gives codes to the errors of DuckDB and the planner, by how they begin.
var duckCodes = [][2]string{
	{"Parser Error", badSyntax}, {"Catalog Error: Table with name", noTable}, {"Catalog Error: View with name", noTable},
	{"Catalog Error: Schema with name", noSchema},
	{"Conversion Error", badData}, {"Out of Range Error", badData}, {"Invalid Input Error", badData},
}

func errorResponse(err error) *pgproto3.ErrorResponse {
	response := &pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: badQuery, Message: err.Error()}
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		response.Message = refusal.Message()
	}
	for _, pair := range duckCodes {
		if strings.HasPrefix(response.Message, pair[0]) {
			response.Code = pair[1]
		}
	}
	own, isOwn := errors.AsType[*coded](err)
	switch code := connect.CodeOf(err); {
	case errors.Is(err, errChangedColumns):
		response.Code, response.Routine = unsupported, "RevalidateCachedQuery"
		response.Hint = "A table's columns have changed since the statement was prepared, or a column's type depends on a parameter's value. Prepare it again, or cast that column."
	case errors.Is(err, client.ErrUnknownOutcome):
		response.Code, response.Message = unavailable, err.Error()
	case isOwn:
		response.Code = own.code
	case errors.Is(err, budget.ErrFull), errors.Is(err, budget.ErrLongRow):
		response.Code = overLimit
	case errors.Is(err, context.Canceled):
		response.Code, response.Message = cancelled, "the query was cancelled"
	case errors.As(err, new(*kernel.Breakdown)):
		response.Code, response.Message = overLimit, "the node "+err.Error()+" on this query; simplify it"
	case kernel.ClassOf(err) == kernel.Memory:
		response.Code = overLimit
	case client.IsUnavailable(err), kernel.ClassOf(err) > kernel.Query, errors.Is(err, lane.ErrAltered), errors.As(err, new(*fs.PathError)): // the node's fault, and not the SQL's
		response.Code = unavailable
	case code == connect.CodePermissionDenied, code == connect.CodeUnauthenticated, errors.Is(err, auth.ErrStranger), errors.Is(err, auth.ErrForbidden):
		response.Code = forbidden
	}
	response.Message = field(response.Message)
	return response
}
