package kernel

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
)

const partOptions = "FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2"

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

// publish turns a file of rows into a part for users.
func (e *engine) publish(rows string, columns []piece.Column, to string) error {
	file, err := lane.Open(rows)
	if err != nil {
		return err
	}
	defer os.Remove(rows)
	types, err := typesOf(e.db, columns)
	if err != nil {
		return err
	}
	return exactly(columns, func(stored []piece.Column) error {
		cell := e.cell()
		err := e.db.Run(fmt.Sprintf("COPY (%s) TO %s (%s)", named(stored, duck.Scan(0)), duck.Quote(cell), partOptions), newSource(types, file.Blocks))
		if err != nil {
			return err
		}
		return linkOrCopy(cell, to)
	})
}
