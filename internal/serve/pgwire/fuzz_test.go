package pgwire

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/internal/base/pki"
	"braid/internal/base/sqltext"
)

// A monologue is a caller that says its bytes and listens to nothing.
type monologue struct {
	net.Conn
	said io.Reader
}

func (m monologue) Read(p []byte) (int, error)       { return m.said.Read(p) }
func (m monologue) Write(p []byte) (int, error)      { return len(p), nil }
func (m monologue) SetWriteDeadline(time.Time) error { return nil }

// No fixed bytes can complete a TLS handshake, so none may lead to a login.
func FuzzNoSessionBeginsWithoutTLS(f *testing.F) {
	authority, err := pki.NewAuthority()
	if err != nil {
		f.Fatal(err)
	}
	s := new(server)
	if s.Identity, err = authority.Issue("a/0"); err != nil {
		f.Fatal(err)
	}
	begin := &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": "ada"}}
	for _, first := range []pgproto3.FrontendMessage{begin, &pgproto3.SSLRequest{}, &pgproto3.GSSEncRequest{}, &pgproto3.CancelRequest{SecretKey: []byte("1234")}} {
		said, _ := first.Encode(nil)
		said, _ = begin.Encode(said)
		f.Add(said)
	}
	f.Fuzz(func(t *testing.T, said []byte) {
		if wire, _, _ := s.greet(monologue{said: bytes.NewReader(said)}); wire != nil {
			t.Error("a session began")
		}
	})
}

func FuzzAParameterStaysOneValue(f *testing.F) {
	f.Add(uint32(pgtype.Int4OID), false, []byte("1); --"))
	f.Add(uint32(pgtype.Int8OID), true, []byte{255, 0, 0, 0, 0, 0, 0, 1})
	f.Add(uint32(pgtype.ByteaOID), false, []byte(`\x'; --`))
	f.Add(uint32(pgtype.DateOID), false, []byte(`\'; /*`))
	f.Add(uint32(pgtype.TextArrayOID), false, []byte(`{"a\"';",NULL}`))
	f.Add(uint32(pgtype.Int2ArrayOID), true, []byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 21, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 2, 0, 7})
	f.Add(uint32(pgtype.NumericOID), true, []byte{0, 1, 0, 0, 0, 0, 0, 0, 0, 7})
	f.Fuzz(func(t *testing.T, oid uint32, binary bool, value []byte) {
		bind := &pgproto3.Bind{Parameters: [][]byte{value}}
		if binary {
			bind.ParameterFormatCodes = []int16{pgproto3.BinaryFormat}
		}
		sql, err := new(session).withValues(&statement{sql: "SELECT $1;", declared: []uint32{oid}}, bind)
		if statements, rest := sqltext.Split(sql); err == nil && (len(statements) != 1 || rest != "") {
			t.Errorf("%q is not one statement", sql)
		}
	})
}

func FuzzAStatementIsParsedOrRefused(f *testing.F) {
	for _, sql := range []string{
		`COPY s."t" (a, b) TO STDOUT WITH (FORMAT csv, DELIMITER E'\t', FORCE_QUOTE (a, b))`, "SET LOCAL TIME ZONE -2", "FETCH FORWARD 10 IN c",
		"DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT '\\x00'::bytea, to_date('1', 'DD')", "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY", "SHOW '",
	} {
		f.Add(sql)
	}
	f.Fuzz(func(t *testing.T, sql string) {
		if c, err := parseCommand(sql); err == nil && c.run == nil {
			t.Error("it was accepted, and cannot be run")
		}
	})
}
