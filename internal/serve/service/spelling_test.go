package service_test

import (
	"testing"

	"connectrpc.com/connect"

	"braid/internal/ledger/tabledb"
)

func TestALoadIsRefusedANameByWhichNoQueryWouldFindItsRows(t *testing.T) {
	c := start(t, "a/0")
	load := func(table, row string) error {
		_, err := c.load("a", table, write(t.TempDir(), row+".csv", "who\n"+row+"\n"))
		return err
	}
	must(0, load("Ärzte", "first"))
	wantCode(t, "beside the table", load("ärzte", "second"), connect.CodeInvalidArgument)
	must(c.ledger.DropAsOf(c.ctx, "Ärzte", tabledb.Selection{}, 0))
	wantCode(t, "after its drop", load("ärzte", "third"), connect.CodeInvalidArgument)
	must(0, load("ÄRZTE", "fourth"))

	c.submit(c.admin("a"), "Öl")
	wantCode(t, "beside a job", load("öl", "fifth"), connect.CodeInvalidArgument)
}
