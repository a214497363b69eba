package membership

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/store"
)

// Both nodes have a load's split. The lead lists only a/0's copy, as it does while a/1 connects again.
func TestWhatALeavingNodeHasIsReadBackWhateverItsLeadLists(t *testing.T) {
	const inLog = "a load that only the site's log has"
	for name, committed := range map[string]bool{"a committed load": true, "an open load": false, inLog: true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			ctx, c, dirs := t.Context(), meshtest.Start(t, "a/0", "a/1"), map[piece.Node]string{"a/0": t.TempDir(), "a/1": t.TempDir()}
			book := ledgertest.Open(ledgertest.Client(t), c.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
			split := piece.File{Hash: sha256.Sum256([]byte("rows")), Size: 4}
			columns, commit := []piece.Column{{Name: "n", Type: "BIGINT"}}, ledgertest.Loader{Ledger: book}.CommitLoad
			var first tabledb.Loading
			if name == inLog { // a table's first load is written to the ledger
				var err error
				first, err = book.Log.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("first")}}})
				must(err)
				_, err = commit(ctx, first, columns, nil)
				must(err)
				commit = book.Log.CommitLoad
			}
			begun, err := book.Log.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("file")}}})
			if err == nil && committed {
				_, err = commit(ctx, begun, columns, []piece.Split{{File: split, Rows: 1}})
			}
			must(err)
			for node, dir := range dirs {
				files, err := store.Open(dir)
				must(err)
				must(files.Put(store.Hold{Owner: begun.ID, File: split, Durable: true}, strings.NewReader("rows")))
				store.Serve(c.Mesh(node), files)
				mesh.Serve(c.Mesh(node), "site.Locate", func(_ context.Context, q *struct{ Files []piece.Hash }) (*[][]piece.Node, error) {
					holders := make([][]piece.Node, len(q.Files))
					for i := range holders {
						holders[i] = []piece.Node{"a/0"}
					}
					return &holders, nil
				})
			}
			d, p := &Manager{Config: Config{Mesh: c.Mesh("a/0"), Ledger: book}}, parting{node: "a/1", book: book, staying: witnesses{"a/0": 1}}
			tails, err := book.Log.Tails(ctx)
			must(err)
			loads, err := book.LoadsKeptHere(ctx, tails)
			if loads = tabledb.Except(loads, func(l ledger.KeptLoad) bool { return l.ID == first.ID }); len(loads) != 1 {
				t.Fatalf("the loads are %v (%v)", loads, err)
			}
			if _, holds := d.checkLoad(ctx, p, loads[0]); !holds {
				t.Fatal("a sound copy was not enough")
			}
			must(os.WriteFile(filepath.Join(dirs["a/0"], "kept", string(begun.ID), split.Hash.String()), []byte("rot!"), 0o600))
			if _, holds := d.checkLoad(ctx, p, loads[0]); holds {
				t.Error("the node may go with the last sound copy")
			}
		})
	}
}
