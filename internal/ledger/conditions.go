package ledger

import (
	"context"

	"braid/internal/base/ddl"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// Conditions are what a client asks of a statement's names when it is bound. They are stored for a job that is bound later.
type Conditions struct {
	// Table, if set, is the one that the statement writes to, drops or replaces.
	Table *ExpectedTable `cbor:"1,keyasint,omitempty"`
	Model ddl.Model      `cbor:"2,keyasint,omitzero"`
	// View, if set, must still give the columns that it was created with.
	View ddl.Key `cbor:"3,keyasint,omitzero"`
}

// An ExpectedTable is a SQL table as a client saw it.
type ExpectedTable struct {
	// Job is its Definition.Job. It is empty if there was no table.
	Job tabledb.JobID `cbor:"1,keyasint,omitempty"`
	// Counted says that its Definition.Writes must still be Writes.
	Counted bool  `cbor:"2,keyasint,omitempty"`
	Writes  int64 `cbor:"3,keyasint,omitempty"`
}

// Writes gives a table's Definition.Writes, with a premise that holds until its next commit.
func (s Segments) Writes(ctx context.Context, table tabledb.JobID) (int64, core.Premise, error) {
	unchanged := core.Premise{Key: logHeadKey(table)}
	head, err := view(ctx, s.l, func(t *txn) (logHead, error) {
		stored, err := t.Peek(unchanged.Key)
		if err != nil || stored[0] == nil {
			return logHead{}, err
		}
		unchanged.Revision = stored[0].ModRevision
		return decodeLogHead(stored[0])
	})
	return head.writes(), unchanged, err
}

// writes leaves out the table's creator.
func (h logHead) writes() int64 { return max(0, h.Order.Sets-1) }
