package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// inFolder is a machine's offer of some Parquet files. Every machine's folder has the same path, and only its own files.
func inFolder(intent tabledb.Intent, first, files int) (offer tabledb.Offer) {
	for n := first; n < first+files; n++ {
		s := shipped(n)
		s.Fingerprint.Folder, s.Fingerprint.RealFolder = 77, 77
		offer.Sources, offer.Present = append(offer.Sources, s), append(offer.Present, s.Fingerprint.Paths...)
	}
	offer.Intent = intent
	return offer
}

func TestAnOffersReadsDoNotGrowWithItsPartitionsLoads(t *testing.T) {
	f, appending := setUp(t), tabledb.Intent{Append: true}
	f.add("a", plainly, at(1, "day=1", "first"))
	moved := inFolder(tabledb.Intent{Append: true, SkipLoaded: true}, 3, 1)
	moved.Sources[0].ID, moved.Sources[0].Fingerprint.Paths, moved.Present = piece.Name("moved"), []uint64{9}, []uint64{9}
	loads := 0
	// reads counts the requests and the files that an offer takes at a node which has the table, but none of its lists.
	reads := func(offer tabledb.Offer, wantNew int) int64 {
		node := f.near()
		ok(node.Table(f.ctx, "t"))
		ok(node.Log.Read(f.ctx, tabledb.TableID("t")))
		before := node.kv.calls.Load() + int64(f.disks.Reads())
		begun := ok(node.Log.BeginLoad(f.ctx, "t", "a/0", offer))
		count := node.kv.calls.Load() + int64(f.disks.Reads()) - before
		if f.same(len(begun.Sources), wantNew); begun.ID != "" {
			ok(0, node.Log.AbandonLoad(f.ctx, begun.ID))
		}
		return count
	}
	measure := func(total int) [4]int64 {
		for ; loads < total; loads++ {
			f.confirm("a", appending, inFolder(appending, loads, 1).Sources[0])
		}
		ok(0, f.Log.Publisher.Flush(f.ctx, tabledb.TableID("t")))
		f.is(errOf(f.Log.BeginLoad(f.ctx, "t", "a/0", inFolder(plainly, 5000, 1))), core.ErrInvalid)
		replacement := inFolder(replacing, 0, total)
		return [4]int64{reads(inFolder(appending, 1000, 60), 60), reads(inFolder(appending, 0, total), 0), reads(moved, 0), reads(replacement, total)}
	}
	few, many := measure(10), measure(120)
	for i, name := range []string{"new files", "a repeat", "a file that is sent again", "a replacement"} {
		if t.Log(name, few[i], many[i]); many[i] > few[i]+10 {
			t.Errorf("%s: %d reads beside 10 loads, and %d beside 120", name, few[i], many[i])
		}
	}
}

func TestAPathThatTwoSitesHaveLoadedDoesNotShowASharedFolder(t *testing.T) {
	f, appending := setUp(t), tabledb.Intent{Append: true}
	add := func(site piece.Site, offer tabledb.Offer, beside ...int) tabledb.Load {
		for _, n := range beside {
			offer.Present = append(offer.Present, shipped(n).Fingerprint.Paths...)
		}
		return ok(f.commit(ok(f.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), offer)), numbers))
	}
	namesake := inFolder(appending, 1, 1)
	namesake.Sources[0].ID, namesake.Sources[0].Fingerprint.Content = piece.Name("b's"), piece.Name("b's rows")
	add("a", inFolder(appending, 1, 1))
	add("a", inFolder(appending, 2, 1))
	add("b", namesake)
	add("b", inFolder(appending, 3, 1))
	f.same(add("a", inFolder(appending, 4, 1), 1).SharesFolder, false)
	f.same(add("a", inFolder(appending, 5, 1), 3).SharesFolder, true)
}
