package pgwire_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"braid/internal/lab/labtest"
	"braid/internal/serve/budget"
)

// Every byte is tried as a message's type, so none that the protocol gains can be missed.
func TestALongMessageIsRefusedBeforeItIsRead(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(1, 1))
	for kind := range 256 {
		conn := connect(t, c, c.Profile("a")).PgConn()
		_, err := conn.Conn().Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, 1<<30))
		c.Must(err)
		_, err = conn.ReceiveMessage(c.Context())
		wantError(t, err, "54000", "may have 1 MiB")
	}
}

func TestNoMessageFillsANodesMemory(t *testing.T) {
	c := labtest.StartWithoutRaceDetector(t, labtest.Sites(1, 1))
	c.Load("a", "t", "SELECT range AS k FROM range(2000)")
	c.Do("a", "submit", "--wait", "--name", "wide", "SELECT repeat('x', 15000) || k AS x FROM t")
	type messages = []pgproto3.FrontendMessage
	query := func(sql string) messages { return messages{&pgproto3.Query{String: sql}} }
	bound := func(sql string, values ...[]byte) messages {
		return messages{&pgproto3.Parse{Query: sql}, &pgproto3.Bind{Parameters: values}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	}
	long := strings.Repeat("x", 1_000_000)
	var names, savepoints messages
	for i := range 200 {
		names = append(names, &pgproto3.Parse{Name: long[i:], Query: "SELECT 1"})
		savepoints = append(savepoints, query(fmt.Sprintf("BEGIN; SAVEPOINT s%d /* %s */", i, long))...)
	}
	for name, test := range map[string]struct {
		connections int
		sent        messages
	}{
		"unread rows":            {40, query("FROM wide")},
		"an unread portal":       {40, bound("FROM wide")},
		"an unread COPY":         {40, query("COPY wide TO STDOUT")},
		"unread local answers":   {120, query("SELECT repeat('x', 8000000)")},
		"many words":             {60, query("SELECT " + strings.Repeat("1,", 500_000))},
		"many statements":        {60, query(strings.Repeat("SHOW TimeZone;", 70_000))},
		"a value that is reused": {10, bound("SELECT "+strings.Repeat("$1,", 1000), []byte(long))},
		"long names":             {10, append(names, &pgproto3.Sync{})},
		"savepoints":             {10, savepoints},
	} {
		t.Run(name, func(t *testing.T) {
			c := c.For(t)
			c.Do("a", "tables") // the node is up
			var conns []*pgconn.PgConn
			for range test.connections {
				conn := connect(t, c, c.Profile("a")).PgConn()
				defer conn.Conn().Close()
				conns = append(conns, conn)
			}
			var senders sync.WaitGroup
			for _, conn := range conns {
				c.Must(conn.Conn().SetDeadline(time.Now().Add(10 * time.Second))) // the node may make it wait
				senders.Go(func() {
					for _, m := range test.sent {
						if conn.Frontend().Send(m); conn.Frontend().Flush() != nil {
							return
						}
					}
					_, _ = conn.Conn().Read(make([]byte, 1)) // the answer has begun
				})
			}
			senders.Wait()
			defer func() { c.Fault("kill: a")() }() // so that the next case has a peak of its own
			c.KeepsUnder(c.Nodes("a")[0], 3*budget.Limit)
		})
	}
}
