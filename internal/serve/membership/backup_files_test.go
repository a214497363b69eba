package membership

import (
	"context"
	"crypto/sha256"
	"io"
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

func TestANodeDoesNotLeaveWithTheLastSoundCopyOfWhatOnlyABackupNames(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ctx, c, dirs := t.Context(), meshtest.Start(t, "a/0", "a/1"), map[piece.Node]string{"a/0": t.TempDir(), "a/1": t.TempDir()}
	book := ledgertest.Open(ledgertest.Client(t), c.Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	split, backups, id := piece.File{Hash: sha256.Sum256([]byte("rows")), Size: 4}, ledger.BackupsOf(book), ledger.NewBackupID()
	loader := ledgertest.Loader{Ledger: book}
	go loader.AnswerBarriers(ctx)
	begun, err := loader.BeginLoad(ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("file")}}})
	must(err)
	_, err = loader.CommitLoad(ctx, begun, []piece.Column{{Name: "n", Type: "BIGINT"}}, []piece.Split{{File: split, Rows: 1}})
	must(err)
	must(backups.Take(ctx, id, io.Discard, func(context.Context, io.Writer) error { return nil }))
	must(backups.Saved(ctx, id))
	_, err = book.DropAsOf(ctx, "t", tabledb.Selection{}, 0)
	must(err)
	_, err = book.Tidy(ctx)
	must(err)
	for node, dir := range dirs {
		files, err := store.Open(dir)
		must(err)
		must(files.Put(store.Hold{Owner: begun.ID, File: split, Durable: true}, strings.NewReader("rows")))
		store.Serve(c.Mesh(node), files)
		mesh.Serve(c.Mesh(node), "site.Locate", func(context.Context, *struct{ Files []piece.Hash }) (*[][]piece.Node, error) {
			return &[][]piece.Node{{"a/0"}}, nil
		})
	}

	claims, err := backupClaims(ctx, &Manager{Config: Config{Mesh: c.Mesh("a/0"), Ledger: book}}, parting{node: "a/1", book: book, staying: witnesses{"a/0": 1}})
	must(err)
	if _, holds := claims[0].check(ctx); !holds {
		t.Fatal("a sound copy was not enough")
	}
	must(os.WriteFile(filepath.Join(dirs["a/0"], "kept", string(begun.ID), split.Hash.String()), []byte("rot!"), 0o600))
	if _, holds := claims[0].check(ctx); holds {
		t.Error("the node may go with the last sound copy")
	}
}
