package schedule_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

const mib = 1 << 20

// A fastLink is a site of four gateways, with one link. Its sends never end.
type fastLink struct {
	*race
	groups    int
	cancelled int
	carriages map[piece.Node]lead.Carriage
	sends     map[uint64]piece.Node
}

func newFastLink(rate int64) *fastLink {
	f := &fastLink{race: newRace(1, 1, 1, 1), carriages: map[piece.Node]lead.Carriage{}, sends: map[uint64]piece.Node{}}
	nodes := []piece.Node{"a/0", "a/1", "a/2", "a/3"}
	f.Members(nodes, nodes, []piece.Site{"a", "b"})
	f.pass(time.Second)
	f.tell(0, order.Link{Rate: rate})
	return f
}

func (f *fastLink) pass(d time.Duration) {
	f.now += d
	for _, directive := range f.Decide(f.now).Directives {
		if carriage, ok := directive.Carry["b"]; ok {
			f.carriages[directive.Node] = carriage
		}
		f.cancelled += len(directive.Cancel)
		for _, task := range directive.Start {
			if task.Op == lead.Send {
				f.sends[task.ID] = directive.Node
			}
		}
	}
}

func (f *fastLink) carrier(number int) piece.Node { return f.View().Carriers("b")[number].Name() }

func (f *fastLink) tell(number int, link order.Link) {
	f.Heard(f.carrier(number), lead.News{Links: map[piece.Site]order.Link{"b": link}})
}

// offer has so many more parts of 16 MiB wait for the link, and returns how many of them each node is given.
func (f *fastLink) offer(parts int) map[piece.Node]int {
	layout := layoutOf(0)
	layout.Bounds, layout.Open = make(piece.Bounds, 64), 0
	orders := order.Orders{Attempt: "job", Fresh: f.groups == 0}
	if orders.Fresh {
		orders.Memo = order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}
	}
	for range parts {
		part := lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Part, Of: layout.ID, Group: f.groups}, File: piece.File{Hash: piece.Hash{2, byte(f.groups)}, Size: 16 * mib}}
		for _, holder := range []piece.Node{"a/0", "a/3"} {
			f.Heard(holder, lead.News{Gained: []lead.Hold{{Owner: "job", File: part.File, Durable: true}}, Products: []lead.Product{part}})
		}
		orders.Steps = append(orders.Steps, order.Steps{Stage: stage.ID, Group: f.groups, PartTo: []piece.Site{"b"}})
		f.groups++
	}
	f.Ordered("b", orders)
	return f.newSends()
}

func (f *fastLink) newSends() map[piece.Node]int {
	before, given := maps.Clone(f.sends), map[piece.Node]int{}
	f.pass(time.Second)
	f.pass(time.Second)
	for id, node := range f.sends {
		if before[id] == "" {
			given[node]++
		}
	}
	return given
}

func (f *fastLink) expectCarriers(t *testing.T, want int) {
	t.Helper()
	carriers := f.View().Carriers("b")
	if len(carriers) != want {
		t.Fatalf("the link has %d carriers, want %d", len(carriers), want)
	}
	for i, n := range carriers {
		if told := f.carriages[n.Name()]; told.Number != i || told.Of != want {
			t.Errorf("carrier %d of %d was told %+v", i, want, told)
		}
	}
}

func TestOnlyAFastLinkWithABacklogGetsSeveralCarriers(t *testing.T) {
	for _, c := range []struct {
		rate            int64
		parts, carriers int
	}{{20 * mib, 20, 1}, {60 * mib, 2, 1}, {30 * mib, 20, 2}, {60 * mib, 20, 3}, {300 * mib, 20, 4}} {
		f := newFastLink(c.rate)
		f.offer(c.parts)
		f.expectCarriers(t, c.carriers)
	}
}

func TestALinkThatWasFastLatelyGetsSeveralCarriers(t *testing.T) {
	f := newFastLink(60 * mib)
	f.pass(time.Second)
	f.tell(0, order.Link{Rate: 5 * mib})
	f.offer(20)
	f.expectCarriers(t, 3)
}

func TestCarriersGetAFewFilesAtATimeAndTheirShareOfTheRate(t *testing.T) {
	f := newFastLink(40 * mib)
	f.offer(3)
	f.expectCarriers(t, 2)
	first, second := f.carrier(0), f.carrier(1)
	if given := f.offer(10); len(given) != 1 || given[second] != 2 {
		t.Errorf("with three files at %s, ten more were dealt as %v", first, given)
	}
	for id, node := range f.sends {
		if node == second {
			f.Heard(node, lead.News{Outcomes: []lead.Outcome{{Task: id}}})
		}
	}
	if given := f.newSends(); len(given) != 1 || given[second] != 2 {
		t.Errorf("after %s had sent its files, more were dealt as %v", second, given)
	}
	for _, each := range []int64{20 * mib, 4 * mib} {
		f.tell(0, order.Link{Rate: each})
		f.tell(1, order.Link{Rate: each})
		if f.pass(time.Second); f.carriages[first].Known.Rate != each || f.carriages[second].Known.Rate != each {
			t.Errorf("each measured %d, and they were told %+v", each, f.carriages)
		}
	}
}

func TestALinkWithSeveralCarriersHasOneRate(t *testing.T) {
	f := newFastLink(60 * mib)
	f.offer(20)
	for _, step := range []struct {
		what  string
		rates [3]int64 // in MiB, and 0 from a carrier that is not measuring
		want  int64
	}{
		{"all measure together", [3]int64{60, 60, 60}, 180},
		{"one sends alone, at its machine's limit", [3]int64{70, 0, 0}, 180},
		{"another sends alone, and finds the whole link", [3]int64{0, 180, 0}, 180},
		{"nobody sends", [3]int64{}, 180},
		{"one sends alone on a link that has fallen", [3]int64{10, 0, 0}, 30},
		{"all measure that link", [3]int64{4, 3, 3}, 10},
	} {
		for i := range step.rates {
			f.tell(i, order.Link{})
		}
		for i, rate := range step.rates {
			f.tell(i, order.Link{Rate: rate * mib})
		}
		if got := f.View().Link("b").Rate; got != step.want*mib {
			t.Errorf("when %s, the rate is %d MiB, want %d", step.what, got/mib, step.want)
		}
	}
}

func TestALinkGoesOnWithoutOneOfItsCarriers(t *testing.T) {
	f := newFastLink(300 * mib)
	f.offer(20)
	f.offer(20)
	dead, its := f.carrier(1), 0
	for _, node := range f.sends {
		if node == dead {
			its++
		}
	}
	f.Left(dead)
	if f.newSends(); its == 0 || f.cancelled > 0 {
		t.Errorf("the dead carrier had %d files, and %d of the others' were stopped", its, f.cancelled)
	}
	f.expectCarriers(t, 3)

	f.tell(0, order.Link{Rate: 1000 * mib}) // which makes room for more files
	f.tell(2, order.Link{Down: true})
	if given := f.offer(6); given[f.carrier(2)] > 0 || len(given) == 0 || f.View().Link("b").Down {
		t.Errorf("with one carrier cut off, the link is %+v, and files went to %v", f.View().Link("b"), given)
	}
	f.tell(0, order.Link{Down: true})
	if f.tell(1, order.Link{Down: true}); !f.View().Link("b").Down {
		t.Error("no carrier gets through, yet the link is up")
	}
}

func TestAnIdleLinkGoesBackToOneCarrier(t *testing.T) {
	f := newFastLink(60 * mib)
	f.offer(20)
	for _, id := range slices.Sorted(maps.Keys(f.sends)) {
		f.Heard(f.sends[id], lead.News{Outcomes: []lead.Outcome{{Task: id}}})
	}
	f.Ordered("b", order.Orders{Attempt: "job", Fresh: true})
	f.pass(time.Second)
	f.pass(30 * time.Second)
	f.expectCarriers(t, 3)
	f.pass(31 * time.Second)
	f.expectCarriers(t, 1)
}
