package driver

import (
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/piece"
)

func TestBugM580(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	run := n.Ledger.NewRun(ctx, "d")
	j, tables, days := n.expiring()
	notice := ledger.Notice{Run: ledger.Run{Announcement: run}, Table: "d", Loader: "a/0", Began: time.Now().Add(-time.Hour), Delayed: true, Stage: ledger.GaveUp}
	notice.Found = []ledger.Finding{{Partition: days[0], Files: []uint32{1}, Written: time.Now()}}
	sure(0, n.Ledger.Announce(ctx, notice))
	q := &inquiry{mesh: n.Mesh, began: time.Now(), all: tables, tables: tables}
	if sure((&attempt{term: n.term, record: j}).overlooked(ctx, q, []piece.Site{"a"})).Why() == "" {
		t.Error("the job goes on with a date for which a load had failed before its pin")
	}
}
