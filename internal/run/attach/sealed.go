package attach

import (
	"context"

	"braid/internal/ledger"
	"braid/internal/mesh"
)

// ListSealed follows a seal. If this site has attached the table, it lists the files as a job would. Sites record their listings
// of one table in turn, which takes seconds if all of them have news when the night's jobs ask.
// It waits for answerWithin at most, and leaves any failure for a job to report.
func ListSealed(ctx context.Context, m *mesh.Mesh, book *ledger.Ledger, name string) {
	table, _ := book.Local().Table(ctx, name)
	if _, attached := table.Attachment(m.Self().Site()); attached {
		_, _ = Ask(ctx, m, m.Self().Site(), Question{Table: name})
	}
}
