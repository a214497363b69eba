package watch

import (
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/order"
)

func atlasOf(bulletins ...order.Bulletin) *atlas.Atlas {
	a := atlas.New()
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
		if got := defaultOutput(atlasOf(c.sites...)); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
