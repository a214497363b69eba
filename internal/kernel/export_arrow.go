package kernel

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/zeebo/xxh3"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// A batch aims at the first of these sizes, and is halved if it passes the second. gRPC's clients refuse a message of over 4 MiB unless told otherwise.
const arrowBatchBytes, mostArrowBytes = 1 << 20, 3 << 20

// An ArrowFile has a part's rows as one or more batches. Each is an IPC stream by itself.
type ArrowFile struct {
	path    string
	batches []spooled
}

// SpoolArrow is Pool.Spool for Arrow. Instants are labelled with the zone, which is empty for UTC.
func SpoolArrow(ctx context.Context, p *Pool, part string, file piece.File, columns []piece.Column, zone, path string) (*ArrowFile, error) {
	rep, err := askToSpool(ctx, p, part, file, request{Arrow: &export{Parts: []string{part}, Columns: columns, Path: path, TimeZone: zone}})
	if err != nil {
		return nil, err
	}
	return &ArrowFile{path, rep.Batches}, nil
}

// LargestBatch is in bytes.
func (f *ArrowFile) LargestBatch() (size int) {
	for _, b := range f.batches {
		size = max(size, b.Size)
	}
	return size
}

// Each gives the batches in order. The callee must release them.
func (f *ArrowFile) Each(use func(arrow.RecordBatch) error) error {
	file, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	var data []byte
	for _, b := range f.batches {
		data = slices.Grow(data[:0], b.Size)[:b.Size]
		if _, err := io.ReadFull(file, data); err != nil || xxh3.Hash(data) != b.Sum {
			return errorf(Altered, "%s does not read back as it was written (%v)", f.path, err)
		}
		reader, err := ipc.NewReader(bytes.NewReader(data))
		if err != nil {
			return err
		}
		batch, err := reader.Read()
		if err != nil {
			return fmt.Errorf("read %s: %w", f.path, err)
		}
		if err := use(batch); err != nil { // the reader's own reference passes to it
			return err
		}
	}
	return nil
}

// notInArrow finds, outside quotes, the types that DuckDB would give to Arrow with a loss or as its own bytes.
var notInArrow = lazy.Regexp(`"[^"]*"|'[^']*'|\b(U?HUGEINT|BIGNUM|BIT|TIME WITH TIME ZONE|VARIANT)($|[,)\[])`)

func arrowType(typ string) string {
	return notInArrow.ReplaceAllStringFunc(typ, func(found string) string {
		switch parts := notInArrow.FindStringSubmatch(found); parts[1] {
		case "":
			return found
		case "HUGEINT": // a value of 39 digits fails the cast
			return "DECIMAL(38,0)" + parts[2]
		case "VARIANT":
			return "JSON" + parts[2]
		default:
			return "VARCHAR" + parts[2]
		}
	})
}

// arrowHours is the first count of hours that may not fit Arrow's 64 bits of nanoseconds. DuckDB lets a longer interval wrap around.
const arrowHours = math.MaxInt64 / int64(time.Hour)

// refusingLongIntervals searches the text of each value that has an interval, so that it finds nested ones too.
func refusingLongIntervals(columns []piece.Column, rows string) string {
	for _, c := range columns {
		if sqltext.Has(c.Type, "INTERVAL") {
			refusal := fmt.Sprintf("column %s has an interval of %d hours or more, which Arrow cannot hold; select its epoch(), or cast it to VARCHAR", c.Name, arrowHours)
			rows = fmt.Sprintf(`FROM (%s) WHERE CASE WHEN list_max(regexp_extract_all(%s::VARCHAR, '(\d+):\d\d:\d\d', 1)::DOUBLE[]) >= %d THEN error(%s) ELSE true END`,
				rows, sqltext.Name(c.Name), arrowHours, sqltext.Quote(refusal))
		}
	}
	return rows
}

func spoolArrow(e *engine, x *export) ([]spooled, error) {
	as, names := slices.Clone(x.Columns), make([]string, len(x.Columns))
	for i, c := range x.Columns {
		if as[i].Type, names[i] = arrowType(c.Type), c.Name; c.Type == "HUGEINT" {
			x.Columns[i] = as[i] // it is stored so, and a cast there and back would take longer than all the rest
		}
	}
	rows, err := e.admitParts(x)
	if err == nil {
		err = e.setTimeZone(x.TimeZone)
	}
	if err != nil {
		return nil, err
	}
	types, err := typesOf(e.db, as)
	if err != nil {
		return nil, err
	}
	w := &arrowWriter{aim: arrowBatchBytes}
	if slices.ContainsFunc(as, func(c piece.Column) bool { return strings.Contains(c.Type, "UNION(") }) {
		w.aim = 0 // Arrow's library cannot join unions
	}
	if w.schema, err = duck.ArrowSchema(e.db, names, types); err != nil {
		return nil, err
	}
	if w.file, err = os.Create(x.Path); err != nil {
		return nil, err
	}
	defer w.file.Close()
	defer w.release()
	if err = duck.StreamArrow(e.db, refusingLongIntervals(as, shaped(as, rows)), w.schema, w.add); err == nil {
		err = w.finish()
	}
	return w.batches, err
}

// An arrowWriter joins DuckDB's small chunks into batches.
type arrowWriter struct {
	schema  *arrow.Schema
	file    *os.File
	batches []spooled
	held    []arrow.RecordBatch
	bytes   uint64 // of those held
	aim     uint64
	encoded bytes.Buffer
}

func (w *arrowWriter) add(chunk arrow.RecordBatch) error {
	for _, column := range chunk.Columns() {
		padUnions(column.Data())
		w.bytes += column.Data().SizeInBytes()
	}
	if w.held = append(w.held, chunk); w.bytes < w.aim {
		return nil
	}
	return w.flush()
}

// padUnions leaves room behind the type codes of the unions within an array. To write a slice, Arrow's library reads on to a multiple of 64 bytes.
func padUnions(data arrow.ArrayData) {
	const alignment = 64
	if buffers := data.Buffers(); data.DataType().ID() == arrow.SPARSE_UNION && buffers[1] != nil {
		codes := buffers[1]
		buffers[1] = memory.NewBufferBytes(slices.Concat(codes.Bytes(), make([]byte, alignment)))
		codes.Release()
	}
	for _, child := range data.Children() {
		padUnions(child)
	}
}

func (w *arrowWriter) release() {
	for _, chunk := range w.held {
		chunk.Release()
	}
	w.held, w.bytes = nil, 0
}

func (w *arrowWriter) flush() (err error) {
	defer w.release()
	if len(w.held) == 1 {
		w.held[0].Retain()
		return w.write(w.held[0])
	}
	columns := make([]arrow.Array, w.schema.NumFields())
	for i := range columns {
		chunks := make([]arrow.Array, len(w.held))
		for j, chunk := range w.held {
			chunks[j] = chunk.Column(i)
		}
		if columns[i], err = array.Concatenate(chunks, memory.DefaultAllocator); err != nil {
			return err
		}
		defer columns[i].Release()
	}
	return w.write(array.NewRecordBatch(w.schema, columns, -1))
}

// write releases the batch.
func (w *arrowWriter) write(batch arrow.RecordBatch) error {
	defer batch.Release()
	w.encoded.Reset()
	stream := ipc.NewWriter(&w.encoded, ipc.WithSchema(w.schema))
	if err := errors.Join(stream.Write(batch), stream.Close()); err != nil {
		return err
	}
	if rows := batch.NumRows(); w.encoded.Len() > mostArrowBytes && rows > 1 {
		return errors.Join(w.write(batch.NewSlice(0, rows/2)), w.write(batch.NewSlice(rows/2, rows)))
	}
	w.batches = append(w.batches, spooled{w.encoded.Len(), xxh3.Hash(w.encoded.Bytes())})
	_, err := w.file.Write(w.encoded.Bytes())
	return err
}

func (w *arrowWriter) finish() (err error) {
	if len(w.held) > 0 {
		err = w.flush()
	} else if len(w.batches) == 0 { // the schema is still wanted
		err = w.write(array.NewRecordBuilder(memory.DefaultAllocator, w.schema).NewRecordBatch())
	}
	return errors.Join(err, w.file.Close())
}
