package kernel

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/kernel/parquet"
)

// partOptions asks for version 1, which every reader takes. Under version 2 DuckDB writes the differences
// between far-apart 32-bit integers in a form that Arrow rejects.
const partOptions = "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v1, WRITE_BLOOM_FILTER false"

// inexact finds, outside quotes, the types that Parquet would round.
var inexact = lazy.Regexp(`"[^"]*"|'[^']*'|\b(U?HUGEINT|INTERVAL|TIME WITH TIME ZONE|TIMESTAMPTZ_NS)($|[,)\[])`)

// storedAs gives columns the types in which Parquet holds them without loss.
func storedAs(columns []piece.Column, hugeint string) []piece.Column {
	stored := slices.Clone(columns)
	for i, c := range columns {
		stored[i].Type = inexact.ReplaceAllStringFunc(withPlainMembers(c.Type), func(found string) string {
			switch parts := inexact.FindStringSubmatch(found); parts[1] {
			case "":
				return found
			case "HUGEINT":
				return hugeint + parts[2]
			default:
				return "VARCHAR" + parts[2]
			}
		})
	}
	return stored
}

// readAsWritten matches the types that come back from Parquet as themselves, if all that is within them does.
var readAsWritten = lazy.Regexp(`(?s)^(BOOLEAN|U?(TINY|SMALL|BIG)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d,]+\)|VARCHAR|BLOB|JSON|UUID|DATE|` +
	`TIME(_NS)?|TIMESTAMP(_NS| WITH TIME ZONE)?|(STRUCT|MAP)\(.*\)|.*\[\])$`)

// withPlainMembers turns into text each member of a UNION that would come back as another type. Parquet
// holds a UNION as a STRUCT, which DuckDB casts back only if each field has its member's very type, or is text.
func withPlainMembers(typ string) string {
	if sqltext.Members(typ) == nil {
		return sqltext.WithInner(typ, withPlainMembers)
	}
	changes := func(typ string) bool { return !readAsWritten.MatchString(typ) }
	return sqltext.WithInner(typ, func(member string) string {
		if changes(member) || sqltext.AnyInner(member, changes) {
			return "VARCHAR"
		}
		return member
	})
}

// exactly writes Parquet with a HUGEINT as a DECIMAL, or as text if one has 39 digits.
func exactly(columns []piece.Column, write func(stored []piece.Column) error) error {
	err := write(storedAs(columns, "DECIMAL(38,0)"))
	if err != nil && strings.HasPrefix(err.Error(), "Conversion Error") {
		return write(storedAs(columns, "VARCHAR"))
	}
	return err
}

// publish writes a task's part for users. Its bytes depend on the rows alone.
func (e *engine) publish(t *Task, types []*duck.Type, rows rowGiver) (checksum uint64, err error) {
	kinds := duck.Kinds(types...)
	if columns := flatColumns(t.Stage.Columns); columns != nil {
		if checksum, err = writeFlat(t.part(), columns, kinds, rows); !errors.Is(err, parquet.ErrTooLarge) {
			return checksum, err
		}
	}
	// DuckDB runs one statement at a time, so the rows wait in a file.
	file := lane.NewWriter(t.output(0), nil)
	defer os.Remove(file.Path)
	if err := writeBlocks(file, kinds, lane.Quick, rows); err != nil {
		return 0, err
	}
	blocks, err := readBack(file)
	if err != nil {
		return 0, err
	}
	return writeByDuckDB(e, newSource(types, blocks), t.Stage.Columns, t.part())
}

// flatColumns gives nil unless package parquet can write them all. DuckDB renames a column whose name is taken.
func flatColumns(columns []piece.Column) (flat []parquet.Column) {
	taken := map[string]bool{"": true}
	for _, c := range columns {
		column, ok := parquet.ColumnOf(c.Name, c.Type)
		if !ok || taken[sqltext.Fold(c.Name)] {
			return nil
		}
		flat, taken[sqltext.Fold(c.Name)] = append(flat, column), true
	}
	return flat
}

func writeFlat(path string, columns []parquet.Column, kinds []lane.Kind, rows rowGiver) (checksum uint64, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	sum := xxh3.New()
	buffered := bufio.NewWriterSize(io.MultiWriter(sum, file), 64<<10)
	w, err := parquet.NewWriter(buffered, columns, kinds)
	if err == nil {
		err = rows(w.Write)
	}
	if err == nil {
		err = cmp.Or(w.Close(), buffered.Flush())
	}
	return sum.Sum64(), cmp.Or(err, file.Close())
}

func writeByDuckDB(e *engine, rows *duck.Source, columns []piece.Column, to string) (checksum uint64, err error) {
	options, seen := partOptions, watchNaNs(rows.Types)
	write := func(stored []piece.Column) error {
		chunks := &chunker{see: seen.add, next: rows.Open(nil), from: new(lane.Block), chunk: lane.NewBlock(duck.Kinds(rows.Types...))}
		if err := chunks.fill(); err != nil {
			return err
		}
		pipe, source := e.cell(), &duck.Source{Types: rows.Types, Rows: rows.Rows}
		source.Open = func([]bool) func() (*lane.Block, error) { return chunks.take }
		sql := fmt.Sprintf("COPY (%s) TO %s (%s, USE_TMP_FILE false, ROW_GROUP_SIZE %d)", named(stored, duck.Scan(0)), sqltext.Quote(pipe), options, rowGroupRows(chunks.chunk))
		sum := xxh3.New()
		err := receive(pipe, to, sum, func() error { return e.db.Run(sql, source) })
		checksum = sum.Sum64()
		return err
	}
	if err = exactly(columns, write); err == nil && seen.differ {
		options += withoutDictionaries
		err = exactly(columns, write)
	}
	return checksum, err
}

// rowGroupRows sizes row groups by the first chunk, since DuckDB cannot spill one.
func rowGroupRows(first *lane.Block) int {
	const mostChunks, mostBytes = 60, 12 << 20
	size := 1 + 8*len(first.Lanes)*first.Rows
	for _, l := range first.Lanes {
		size += len(l.Data)
	}
	return duck.ChunkRows * min(max(mostBytes/size, 1), mostChunks)
}

// A chunker gives rows in full chunks, however they were stored, because DuckDB
// ends a row group where a chunk ends.
type chunker struct {
	next  func() (*lane.Block, error)
	from  *lane.Block
	row   int
	chunk *lane.Block
	taken bool
	see   func(*lane.Block) error // is shown each chunk
}

func (c *chunker) fill() (err error) {
	for c.chunk.Reset(); c.from != nil && c.chunk.Rows < duck.ChunkRows && err == nil; {
		if n := min(c.from.Rows-c.row, duck.ChunkRows-c.chunk.Rows); n > 0 {
			c.chunk.Append(c.from, c.row, c.row+n)
			c.row += n
		} else {
			c.from, err = c.next()
			c.row = 0
		}
	}
	return err
}

// take gives the chunk that fill made first, then the rest.
func (c *chunker) take() (_ *lane.Block, err error) {
	if c.taken {
		err = c.fill()
	}
	if c.taken = true; c.chunk.Rows == 0 {
		return nil, err
	}
	return c.chunk, cmp.Or(err, c.see(c.chunk))
}
