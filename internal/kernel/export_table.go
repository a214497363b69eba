package kernel

// This file writes a job's published parts as data files of an Iceberg table.

import (
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// A TableExport is some parts, and the table that their rows go to.
type TableExport struct {
	Parts   []string
	Columns []piece.Column
	// Fields has the table's field for each of Columns, and then those that are to be NULL.
	Fields []piece.Field
	// Required has the IDs of the fields, at any depth, that take no NULL.
	Required   map[int]bool
	Partitions []Transform
	// Dir is a new folder for the files.
	Dir string
}

// A Transform gives a partition's value from the field at a place in Fields. Its Name is identity, year, month, day or hour.
type Transform struct {
	Field int
	Name  string
}

// A DataFile has rows of one partition. Its values are text, with a date in days and a time in microseconds since 1970.
type DataFile struct {
	Path string
	Rows int64
	// Partition has a value for each transform, or nil for NULL.
	Partition []*string
	// These are by field ID. A field has no bounds if it has only NULLs, or unless IsBounded.
	Nulls    map[int]int64
	Min, Max map[int]string
}

// IsBounded reports whether a DataFile can give values of the type.
func IsBounded(typ string) bool {
	return slices.Contains([]string{"BOOLEAN", "INTEGER", "BIGINT", "VARCHAR", "DATE", "TIMESTAMP", withZone}, typ) || strings.HasPrefix(typ, "DECIMAL(")
}

// ExportTable writes at least one file for each partition that has rows. All that it says of a file is read back from that file.
func ExportTable(ctx context.Context, p *Pool, x TableExport) (files []DataFile, _ error) {
	rep, err := p.ask(ctx, request{ExportTable: &x}, nil)
	if err != nil {
		return nil, err
	}
	for _, row := range rep.Rows {
		file, err := x.dataFile(row)
		if err != nil {
			return nil, err
		}
		if len(files) > 0 && files[len(files)-1].Path == file.Path {
			return nil, errorf(Query, "two of the output's partitions have the same hash; write them with separate jobs")
		}
		files = append(files, file)
	}
	return files, nil
}

func (c clerk) exportTable(x *TableExport) ([][]string, error) {
	if err := checkTypes(x.Columns); err != nil {
		return nil, err
	}
	if err := os.Mkdir(x.Dir, 0o700); err != nil {
		return nil, err
	}
	selected := join(x.Fields, func(i int, f piece.Field) string {
		if i >= len(x.Columns) {
			return cast("NULL", TypeOf(f)) + " AS " + sqltext.Name(f.Name)
		}
		return cast("output."+columnAt(i), TypeOf(f)) + " AS " + sqltext.Name(f.Name)
	})
	aliases := join(x.Columns, func(i int, _ piece.Column) string { return columnAt(i) })
	rows := fmt.Sprintf("SELECT %s FROM (%s) AS output(%s)", selected, readParts(literally(x.Parts), x.Columns), aliases)
	to, options := filepath.Join(x.Dir, "rows.parquet"), partOptions+", FIELD_IDS {"+join(x.Fields, fieldID)+"}"
	if len(x.Partitions) > 0 { // by a hash, since a value may be too long for a folder's name
		const column = `"braid's partition"`
		rows = fmt.Sprintf("SELECT *, hash(%s) AS %s FROM (%s)", join(x.Partitions, x.partition), column, rows)
		to, options = x.Dir, options+", PARTITION_BY ("+column+")"
	}
	if err := c.db.Run(fmt.Sprintf("COPY (%s) TO %s (%s)", rows, sqltext.Quote(to), options)); err != nil {
		return nil, err
	}
	var paths []string
	if err := filepath.WalkDir(x.Dir, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}); err != nil || len(paths) == 0 {
		return nil, err
	}
	return c.db.Texts(x.summary(paths))
}

func fieldID(_ int, f piece.Field) string {
	if len(f.Fields) == 0 {
		return fmt.Sprintf("%s: %d", sqltext.Name(f.Name), f.ID)
	}
	return fmt.Sprintf("%s: {__duckdb_field_id: %d, %s}", sqltext.Name(f.Name), f.ID, join(f.Fields, fieldID))
}

// partition counts periods from the start of 1970, rounding down. A clerk's time zone is UTC, as Iceberg's is.
func (x *TableExport) partition(_ int, t Transform) string {
	f := x.Fields[t.Field]
	value := sqltext.Name(f.Name)
	if t.Name == "identity" {
		return asCount(value, f.Type)
	}
	at := "make_timestamp(epoch_us(" + value + "))"
	days := asCount(cast(at, "DATE"), "DATE")
	return map[string]string{
		"year": "(year(" + at + ") - 1970)", "month": "((year(" + at + ") - 1970) * 12 + month(" + at + ") - 1)",
		"day": days, "hour": "(" + days + " * 24 + hour(" + at + "))",
	}[t.Name]
}

func asCount(value, typ string) string {
	switch typ {
	case "DATE":
		return "(" + value + " - DATE '1970-01-01')"
	case "TIMESTAMP", withZone:
		return "epoch_us(" + value + ")"
	}
	return value
}

// summary is a query for what dataFile takes.
func (x *TableExport) summary(paths []string) string {
	// A reply has NULL as the empty string, so a value gets a mark. It is in hex since it may hold a NUL.
	marked := func(value string) string { return "'=' || hex(" + cast(value, "VARCHAR") + ")" }
	const filename = "braid's file"
	selected := []string{sqltext.Name(filename), "count(*)"}
	for i, t := range x.Partitions {
		selected = append(selected, marked("any_value("+x.partition(i, t)+")"))
	}
	for _, f := range x.Fields {
		name := sqltext.Name(f.Name)
		low, high := "NULL", "NULL"
		if IsBounded(f.Type) {
			low, high = asCount("min("+name+")", f.Type), asCount("max("+name+")", f.Type)
		}
		lacking, endless := anywhere(f, name, 0, x.lacks), anywhere(f, name, 0, isEndless)
		selected = append(selected, "bool_or("+lacking+")", "bool_or("+endless+")", "count("+name+")", marked(low), marked(high))
	}
	return fmt.Sprintf("SELECT %s FROM read_parquet(%s, hive_partitioning = false, filename = %s) GROUP BY 1, %s ORDER BY 1",
		strings.Join(selected, ", "), sqltext.List(literally(paths)), sqltext.Quote(filename), join(x.Partitions, x.partition))
}

// anywhere is true of a value that passes a test, or has a part at any depth that does. A NULL has no parts.
func anywhere(f piece.Field, value string, depth int, test func(f piece.Field, value string) string) string {
	sql, item := test(f, value), fmt.Sprintf(`"braid's item %d"`, depth)
	for i, member := range f.Fields {
		inner := anywhere(member, item, depth+1, test)
		if inner == "false" {
			continue
		}
		items := value
		switch f.Type {
		case piece.StructField:
			items = fmt.Sprintf("[struct_extract_at(%s, %d)]", value, i+1)
		case piece.MapField:
			items = []string{"map_keys", "map_values"}[i] + "(" + value + ")"
		}
		sql += fmt.Sprintf(" OR %s IS NOT NULL AND list_bool_or(list_transform(%s, lambda %s: %s))", value, items, item, inner)
	}
	return sql
}

// lacks is true of a NULL where the table requires a value.
func (x *TableExport) lacks(f piece.Field, value string) string {
	if x.Required[f.ID] {
		return value + " IS NULL"
	}
	return "false"
}

// isEndless is true of the times that DuckDB has and Iceberg lacks. Other readers would fail on them, or take them for other times.
func isEndless(f piece.Field, value string) string {
	switch f.Type {
	case "DATE", "TIMESTAMP", withZone:
		return "isinf(" + value + ")"
	case "TIME":
		return "hour(" + value + ") = 24"
	}
	return "false"
}

func (x *TableExport) dataFile(row []string) (DataFile, error) {
	next := func() (text string) {
		text, row = row[0], row[1:]
		return text
	}
	value := func() *string {
		digits, marked := strings.CutPrefix(next(), "=")
		if text, err := hex.DecodeString(digits); marked && err == nil {
			return new(string(text))
		}
		return nil
	}
	file := DataFile{Path: next(), Rows: number(next()), Nulls: map[int]int64{}, Min: map[int]string{}, Max: map[int]string{}}
	for range x.Partitions {
		file.Partition = append(file.Partition, value())
	}
	for _, f := range x.Fields {
		if next() == "true" {
			return file, errorf(Query, "the output has a NULL in %q where the table requires a value; filter or coalesce it in the job", f.Name)
		}
		if next() == "true" {
			return file, errorf(Query, "the output has an infinite time or 24:00:00 in %q, which Iceberg cannot hold; filter or replace it in the job", f.Name)
		}
		if values := number(next()); len(f.Fields) == 0 {
			file.Nulls[f.ID] = file.Rows - values
		}
		if low, high := value(), value(); low != nil && high != nil {
			file.Min[f.ID], file.Max[f.ID] = *low, *high
		}
	}
	return file, nil
}
