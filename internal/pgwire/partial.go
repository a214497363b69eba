package pgwire

import (
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"braid/api"
)

// This file is --allow-partial for Postgres clients. They ask with a setting, and
// are told by a warning, which psql prints and psycopg gives to a notice handler.

const partialSetting = "braid.allow_partial"

func warning(message, hint string) *pgproto3.NoticeResponse {
	const warningCode = "01000"
	return &pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: warningCode, Message: strings.ReplaceAll(message, "\x00", `\0`), Hint: strings.ReplaceAll(hint, "\x00", `\0`)}
}

// warnOfLateSites is sent at once, while the query waits.
func warnOfLateSites(conn net.Conn, wire *pgproto3.Backend, status *api.JobStatus) {
	wire.Send(warning(fmt.Sprintf("job %s is waiting: %s", status.Job.Id, status.Waiting), status.Remedy+"; in this session, that is SET "+partialSetting+" = on"))
	if conn.SetWriteDeadline(time.Now().Add(writeLimit)) != nil || wire.Flush() != nil {
		conn.Close() // a message may be half written
	}
}
