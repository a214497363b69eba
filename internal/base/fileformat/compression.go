package fileformat

import (
	"bufio"
	"compress/bzip2"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// A compression is a way to compress a whole file.
type compression struct {
	signature string
	open      func(*bufio.Reader) (io.Reader, error)
}

const lz4Frame, snappyFrame = "\x04\x22\x4d\x18", "\xff\x06\x00\x00sNaPpY"

var (
	gzipped = compression{"\x1f\x8b", func(r *bufio.Reader) (io.Reader, error) { return gzip.NewReader(r) }}
	// With a concurrency of one, the decoder starts no goroutine and need not be closed.
	zstandard = compression{"\x28\xb5\x2f\xfd", func(r *bufio.Reader) (io.Reader, error) {
		return zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
	}}
	snappyFrames = compression{snappyFrame, openSnappy}

	compressions = map[string]compression{
		".gz": gzipped, ".gzip": gzipped, ".zst": zstandard, ".zstd": zstandard, ".snappy": snappyFrames, ".sz": snappyFrames,
		".bz2": {"BZh", func(r *bufio.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }},
		".xz":  {"\xfd7zXZ\x00", openXZ},
		".lz4": {lz4Frame, openLZ4},
	}
)

// Hadoop gives the extensions of Snappy and LZ4 to blocks of its own, which have no signature.

func openSnappy(r *bufio.Reader) (io.Reader, error) {
	if beginsWith(r, snappyFrame) {
		return snappy.NewReader(r), nil
	}
	return &hadoopBlocks{from: r, decode: decodeSnappy}, nil
}

func openLZ4(r *bufio.Reader) (io.Reader, error) {
	if beginsWith(r, lz4Frame) {
		return lz4.NewReader(r), nil
	}
	return &hadoopBlocks{from: r, decode: lz4.UncompressBlock}, nil
}

func beginsWith(r *bufio.Reader, signature string) bool {
	start, _ := r.Peek(len(signature)) // an error comes again at the next read
	return string(start) == signature
}

// CompressionSuffixes lists the extensions that UncompressedName takes off, in lower case.
func CompressionSuffixes() []string { return slices.Sorted(maps.Keys(compressions)) }

// UncompressedName takes an extension such as .gz off a path.
func UncompressedName(path string) string {
	if ext := filepath.Ext(path); compressions[strings.ToLower(ext)].open != nil {
		return strings.TrimSuffix(path, ext)
	}
	return path
}

// Decompress gives the text in a file of the given name, and reports whether it was compressed.
func Decompress(path string, file io.Reader) (text io.Reader, compressed bool, err error) {
	const bufferBytes = 64 << 10
	stored, ext := bufio.NewReaderSize(&lastingErrors{from: file}, bufferBytes), strings.ToLower(filepath.Ext(path))
	for suffix, c := range compressions {
		// A name may hide a compression, as in what `gsutil cp -Z` stores. No text begins with one of these signatures, but for bzip2's.
		if ext == suffix || compressions[ext].open == nil && (ext == "" || suffix != ".bz2") && beginsWith(stored, c.signature) {
			if _, err := stored.Peek(1); err != nil { // even no text at all takes some bytes
				return nil, true, cutShort(err)
			}
			text, err := c.open(stored)
			return &lastingErrors{from: text}, true, cutShort(err)
		}
	}
	return stored, false, nil
}

// lastingErrors repeats a reader's first error at every later read. A bufio.Reader forgets an error that Peek has met.
type lastingErrors struct {
	from io.Reader
	err  error
}

func (r *lastingErrors) Read(p []byte) (n int, _ error) {
	if r.err == nil {
		n, r.err = r.from.Read(p)
	}
	return n, r.err
}

func cutShort(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
