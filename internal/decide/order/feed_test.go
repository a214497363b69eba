package order_test

import (
	"reflect"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestASiteWithAShareAddsNoRowsOfATableThatItDoesNotHold(t *testing.T) {
	sides := []piece.Side{{Scan: &piece.Scan{Table: "t"}}, {Scan: &piece.Scan{Table: "u"}}, {}}
	feed := order.Feed{Stage: &piece.Stage{Sides: sides}, Sites: []piece.Site{"a", "b", "c"}}
	feed.ReadOnlyAt(map[string][]piece.Site{"t": {"a", "b"}, "u": feed.Sites})
	if want := (map[string][]piece.Site{"t": {"c"}}); !reflect.DeepEqual(feed.Unread, want) {
		t.Errorf("the unread sites are %v, want %v", feed.Unread, want)
	}
}
