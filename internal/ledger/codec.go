package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A value is its format in one byte, its content, the checksum of its key, and the checksum of all
// that. Etcd checks its log, but not its database. The key counts because a record whose key has
// rotted vanishes from its table, and an older revision of it may show in its place.
const (
	formatCBOR = 1
	formatZstd = 2 // of CBOR
)

var (
	// errCorrupt is the fault of one member's disk. Others have the record, so it is never passed over.
	errCorrupt = errors.New("a ledger record is corrupt")
	// ErrUndecodable means that a record is as it was written, and so no node can read it.
	ErrUndecodable = errors.New("a ledger record cannot be decoded")
)

// Smaller values shrink more in the links' compression, which has seen their like.
const compressFrom = 8 << 10

// maxDecoded is some ten times the manifest of a job with 100,000 groups.
const maxDecoded = 256 << 20

// maxNesting is far more than any of the records' types has.
const maxNesting = 256

type codecs struct {
	encode     cbor.EncMode
	decode     cbor.DecMode
	compress   *zstd.Encoder
	decompress *zstd.Decoder
}

// codec is built on first use, since most nodes never read the ledger.
var codec = sync.OnceValue(func() codecs {
	return codecs{
		encode:     must(cbor.EncOptions{Sort: cbor.SortCanonical, Time: cbor.TimeRFC3339Nano}.EncMode()),
		decode:     must(cbor.DecOptions{MaxArrayElements: maxDecoded, MaxMapPairs: maxDecoded, MaxNestedLevels: maxNesting, UTF8: cbor.UTF8DecodeInvalid}.DecMode()),
		compress:   must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))),
		decompress: must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecoded))),
	}
})

// must is for calls that fail only on a mistake in this package.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func encode(v any) []byte { return packed(must(codec().encode.Marshal(v))) }

func packed(plain []byte) []byte {
	if len(plain) < compressFrom {
		return summed(append([]byte{formatCBOR}, plain...))
	}
	return summed(codec().compress.EncodeAll(plain, []byte{formatZstd}))
}

// encodeReadable is encode for what will be stored. It refuses a value that cannot be read back,
// since even deleting a record begins by reading it.
func encodeReadable(v any) (value []byte, err error) {
	plain, err := codec().encode.Marshal(v)
	if err == nil {
		value = packed(plain)
		err = decode(value, reflect.New(reflect.TypeOf(v)).Interface())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the ledger cannot store this (%v); correct the request, or make it smaller", ErrInvalid, err)
	}
	return value, nil
}

// summed makes a value that lies under no key, such as a blob or a file.
func summed(content []byte) []byte { return []byte(Stored("", content)) }

// Stored makes the value that etcd holds under a key.
func Stored(key string, content []byte) string {
	value := binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE([]byte(key)))
	return string(binary.BigEndian.AppendUint32(value, crc32.ChecksumIEEE(value)))
}

// Intact reports whether a record has the key and the value that it was written with.
func Intact(key, value []byte) bool { return whole(value) && HasKey(key, value) }

// HasKey reports whether a record has the key that it was written with, whatever has become of its content.
func HasKey(key, value []byte) bool {
	return len(value) > 2*crc32.Size && binary.BigEndian.Uint32(value[len(content(value)):]) == crc32.ChecksumIEEE(key)
}

func whole(value []byte) bool {
	end := len(value) - crc32.Size
	return end > crc32.Size && binary.BigEndian.Uint32(value[end:]) == crc32.ChecksumIEEE(value[:end])
}

func content(value []byte) []byte { return value[:max(0, len(value)-2*crc32.Size)] }

// passOver reports whether a listing should go on without a record, given the error of reading it.
// One record that nobody can read must not stop the listing, dropping or expiry of all others.
// Whatever needs that very record still gets the error, so its files are kept.
func passOver(key string, err error) bool {
	if !errors.Is(err, ErrUndecodable) {
		return false
	}
	slog.Warn("ledger: a listing leaves out a record", "key", key, "err", err)
	return true
}

func decode(value []byte, into any) (err error) {
	if !whole(value) {
		return errCorrupt
	}
	if value[0] != formatCBOR && value[0] != formatZstd {
		return fmt.Errorf("a ledger record has a format that this version of braid does not know; upgrade this node")
	}
	plain := content(value)[1:]
	if value[0] == formatZstd {
		plain, err = codec().decompress.DecodeAll(plain, nil)
	}
	if err == nil {
		err = codec().decode.Unmarshal(plain, into)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	return nil
}
