package kernel

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A Format is a kind of file that Export writes.
type Format string

// The formats. CSV has a header line.
const (
	Parquet   Format = "parquet"
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
)

// An export is a job's published parts, in order, and where they go.
type export struct {
	Parts   []string
	Columns []piece.Column
	Format  Format
	Path    string
	// As has the types that Spool casts the columns to.
	As []piece.Column
	// Query stands in for the Parts in WritePart.
	Query string
	// TimeZone is for SpoolArrow.
	TimeZone string
}

// Export writes the rows of one or more published parts as one file.
func (p *Pool) Export(ctx context.Context, parts []string, columns []piece.Column, format Format, path string) error {
	_, err := p.ask(ctx, request{Export: &export{Parts: parts, Columns: columns, Format: format, Path: path}}, nil)
	return err
}

// WritePart writes rows, as Read gives them, to a file that can be read as a published part.
func WritePart(ctx context.Context, p *Pool, columns []piece.Column, rows [][]*string, path string) error {
	query := noRows(columns)
	if len(rows) > 0 {
		query = shaped(columns, "VALUES "+join(rows, func(_ int, row []*string) string { return "(" + join(row, textOrNull) + ")" }))
	}
	_, err := p.ask(ctx, request{Export: &export{Query: query, Columns: columns, Format: Parquet, Path: path}}, nil)
	return err
}

func textOrNull(_ int, value *string) string {
	if value == nil {
		return "NULL"
	}
	return sqltext.Quote(*value)
}

// Warm starts a child ahead of the request that will need it. That request reports any failure.
func Warm(ctx context.Context, p *Pool) { _, _ = p.ask(ctx, request{EndSession: true}, nil) }

// Read calls each for the rows of one or more published parts, in order. A value
// is its column's type cast to VARCHAR, or nil for NULL. It holds a slot meanwhile.
func (p *Pool) Read(ctx context.Context, parts []string, columns []piece.Column, each func(row []*string) error) error {
	_, err := p.ask(ctx, request{Read: &export{Parts: parts, Columns: columns}}, func(rep *reply) error { return EachRow(rep.Block, len(columns), each) })
	return err
}

// spooledBytes bounds a spooled block of more than one row, since a slow client keeps its block in the node's memory.
const spooledBytes = 256 << 10

// spooled is the size in memory and the checksum of a block, or of an Arrow batch, in a file that is only read back.
type spooled struct {
	Size int
	Sum  uint64
}

// A SpooledBlock says how much memory a block takes, before it is read.
type SpooledBlock struct {
	lane.Extent
	Size int
}

// Spool writes the rows of a published part, which must have the given hash, as a file of lanes, cast from the columns' types to others. Unlike
// Read, it holds a slot only for as long as DuckDB needs, however slowly the rows are then taken.
func (p *Pool) Spool(ctx context.Context, part string, file piece.File, columns, as []piece.Column, path string) ([]SpooledBlock, error) {
	rep, err := askToSpool(ctx, p, part, file, request{Spool: &export{Parts: []string{part}, Columns: columns, Path: path, As: as}})
	if err != nil {
		return nil, err
	}
	sums, blocks := make([]uint64, len(rep.Spooled)), make([]SpooledBlock, len(rep.Spooled))
	for i, b := range rep.Spooled {
		sums[i], blocks[i].Size = b.Sum, b.Size
	}
	written, err := lane.OpenWritten(path, sums)
	if err != nil {
		return nil, err
	}
	for i, extent := range written.Blocks {
		blocks[i].Extent = extent
	}
	return blocks, nil
}

func askToSpool(ctx context.Context, p *Pool, part string, file piece.File, req request) (*reply, error) {
	return despiteKills(ctx, func() (*reply, error) {
		rep, err := p.askChecked(ctx, part, file, req)
		if err != nil {
			_ = os.Remove(cmp.Or(req.Spool, req.Arrow).Path) // it may not have been begun
		}
		return rep, err
	})
}

// EachRow reads a child's block of text. Each column has its NULL flags, and then its strings.
func EachRow(block *lane.Block, columns int, each func(row []*string) error) error {
	if !isText(block, columns) {
		return errorf(Crash, "the kernel's process sent malformed rows")
	}
	for i := range block.Rows {
		row := make([]*string, columns)
		for c := range row {
			if !block.Lanes[2*c].Set(i) {
				row[c] = new(string(block.Lanes[2*c+1].At(i)))
			}
		}
		if err := each(row); err != nil {
			return err
		}
	}
	return nil
}

func isText(block *lane.Block, columns int) bool {
	if block == nil || len(block.Lanes) != 2*columns {
		return false
	}
	for pair := range slices.Chunk(block.Lanes, 2) {
		nulls, text := pair[0], pair[1]
		if len(nulls.Ints) > 0 && len(nulls.Ints) < block.Rows || len(text.Ends) != block.Rows ||
			!slices.IsSorted(text.Ends) || int(text.Start(block.Rows)) > len(text.Data) {
			return false
		}
	}
	return true
}

// readParts goes by position, as a job's columns may share a name.
func readParts(paths []string, columns []piece.Column) string {
	return shaped(columns, "FROM read_parquet("+sqltext.List(paths)+", hive_partitioning = false, union_by_name = true)")
}

func (c clerk) export(x *export) error {
	if err := checkTypes(x.Columns); err != nil {
		return err
	}
	path, err := filepath.Abs(x.Path)
	if err != nil {
		return err
	}
	write := func(columns []piece.Column, options string) error {
		rows := readParts(literally(x.Parts), columns)
		if x.Query != "" {
			rows = shaped(columns, x.Query)
		}
		return c.db.Run(fmt.Sprintf("COPY (%s) TO %s (%s)", rows, sqltext.Quote(path), options))
	}
	switch x.Format {
	case Parquet:
		return exactly(x.Columns, func(stored []piece.Column) error { return write(stored, "FORMAT parquet, COMPRESSION zstd") })
	case CSV:
		return write(x.Columns, "FORMAT csv, HEADER true")
	case JSONLines:
		return c.exportJSON(readParts(literally(x.Parts), x.Columns), x.Columns, path)
	}
	return errorf(Query, "cannot write %q; choose %s, %s or %s", x.Format, Parquet, CSV, JSONLines)
}

// read sends the rows as text, a chunk at a time.
func (e *engine) read(x *export, send func(reply) error) error {
	rows, err := e.admitParts(x)
	if err != nil {
		return err
	}
	types, err := e.db.Types(slices.Repeat([]string{"VARCHAR"}, len(x.Columns)))
	if err != nil {
		return err
	}
	block := lane.NewBlock(duck.Kinds(types...))
	return e.db.Stream("SELECT COLUMNS(*)::VARCHAR FROM ("+rows+")", nil, types, block, func() error {
		defer block.Reset()
		return send(reply{More: true, Block: block})
	})
}

func (e *engine) spool(x *export) (blocks []spooled, err error) {
	rows, err := e.admitParts(x)
	if err != nil {
		return nil, err
	}
	types, err := typesOf(e.db, x.As)
	if err != nil {
		return nil, err
	}
	file, block := lane.NewWriter(x.Path, nil), lane.NewBlock(duck.Kinds(types...))
	rows, nested := withNestedJSON(x.Columns, x.As, inMicroseconds(x.Columns, rows))
	err = (&scope{engine: e}).fill(shaped(x.As, rows), types, block, func() error {
		defer block.Reset()
		if err := nested.mend(block, types); err != nil {
			return err
		}
		for part := range lane.Parts(block, spooledBytes) {
			if err := file.Write(0, part, lane.Quick); err != nil {
				return err
			}
			blocks = append(blocks, spooled{part.Size(), file.Sums[len(blocks)]})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return blocks, file.Close()
}

var inNanoseconds = lazy.Regexp(`^(TIME|TIMESTAMP|TIMESTAMPTZ)_NS(\[\d*\])?$`)

// inMicroseconds cuts the nanoseconds off a query's times, and its lists of times. A cast would round them, perhaps into the next day.
func inMicroseconds(columns []piece.Column, query string) string {
	if !slices.ContainsFunc(columns, func(c piece.Column) bool { return inNanoseconds.MatchString(c.Type) }) {
		return query
	}
	positions := join(columns, func(i int, _ piece.Column) string { return fmt.Sprint("c", i) })
	cut := join(columns, func(i int, c piece.Column) string {
		if !inNanoseconds.MatchString(c.Type) {
			return fmt.Sprint("c", i)
		}
		return cast(withoutNanoseconds(fmt.Sprint("c", i)), inNanoseconds.ReplaceAllString(c.Type, "$1$2"))
	})
	return fmt.Sprintf("SELECT %s FROM (%s\n) AS exact(%s)", cut, query, positions)
}

// withoutNanoseconds gives the text of a value, with each of its times cut to microseconds.
func withoutNanoseconds(sql string) string {
	return "regexp_replace(" + cast(sql, "VARCHAR") + `, '(\.\d{6})\d+', '\1', 'g')`
}

// admitParts gives a query for the parts' rows. Instants that it casts to text are in UTC.
func (e *engine) admitParts(x *export) (string, error) {
	if err := e.setTimeZone(""); err != nil {
		return "", err
	}
	parts, err := e.admit(x.Parts)
	return readParts(parts, x.Columns), err
}
