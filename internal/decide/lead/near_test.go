package lead_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

func (s *scene) joinIdle(nodes int) {
	for i := range nodes {
		s.Heard(piece.Node(fmt.Sprint("a/", i)), lead.News{Slots: 1})
	}
}

// nodesOf lists where tasks of one sort have begun.
func (s *scene) nodesOf(op lead.Op) (nodes []piece.Node) {
	for _, id := range slices.Sorted(maps.Keys(s.tasks)) {
		if task := s.tasks[id]; task.Op == op {
			nodes = append(nodes, task.node)
		}
	}
	return nodes
}

func TestTheSlicesPartsOfOneRangeAreCopiedToOneNode(t *testing.T) {
	for _, makesSlice := range []bool{true, false} {
		s, f := newScene(), new(*feed)
		f.MakesSlice, s.layout = makesSlice, layOut([]string{"bands"})
		s.joinIdle(12)
		for i := range 8 {
			s.job = piece.Owner(fmt.Sprint("job", i))
			s.Ordered("b", order.Orders{Attempt: s.job, Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{f}, Layouts: []*order.Layout{s.layout}}})
			made := s.made(true, 0, lead.Label{Attempt: s.job, Kind: lead.Part, Of: s.layout.ID, Group: 1, Run: 11})
			for _, news := range []lead.News{{Gained: made.Gained}, {Products: made.Products}} {
				s.Heard("a/0", news)
				s.decide()
			}
		}
		if to := s.nodesOf(lead.Copy); len(to) != 8 || (len(slices.Compact(slices.Clone(to))) == 1) != makesSlice {
			t.Errorf("the copies went to %v, and whether they are slices' is %v", to, makesSlice)
		}
	}
}

func TestUnpackingWaitsAWhileForTheNodeWithTheSlicesParts(t *testing.T) {
	s := newTwinScene()
	s.joinIdle(6)
	var news lead.News
	for i := range s.resolve.Parts[0] {
		part := &s.resolve.Parts[0][i]
		part.Size = 10 << 20
		news.Gained = append(news.Gained, lead.Hold{Owner: "noon", File: part.File, Durable: true})
	}
	s.Heard("a/4", news)
	s.lookUp()
	for range 2 { // that node has a slot for one
		s.has(lead.Packed, 0, 11, lead.PartSet{0b11})
	}
	s.order(order.Steps{Unpack: true})
	if got := s.nodesOf(lead.Unpack); !slices.Equal(got, []piece.Node{"a/4"}) {
		t.Fatalf("tasks began on %v", got)
	}
	s.now += time.Second
	if s.decide(); len(s.nodesOf(lead.Unpack)) != 2 {
		t.Errorf("the second still waits for that node: %v", s.nodesOf(lead.Unpack))
	}
}
