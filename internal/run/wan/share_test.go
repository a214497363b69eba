package wan

import (
	"testing"

	"braid/internal/mesh/meshtest"
)

func TestOneOfSeveralCarriersKeepsHalfOfItsShareButNotPastTheCap(t *testing.T) {
	p := newPacer()
	if p.least, p.pace = 5e6, leastRate; p.speed() != 5e6 {
		t.Errorf("a carrier that has yielded sends %v bytes a second", p.speed())
	}
	if p.limit = 2e6; p.speed() != 2e6 {
		t.Errorf("under a cap it sends %v bytes a second", p.speed())
	}
}

func TestALinksCarriersTakeDifferentGatewaysAndShareItsCap(t *testing.T) {
	t.Parallel()
	c := meshtest.Start(t, "a/0", "a/1", "b/0", "b/1")
	from, to := []*end{newEnd(t, c.Mesh("a/0")), newEnd(t, c.Mesh("a/1"))}, []*end{newEnd(t, c.Mesh("b/0")), newEnd(t, c.Mesh("b/1"))}
	var first []string
	for number, e := range from {
		meshtest.Eventually(t, "both gateways are known", func() bool { return len(e.mesh.Gateways("b")) == 2 })
		e.Cap("b", 8e6)
		e.Share("b", number, len(from))
		e.Seed("b", LinkStats{Rate: 6e6})
		must(t, e.Send(t.Context(), e.parcel(100)))
		l, seen := e.link("b"), make(chan struct{})
		l.do(func() {
			defer close(seen)
			if first = append(first, string(l.dialer.gateways("", "")[0])); l.pacer.limit != 4e6 || l.pacer.least != 3e6 {
				t.Errorf("carrier %d sends from %v to %v bytes a second", number, l.pacer.least, l.pacer.limit)
			}
		})
		<-seen
	}
	if first[0] == first[1] {
		t.Errorf("both try %s first", first[0])
	}
	if arrived := len(to[0].arrivals()) + len(to[1].arrivals()); arrived != 2 {
		t.Errorf("%d parcels arrived", arrived)
	}
}
