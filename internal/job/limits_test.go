package job

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

func atlasOf(bulletins ...order.Bulletin) *Atlas {
	a := NewAtlas()
	for i, b := range bulletins {
		name := piece.Site(fmt.Sprint("s", i))
		a.Add(name, 0)
		a.Connected(name)
		a.Heard(name, b, 0)
	}
	return a
}

func TestTheDefaultOutputFollowsTheDisks(t *testing.T) {
	site := func(nodes int, each int64) order.Bulletin {
		return order.Bulletin{Nodes: nodes, DiskSize: int64(nodes) * each}
	}
	for name, c := range map[string]struct {
		sites []order.Bulletin
		want  int64
	}{
		"1,000 nodes of 100 GB, of which the reference night publishes 2.2 TB": {[]order.Bulletin{site(400, 100e9), site(600, 100e9)}, 12.5e12},
		"six small disks":                {slices.Repeat([]order.Bulletin{site(2, 400e6)}, 3), 300e6},
		"sites of one node, so one copy": {slices.Repeat([]order.Bulletin{site(1, 400e6)}, 2), 200e6},
		"a site that has not been heard": {[]order.Bulletin{site(2, 400e6), {}}, 0},
	} {
		if got := atlasOf(c.sites...).defaultOutput(); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestTheDriverPassesOnRunningTimeAndNamesAStall(t *testing.T) {
	atlas := atlasOf(order.Bulletin{Slots: 1}, order.Bulletin{Slots: 1})
	d := New(Config{Self: "s0", Atlas: atlas, Holders: map[string][]piece.Site{"t": atlas.Sites()}}, 0)
	d.Decide(0)
	d.Planned([]piece.Stage{{ID: piece.Name("scan"), Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}})
	d.Decide(0)
	expectTold := func(want ...time.Duration) {
		t.Helper()
		var got []time.Duration
		for _, o := range d.Decide(d.now + Tick).Orders {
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
