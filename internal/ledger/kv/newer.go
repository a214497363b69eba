package kv

// This file stops a node from erasing what a newer release has stored.
//
// A node reads a record that has fields which it does not know, and skips them. If it wrote that record back, they would be lost.
// So each write first looks at the records that it replaces, and is refused if one has such a field, at any depth.
// It reads them again rather than remember them, since a change may have had them from a mirror. That is one read at the nearest member.

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"braid/internal/base/codec"
)

// A replacement is a key that a transaction writes, with the type of its new record.
type replacement struct {
	key string
	by  reflect.Type
}

// checkReplaced is the last step before a commit. A record may also be written back under another key, as when a job
// ends or a view is renamed. So a record that is deleted counts as replaced, if the write stores another of its kind.
func checkReplaced(t *Txn) error {
	replaced, kinds := slices.Clone(t.replaced), map[string]reflect.Type{}
	for _, r := range replaced {
		kinds[kindOf(r.key)] = r.by
	}
	for _, write := range t.Writes {
		if key := string(write.KeyBytes()); write.IsDelete() && write.RangeBytes() == nil && kinds[kindOf(key)] != nil {
			replaced = append(replaced, replacement{key, kinds[kindOf(key)]})
		}
	}
	for batch := range slices.Chunk(replaced, RecordsPerRead) {
		keys := make([]string, len(batch))
		for i, r := range batch {
			keys[i] = r.key
		}
		kvs, err := t.Peek(keys...)
		if err != nil {
			return err
		}
		for i, kv := range kvs {
			if kv == nil {
				continue
			}
			// A record that cannot be decoded at all was not read, and an administrator must be able to replace it.
			if err := decodeAll(kv.Value, reflect.New(batch[i].by).Interface()); errors.Is(err, codec.ErrNewer) {
				return fmt.Errorf("change the record %s: %w", kv.Key, err)
			}
		}
	}
	return nil
}

func kindOf(key string) string {
	kind, _, _ := strings.Cut(key, "/")
	return kind
}

// decodeAll is decode for a value that is to be written back. It gives codec.ErrNewer if it can read only a part.
func decodeAll(value []byte, into any) error {
	plain, err := decodeInto(value, into)
	if err != nil {
		return err
	}
	field, err := codec.Canonical.Unknown(plain, reflect.TypeOf(into))
	if field == "" {
		return err
	}
	return fmt.Errorf("%w, and this node would erase %s; upgrade this node, or use one that has been upgraded", codec.ErrNewer, field)
}

// ToRewrite wraps the target of decode, for a blob or a file that will be stored again under another name.
type ToRewrite struct{ Into any }
