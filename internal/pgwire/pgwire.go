// Package pgwire lets Postgres clients run queries: psql, psycopg and pandas.
//
// It is only a client of the public API. A connection must use TLS, and its
// password is a user's token, which goes with every call; so roles, limits and
// revocation are the API's. Each SELECT is a job, in DuckDB's dialect, whose
// output is dropped once it has been sent. There are no transactions: BEGIN is
// accepted, but each query pins its own input. Results are sent as text.
package pgwire

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"braid/api"
	"braid/client"
	"braid/internal/auth"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/pki"
)

const (
	// loginLimit bounds what a silent stranger can hold.
	loginLimit = 30 * time.Second
	// A client that reads nothing for this long gives up its turn at the kernel.
	writeLimit = 5 * time.Minute
	patience   = time.Minute
	maxLogin   = 4 << 10
	maxMessage = 1 << 20
)

// Config is what a node lends to its Postgres clients.
type Config struct {
	// Listener gives connections that have not begun TLS.
	Listener net.Listener
	Identity *pki.Identity
	Gate     *auth.Gate
	// Address is where this node serves the public API.
	Address string
	// Dir is for parts on their way to a client.
	Dir string
}

type server struct {
	Config
	// pool is not the node's, so that a slow reader never holds a task's slot.
	pool     *kernel.Pool
	sessions sync.Map // by the secret that cancels their query
}

// Serve answers Postgres clients until the context ends.
func (c Config) Serve(ctx context.Context) {
	s := &server{Config: c, pool: kernel.NewPool(kernel.Config{Slots: 4, Memory: 2 << 30, Dir: c.Dir})}
	defer s.pool.Close()
	var conns sync.WaitGroup
	defer conns.Wait()
	defer context.AfterFunc(ctx, func() { c.Listener.Close() })()
	for {
		conn, err := c.Listener.Accept()
		if err != nil {
			return
		}
		conns.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			defer func() { // as net/http does: one caller's input must not end the node
				if bug := recover(); bug != nil {
					slog.Error("serve a Postgres client", "panic", bug, "stack", string(debug.Stack()))
				}
			}()
			if err := s.serve(ctx, conn); err != nil {
				slog.Debug("serve a Postgres client", "from", conn.RemoteAddr(), "err", err)
			}
		})
	}
}

func (s *server) serve(ctx context.Context, conn net.Conn) error {
	if err := conn.SetDeadline(time.Now().Add(loginLimit)); err != nil {
		return err
	}
	var chosen choices
	wire, err := s.greet(conn, &chosen)
	if wire == nil {
		return err
	}
	profile := client.Profile{Addresses: []string{s.Address}, Authority: string(pki.PEM(s.Identity.Authority()))}
	if profile.Token, err = s.login(ctx, wire); errors.Is(err, ledger.ErrUnavailable) {
		return fatal(wire, unavailable, err) // the token may be good
	} else if err != nil {
		return fatal(wire, invalidPassword, err)
	}
	c, err := client.New(profile, client.Options{Patience: patience, LateSites: func(status *api.JobStatus) { warnOfLateSites(conn, wire, status) }})
	if err != nil {
		return err
	}
	defer c.Close()
	secret := rand.Text()[:8] // 40 bits, in the key's two fields
	session := newSession(s, c, conn, wire)
	session.choices = chosen
	s.sessions.Store(secret, session)
	defer s.sessions.Delete(secret)
	wire.Send(&pgproto3.AuthenticationOk{})
	wire.Send(&pgproto3.BackendKeyData{ProcessID: binary.BigEndian.Uint32([]byte(secret)), SecretKey: []byte(secret[4:])})
	for name, value := range settings {
		wire.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	wire.SetMaxBodyLen(maxMessage)
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return session.run(ctx)
}

// greet returns once a client has begun a session over TLS. It gives nil for
// one that only came to cancel a query.
func (s *server) greet(conn net.Conn, chosen *choices) (*pgproto3.Backend, error) {
	wire := pgproto3.NewBackend(conn, conn)
	for range 3 { // ask for GSS, ask for TLS, begin
		message, err := wire.ReceiveStartupMessage()
		if err != nil {
			return nil, err
		}
		_, secure := conn.(*tls.Conn)
		switch m := message.(type) {
		case *pgproto3.GSSEncRequest:
			_, err = conn.Write([]byte{'N'})
		case *pgproto3.SSLRequest:
			_, err = conn.Write([]byte{'S'})
			conn = tls.Server(conn, s.Identity.PublicTLS())
			wire = pgproto3.NewBackend(conn, conn)
		case *pgproto3.CancelRequest:
			if found, ok := s.sessions.Load(string(append(binary.BigEndian.AppendUint32(nil, m.ProcessID), m.SecretKey...))); ok {
				found.(*session).interrupt()
			}
			return nil, nil
		case *pgproto3.StartupMessage:
			if !secure {
				return nil, fatal(wire, invalidPassword, errors.New("braid needs TLS; connect as `braid env` shows"))
			}
			if err := chosen.start(m.Parameters); err != nil {
				return nil, fatal(wire, unsupported, err)
			}
			return wire, nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, errors.New("the client never began")
}

func (s *server) login(ctx context.Context, wire *pgproto3.Backend) (token string, err error) {
	wire.SetMaxBodyLen(maxLogin)
	wire.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := errors.Join(wire.SetAuthType(pgproto3.AuthTypeCleartextPassword), wire.Flush()); err != nil {
		return "", err
	}
	message, err := wire.Receive()
	if err != nil {
		return "", err
	}
	password, ok := message.(*pgproto3.PasswordMessage)
	if !ok {
		return "", fmt.Errorf("got %T in place of a token", message)
	}
	user, err := s.Gate.Check(ctx, password.Password)
	if err != nil {
		return "", err
	}
	return password.Password, user.Need(auth.Read)
}

func fatal(wire *pgproto3.Backend, code string, err error) error {
	wire.Send(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: code, Message: err.Error()})
	return errors.Join(err, wire.Flush())
}
