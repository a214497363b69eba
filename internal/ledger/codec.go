package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A value is its format in one byte, its content and a checksum. Etcd checks its
// log, but not its database.
const (
	formatCBOR = 1
	formatZstd = 2 // of CBOR
)

var errCorrupt = errors.New("a ledger record is corrupt")

// Smaller values shrink more in the links' compression, which has seen their like.
const compressFrom = 8 << 10

// maxDecoded is some ten times the manifest of a job with 100,000 groups.
const maxDecoded = 256 << 20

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
		decode:     must(cbor.DecOptions{MaxArrayElements: maxDecoded, UTF8: cbor.UTF8DecodeInvalid}.DecMode()),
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

func encode(v any) []byte {
	plain := must(codec().encode.Marshal(v))
	if len(plain) < compressFrom {
		return summed(append([]byte{formatCBOR}, plain...))
	}
	return summed(codec().compress.EncodeAll(plain, []byte{formatZstd}))
}

func summed(content []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(content), crc32.ChecksumIEEE(content))
}

// Intact reports whether a value ends in its checksum, as all of the ledger's do.
func Intact(value []byte) bool {
	end := len(value) - crc32.Size
	return end > 0 && binary.BigEndian.Uint32(value[end:]) == crc32.ChecksumIEEE(value[:end])
}

func content(value []byte) []byte { return value[:max(0, len(value)-crc32.Size)] }

func decode(value []byte, into any) (err error) {
	if !Intact(value) {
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
		return fmt.Errorf("decode a ledger record: %w", err)
	}
	return nil
}
