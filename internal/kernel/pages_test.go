package kernel

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
)

// pageWithCRC spells a header as Parquet's writers do: the type, two sizes, the CRC, and a struct with a count, a flag and statistics.
func pageWithCRC(data string) (page []byte) {
	for _, value := range []int{0, len(data), len(data), int(int32(crc32.ChecksumIEEE([]byte(data))))} {
		page = binary.AppendVarint(append(page, 0x15), int64(value))
	}
	return slices.Concat(page, []byte("\x1c\x15\x02\x11\x3c\x18\x03max\x26\x00\x00\x00\x00"), []byte(data))
}

func TestAPageThatDoesNotMatchItsCRCIsFound(t *testing.T) {
	column := slices.Concat(pageWithCRC("first page"), pageWithCRC("second"), pageWithCRC("last page"))
	isBad := func(column []byte) bool { return hasBadPage(bytes.NewReader(column)) }
	equal(t, isBad(column), false)
	for _, word := range []string{"first", "second", "last"} {
		equal(t, isBad(bytes.Replace(column, []byte(word), bytes.ToUpper([]byte(word)), 1)), true)
	}
}

func TestACRCIsCheckedAfterAPageWithoutOne(t *testing.T) {
	for _, size := range []int64{0, 10, 100_000} {
		var bare []byte
		for _, value := range []int64{0, size, size} {
			bare = binary.AppendVarint(append(bare, 0x15), value)
		}
		column := slices.Concat(bare, []byte{0}, make([]byte, size), pageWithCRC("later"))
		equal(t, hasBadPage(bytes.NewReader(column)), false)
		equal(t, hasBadPage(bytes.NewReader(bytes.Replace(column, []byte("later"), []byte("LATER"), 1))), true)
	}
}
