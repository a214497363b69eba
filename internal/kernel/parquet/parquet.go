// Package parquet writes lanes as a Parquet file, if all their columns are numbers, times or strings.
//
// DuckDB can write any type, but takes its rows one vector at a time, copies them twice and hashes every value. The files here
// have the schema that it would give them, and only the encodings of Parquet's first version. Their bytes depend on the
// rows alone, and not on the blocks that these came in, so a second site can rebuild a part. See journal/parquet-writer.md.
package parquet

import (
	"encoding/binary"
	"errors"
	"io"

	"braid/internal/kernel/lane"
)

const (
	magic = "PAR1"
	// createdBy has the form that Spark requires before it trusts a file's statistics. It names no release, so that two write the same bytes.
	createdBy = "braid version 1 (build 1)"
	// A row group ends at groupRows, or once it takes groupBytes in memory and has leastRows, or else at mostBytes. That is looked at every stepRows.
	groupRows, leastRows, stepRows = 60 * leastRows, 2048, 128
	groupBytes, mostBytes          = 12 << 20, 32 << 20
)

// ErrTooLarge means that a HUGEINT has more digits than a DECIMAL can hold.
var ErrTooLarge = errors.New("an integer has 39 digits")

// A Writer writes one file. After an error it is of no more use.
type Writer struct {
	out     io.Writer
	columns []Column
	pending *lane.Block
	chunks  *chunkWriter
	offset  int64
	rows    int64
	groups  [][]byte // each one's metadata
}

// NewWriter takes the columns, and the kinds of their lanes.
func NewWriter(out io.Writer, columns []Column, kinds []lane.Kind) (*Writer, error) {
	w := &Writer{out: out, columns: columns, pending: lane.NewRecycledBlock(kinds), chunks: chunkWriters.Get().(*chunkWriter)}
	return w, w.put([]byte(magic))
}

// Write copies a block's rows.
func (w *Writer) Write(b *lane.Block) error {
	for at := 0; at < b.Rows; {
		n := min(b.Rows-at, stepRows-w.pending.Rows%stepRows)
		w.pending.Append(b, at, at+n)
		if at += n; w.pending.Rows%stepRows == 0 && w.isFull() {
			if err := w.endGroup(); err != nil {
				return err
			}
		}
	}
	return nil
}

// isFull does not go by Block.Size, which depends on whether flags that are all zero are held.
func (w *Writer) isFull() bool {
	size := 8 * len(w.pending.Lanes) * w.pending.Rows
	for i := range w.pending.Lanes {
		size += len(w.pending.Lanes[i].Data)
	}
	return w.pending.Rows >= groupRows || w.pending.Rows >= leastRows && size >= groupBytes || size >= mostBytes
}

func (w *Writer) put(data []byte) error {
	w.offset += int64(len(data))
	_, err := w.out.Write(data)
	return err
}

func (w *Writer) endGroup() error {
	defer w.pending.Reset()
	var group record
	var size int64
	start, lanes := w.offset, w.pending.Lanes
	group.list(1, typeStruct, len(w.columns))
	for _, column := range w.columns {
		c, err := w.chunks.write(column, lanes[:column.lanes()], w.pending.Rows)
		if err != nil {
			return err
		}
		group.element(c.metadata(column, w.offset))
		if err := w.put(c.pages); err != nil {
			return err
		}
		size, lanes = size+c.plainSize, lanes[column.lanes():]
	}
	group.int64(2, size).int64(3, int64(w.pending.Rows)).int64(5, start).int64(6, w.offset-start)
	w.groups, w.rows = append(w.groups, group.bytes), w.rows+int64(w.pending.Rows)
	return nil
}

// Close writes the last rows and the footer. It does not close the file.
func (w *Writer) Close() error {
	defer chunkWriters.Put(w.chunks)
	defer w.pending.Recycle()
	if w.pending.Rows > 0 {
		if err := w.endGroup(); err != nil {
			return err
		}
	}
	var file record
	file.int32(1, 1).list(2, typeStruct, 1+len(w.columns))
	file.element(new(record).int32(3, required).binary(4, []byte("schema")).int32(5, len(w.columns)))
	for _, column := range w.columns {
		file.element(column.schema())
	}
	file.int64(3, w.rows).list(4, typeStruct, len(w.groups))
	for _, group := range w.groups {
		file.element(&record{bytes: group})
	}
	file.binary(6, []byte(createdBy)).list(7, typeStruct, len(w.columns))
	for range w.columns {
		file.element(only(1)) // each column's statistics are in the order of its type
	}
	footer := file.end()
	return w.put(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), magic...))
}
