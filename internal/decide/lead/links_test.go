package lead_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// Drivers judge by these links whether a site has a way out.
func TestTheLinkToARemovedSiteIsForgotten(t *testing.T) {
	l, nodes := newLead(2), []piece.Node{"a/0"}
	l.Members(nodes, nodes, []piece.Site{"a", "b", "c"})
	l.Heard("a/0", lead.News{Slots: 1})
	l.Decide(0)
	news := lead.News{Links: map[piece.Site]order.Link{"b": {Rate: 1}, "c": {Down: true}}}
	l.Heard("a/0", news)
	l.Members(nodes, nodes, []piece.Site{"a", "b"})
	l.Heard("a/0", news)
	if links := l.View().Links(); len(links) != 1 || links["b"].Rate != 1 {
		t.Errorf("the links are %+v", links)
	}
}
