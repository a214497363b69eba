package site

import (
	"errors"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh/meshtest"
	"braid/internal/source/lake"
	"braid/internal/storage/store"
)

func TestAFileIsHeldToTheBytesThatAnyNodeFirstRead(t *testing.T) {
	nodes := []piece.Node{"a/0", "a/1", "a/2", "a/3"}
	cluster := meshtest.Start(t, nodes...)
	var workers []*Worker
	for _, node := range nodes {
		w := NewWorker(cluster.Mesh(node), ok(store.Open(t.TempDir())), nil, nil, 1)
		defer w.carrier.Close()
		meshtest.Eventually(t, "all nodes are known", func() bool { return len(w.mesh.Live()) == len(nodes) })
		workers = append(workers, w)
	}
	sound, rotten := piece.File{Hash: piece.Hash{1}}, piece.File{Hash: piece.Hash{2}}
	for _, w := range workers {
		if _, _, err := w.checkWithWitnesses(t.Context(), tableFile{name: "file"}, sound, true); err != nil {
			t.Fatal(err)
		}
		for _, other := range workers {
			if _, _, err := other.checkWithWitnesses(t.Context(), tableFile{name: "file"}, rotten, false); !errors.Is(err, lake.ErrDamaged) {
				t.Fatalf("other bytes at %s gave %v", other.mesh.Self(), err)
			}
		}
	}
	if _, _, err := workers[0].checkWithWitnesses(t.Context(), tableFile{name: "file"}, piece.File{Hash: rotten.Hash, Size: 1}, false); err != nil {
		t.Errorf("another size gave %v", err)
	}
}
