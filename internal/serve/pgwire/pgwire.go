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

	"braid/client"
	"braid/internal/base/fair"
	"braid/internal/base/pki"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
)

const (
	// loginLimit bounds what a silent stranger can hold.
	loginLimit = 30 * time.Second
	// A client that reads nothing of a result for this long is cut off, which frees the result.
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
	// Ledger gives the time.
	Ledger *ledger.Ledger
	// Address is where this node serves the public API.
	Address string
	// Dir is for parts on their way to a client.
	Dir string
}

type server struct {
	Config
	// pool is not the node's, so that results and the catalog never wait behind tasks.
	pool     *kernel.Pool
	sessions sync.Map // by the secret that cancels their query
	// temporaries has the names of the sessions' own schemas.
	temporaries sync.Map
}

// Serve answers Postgres clients until the context ends.
func (c Config) Serve(node context.Context) {
	ctx, leave := context.WithCancelCause(context.WithoutCancel(node))
	defer leave(nil)
	defer context.AfterFunc(node, func() { leave(client.ErrLeaving) })()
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
	w, chosen, err := s.greet(conn)
	if w == nil {
		return err
	}
	session := &session{server: s, wire: w, statements: map[string]*statement{}, portals: map[string]*portal{}}
	session.settings, session.defaults, session.begun, session.lasting = chosen, chosen, chosen, chosen
	if session.token, session.user, err = s.login(ctx, w); errors.Is(err, core.ErrUnavailable) {
		return w.fatal(unavailable, err) // the token may be good
	} else if err != nil {
		return w.fatal(invalidPassword, err)
	}
	session.kept, session.listing = s.Gate.Budgets.Hold(session.user, budget.Sessions), s.Gate.Budgets.Hold(session.user, catalogQueries)
	session.words = s.Gate.Budgets.Hold(session.user, longStatements)
	defer session.kept.Release()
	if err := session.account(ctx, 0); err != nil { // while it waits, it counts among the strangers
		return w.fatal(overLimit, err)
	}
	mesh.VouchFor(conn)
	profile := client.Profile{Addresses: []string{s.Address}, Authority: string(pki.PEM(s.Identity.Authority())), Token: session.token}
	if session.client, err = client.New(profile, client.Options{Patience: patience, LateSites: session.warnOfLateSites}); err != nil {
		return err
	}
	defer session.client.Close()
	session.temporary = temporarySchema{client: session.client, user: session.user, prefix: temporaryPrefix(s.Identity.Node()), inUse: &s.temporaries}
	defer session.temporary.drop(ctx)
	secret := rand.Text()[:8] // 40 bits, in the key's two fields
	session.process = binary.BigEndian.Uint32([]byte(secret))
	s.sessions.Store(secret, session)
	defer s.sessions.Delete(secret)
	w.send(&pgproto3.AuthenticationOk{})
	w.send(&pgproto3.BackendKeyData{ProcessID: session.process, SecretKey: []byte(secret[4:])})
	w.in.SetMaxBodyLen(maxMessage)
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return session.run(fair.For(ctx, session.user, 0))
}

// greet returns once a client has begun a session over TLS, with the settings that
// it asks for. It gives no wire for one that only came to cancel a query.
func (s *server) greet(conn net.Conn) (*wire, settings, error) {
	w := newWire(conn)
	for range 3 { // ask for GSS, ask for TLS, begin
		message, err := w.in.ReceiveStartupMessage()
		if err != nil {
			return nil, nil, err
		}
		switch m := message.(type) {
		case *pgproto3.GSSEncRequest:
			_, err = w.conn.Write([]byte{'N'})
		case *pgproto3.SSLRequest:
			_, err = w.conn.Write([]byte{'S'})
			w = newWire(tls.Server(w.conn, s.Identity.PublicTLS()))
		case *pgproto3.CancelRequest:
			if found, ok := s.sessions.Load(string(append(binary.BigEndian.AppendUint32(nil, m.ProcessID), m.SecretKey...))); ok {
				found.(*session).interrupt()
			}
			return nil, nil, nil
		case *pgproto3.StartupMessage:
			if _, secure := w.conn.(*tls.Conn); !secure {
				return nil, nil, w.fatal(invalidPassword, errors.New("braid needs TLS; connect as `braid env` shows"))
			}
			chosen, err := startingSettings(m.Parameters)
			if err != nil {
				return nil, nil, w.fatal(unsupported, err)
			}
			if m.ProtocolVersion != pgproto3.ProtocolVersion30 {
				w.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30})
			}
			return w, chosen, nil
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, errors.New("the client never began")
}

func (s *server) login(ctx context.Context, w *wire) (token, name string, err error) {
	w.in.SetMaxBodyLen(maxLogin)
	w.send(&pgproto3.AuthenticationCleartextPassword{})
	if err := errors.Join(w.in.SetAuthType(pgproto3.AuthTypeCleartextPassword), w.flush()); err != nil {
		return "", "", err
	}
	message, err := w.in.Receive()
	if err != nil {
		return "", "", err
	}
	password, ok := message.(*pgproto3.PasswordMessage)
	if !ok {
		return "", "", fmt.Errorf("got %T in place of a token", message)
	}
	user, err := s.Gate.Check(ctx, password.Password)
	if err != nil {
		return "", "", err
	}
	return password.Password, user.Name, user.Need(auth.Read)
}
