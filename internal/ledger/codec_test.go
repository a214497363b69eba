package ledger

import (
	"errors"
	"strings"
	"testing"

	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

func FuzzDecode(f *testing.F) {
	f.Add(kv.Content(kv.Encode(Job{Spec: Spec{SQL: strings.Repeat("SELECT ", 50)}})))
	f.Add(kv.Content(kv.Encode(tabledb.Load{Partitions: []tabledb.Partition{{Name: "day=1"}}})))
	f.Fuzz(func(t *testing.T, text []byte) {
		value := kv.Summed(text)
		for _, record := range []any{new(Job), new(tabledb.Load), new(tabledb.Head)} {
			if kv.Decode(value, record) == nil && kv.Decode(kv.Encode(record), record) != nil {
				t.Fatalf("%+v was read, but cannot be written again", record)
			}
		}
		if value[0] ^= 1; !errors.Is(kv.Decode(value, new(Job)), kv.ErrCorrupt) {
			t.Fatal("a flipped bit went unnoticed")
		}
	})
}
