package voter

import (
	"bytes"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/piece"
	"braid/internal/pki"
)

// A load is open in the backup, and a newer copy may have it as committed. Its files must stay for a day after the restore.
func TestBugM920(t *testing.T) {
	c := startCluster(t, "a/0")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	book := func(behind time.Duration) *ledger.Ledger {
		return ledger.New(restoredEarlier{c.voters["a/0"].finder, behind}, identity, new(ledgertest.Disks).At("a"), func() int { return 1 })
	}
	load := must(book(0).BeginLoad(c.ctx, "t", "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("x")}}})).ID
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	memoDir := t.TempDir()
	restore := func() {
		c.kill("a/0")
		c.check(Restore(c.data("a/0"), memoDir, "a/0", bytes.NewReader(backup.Bytes())))
		c.start("a/0")
		c.check(book(0).AbandonLoad(c.ctx, load))
	}
	kept := func(behind time.Duration) bool { return must(book(behind).Fate(c.ctx, load)).Keeps(piece.Hash{}) }

	if restore(); !kept(0) {
		t.Skip("the control failed: the files are not kept even with right clocks")
	}
	if !kept(48 * time.Hour) {
		t.Error("this node's clock was two days behind at the restore and has been corrected, and the files may be deleted at once")
	}
}
