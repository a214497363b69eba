package membership

import (
	"context"
	"strings"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/storage/outbox"
)

func TestASiteIsNotRemovedWhileItKeepsALoadersNotice(t *testing.T) {
	c, a, b := openSigners(t)
	ctx := t.Context()
	failure := tabledb.Notice{Run: tabledb.Run{Announcement: b.Ledger.NewRun(ctx, "t")}, Table: "t", Loader: "b/0", Stage: tabledb.GaveUp}
	open := func(m *mesh.Mesh) *outbox.Outbox {
		box, err := outbox.Open(m, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		box.Serve(func(context.Context, []outbox.PendingNotice) error { return core.ErrUnavailable })
		return box
	}
	if err := open(b.Mesh).Keep(ctx, outbox.PendingNotice{Notice: failure}); err != nil {
		t.Fatal(err)
	}
	open(c.Mesh("c/0"))
	retire := func(site Name) error {
		if _, err := a.Drain(ctx, site, ""); err != nil {
			t.Fatal(err)
		}
		return a.Remove(ctx, site, false)
	}
	if err := retire("c"); err != nil {
		t.Errorf("a site without notices: %v", err)
	}
	if err := retire("b"); err == nil || !strings.Contains(err.Error(), "loads of [t]") || a.Mesh.SiteStanding("b") != mesh.Draining {
		t.Errorf("the removal gave %v, and the site is %v", err, a.Mesh.SiteStanding("b"))
	}
}
