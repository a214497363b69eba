package kernel

// This file checks the CRCs that some writers, such as Spark, give each page of a Parquet file. DuckDB ignores them. For a
// user's file they are all that can show a byte which changed before braid first read it.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"braid/internal/base/readsum"
)

// checkPages gives an error of the class that the caller names.
func (f *footers) checkPages(path string, class Class) error {
	const start = "if(dictionary_page_offset BETWEEN 1 AND data_page_offset, dictionary_page_offset, data_page_offset)"
	chunks, err := f.ask(literally([]string{path})[0], question{start + ", total_compressed_size, path_in_schema", "parquet_metadata", "num_values > 0"})
	if err != nil {
		return err
	}
	file, err := readsum.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var end int64
	for _, chunk := range chunks {
		end = max(end, number(chunk[0])+number(chunk[1]))
		if hasBadPage(io.NewSectionReader(file, number(chunk[0]), number(chunk[1]))) {
			return errorf(class, "a page of its column %q does not match its checksum; restore the file as it was written", chunk[2])
		}
	}
	if hasSeam(io.NewSectionReader(file, end, math.MaxInt64-end)) {
		return errorf(class, "it is several Parquet files that were joined end to end, as by cat; keep them apart")
	}
	return nil
}

// hasSeam finds the end of one file and the start of another, in what follows the last page. The length of a footer comes before
// that, and its highest byte is zero, which tells it from text in a column's bounds.
func hasSeam(tail io.Reader) bool {
	seam := []byte("\x00PAR1PAR1")
	for blocks := bufio.NewReaderSize(tail, 1<<16); ; {
		block, err := blocks.Peek(blocks.Size())
		if found := bytes.Contains(block, seam); found || err != nil {
			return found
		}
		_, _ = blocks.Discard(len(block) - len(seam)) // they are in the buffer
	}
}

// hasBadPage reads those of a column's pages that have CRCs, and skips the others. What it cannot parse, it leaves to DuckDB.
func hasBadPage(column io.ReadSeeker) bool {
	const sizeField, crcField = 3, 4 // of Parquet's PageHeader
	for pages := bufio.NewReader(column); ; {
		header, ok := readThriftStruct(pages, 0)
		want, hasCRC := header[crcField]
		if !ok || header[sizeField] < 0 {
			return false
		} else if !hasCRC {
			if _, err := column.Seek(header[sizeField]-int64(pages.Buffered()), io.SeekCurrent); err != nil {
				return false
			}
			pages.Reset(column)
			continue
		}
		sum := crc32.NewIEEE()
		if _, err := io.CopyN(sum, pages, header[sizeField]); err != nil {
			return false
		} else if sum.Sum32() != uint32(want) {
			return true
		}
	}
}

// The types of Thrift's compact protocol that a page's header has.
const (
	thriftTrue, thriftFalse         = 1, 2
	thriftI16, thriftI32, thriftI64 = 4, 5, 6
	thriftBinary, thriftStruct      = 8, 12
	// deepestHeader is more than a page's header needs, whose statistics lie two levels down.
	deepestHeader = 4
)

// readThriftStruct gives a struct's integers by their fields' numbers, and passes over the rest.
func readThriftStruct(r *bufio.Reader, depth int) (integers map[int64]int64, ok bool) {
	integers = map[int64]int64{}
	for field := int64(0); depth < deepestHeader; {
		head, err := r.ReadByte()
		if err != nil || head>>4 == 0 { // the end, or a field whose number is spelled out, which no header needs
			return integers, err == nil && head == 0
		}
		switch field, ok = field+int64(head>>4), true; head & 15 {
		case thriftTrue, thriftFalse:
		case thriftI16, thriftI32, thriftI64:
			integers[field], err = binary.ReadVarint(r)
		case thriftBinary:
			var size uint64
			if size, err = binary.ReadUvarint(r); err == nil {
				_, err = r.Discard(int(size))
			}
		case thriftStruct:
			_, ok = readThriftStruct(r, depth+1)
		default:
			ok = false
		}
		if err != nil || !ok {
			break
		}
	}
	return nil, false
}
