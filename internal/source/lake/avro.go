package lake

// This file looks at the container of an Avro file (avro.apache.org/docs, "Object Container Files"), for two things that iceberg-go does not do.

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"

	"braid/internal/base/lazy"
)

const avroMagic, avroSyncSize = "Obj\x01", 16

var errNotAvro = errors.New("it is not a whole Avro file")

// An avroFile is a position in one. After an error it gives only zeros.
type avroFile struct {
	data []byte
	at   int
	err  error
}

func (f *avroFile) long() int64 {
	n, size := binary.Varint(f.data[f.at:])
	if f.err != nil || size <= 0 {
		f.err = errNotAvro
		return 0
	}
	f.at += size
	return n
}

func (f *avroFile) take(n int64) []byte {
	if f.err != nil || n < 0 || n > int64(len(f.data)-f.at) {
		f.err = errNotAvro
		return nil
	}
	f.at += int(n)
	return f.data[f.at-int(n) : f.at]
}

// header reads up to the first block. It gives each key and value, and the place of the value's length.
func (f *avroFile) header(each func(key string, value []byte, start int)) {
	if string(f.take(int64(len(avroMagic)))) != avroMagic {
		f.err = errNotAvro
	}
	for count := f.long(); count != 0; count = f.long() {
		if count < 0 { // then the size in bytes follows
			count = -count
			f.long()
		}
		for ; count > 0 && f.err == nil; count-- {
			key, start := string(f.take(f.long())), f.at
			each(key, f.take(f.long()), start)
		}
	}
	f.take(avroSyncSize)
}

// weighAvro spends an allowance on a file's unpacked blocks. The library bounds each of those, but not their sum.
func weighAvro(name string, data []byte, a *allowance) error {
	f, codec := &avroFile{data: data}, ""
	f.header(func(key string, value []byte, _ int) {
		if key == "avro.codec" {
			codec = string(value)
		}
	})
	for f.err == nil && f.at < len(data) {
		f.long() // the number of records
		block := f.take(f.long())
		if f.take(avroSyncSize); f.err == nil {
			f.err = weighBlock(name, codec, block, a)
		}
	}
	return f.err
}

func weighBlock(name, codec string, block []byte, a *allowance) error {
	var plain io.Reader = bytes.NewReader(block) // the library refuses a codec that is not known here
	switch codec {
	case "deflate":
		plain = flate.NewReader(plain)
	case "zstandard":
		unpacked, err := zstd.NewReader(plain, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true))
		if err != nil {
			return err
		}
		defer unpacked.Close()
		plain = unpacked
	case "snappy":
		size, err := snappy.DecodedLen(block)
		return errors.Join(err, a.spend(name, size))
	}
	_, err := io.Copy(a.writer(name, io.Discard), plain)
	return err
}

var (
	nameInUse = lazy.Regexp(`"name"\s*:\s*("(?:[^"\\]|\\.)*")`)
	// plainName has the dot for a record's namespace.
	plainName = lazy.Regexp(`^[A-Za-z_][A-Za-z0-9_.]*$`)
)

// withPlainNames renames the fields that the library refuses for their names, such as größe. Avro's
// rules allow only ASCII, but Java and Python allow any letter. Iceberg finds fields by their IDs.
func withPlainNames(data []byte) []byte {
	f, mended := &avroFile{data: data}, data
	f.header(func(key string, schema []byte, start int) {
		if key != "avro.schema" {
			return
		}
		plain := nameInUse.ReplaceAllFunc(schema, func(found []byte) []byte {
			var name string
			if json.Unmarshal(nameInUse.FindSubmatch(found)[1], &name) != nil || plainName.MatchString(name) {
				return found
			}
			return fmt.Appendf(nil, `"name":"_%x"`, name)
		})
		if !bytes.Equal(plain, schema) {
			mended = slices.Concat(data[:start], binary.AppendVarint(nil, int64(len(plain))), plain, data[f.at:])
		}
	})
	return mended
}
