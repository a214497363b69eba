package site

import (
	"testing"

	"braid/internal/lead"
	"braid/internal/piece"
	"braid/internal/store"
)

func scratchFile(owner piece.Owner, n byte) store.Hold {
	return store.Hold{Owner: owner, File: piece.File{Hash: piece.Hash{n}, Size: 100}}
}

func TestALeadHearsEachChangeOnceAndANewLeadHearsAll(t *testing.T) {
	v := newInventory()
	expect := func(when string, gained, dropped, products int) {
		t.Helper()
		if news := v.takeNews(); len(news.Gained) != gained || len(news.Dropped) != dropped || len(news.Products) != products {
			t.Errorf("%s: want %d gained, %d dropped and %d products, got %+v", when, gained, dropped, products, news)
		}
	}
	mapped, slice := scratchFile("job", 1), scratchFile("job", 2)
	for _, h := range []store.Hold{mapped, slice, scratchFile("load", 3), scratchFile(borrowers+"1", 4)} {
		v.holdChanged(h, true)
	}
	v.announce(lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Mapped}, File: mapped.File})
	v.announce(lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Slice}, File: slice.File})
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
