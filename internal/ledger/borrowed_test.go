package ledger_test

import (
	"testing"

	"github.com/zeebo/xxh3"

	"braid/internal/ledger"
	"braid/internal/piece"
)

// A restart is a job that has pinned table t, with rows of day=1 from sites a and b, and must start again for a command of site a.
type restart struct {
	command
	kept ledger.Table
}

func newRestart(t *testing.T) restart {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "a's"))
	f.add("b", plainly, at(2, "day=1", "b's"))
	late := f.command(1)
	late.notice.Delayed = true
	kept := ok(f.Table(f.ctx, "t"))
	late.tell(ledger.Found, "day=2")
	return restart{late, kept}
}

// offerOwed offers the late command's file, and others.
func (r restart) offerOwed(run ledger.Run, intent ledger.Intent, others ...ledger.Source) (ledger.Loading, error) {
	return r.BeginLoad(r.ctx, "t", "a/0", ledger.Offer{Run: run, Intent: intent, Sources: append(others, at(3, "day=2", "owed"))})
}

// replace corrects a site's pinned rows, so the job must leave that load out.
func (r restart) replace(site piece.Site, others ...ledger.Source) ledger.Loading {
	intent := ledger.Intent{Replace: []string{"day=1", "day=2"}[:1+min(len(others), 1)], DropUnmatched: true}
	return ok(r.offer(site, intent, append(others, at(4, "day=1", "corrected"))...))
}

// isRefused says whether a job that reads every partition cannot use what it has kept.
func (r restart) isRefused() bool {
	_, short, err := r.Extend(r.ctx, r.kept, []piece.Site{"a", "b"})
	return len(ok(short, err)) > 0
}

func TestAJobThatStartsAgainFailsIfTheOwedFilesAreInALoadThatItLeavesOut(t *testing.T) {
	owed := at(5, "day=2", "owed")
	fail := func(r restart) { ok(0, r.InterruptLoad(r.ctx, ok(r.offerOwed(r.notice.Run, plainly)).ID)) }
	repeat := func(r restart, intent ledger.Intent, others ...ledger.Source) {
		r.tell(ledger.GaveUp, "day=2")
		ok(r.commit(r.replace("b", owed), numbers))
		again := r.fixture.command(1)
		if begun, err := r.offerOwed(again.notice.Run, intent, others...); err == nil {
			ok(r.commit(begun, numbers))
			again.tell(ledger.Loaded, "day=2")
		}
	}
	for name, c := range map[string]struct {
		story   func(restart)
		refused bool
	}{
		"another site loads the failed bytes": {func(r restart) { fail(r); ok(r.commit(r.replace("b", owed), numbers)) }, true},
		"it does so before the load is given up": {func(r restart) {
			begun := ok(r.offerOwed(r.notice.Run, plainly))
			ok(r.commit(r.replace("b", owed), numbers))
			ok(0, r.InterruptLoad(r.ctx, begun.ID))
		}, true},
		"it does so just as the load begins": {func(r restart) {
			r.kv.overtake.Store(new(func() {
				r.kv.overtake.Store(nil)
				r.add("b", plainly, owed)
			}))
			fail(r)
			ok(r.commit(r.replace("b", at(6, "day=2", "other")), numbers))
		}, true},
		"the site attaches the folder": {func(r restart) {
			r.notice.Roots = []uint32{uint32(xxh3.HashString("/shared"))}
			r.tell(ledger.GaveUp, "day=2")
			ok(r.list(ledger.Attachment{}, "owed"))
		}, true},
		"it loads them, and then replaces them": {func(r restart) {
			fail(r)
			r.add("b", plainly, owed)
			ok(r.commit(r.replace("b", at(6, "day=2", "other")), numbers))
		}, true},
		"the repeat is refused as a copy": {func(r restart) { repeat(r, plainly) }, true},
		"the repeat skips the copy":       {func(r restart) { repeat(r, ledger.Intent{SkipLoaded: true}, at(6, "day=2", "other")) }, true},
		"the bytes come in a load that fits": {func(r restart) {
			fail(r)
			r.add("b", plainly, owed)
			ok(r.commit(r.replace("b"), numbers))
		}, false},
		"the load is forgone": {func(r restart) {
			fail(r)
			ok(r.commit(r.replace("b", at(6, "day=2", "other")), numbers))
			ok(0, r.Forgo(r.ctx, "t", "a", nil))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRestart(t)
			c.story(r)
			r.same(len(r.owed("a")), 0)
			r.same(r.isRefused(), c.refused)
		})
	}
}
