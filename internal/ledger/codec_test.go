package ledger

import (
	"errors"
	"strings"
	"testing"
)

func FuzzDecode(f *testing.F) {
	f.Add(content(encode(Job{Spec: Spec{SQL: strings.Repeat("SELECT ", 50)}})))
	f.Add(content(encode(Load{Partitions: []Partition{{Name: "day=1"}}})))
	f.Fuzz(func(t *testing.T, text []byte) {
		value := summed(text)
		for _, record := range []any{new(Job), new(Load), new(head)} {
			if decode(value, record) == nil && decode(encode(record), record) != nil {
				t.Fatalf("%+v was read, but cannot be written again", record)
			}
		}
		if value[0] ^= 1; !errors.Is(decode(value, new(Job)), errCorrupt) {
			t.Fatal("a flipped bit went unnoticed")
		}
	})
}
