package ledger

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// FuzzBlobs reads each kind of blob, and uses it as its readers do.
func FuzzBlobs(f *testing.F) {
	columns := []piece.Column{{Name: "k", Type: "DECIMAL(9,2)"}}
	f.Add(kv.Content(kv.Encode(piece.Manifest{Columns: columns, Shares: 2, Parts: []piece.Part{{Cover: 3, Sites: []piece.Site{"a", "b"}}}})))
	f.Add(kv.Content(kv.Encode([]tabledb.Source{{Partition: "day=1"}})))
	f.Add(kv.Content(kv.Encode(piece.Program{Mapper: "cat", Files: map[string][]byte{"a": make([]byte, 8<<10)}})))
	f.Fuzz(func(t *testing.T, text []byte) {
		var sources []tabledb.Source
		var manifest piece.Manifest
		for _, blob := range []any{&sources, &manifest, new(piece.Program)} {
			if kv.Decode(kv.Summed(text), blob) == nil && kv.Decode(kv.Encode(blob), blob) != nil {
				t.Fatalf("%+v was read, but cannot be written again", blob)
			}
		}
		tabledb.PartitionsOf(sources, nil)
		if _, err := tabledb.Agree(columns, manifest.Columns); err == nil && manifest.Check(2) == nil && len(manifest.Parts[0].Sites) < 2 {
			t.Fatalf("%+v passes with one copy", manifest)
		}
	})
}
