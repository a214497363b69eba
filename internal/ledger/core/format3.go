package core

// This file reads what disk format 3 stored. There a value was its content and one checksum, and nothing checked its key.
// Its records need no other change, since every field that has been added since may be absent.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"braid/internal/ledger/kv"
)

// FromFormat3 gives a value the checksum of its key. It leaves alone one that has that already,
// so an upgrade can be repeated, and one that is corrupt, so the scrub still finds it.
func FromFormat3(key, value []byte) []byte {
	end := len(value) - crc32.Size
	if end <= 0 || binary.BigEndian.Uint32(value[end:]) != crc32.ChecksumIEEE(value[:end]) || kv.HasKey(key, value) {
		return value
	}
	return []byte(kv.Stored(string(key), value[:end]))
}

// InFormat3 gives a blob as that format stored it.
func InFormat3(value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(kv.Content(value)), crc32.ChecksumIEEE(kv.Content(value)))
}
