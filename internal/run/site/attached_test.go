package site

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"braid/internal/base/piece"
	"braid/internal/mesh/meshtest"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

func TestABitThatFlipsInAListOfDeletedRowsIsFound(t *testing.T) {
	shared := t.TempDir()
	name := filepath.Join(shared, "0.parquet")
	ok(0, os.WriteFile(name, []byte("rows"), 0o600))
	w := NewWorker(meshtest.Start(t, "a/0").Mesh("a/0"), ok(store.Open(t.TempDir())), nil, ok(origin.Open(origin.Config{Folders: []string{shared}})), 1)
	defer w.carrier.Close()
	vector := piece.Deletes{Rows: 1, Inline: append([]byte("\xd1\xd3\x39\x64"), ok(roaring64.BitmapOf(6).MarshalBinary())...)}
	split := piece.Split{File: piece.File{Size: 4}, Origin: &piece.Origin{Name: name, Table: &piece.TableFile{Schema: new(piece.Schema), Deletes: []piece.Deletes{vector}}}}
	var made copies
	files := ok(w.fetchInPlace(t.Context(), []piece.Split{split}, t.TempDir(), &made))
	if err := made.check(nil); err != nil {
		t.Fatal(err)
	}
	ok(0, os.WriteFile(files[0].Table.Deleted[0], []byte("7\n"), 0o600))
	if made.check(nil) == nil {
		t.Error("row 7 was deleted in place of row 6, and that went unseen")
	}
}
