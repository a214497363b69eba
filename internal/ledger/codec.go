package ledger

import (
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A value's first byte is its format.
const (
	formatCBOR = 1
	formatZstd = 2 // of CBOR
)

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
		compress:   must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))),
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
	if packed := codec().compress.EncodeAll(plain, []byte{formatZstd}); len(packed) < len(plain) {
		return packed
	}
	return append([]byte{formatCBOR}, plain...)
}

func decode(value []byte, into any) (err error) {
	if len(value) == 0 || value[0] != formatCBOR && value[0] != formatZstd {
		return fmt.Errorf("a ledger record has a format that this version of braid does not know; upgrade this node")
	}
	plain := value[1:]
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
