package parquet

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

const (
	plainEncoding, dictionaryEncoding, runEncoding = 0, 2, 3
	dataPage, dictionaryPage                       = 0, 2
	zstdCodec                                      = 6
)

// A chunk is one column of a row group: a dictionary page if that pays, and one page of data.
type chunk struct {
	pages []byte
	// dataAt is where the data page begins, and plainSize what the pages take before they are compressed.
	dataAt, plainSize    int64
	rows, nulls, entries int
	// least and greatest are nil if there are no bounds.
	least, greatest []byte
}

// A chunkWriter keeps its buffers from one chunk to the next.
type chunkWriter struct {
	chunk
	dictionary
	page, squeezed   []byte
	levels           []uint32
	present          []int32
	values, distinct lane.Block
}

var chunkWriters = sync.Pool{New: func() any { return new(chunkWriter) }}

// write gives a chunk that is good until the next call.
func (w *chunkWriter) write(c Column, lanes []lane.Lane, rows int) (*chunk, error) {
	w.chunk = chunk{pages: w.pages[:0], rows: rows}
	values := w.withoutNulls(lanes, rows)
	if c.physical == fixedSizeWide && !c.isUUID && !fitDecimal(values) {
		return nil, ErrTooLarge
	}
	encoding, listed := plainEncoding, values
	if c.physical != boolean && w.find(values) {
		encoding, listed, w.entries = dictionaryEncoding, gather(&w.distinct, values, w.firsts), len(w.firsts)
		w.page = appendPlain(w.page[:0], c, listed)
		if err := w.addPage(dictionaryPage, 7, new(record).int32(1, w.entries).int32(2, plainEncoding)); err != nil {
			return nil, err
		}
	}
	w.least, w.greatest = bounds(c, listed)
	if w.startData(); encoding == plainEncoding {
		w.page = appendPlain(w.page, c, values)
	} else {
		width := max(bits.Len(uint(w.entries-1)), 1)
		w.page = appendRuns(append(w.page, byte(width)), w.places, width)
	}
	return &w.chunk, w.addPage(dataPage, 5, new(record).int32(1, rows).int32(2, encoding).int32(3, runEncoding).int32(4, runEncoding))
}

// withoutNulls gives the values of the other rows, and sets the levels if there is any NULL.
func (w *chunkWriter) withoutNulls(lanes []lane.Lane, rows int) *lane.Block {
	values, flags := &lane.Block{Rows: rows, Lanes: lanes[1:]}, lanes[0].Ints
	if !slices.Contains(flags, 1) {
		return values
	}
	w.levels, w.present = slices.Grow(w.levels[:0], rows)[:rows], slices.Grow(w.present[:0], rows)[:rows]
	n := 0
	for row, null := range flags {
		w.levels[row], w.present[n] = uint32(1-null), int32(row)
		n += int(1 - null)
	}
	w.nulls = rows - n
	return gather(&w.values, values, w.present[:n])
}

// gather uses a block's memory for rows of any kind.
func gather(to, from *lane.Block, rows []int32) *lane.Block {
	to.Lanes = slices.Grow(to.Lanes[:0], 2)[:len(from.Lanes)]
	for i := range to.Lanes {
		to.Lanes[i].Kind = from.Lanes[i].Kind
	}
	to.Reset()
	to.Gather(from, rows)
	return to
}

// startData begins the data page with the levels that say which rows are NULL.
func (w *chunkWriter) startData() {
	w.dataAt, w.page = int64(len(w.pages)), append(w.page[:0], 0, 0, 0, 0)
	if w.nulls == 0 {
		w.page = appendRun(w.page, 1, w.rows, 1)
	} else {
		w.page = appendRuns(w.page, w.levels, 1)
	}
	binary.LittleEndian.PutUint32(w.page, uint32(len(w.page)-4))
}

func (w *chunkWriter) addPage(kind, field int, header *record) (err error) {
	if w.squeezed, err = duck.AppendZstd(w.squeezed[:0], w.page); err != nil {
		return err
	} else if max(len(w.page), len(w.squeezed)) > math.MaxInt32 {
		return lane.ErrTooWide
	}
	head := new(record).int32(1, kind).int32(2, len(w.page)).int32(3, len(w.squeezed)).child(field, header).end()
	w.pages, w.plainSize = append(append(w.pages, head...), w.squeezed...), w.plainSize+int64(len(head)+len(w.page))
	return nil
}

// metadata is for a chunk that begins at an offset of its file.
func (c *chunk) metadata(column Column, at int64) *record {
	statistics, encoding := new(record).int64(3, int64(c.nulls)), plainEncoding
	if c.entries > 0 {
		statistics, encoding = statistics.int64(4, int64(c.entries)), dictionaryEncoding
	}
	if c.least != nil {
		statistics.binary(5, c.greatest).binary(6, c.least).bool(7, true).bool(8, true)
	}
	r := new(record).int32(1, column.physical).list(2, typeInt32, 1).number(int64(encoding)).list(3, typeBinary, 1).text([]byte(column.name))
	r.int32(4, zstdCodec).int64(5, int64(c.rows)).int64(6, c.plainSize).int64(7, int64(len(c.pages))).int64(9, at+c.dataAt)
	if c.entries > 0 {
		r.int64(11, at)
	}
	return new(record).int64(2, 0).child(3, r.child(12, statistics))
}
