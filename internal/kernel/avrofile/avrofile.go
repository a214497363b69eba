// Package avrofile gives the records of an Avro container file as rows for DuckDB.
//
// The library decodes them. This package chooses the SQL types, and refuses a value that its type cannot hold.
package avrofile

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/kernel/lane"
)

// blockBytes keeps a block small where rows are wide.
const blockBytes = 4 << 20

// A File is read once, from its start.
type File struct {
	Columns []piece.Column
	// Wide names the columns that have decimals of over 38 digits. Those are given as text.
	Wide []string
	// Notes are the metadata in its header.
	Notes map[string][]byte

	stored  *readsum.File
	records *ocf.Reader
	fields  []field
	rows    int64
	// needsNames is as in definitions.
	needsNames bool
}

// Open reads a file's header. The caller must call Close.
func Open(path string) (*File, error) {
	f, err := open(path, asStored())
	if err != nil || !f.needsNames {
		return f, err
	}
	f.Close()
	return open(path, slices.Concat(withNames(), asStored()))
}

func open(path string, options []avro.SchemaOpt) (_ *File, err error) {
	f, types := new(File), definitions{named: map[string]*sqlType{}}
	if f.stored, err = readsum.Open(path); err != nil {
		return nil, err
	}
	if f.records, err = ocf.NewReader(f.stored, ocf.WithSchemaOpts(options...)); err != nil {
		return nil, errors.Join(fmt.Errorf("its Avro header cannot be read (%w)", err), f.stored.Close())
	}
	if root := f.records.Schema().Root(); root.Type != "record" {
		err = fmt.Errorf("its values are of the Avro type %s, and only records can be rows", root.Type)
	} else {
		f.fields, err = types.fields(*root)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	for _, field := range f.fields {
		f.Columns = append(f.Columns, piece.Column{Name: field.name, Type: field.spelled})
		if field.isWide {
			f.Wide = append(f.Wide, field.name)
		}
	}
	f.Notes, f.needsNames = f.records.Metadata(), types.needsNames
	return f, nil
}

// asStored turns off the library's conversions of logical types, since DuckDB takes the numbers as they are stored.
func asStored() []avro.SchemaOpt {
	options := []avro.SchemaOpt{avro.WithLaxNames(nil)}
	for _, name := range []string{"date", "time-millis", "time-micros", "timestamp-millis", "timestamp-micros", "timestamp-nanos",
		"local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos", "decimal", "uuid"} {
		options = append(options, avro.CustomType{LogicalType: name})
	}
	return options
}

// withNames has the library give each value of a named type as a namedValue, since its reader of files does not say which branch of a union a value had.
func withNames() (options []avro.SchemaOpt) {
	for _, kind := range []string{"record", "error", "enum", "fixed"} {
		options = append(options, avro.CustomType{AvroType: kind, Decode: func(value any, node *avro.SchemaNode) (any, error) {
			return namedValue{fullName(node.Name, node.Namespace), value}, nil
		}})
	}
	return options
}

// decode reads a row into the record, or else gives another.
func (f *File) decode(record map[string]any) (map[string]any, error) {
	if !f.needsNames {
		err := f.records.Decode(&record)
		return record, err
	}
	var row any
	err := f.records.Decode(&row)
	record, _ = withoutName(row).(map[string]any)
	return record, err
}

// Close closes the file.
func (f *File) Close() {
	f.records.Close()
	f.stored.Close()
}

// Fill empties a block that has the lanes of the columns, and puts up to so many rows into it. It has none at the file's end.
func (f *File) Fill(b *lane.Block, rows int) (err error) {
	var record map[string]any
	for b.Reset(); b.Rows < rows && b.Size() < blockBytes; b.Rows++ {
		f.rows++
		if record, err = f.decode(record); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("row %d: the file is cut short or damaged (%w)", f.rows, err)
		}
		if err := putFields(f.fields, b.Lanes, record); err != nil {
			return fmt.Errorf("row %d: %w", f.rows, err)
		}
		clear(record)
	}
	return nil
}
