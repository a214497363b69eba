package textfile

import (
	"io"
	"strings"
)

// Rows are a file's rows, as text that can be cast to the columns' types without loss.
type Rows struct {
	row    target // has the columns as its fields
	values [][]byte
	lines  *lines

	csv    *csvFile
	places []int // of the CSV file's fields among the columns
	json   *jsonReader
	sample *sample // nil if the whole file counted for the types
}

// A sample watches for a value that the first rows did not foresee. Its column's type may well take it, as a BOOLEAN takes T,
// but had it come sooner the column could have had another.
type sample struct {
	format Format
	rows   int64  // that have been read
	missed string // the name of such a column
}

func (s *sample) note(t *target, k kind) {
	before := t.kinds
	if t.kinds |= k; t.kinds == before || Sample.covers(s.rows) || t.column.Declared {
		return
	}
	if now := t.kinds.scalarType(s.format); now != before.scalarType(s.format) && now != t.spelled {
		s.missed = t.column.Name
	}
}

// Open begins to read a file. The columns must include the file's own, and their types are from that extent of it. The caller must call Close.
func Open(path string, options Options, columns []Column, extent Extent) (*Rows, error) {
	l, err := openLines(path, options)
	if err != nil {
		return nil, err
	}
	r := &Rows{row: target{spelled: "the table's columns"}, values: make([][]byte, len(columns)), lines: l}
	for _, column := range columns {
		r.row.addField(newTarget(column, column.Name, column.Type, options.DateFormats))
	}
	if extent == Sample {
		r.sample = &sample{format: FormatOf(path)}
	}
	if FormatOf(path) == JSON {
		r.json = &jsonReader{jsonFile: &jsonFile{lines: l}, out: []byte{}, sample: r.sample}
	} else if err := r.placeFields(options); err != nil {
		l.close()
		return nil, err
	}
	return r, nil
}

func (r *Rows) placeFields(options Options) (err error) {
	if r.csv, err = openCSV(r.lines, options); err != nil {
		return err
	}
	for _, name := range r.csv.names {
		i, known := r.row.byName[strings.ToLower(name)]
		if !known {
			return r.lines.errorAt(1, "the column %q was not there when the file's types were found; load it once it is complete", name)
		}
		r.places = append(r.places, i)
	}
	return nil
}

// Close closes the file.
func (r *Rows) Close() { r.lines.close() }

// Next gives a row, with a value for each column and nil for NULL, and the line on which it begins. The values are good
// until the next call. After the last row it gives io.EOF.
func (r *Rows) Next() (values [][]byte, line int64, err error) {
	values, line, err = r.read()
	if r.sample != nil {
		if r.sample.rows++; err == io.EOF && r.sample.missed != "" {
			err = r.lines.errorAt(r.lines.number, "the first rows did not show the type of column %q; load it again", r.sample.missed)
		}
	}
	return values, line, err
}

func (r *Rows) read() (values [][]byte, line int64, err error) {
	if r.json != nil {
		clear(r.values)
		r.json.out = r.json.out[:0]
		err = r.json.read(r.object)
		return r.values, r.lines.number, err
	}
	if err := r.csv.read(); err != nil {
		return nil, 0, err
	}
	for n, field := range r.csv.fields {
		i := r.places[n]
		column := r.row.fields[i]
		if r.sample != nil && field != nil && column.kinds&text == 0 {
			r.sample.note(column, column.formats.refine(kindOf(field), field))
		}
		switch {
		case field == nil, column.family == textFamily:
			r.values[i] = field
		case len(trim(field)) == 0 && column.family != blobFamily: // only text and bytes can be empty
			r.values[i] = nil
		default:
			if r.values[i], err = column.check(field); err != nil {
				return nil, 0, r.lines.errorAt(r.csv.began, "%v", err)
			}
		}
	}
	return r.values, r.csv.began, nil
}

func (r *Rows) object() error {
	return r.json.fields(&r.row, func(i int) error {
		start, null := len(r.json.out), r.json.decoder.PeekKind() == 'n'
		err := r.json.value(r.row.fields[i], false)
		if !null {
			r.values[i] = r.json.out[start:] // if out moves as it grows, the old array keeps this
		}
		return err
	})
}
