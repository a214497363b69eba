package kernel

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

const partOptions = "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2, WRITE_BLOOM_FILTER false"

// inexact finds, outside quotes, the types that Parquet would round.
var inexact = regexp.MustCompile(`"[^"]*"|'[^']*'|\b(U?HUGEINT|INTERVAL|TIME WITH TIME ZONE|TIMESTAMPTZ_NS)($|[,)\[])`)

// storedAs gives columns the types in which Parquet holds them without loss.
func storedAs(columns []piece.Column, hugeint string) []piece.Column {
	stored := slices.Clone(columns)
	for i, c := range columns {
		name, _ := splitType(c.Type)
		stored[i].Type = inexact.ReplaceAllStringFunc(name, func(found string) string {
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

// exactly writes Parquet with a HUGEINT as a DECIMAL, or as text if one has 39 digits.
func exactly(columns []piece.Column, write func(stored []piece.Column) error) error {
	err := write(storedAs(columns, "DECIMAL(38,0)"))
	if err != nil && strings.HasPrefix(err.Error(), "Conversion Error") {
		return write(storedAs(columns, "VARCHAR"))
	}
	return err
}

// publish writes a part for users. Its bytes depend on the rows alone.
func (e *engine) publish(rows *duck.Source, columns []piece.Column, to string) error {
	return exactly(columns, func(stored []piece.Column) error {
		cell := e.cell()
		err := e.db.Run(fmt.Sprintf("COPY (%s) TO %s (%s)", named(stored, duck.Scan(0)), duck.Quote(cell), partOptions), evenly(rows))
		if err != nil {
			return err
		}
		return linkOrCopy(cell, to)
	})
}

// evenly gives the rows in full chunks, however they were stored, because
// DuckDB ends a row group where a chunk ends.
func evenly(rows *duck.Source) *duck.Source {
	return &duck.Source{Types: rows.Types, Rows: rows.Rows, Open: func([]bool) func() (*lane.Block, error) {
		next, chunk, from, row := rows.Open(nil), lane.NewBlock(duck.Kinds(rows.Types...)), new(lane.Block), 0
		return func() (_ *lane.Block, err error) {
			for chunk.Reset(); from != nil && chunk.Rows < duck.ChunkRows; {
				if n := min(from.Rows-row, duck.ChunkRows-chunk.Rows); n > 0 {
					chunk.Append(from, row, row+n)
					row += n
				} else if from, err = next(); err != nil {
					return nil, err
				} else {
					row = 0
				}
			}
			if chunk.Rows == 0 {
				return nil, nil
			}
			return chunk, nil
		}
	}}
}
