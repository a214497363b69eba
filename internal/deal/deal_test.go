package deal

import "testing"

func TestOnlyOneCopyIsExcusedHoweverManyNodesSeemDown(t *testing.T) {
	for _, site := range []struct{ live, all, want int }{
		{1, 1, 1}, {1, 2, 1}, {2, 2, 2}, {1, 3, 2}, {2, 3, 2}, {3, 3, 3}, {1, 400, 2}, {3, 400, 3}, {400, 400, 3},
	} {
		if got := enough(site.live, site.all); got != site.want {
			t.Errorf("with %d of %d nodes up a split needs %d copies, want %d", site.live, site.all, got, site.want)
		}
	}
}
