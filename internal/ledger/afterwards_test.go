package ledger_test

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// confirm loads a file at a site, and publishes nothing.
func (f fixture) confirm(site piece.Site, intent tabledb.Intent, source tabledb.Source) tabledb.Load {
	log := f.site(site).Log
	begun := ok(log.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), tabledb.Offer{Sources: []tabledb.Source{source}, Intent: intent}))
	split := piece.Split{File: piece.File{Hash: hash(string(begun.ID)), Size: 100}, Rows: 1, Partition: source.Partition}
	return ok(log.CommitLoad(f.ctx, begun, numbers, []piece.Split{split}))
}

// findTwins publishes a site's loads, and does what its lead then does. It gives what the site owes.
func (f fixture) findTwins(site piece.Site) tabledb.FailedLoad {
	log, id := f.site(site).Log, tabledb.TableID("t")
	ok(0, log.Publisher.Flush(f.ctx, id))
	s := ok(log.Publishing.Read(f.ctx, id))
	ok(log.FindTwins(f.ctx, s.Tail, s.Table))
	return f.tail(site).Owed
}

func TestAFileThatTwoSitesConfirmAtOnceHoldsJobsUntilTheUserDecides(t *testing.T) {
	for name, c := range map[string]struct {
		intent tabledb.Intent
		bytes  string
		owed   []string
	}{
		"the same bytes": {plainly, "rows", []string{"day=2"}},
		"other bytes":    {plainly, "others", nil},
		"with --append":  {tabledb.Intent{Append: true}, "rows", nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.add("a", plainly, at(1, "day=1", "a's first"))
			f.add("b", plainly, at(2, "day=1", "b's first"))
			f.confirm("a", c.intent, at(3, "day=2", "rows"))
			later := f.confirm("b", c.intent, at(4, "day=2", c.bytes))
			f.findTwins("a")
			owed := f.findTwins("b")
			f.same([][]string{f.findTwins("a").Partitions, owed.Partitions}, [][]string{nil, c.owed})
			if len(c.owed) == 0 {
				return
			}
			f.same(strings.Contains(owed.Owing[0].String(), "--load "+string(later.ID)), true)
			ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
			f.same(len(f.findTwins("b").Partitions), 0) // as a new lead would
		})
	}
}

func TestAFileThatADarkSitePassesOverIsOwedIfItsRowsWereDroppedMeanwhile(t *testing.T) {
	for dropped, owed := range map[string][]string{"day=1": {"day=1"}, "day=2": nil} {
		t.Run(dropped, func(t *testing.T) {
			f := setUp(t)
			f.add("a", plainly, at(1, "day=1", "x"), at(2, "day=2", "y"))
			f.Log.InReach = func() bool { return false }
			f.same(ok(f.offer("a", plainly, at(1, "day=1", "x"))).ID, "")

			elsewhere := f.at("b")
			elsewhere.InReach = func(site piece.Site) bool { return site != "a" }
			ok(elsewhere.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: dropped}, 0))
			f.Log.InReach = func() bool { return true }
			f.same(f.tail("a").Owed.Partitions, owed)
			ok(0, f.tidyLogs("t", time.Time{}))
			f.same([]any{f.owed("a"), f.tail("a").Relied}, []any{owed, tabledb.Reliance{}})

			ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
			f.same(len(f.tail("a").Owed.Partitions), 0)
		})
	}
}

// The site cannot tell yet that it is cut off, but the ledger's leader does not answer it.
func TestAnOfferOfOldAndNewFilesIsNotedUnlessTheLeaderAnswers(t *testing.T) {
	f := setUp(t)
	old := at(1, "day=1", "x")
	f.add("a", plainly, old)
	ok(f.offer("a", plainly, old, at(2, "day=2", "y")))
	f.same(f.tail("a").Relied.Partitions, []string{})

	f.kv.cutOff.Store(true)
	ok(f.offer("a", plainly, old, at(3, "day=3", "z")))
	f.same(f.tail("a").Relied.Partitions, []string{"day=1"})
}

func TestADarkSiteOwesOnlyTheDroppedFilesThatItPassedOver(t *testing.T) {
	f := setUp(t)
	passed, other := at(1, "day=1", "x"), at(2, "day=1", "y")
	loads := []tabledb.Load{f.add("b", plainly, at(3, "day=1", "z")), f.add("a", plainly, other), f.add("a", plainly, passed)}
	f.Log.InReach = func() bool { return false }
	f.same(ok(f.offer("a", plainly, passed)).ID, "")

	elsewhere := f.at("b")
	elsewhere.InReach = func(site piece.Site) bool { return site != "a" }
	for i, owed := range [][]string{nil, nil, {"day=1"}} {
		ok(elsewhere.DropAsOf(f.ctx, "t", tabledb.Selection{Load: loads[i].ID}, 0))
		f.same(f.tail("a").Owed.Partitions, owed)
	}
	f.Log.InReach = func() bool { return true }
	ok(0, f.tidyLogs("t", time.Time{}))
	f.add("a", plainly, passed)
	f.same(len(f.tail("a").Owed.Partitions), 0)
}
