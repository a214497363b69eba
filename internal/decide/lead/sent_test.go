package lead

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestASiteReportsTheCountsOfSentBytesThatHaveChanged(t *testing.T) {
	count := newSentCount(map[piece.Site]int64{"b": 100})
	tells := func(r order.Report, want string) {
		t.Helper()
		if count.tell(&r); fmt.Sprint(r.Sent) != want {
			t.Errorf("got %v, want %s", r.Sent, want)
		}
	}
	count.add("b", 5)
	count.add("c", 7)
	tells(order.Report{}, "map[]")
	tells(order.Report{Fresh: true}, "map[b:105 c:7]")
	count.add("c", -7)
	tells(order.Report{Ran: 1}, "map[c:0]")
	tells(order.Report{Ran: 1}, "map[]")
	count.add("b", sentStep+1)
	tells(order.Report{}, fmt.Sprintf("map[b:%d]", sentStep+106))
}
