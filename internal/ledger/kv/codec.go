package kv

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"reflect"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"braid/internal/base/codec"
)

// A value is its format in one byte, its content, the checksum of its key, and the checksum of all
// that. Etcd checks its log, but not its database. The key counts because a record whose key has
// rotted vanishes from its table, and an older revision of it may show in its place.
const (
	formatCBOR = 1
	formatZstd = 2 // of CBOR
)

var (
	// ErrCorrupt is the fault of one member's disk. Others have the record, so it is never passed over.
	ErrCorrupt = errors.New("a ledger record is corrupt")
	// ErrUndecodable means that a record is as it was written, and so no node can read it.
	ErrUndecodable = errors.New("a ledger record cannot be decoded")
)

// Smaller values shrink more in the links' compression, which has seen their like.
const compressFrom = 8 << 10

// MaxDecoded is some ten times the manifest of a job with 100,000 groups.
const MaxDecoded = 256 << 20

type compressors struct {
	compress   *zstd.Encoder
	decompress *zstd.Decoder
}

// compressor is built on first use, since most nodes never read the ledger.
var compressor = sync.OnceValue(func() compressors {
	return compressors{
		compress:   must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))),
		decompress: must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxDecoded))),
	}
})

// must is for calls that fail only on a mistake in this package.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Encode makes the value of a blob or a file. It is for types that surely encode.
func Encode(v any) []byte { return packed(must(codec.Canonical.Marshal(v))) }

func packed(plain []byte) []byte {
	if len(plain) < compressFrom {
		return Summed(append([]byte{formatCBOR}, plain...))
	}
	return Summed(compressor().compress.EncodeAll(plain, []byte{formatZstd}))
}

// EncodeReadable is encode for what will be stored. It refuses a value that cannot be read back,
// since even deleting a record begins by reading it.
func EncodeReadable(v any) (value []byte, err error) {
	plain, err := codec.Canonical.Marshal(v)
	if err == nil {
		value = packed(plain)
		err = Decode(value, reflect.New(reflect.TypeOf(v)).Interface())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the ledger cannot store this (%v); correct the request, or make it smaller", ErrInvalid, err)
	}
	return value, nil
}

// Summed makes a value that lies under no key, such as a blob or a file.
func Summed(content []byte) []byte { return []byte(Stored("", content)) }

// Stored makes the value that etcd holds under a key.
func Stored(key string, content []byte) string {
	value := binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE([]byte(key)))
	return string(binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value)))
}

// Intact reports whether a record has the key and the value that it was written with.
func Intact(key, value []byte) bool { return whole(value) && HasKey(key, value) }

// HasKey reports whether a record has the key that it was written with, whatever has become of its content.
func HasKey(key, value []byte) bool {
	return len(value) > 2*crc32.Size && binary.BigEndian.Uint32(value[len(Content(value)):]) == crc32.ChecksumIEEE(key)
}

func whole(value []byte) bool {
	end := len(value) - crc32.Size
	return end > crc32.Size && binary.BigEndian.Uint32(value[end:]) == crc32.ChecksumIEEE(value[:end])
}

// Content is a value without its checksums.
func Content(value []byte) []byte { return value[:max(0, len(value)-2*crc32.Size)] }

// decodedSize is about what a value takes once it is decoded. Long SQL can be a thousand times its compressed record.
func decodedSize(value []byte) int {
	var frame zstd.Header
	if len(value) == 0 || value[0] != formatZstd || frame.Decode(value[1:]) != nil {
		return len(value)
	}
	return max(len(value), int(min(frame.FrameContentSize, MaxDecoded)))
}

// PassOver reports whether a listing should go on without a record, given the error of reading it.
// One record that nobody can read must not stop the listing, dropping or expiry of all others.
// Whatever needs that very record still gets the error, so its files are kept.
//
// A listing that shows that nothing needs some rows or files must never pass over a record, since that one may need them.
func PassOver(key string, err error) bool {
	if !errors.Is(err, ErrUndecodable) {
		return false
	}
	slog.Warn("ledger: a listing leaves out a record", "key", key, "err", err)
	return true
}

// PassOverNone stands in for PassOver in such a listing.
func PassOverNone(string, error) bool { return false }

// Decode reads a value, and skips the fields that this release does not know.
func Decode(value []byte, into any) error {
	if r, rewrites := into.(ToRewrite); rewrites {
		return decodeAll(value, r.Into)
	}
	_, err := decodeInto(value, into)
	return err
}

// decodeInto also gives the value's CBOR.
func decodeInto(value []byte, into any) (plain []byte, err error) {
	if !whole(value) {
		return nil, ErrCorrupt
	}
	plain, err = decodeContent(Content(value), into)
	if errors.Is(err, ErrUndecodable) {
		// Blobs and files are named by their hashes, so those of disk format 3 stay as they are, without a key's checksum.
		// CBOR and zstd both fail if they are cut short or run on, so no value can be read both ways.
		if plain, failed := decodeContent(value[:len(value)-crc32.Size], into); failed == nil {
			return plain, nil
		}
	}
	return plain, err
}

func decodeContent(content []byte, into any) (plain []byte, err error) {
	if len(content) == 0 {
		return nil, ErrUndecodable
	}
	switch plain = content[1:]; content[0] {
	case formatCBOR:
	case formatZstd:
		plain, err = compressor().decompress.DecodeAll(plain, nil)
	default:
		return nil, cmp.Or(codec.CheckVersion("a ledger record", int(content[0]), formatZstd), ErrUndecodable)
	}
	if err == nil {
		err = codec.Canonical.Unmarshal(plain, into)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	return plain, nil
}
