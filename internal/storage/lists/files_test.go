package lists

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/deal"
	"braid/internal/storage/store"
)

func TestAListIsReadWithoutAskingTheLeadUnlessItLiesElsewhere(t *testing.T) {
	nodes := []piece.Node{"a/0", "a/1", "a/2", "a/3", "a/4", "a/5"}
	c, stores, asked := meshtest.Start(t, nodes...), map[piece.Node]*store.Store{}, 0
	for _, node := range nodes {
		own, err := store.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		stores[node] = own
		store.Serve(c.Mesh(node), own)
	}
	at := func(node piece.Node) *Files {
		return New(c.Mesh(node), stores[node], func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error) {
			asked++
			return [][]piece.Node{c.Mesh(node).Live()}, nil
		})
	}
	const lists = 20
	owner, data := func(n int) piece.Owner { return piece.Owner(fmt.Sprint("load-", n)) }, func(n int) []byte { return fmt.Append(nil, "list ", n) }
	meshtest.Eventually(t, "all nodes are up", func() bool { return len(c.Mesh("a/0").Live())+len(c.Mesh("a/1").Live()) == 2*len(nodes) })
	for n := range lists {
		if err := at("a/0").Put(t.Context(), owner(n), data(n)); err != nil {
			t.Fatal(err)
		}
	}
	readAll := func(owner func(int) piece.Owner) int {
		asked = 0
		for n := range lists {
			if got, err := at("a/1").Get(t.Context(), owner(n), tabledb.FileOf(data(n)), "a"); err != nil || !bytes.Equal(got, data(n)) {
				t.Fatalf("list %d is %q: %v", n, got, err)
			}
		}
		return asked
	}
	if got := readAll(owner); got != 0 {
		t.Errorf("the lead was asked %d times", got)
	}
	if readAll(func(n int) piece.Owner { return owner(n + 1) }) == 0 {
		t.Error("no list had to be looked for, although each was read for another owner")
	}
	c.Stop("a/5")
	meshtest.Eventually(t, "a/5 is down", func() bool { return !slices.Contains(c.Mesh("a/1").Live(), "a/5") })
	if got := readAll(owner); got != 0 {
		t.Errorf("with a node down, the lead was asked %d times", got)
	}
}

func TestAListThatReplacesOthersExcusesNoNode(t *testing.T) {
	c := meshtest.Start(t, "a/0", "a/1")
	own, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	store.Serve(c.Mesh("a/0"), own)
	c.Stop("a/1")
	meshtest.Eventually(t, "a/1 is down", func() bool { return len(c.Mesh("a/0").Live()) == 1 })
	files := New(c.Mesh("a/0"), own, nil)
	if err := files.Replacing().Put(t.Context(), "batch", []byte("list")); !errors.Is(err, deal.ErrTooFewCopies) {
		t.Errorf("a batch's list got %v", err)
	}
	if err := files.Put(t.Context(), "load", []byte("list")); err != nil {
		t.Errorf("a new load's list got %v", err)
	}
}

func TestAListIsNotTakenForGoneWhileANodeIsDown(t *testing.T) {
	c := meshtest.Start(t, "a/0", "a/1")
	own, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	files := New(c.Mesh("a/0"), own, func(context.Context, *mesh.Mesh, piece.Site, []piece.Hash) ([][]piece.Node, error) {
		return [][]piece.Node{nil}, nil
	})
	for _, live := range []int{2, 1} {
		meshtest.Eventually(t, "the lead knows who is up", func() bool { return len(c.Mesh("a/0").Live()) == live })
		_, err := files.GetAnywhere(t.Context(), "", tabledb.FileOf([]byte("list")), "a")
		if !errors.Is(err, tabledb.ErrListLost) || errors.Is(err, tabledb.ErrHoldersDown) != (live == 1) {
			t.Errorf("with %d nodes up, got %v", live, err)
		}
		if live == 2 {
			c.Stop("a/1")
		}
	}
}
