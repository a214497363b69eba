package ledger

// This file reads what disk format 3 stored. There a value was its content and one checksum, and nothing checked its key.
// Its records need no other change, since every field that has been added since may be absent.

import (
	"bytes"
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

// IsBeforeFormat3 recognises a load of an earlier format, which had its list of splits in the ledger. The value must be Intact.
func IsBeforeFormat3(key, value []byte) bool {
	return bytes.HasPrefix(key, []byte(loadPrefix)) && kv.Decode(value, new(Load)) != nil
}

// inFormat3 gives a blob as that format stored it.
func inFormat3(value []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(kv.Content(value)), crc32.ChecksumIEEE(kv.Content(value)))
}
