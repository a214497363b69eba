package textfile

import (
	"cmp"
	"io"
	"strings"

	"braid/internal/base/fileformat"
)

// A Value is one column's in one row. It is NULL if it has neither text nor bits.
type Value struct {
	// Text can be cast to the column's type without loss.
	Text []byte
	// Bits, if it is Parsed, are the value as DuckDB holds it. Only a column that Parses has such values, and it may have texts too.
	Bits   int64
	Parsed bool
}

// Rows are a file's rows.
type Rows struct {
	row     target // has the columns as its fields
	values  []Value
	lines   *lines
	options Options
	quota   quota

	csv    *csvFile
	places []int // of the CSV file's fields among the columns
	json   *jsonReader
	keys   *keyFinder
	sample *sample // nil if the whole file counted for the types
}

// A sample watches for a value that the first rows did not foresee. Its column's type may well take it, as a VARCHAR takes
// a number in JSON, but had it come sooner the column could have had another.
type sample struct {
	format fileformat.Format
	rows   int64  // that have been read
	missed string // the name of such a column
}

func (s *sample) note(t *target, k kind) {
	before := t.kinds
	if t.kinds |= k; t.kinds == before {
		return
	}
	startsCutting := t.spelled == Zoned && (t.kinds&^before)&nanos != 0 // which the load must tell of
	if now := t.kinds.scalarType(s.format); now != before.scalarType(s.format) && now != t.spelled || startsCutting {
		s.doubt(t)
	}
}

// doubt is for a value that may give its column another type. That matters only if the sample did not see it.
func (s *sample) doubt(t *target) {
	if !Sample.covers(s.rows) && !t.column.Declared {
		s.missed = t.column.Name
	}
}

// Open begins to read a file. The columns must include the file's own, and their types are from that extent of it. The caller must call Close.
func Open(path string, options Options, columns []Column, extent Extent) (*Rows, error) {
	l, err := openLines(path, options)
	if err != nil {
		return nil, err
	}
	r := &Rows{row: target{spelled: "the table's columns"}, values: make([]Value, len(columns)), lines: l, options: options}
	for _, column := range columns {
		field := newTarget(column, column.Name, column.Type, options.DateFormats)
		if r.row.addField(field); column.Parses(options) {
			field.parse = parsers[column.Type]
		}
	}
	if extent == Sample {
		r.sample = &sample{format: l.format}
	}
	if l.format == fileformat.JSON {
		r.json = &jsonReader{jsonFile: &jsonFile{lines: l, place: atStart, usual: r.usualObject}, out: []byte{}, sample: r.sample}
		r.keys = newKeyFinder(columns)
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

// Next gives a row, with a value for each column, and the line on which it begins. The values are good
// until the next call. In the place of a bad row it may give a Rejected, and after the last row it gives io.EOF.
func (r *Rows) Next() (values []Value, line int64, err error) {
	if values, line, err = r.read(); r.lines.isOn {
		err = r.count(err)
	}
	if r.sample != nil {
		if r.sample.rows++; err == io.EOF && r.sample.missed != "" {
			err = r.lines.errorAt(r.lines.number, "the first rows did not show the type of column %q; load it again", r.sample.missed)
		}
	}
	return values, line, err
}

func (r *Rows) read() (values []Value, line int64, err error) {
	r.lines.doubtsTypes = r.sample != nil && !Sample.covers(r.sample.rows)
	if r.json != nil {
		err = r.json.read(r.object)
		return r.values, r.json.began, err
	}
	if err := r.csv.read(); err != nil {
		return nil, 0, err
	}
	for n, field := range r.csv.fields {
		i := r.places[n]
		column := r.row.fields[i]
		if r.csv.numbers.Regexp != nil && (column.family == exactFamily || column.family == floatFamily) {
			field = r.csv.numbers.plain(field)
		}
		if r.parse(i, field, ^kind(0)) {
			continue
		}
		var k kind
		if field != nil && (column.foreign != 0 || r.sample != nil && column.kinds&text == 0) {
			k = column.formats.refine(kindOf(field), field)
		}
		if r.sample != nil && k != 0 {
			r.sample.note(column, k)
		}
		switch r.values[i].Parsed = false; {
		case field == nil, column.family == textFamily:
			r.values[i].Text = field
		case len(trim(field)) == 0 && column.family != blobFamily: // only text and bytes can be empty
			r.values[i].Text = nil
			if column.column.HasBlanks != nil {
				*column.column.HasBlanks = true
			}
		default:
			r.values[i].Text, err = column.check(field)
			if err = cmp.Or(err, column.checkKind(k, field)); err != nil {
				return nil, 0, r.lines.setAside(spoils(oneValue, r.lines.errorAt(r.csv.began, "%v", err)), r.csv.began, nil)
			}
		}
	}
	return r.values, r.csv.began, nil
}

// parse reports whether it has read a column's value that is written in the usual way, and is of an allowed kind.
func (r *Rows) parse(i int, value []byte, allowed kind) bool {
	column := r.row.fields[i]
	if column.parse == nil {
		return false
	}
	bits, k := column.parse(value)
	if k&allowed == 0 {
		return false
	}
	if r.values[i] = (Value{Bits: bits, Parsed: true}); k&^column.kinds != 0 && r.sample != nil {
		r.sample.note(column, k)
	}
	return true
}

func (r *Rows) clearRow() {
	clear(r.values)
	r.json.out = r.json.out[:0]
}

func (r *Rows) object() error {
	r.clearRow()
	return r.json.fields(&r.row, r.member)
}

// member consumes a column's value from the decoder.
func (r *Rows) member(i int) error {
	start, null := len(r.json.out), r.json.decoder.PeekKind() == 'n'
	err := r.json.value(r.row.fields[i], false)
	if !null {
		r.values[i].Text = r.json.out[start:] // if out moves as it grows, the old array keeps this
	}
	return err
}
