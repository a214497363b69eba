package lead

import (
	"testing"

	"braid/internal/order"
	"braid/internal/piece"
)

// A carrier fetches a part as scratch to send it on. If both synced copies are
// then lost, the site still has the part, so no driver would order it again.
func TestAPartHeldOnlyAsScratchIsSyncedAgain(t *testing.T) {
	l := New(Config{Site: "a", Copies: func(piece.Owner) int { return 2 }})
	feed := &order.Feed{ID: piece.ID{1}, Stage: &piece.Stage{ID: piece.ID{2}}, Publish: true}
	layout := &order.Layout{ID: piece.ID{3}, Stage: feed.Stage.ID, Feed: feed.ID}
	part := Product{Label: Label{Attempt: "job", Kind: Part, Of: layout.ID}, File: piece.File{Hash: piece.Hash{4}, Size: 1}}
	l.Heard("a/0", News{Slots: 1, Gained: []Hold{{Owner: "job", File: part.File}}, Products: []Product{part}})
	l.Ordered("a", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})

	directives := l.Decide(0).Directives
	if len(directives) != 1 || len(directives[0].Start) != 1 {
		t.Fatalf("want one task, got %+v", directives)
	}
	if task := directives[0].Start[0]; task.Op != Copy || !task.Durable || task.Inputs[0].File != part.File {
		t.Errorf("want a synced copy of the part, got %+v", task)
	}
}
