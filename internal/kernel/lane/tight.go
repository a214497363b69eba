package lane

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

var (
	squeezer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
			zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true))
		return e // it fails only on a bad option
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBytes))
		return d
	})
)

func appendTight(out []byte, b *Block) []byte {
	return squeezer().EncodeAll(appendQuick(nil, b), out)
}

func readTight(c *cursor, b *Block, wanted []bool) {
	var err error
	if c.rest, err = expander().DecodeAll(c.rest, nil); err != nil {
		c.fail()
	}
	readQuick(c, b, wanted)
}
