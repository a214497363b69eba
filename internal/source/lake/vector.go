package lake

// This file decodes deletion vectors. Iceberg took their layout from Delta.

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"braid/internal/base/piece"
)

// ErrDamaged means that a file of a log cannot be decoded, or that a deletion vector is not the one that the log describes.
var ErrDamaged = errors.New("is damaged")

// vectorMagic begins a 64-bit Roaring bitmap in its portable form.
const vectorMagic = "\xd1\xd3\x39\x64"

// WriteVector writes the places of a vector's rows to a new file, one on each line. From is a copy of the vector's file, if it has one.
// It gives the hash of what it wrote, taken before that reached the disk.
func WriteVector(vector piece.Deletes, from, to string) (written piece.File, err error) {
	data := vector.Inline
	if vector.Name != "" {
		if data, err = readFramed(from, vector.Offset); err != nil {
			return written, err
		}
	}
	places, err := decodeVector(data)
	if err != nil {
		return written, err
	}
	if rows := int64(places.GetCardinality()); rows != vector.Rows {
		return written, fmt.Errorf("%w: it deletes %d rows, and the log says %d", ErrDamaged, rows, vector.Rows)
	}
	file, err := os.Create(to)
	if err != nil {
		return written, err
	}
	sum := sha256.New()
	lines := bufio.NewWriter(io.MultiWriter(file, sum))
	for each := places.Iterator(); each.HasNext(); {
		n, _ := lines.Write(append(strconv.AppendUint(lines.AvailableBuffer(), each.Next(), 10), '\n')) // Flush has the error
		written.Size += int64(n)
	}
	err = errors.Join(lines.Flush(), file.Close())
	written.Hash = piece.Hash(sum.Sum(nil))
	return written, err
}

// readFramed reads bytes that have their length before them, and their CRC after.
func readFramed(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var head [4]byte
	if _, err := file.ReadAt(head[:], offset); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	if size > mostVector {
		return nil, fmt.Errorf("%w, or has over %d MiB, which is the most that braid reads; compact the table", ErrDamaged, mostVector>>20)
	}
	data, err := io.ReadAll(io.NewSectionReader(file, offset+4, size+4))
	if err == nil && (int64(len(data)) != size+4 || crc32.ChecksumIEEE(data[:size]) != binary.BigEndian.Uint32(data[size:])) {
		err = fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
	}
	if err != nil {
		return nil, err
	}
	return data[:size], nil
}

func decodeVector(data []byte) (_ *roaring64.Bitmap, err error) {
	defer survive("its bitmap", &err)
	data, ok := bytes.CutPrefix(data, []byte(vectorMagic))
	// The bitmap begins with the number of its parts, for which the library makes room without a doubt.
	if !ok || len(data) < 8 || binary.LittleEndian.Uint64(data) > uint64(len(data)) {
		return nil, fmt.Errorf("%w, or is not a Roaring bitmap in the portable form", ErrDamaged)
	}
	places := roaring64.New()
	err = places.UnmarshalBinary(data)
	if err == nil {
		err = places.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	return places, nil
}

// decodeZ85 undoes ZeroMQ's base 85, in which Delta's log has a vector, or the UUID of its file.
func decodeZ85(text string) (data []byte, ok bool) {
	const digits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
	for ; len(text) >= 5; text = text[5:] {
		var word uint32
		for _, c := range []byte(text[:5]) {
			digit := strings.IndexByte(digits, c)
			if digit < 0 {
				return nil, false
			}
			word = word*85 + uint32(digit)
		}
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return data, text == ""
}
