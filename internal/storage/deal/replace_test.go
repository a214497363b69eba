package deal

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

// A storing is a site whose nodes all have a file for the load "old".
type storing struct {
	*meshtest.Cluster
	own  *store.Store
	dirs map[piece.Node]string
}

const contents = "rows"

func holdFor(owner piece.Owner) store.Hold {
	return store.Hold{Owner: owner, File: piece.File{Hash: sha256.Sum256([]byte(contents)), Size: 4}, Durable: true}
}

func startStoring(t *testing.T, nodes ...piece.Node) storing {
	s := storing{Cluster: meshtest.Start(t, nodes...), dirs: map[piece.Node]string{}}
	for _, node := range slices.Backward(nodes) {
		var err error
		s.dirs[node] = t.TempDir()
		if s.own, err = store.Open(s.dirs[node]); err == nil {
			err = s.own.Put(holdFor("old"), strings.NewReader(contents))
		}
		if err != nil {
			t.Fatal(err)
		}
		store.Serve(s.Mesh(node), s.own)
	}
	meshtest.Eventually(t, "all nodes are up", func() bool { return len(s.Mesh("a/0").Live()) == len(nodes) })
	return s
}

func TestAFileReplacesOthersOnlyWithAllItsCopies(t *testing.T) {
	all := []piece.Node{"a/0", "a/1", "a/2", "a/3"}
	for size, want := range map[int]error{2: ErrTooFewCopies, 3: ErrTooFewCopies, 4: nil} {
		s, ctx := startStoring(t, all[:size]...), t.Context()
		m := s.Mesh("a/0")
		s.Stop(all[size-1])
		meshtest.Eventually(t, "a node is down", func() bool { return len(m.Live()) < size })
		if _, err := Split(ctx, m, s.own, holdFor("loaded"), 0, strings.NewReader(contents)); err != nil {
			t.Errorf("with one of %d nodes down, a new load got %v", size, err)
		}
		_, written := Replacing(ctx, m, s.own, holdFor("written"), 0, strings.NewReader(contents))
		_, kept := ReplacingAgain(ctx, m, s.own, "old", holdFor("kept"), all[:1])
		for what, err := range map[string]error{"the check": CheckReplacing(m), "a new split": written, "a kept one": kept} {
			if !errors.Is(err, want) {
				t.Errorf("with one of %d nodes down, %s got %v, want %v", size, what, err, want)
			}
		}
	}
}

func TestACopyThatCannotBeReadBackDoesNotCount(t *testing.T) {
	s, hold := startStoring(t, "a/0", "a/1"), holdFor("old")
	nodes := []piece.Node{"a/0", "a/1"}
	if err := readBack(t.Context(), s.Mesh("a/0"), hold, nodes); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(s.dirs["a/1"], "kept", "old", hold.Hash.String()), []byte("rot!"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := readBack(t.Context(), s.Mesh("a/0"), hold, nodes); !errors.Is(err, ErrTooFewCopies) {
		t.Errorf("with a rotten copy, got %v", err)
	}
}

func TestADeadNodeThatIsBeingRetiredNeedsNoCopy(t *testing.T) {
	if got := allCopies([]mesh.Member{{Alive: true}, {Alive: true, Draining: true}, {Draining: true}}); got != 2 {
		t.Errorf("a file needs %d copies", got)
	}
}
