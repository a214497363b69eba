package site

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

func TestABadCopyIsNeedlessOnlyIfAnotherNodeReadsOneOrItsOwnerIsDead(t *testing.T) {
	t.Parallel()
	ctx, c, dir := t.Context(), meshtest.Start(t, "a/0", "a/1"), t.TempDir()
	book := ledgertest.Open(ledgertest.Client(t), c.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	load := ok(book.Log.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("file")}}})).ID
	h := store.Hold{Owner: load, File: piece.File{Hash: sha256.Sum256([]byte("rows")), Size: 4}, Durable: true}
	other := ok(store.Open(dir))
	store.Serve(c.Mesh("a/1"), other)
	for _, node := range []piece.Node{"a/0", "a/1"} {
		mesh.Serve(c.Mesh(node), locateMethod, func(context.Context, *whereabouts) (*[][]piece.Node, error) {
			return &[][]piece.Node{{"a/0", "a/1"}}, nil
		})
	}
	expect := func(when string, err error, want bool) {
		if got := needless(c.Mesh("a/0"), book)(ctx, h); err != nil || got != want {
			t.Errorf("when %s, needless is %v (%v)", when, got, err)
		}
	}
	expect("the other copy is sound", other.Put(h, strings.NewReader("rows")), true)
	expect("it is listed, and has rotted", os.WriteFile(filepath.Join(dir, "kept", string(load), h.Hash.String()), []byte("rot!"), 0o600), false)
	expect("the load is given up", book.Log.AbandonLoad(ctx, load), true)
}
