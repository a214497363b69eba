package job

import (
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestTheDriverPassesOnRunningTimeAndNamesAStall(t *testing.T) {
	atlas := NewAtlas()
	for _, name := range []piece.Site{"s0", "s1"} {
		atlas.Add(name, 0)
		atlas.Connected(name)
		atlas.Heard(name, order.Bulletin{Slots: 1}, 0)
	}
	d := New(Config{Self: "s0", Atlas: atlas, Holders: map[string][]piece.Site{"t": atlas.Sites()}}, 0)
	d.Decide(0)
	d.Planned([]piece.Stage{{ID: piece.Name("scan"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}})
	d.Decide(0)
	expectTold := func(want ...time.Duration) {
		t.Helper()
		var got []time.Duration
		for _, o := range d.Decide(d.rules.Now() + Tick).Orders {
			got = append(got, o.Ran)
		}
		if !slices.Equal(got, want) {
			t.Errorf("sites were told %v, want %v", got, want)
		}
	}
	d.Reported("s0", order.Report{Ran: 20 * time.Second})
	d.Reported("s1", order.Report{Ran: 15 * time.Second, Stall: &order.Stall{Tasks: 3, For: 15 * time.Second, Task: "a map"}})
	expectTold(20*time.Second, 20*time.Second)
	d.Reported("s1", order.Report{Ran: 21 * time.Second})
	expectTold()
	if o := d.Outlook(); !o.Stalled || !strings.Contains(o.Pace, "holds slots at s1") || d.Waiting() != "" {
		t.Errorf("the outlook is %+v, and it waits for %q", o, d.Waiting())
	}
	atlas.Connected("s1") // a new lead
	d.Reported("s1", order.Report{Fresh: true})
	expectTold(20 * time.Second)
	if d.Outlook().Stalled {
		t.Error("a stall outlived the lead that reported it")
	}
}
