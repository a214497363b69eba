package site

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/replica"
	"braid/internal/storage/store"
)

func scratchFile(owner piece.Owner, n byte) store.Hold {
	return store.Hold{Owner: owner, File: piece.File{Hash: piece.Hash{n}, Size: 100}}
}

func TestALeadHearsEachChangeOnceAndANewLeadHearsAll(t *testing.T) {
	v := newInventory()
	expect := func(when string, gained, dropped, products int) {
		t.Helper()
		if news, _ := v.takeNews(); len(news.Gained) != gained || len(news.Dropped) != dropped || len(news.Products) != products {
			t.Errorf("%s: want %d gained, %d dropped and %d products, got %+v", when, gained, dropped, products, news)
		}
	}
	mapped, slice := scratchFile("job", 1), scratchFile("job", 2)
	for _, h := range []store.Hold{mapped, slice, scratchFile("load", 3), scratchFile(borrowers+"1", 4)} {
		v.holdChanged(h, true)
	}
	v.announce(lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Mapped}, File: mapped.File})
	v.announce(lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Piece}, File: slice.File})
	expect("at first, all but what a task has borrowed", 3, 0, 2)
	expect("then nothing", 0, 0, 0)

	v.unlabelDiscarded([]lead.Hold{{Owner: "job", File: mapped.File}, {Owner: "job", File: slice.File}})
	v.holdChanged(mapped, false)
	v.holdChanged(slice, false)
	expect("after a discard", 0, 2, 0)
	v.startOver(lead.News{})
	expect("to a new lead, with the label that tells the share's run", 1, 0, 1)

	v.unlabel("job")
	v.startOver(lead.News{})
	expect("after the job's end", 1, 0, 0)
}

func TestANewLeadHearsOfSyncedFilesOnlyIfAJobMadeThemOrItAsks(t *testing.T) {
	v := newInventory()
	split, part := scratchFile("load", 1), scratchFile("job", 2)
	split.Durable, part.Durable = true, true
	v.holdChanged(split, true)
	v.holdChanged(part, true)
	v.announce(lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Part}, File: part.File})
	v.startOver(lead.News{})
	if news, synced := v.takeNews(); len(news.Gained) != 1 || news.Gained[0].File != part.File || synced != 200 {
		t.Errorf("a new lead heard %+v, and of %d synced bytes", news, synced)
	}

	// The answer is of the moment when it is sent, and the lead hears that the synced copy is gone.
	v.ask([]replica.Question{{Owners: []piece.Owner{"load"}}})
	v.holdChanged(split, false)
	v.holdChanged(scratchFile("load", 1), true)
	news, _ := v.takeNews()
	if len(news.Answers) != 1 || len(news.Answers[0].Stocks) > 0 || len(news.Dropped) != 1 || !news.Dropped[0].Durable || len(news.Gained) != 1 {
		t.Errorf("of a split that was dropped and came back as scratch, it heard %+v", news)
	}
}

func TestSlicesDoNotLessenANodesRoomForJobs(t *testing.T) {
	v := newInventory()
	part, output := scratchFile("job-s01-1-x", 1), scratchFile("job-01-1-x", 2)
	part.Durable, output.Durable = true, true
	for _, h := range []store.Hold{part, part, output, scratchFile("job-01-1-x", 3)} {
		v.holdChanged(h, true)
	}
	with := v.evictableBytes()
	if v.holdChanged(part, false); with != 200 || v.evictableBytes() != 100 {
		t.Errorf("%d bytes can be evicted with the slice, and %d without; want 200 and 100", with, v.evictableBytes())
	}
}
