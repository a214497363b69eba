package mesh

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
)

// If the node is killed and moved too before it has saved that, neither knows where the other is.
func TestANeighboursNewAddressIsSavedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		self, moved := Member{Node: "a/0", Addr: "here:1"}, Member{Node: "a/1", Addr: "new:1"}
		ctx, stop := context.WithCancel(t.Context())
		m := &Mesh{
			ctx: ctx, log: slog.Default(), config: Config{Self: self, PeersFile: filepath.Join(t.TempDir(), "peers.json")},
			view: newView(self, []Member{{Node: moved.Node, Addr: "old:1"}}),
		}
		go m.rememberPeers()
		m.view.meet(moved)
		synctest.Wait()
		if saved := must(m.recallPeers()).Peers; !slices.Contains(saved, moved) {
			t.Errorf("it has saved %+v", saved)
		}
		stop()
		synctest.Wait()
	})
}
