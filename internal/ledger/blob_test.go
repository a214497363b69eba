package ledger

import (
	"testing"

	"braid/internal/piece"
)

// FuzzBlobs reads each kind of blob, and uses it as its readers do.
func FuzzBlobs(f *testing.F) {
	columns := []piece.Column{{Name: "k", Type: "DECIMAL(9,2)"}}
	f.Add(content(encode(piece.Manifest{Columns: columns, Shares: 2, Parts: []piece.Part{{Cover: 3, Sites: []piece.Site{"a", "b"}}}})))
	f.Add(content(encode([]Source{{Partition: "day=1"}})))
	f.Add(content(encode(piece.Program{Mapper: "cat", Files: map[string][]byte{"a": make([]byte, compressFrom)}})))
	f.Fuzz(func(t *testing.T, text []byte) {
		var sources []Source
		var manifest piece.Manifest
		for _, blob := range []any{&sources, &manifest, new(piece.Program)} {
			if decode(summed(text), blob) == nil && decode(encode(blob), blob) != nil {
				t.Fatalf("%+v was read, but cannot be written again", blob)
			}
		}
		partitionsOf(sources, nil)
		if _, err := Agree(columns, manifest.Columns); err == nil && manifest.Check(2) == nil && len(manifest.Parts[0].Sites) < 2 {
			t.Fatalf("%+v passes with one copy", manifest)
		}
	})
}
