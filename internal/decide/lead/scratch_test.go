package lead_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A carrier fetches a part as scratch to send it on. If both synced copies are
// then lost, the site still has the part, so no driver would order it again.
func TestAPartHeldOnlyAsScratchIsSyncedAgain(t *testing.T) {
	l := newLead(2)
	feed := &order.Feed{ID: piece.ID{1}, Stage: &piece.Stage{ID: piece.ID{2}}, Publish: true}
	layout := &order.Layout{ID: piece.ID{3}, Stage: feed.Stage.ID, Feed: feed.ID}
	part := lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Part, Of: layout.ID}, File: piece.File{Hash: piece.Hash{4}, Size: 1}}
	l.Heard("a/0", lead.News{Slots: 1, Gained: []lead.Hold{{Owner: "job", File: part.File}}, Products: []lead.Product{part}})
	l.Ordered("a", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})

	directives := slices.DeleteFunc(decideWithAnswers(l, 0).Directives, func(d lead.Directive) bool { return len(d.Start) == 0 })
	if len(directives) != 1 || len(directives[0].Start) != 1 {
		t.Fatalf("want one task, got %+v", directives)
	}
	if task := directives[0].Start[0]; task.Op != lead.Copy || !task.Durable || task.Inputs[0].File != part.File {
		t.Errorf("want a synced copy of the part, got %+v", task)
	}
}

func TestADriverHearsWhatItsFilesTake(t *testing.T) {
	l := newLead(1)
	expect := func(when string, want *order.Usage) {
		t.Helper()
		var got *order.Usage
		for _, r := range l.Decide(l.View().Now() + time.Minute).Reports {
			got = r.Usage
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s the lead reported %+v, want %+v", when, got, want)
		}
	}
	file := func(n byte, size int64) lead.Hold {
		return lead.Hold{Owner: "job", File: piece.File{Hash: piece.Hash{n}, Size: size}}
	}
	l.Ordered("a", order.Orders{Attempt: "job", Fresh: true})
	l.Heard("a/0", lead.News{Slots: 1, Gained: []lead.Hold{file(1, 5e6), file(2, 3e6)}})
	l.Heard("a/1", lead.News{Slots: 1, Gained: []lead.Hold{file(1, 5e6), {Owner: "another", File: file(2, 3e6).File}}})
	expect("with a file on two nodes", &order.Usage{Scratch: 13e6})
	l.Heard("a/0", lead.News{Gained: []lead.Hold{file(3, 10), {Owner: "job", File: file(2, 3e6).File, Durable: true}}})
	expect("after a small change", nil)
	l.Left("a/1")
	expect("after a node has left", &order.Usage{Scratch: 5e6 + 10, Synced: 3e6})
	l.Ordered("b", order.Orders{Attempt: "job", Epoch: 1, Fresh: true})
	expect("to a new driver", &order.Usage{Scratch: 5e6 + 10, Synced: 3e6})
}
