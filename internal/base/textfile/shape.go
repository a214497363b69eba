package textfile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

const (
	// settledAfter is in values, and is the size of DuckDB's sample. A column that has had so many numbers or dates in one
	// file does not turn into text for a later value. That value is more likely a mistake, and is refused with its line.
	settledAfter = 20_480
	// mostFields is in keys, and is DuckDB's limit too. An object with more is taken for a MAP, whose keys are data.
	mostFields = 200
	// deepest is in levels of nesting. What lies below is kept as JSON.
	deepest = 32
)

const (
	// NoType is the type of a column that has held no value.
	NoType = `"NULL"`
	// NoKeys is the type of an object that has always been {}. It can still become any STRUCT or MAP.
	NoKeys = `MAP("NULL", "NULL")`
	// Zoned is the type of times that have an offset. It keeps microseconds, and more digits are cut, as DuckDB cuts them.
	Zoned = "TIMESTAMP WITH TIME ZONE"
)

// A Shape sums up all the values of a column, or all the rows of some files. Its fields are exported only to be encoded.
type Shape struct {
	Name   string
	Kinds  kind
	Fields []*Shape // of objects, in the order in which they first appear
	Values *Shape   // of objects that are a MAP, which then have no fields
	Items  *Shape   // of lists
	// Formatted says that a format of the user's has made a date of some value.
	Formatted bool
	// Unlike has the looks that some of its texts do not have.
	Unlike Look

	head   Head // of one CSV file
	seen   int
	byName map[string]*Shape // in lower case
}

// An Extent is how many of a file's rows are read to find its shape.
type Extent int64

// A Sample may give other types than all the rows would, or miss a key. Rows then refuses the file, so it is safe to try first.
const (
	Whole  Extent = 0
	Sample Extent = settledAfter
)

func (e Extent) covers(rows int64) bool { return e == Whole || rows < int64(e) }

// Infer gives the shape of a file's rows.
func Infer(path string, options Options, extent Extent) (*Shape, error) {
	l, err := openLines(path, options)
	if err != nil {
		return nil, err
	}
	defer l.close()
	rows := new(Shape)
	if l.format == fileformat.CSV {
		err = rows.inferCSV(l, options, extent)
	} else {
		err = rows.inferJSON(l, options, extent)
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	return rows, nil
}

func (s *Shape) inferCSV(l *lines, options Options, extent Extent) error {
	f, err := openCSV(l, options)
	if err != nil {
		return err
	}
	for _, name := range f.names {
		s.field(name)
	}
	for _, name := range f.written[:min(len(f.written), len(options.Columns))] {
		s.head.Replaced = append(s.head.Replaced, strings.ToLower(name))
	}
	var firstRow int64
	var captions []*Shape // the columns that have text in a first row of only words, which counts last
	for extent.covers(f.rows) {
		if err = f.read(); isRejected(err) {
			err = nil
			continue
		} else if err != nil {
			break
		}
		isWords := f.rows == 1 && len(f.fields) > 1 && !slices.ContainsFunc(f.fields, func(field []byte) bool { return isValue(f.numbers.plain(field)) })
		for i, field := range f.fields {
			column := s.Fields[i]
			if field == nil {
				continue
			} else if column.Kinds&text != 0 {
				column.noteLook(field)
				continue
			}
			if k := column.refine(options.DateFormats, kindOf(f.numbers.plain(field)), field); isWords && k == text {
				captions, firstRow = append(captions, column), f.began
			} else {
				column.add(k, fileformat.CSV)
			}
			if column.Kinds&text != 0 || isWords {
				column.noteLook(field)
			}
		}
	}
	for _, column := range captions {
		if column.seen > 1 && column.Kinds.scalarType(fileformat.CSV) != "VARCHAR" && column.Kinds&(numbers|moments) != 0 {
			s.head.Captioned, s.head.Line = append(s.head.Captioned, column.Name), firstRow
		}
		column.Kinds |= text
	}
	s.head.EmptyFrom = f.emptyFrom
	return err
}

// A Head is what the first lines of a file show, for comparing with the table and with other files.
type Head struct {
	// Replaced has the header's own names in lower case, if --columns replaces them.
	Replaced []string
	// Captioned names the columns that have numbers or dates below a first row of nothing but words, such as units. Line is that row's.
	Captioned []string
	Line      int64
	// EmptyFrom is the line of the first of the empty rows with which the file ends, if the extent reaches those.
	EmptyFrom int64
	// HasRejects is set for JSON, whose lines may all be bad, so that the file shows no column.
	HasRejects bool
}

// Head is empty unless Infer has given this shape.
func (s *Shape) Head() Head { return s.head }

func (s *Shape) refine(formats dateFormats, k kind, b []byte) kind {
	refined := formats.refine(k, b)
	s.Formatted = s.Formatted || refined != k
	return refined
}

// refine gives a value that is in one of the formats the kind of its date.
func (formats dateFormats) refine(k kind, b []byte) kind {
	if len(formats) == 0 || k&(text|moments|integer) == 0 {
		return k
	}
	switch iso, ok := formats.toISO(trim(b)); {
	case !ok:
		return k
	case k != integer:
		return kindOfString(iso)
	case !isLikelyDate(string(iso)):
		return k
	case kindOfString(iso) == date:
		return digitDate
	}
	return digitTime
}

// isLikelyDate tells a date from an ID that only has as many digits. The last day of 9999 is the usual mark for no end.
func isLikelyDate(iso string) bool {
	return "1800" <= iso && iso < "2200" || strings.HasPrefix(iso, "9999-12-31")
}

func (s *Shape) inferJSON(l *lines, options Options, extent Extent) error {
	f := jsonShaper{jsonFile: &jsonFile{lines: l, place: atStart, vets: l.isOn}, formats: options.DateFormats}
	row := func() error { return f.object(s, 0) }
	for rows := int64(0); extent.covers(rows) || len(s.Fields) == 0; rows++ { // without columns, the file would be taken for empty
		err := f.read(row)
		if isRejected(err) {
			s.head.HasRejects = true
			continue
		} else if err == io.EOF && s.Kinds != 0 && len(s.Fields) == 0 {
			return l.errorAt(1, "no object in the file has a key, so its rows have no columns; leave it out")
		} else if err != nil {
			return err
		}
		s.Kinds = object
	}
	return nil
}

type jsonShaper struct {
	*jsonFile
	formats dateFormats
}

// object consumes an object. At depth 0 that is a row, whose keys must be fit to be columns.
func (f jsonShaper) object(s *Shape, depth int) error {
	place := 0
	return f.members(func(key []byte) error {
		// Most lines have their keys in the same order.
		if place++; place <= len(s.Fields) && s.Fields[place-1].Name == string(key) {
			return f.value(s.Fields[place-1], depth)
		}
		if s.Values != nil {
			return f.value(s.Values, depth)
		}
		name := string(key)
		field, problem := s.field(name), error(nil)
		switch {
		case field.Name != name:
			problem = sameKey(field.Name, name)
		case name == "" || strings.Contains(name, "\x00"):
			problem = fmt.Errorf("the key %q cannot be a column's name; correct the file", name)
		case len(s.Fields) > maxColumns || depth > 0 && len(s.Fields) > mostFields:
			problem = errors.New("the objects have too many different keys to be a table's columns; put those that vary into an object of their own")
		}
		if problem != nil && depth == 0 {
			return problem
		} else if problem != nil {
			field = s.toMap()
		}
		return f.value(field, depth)
	})
}

func (f jsonShaper) value(s *Shape, depth int) error {
	next := f.decoder.PeekKind()
	switch {
	case depth >= deepest:
		s.Kinds |= object | list
		return f.decoder.SkipValue()
	case next == '{':
		s.add(object, fileformat.JSON)
		return f.object(s, depth+1)
	case next == '[':
		if s.add(list, fileformat.JSON); s.Items == nil {
			s.Items = new(Shape)
		}
		return f.members(func([]byte) error { return f.value(s.Items, depth+1) })
	}
	b, err := f.scalar()
	if err == nil && next != 'n' && (next != '"' || s.Kinds&text == 0) {
		s.add(s.refine(f.formats, dateFormats(nil).kindOfJSON(next, b), b), fileformat.JSON)
	}
	if err == nil && next == '"' && s.Kinds&text != 0 {
		s.Unlike |= LocalNumber // a writer that has numbers would not have quoted them
		s.noteLook(b)
	}
	return err
}

// kindOfJSON is for a value that is not null, as scalar gives it.
func (formats dateFormats) kindOfJSON(token jsontext.Kind, b []byte) kind {
	switch token {
	case '{':
		return object
	case '[':
		return list
	case '"':
		return formats.refine(kindOfString(b), b)
	case '0':
		if n, ok := parseNumber(b); ok && n.kind() != text {
			return formats.refine(n.kind(), b)
		}
		return realNumber // if it is too long for any type, it is refused later, unless the user names one
	}
	return boolean
}

func (s *Shape) add(k kind, format fileformat.Format) {
	if s.seen++; s.Kinds|k == s.Kinds {
		return
	}
	isSettled := s.seen > settledAfter && s.Kinds&(numbers|moments|clock) != 0
	if with := (s.Kinds | k).scalarType(format); !isSettled || with != "VARCHAR" && with != "JSON" {
		s.Kinds |= k
	}
}

// field finds or adds a field. As in SQL, case does not count.
func (s *Shape) field(name string) *Shape {
	if s.byName == nil {
		s.byName = map[string]*Shape{}
		for _, field := range s.Fields {
			s.byName[strings.ToLower(field.Name)] = field
		}
	}
	lower := strings.ToLower(name)
	if s.byName[lower] == nil {
		s.byName[lower] = &Shape{Name: name}
		s.Fields = append(s.Fields, s.byName[lower])
	}
	return s.byName[lower]
}

// toMap gives all of an object's values one shape, and returns it.
func (s *Shape) toMap() *Shape {
	if s.Values == nil {
		s.Values = new(Shape)
	}
	for _, field := range s.Fields {
		s.Values.merge(field)
	}
	s.Fields, s.byName = nil, nil
	return s.Values
}

// Merge adds the rows of other files of the same format.
func (s *Shape) Merge(rows *Shape) {
	for _, column := range rows.Fields {
		s.field(column.Name).merge(column)
	}
}

func (s *Shape) merge(other *Shape) {
	s.Kinds, s.Formatted, s.Unlike = s.Kinds|other.Kinds, s.Formatted || other.Formatted, s.Unlike|other.Unlike
	if s.Merge(other); other.Values != nil {
		s.toMap().merge(other.Values)
	} else if s.Values != nil || len(s.Fields) > mostFields {
		s.toMap()
	}
	if other.Items != nil {
		if s.Items == nil {
			s.Items = new(Shape)
		}
		s.Items.merge(other.Items)
	}
}

// Columns gives each column of the rows the narrowest type that holds all its values.
func (s *Shape) Columns(format fileformat.Format) (columns []piece.Column) {
	for _, field := range s.Fields {
		columns = append(columns, piece.Column{Name: field.Name, Type: field.sqlType(format)})
	}
	return columns
}

func (s *Shape) sqlType(format fileformat.Format) string {
	switch {
	case s.Kinds == list:
		return s.Items.sqlType(format) + "[]"
	case s.Kinds != object:
		return s.Kinds.scalarType(format)
	case s.Values != nil:
		return "MAP(VARCHAR, " + s.Values.sqlType(format) + ")"
	case len(s.Fields) == 0:
		return NoKeys
	}
	var fields []string
	for _, field := range s.Fields {
		fields = append(fields, sqltext.Name(field.Name)+" "+field.sqlType(format))
	}
	return "STRUCT(" + strings.Join(fields, ", ") + ")"
}

// anywhere reports whether a test holds for the values in some place of a type, and the part of the type that is there.
func (s *Shape) anywhere(spelled string, test func(*Shape, string) bool) bool {
	if s == nil {
		return false
	}
	if element, ok := sqltext.Element(spelled); ok {
		return s.Items.anywhere(element, test)
	}
	if _, value, ok := sqltext.MapOf(spelled); ok {
		return s.Values.anywhere(value, test) || slices.ContainsFunc(s.Fields, func(field *Shape) bool { return field.anywhere(value, test) })
	}
	return test(s, spelled) ||
		slices.ContainsFunc(sqltext.Fields(spelled), func(f sqltext.Field) bool { return s.Field(f.Name).anywhere(f.Type, test) })
}

// Cuts reports whether some of the values have digits beyond the microsecond, in a place where a type is Zoned.
func (s *Shape) Cuts(spelled string) bool {
	return s.anywhere(spelled, func(s *Shape, part string) bool { return part == Zoned && s.Kinds&nanos != 0 })
}

// UnreadDates reports whether some, and whether all, of the values in one place are dates by the user's formats, though the type there is none for dates.
func (s *Shape) UnreadDates(spelled string) (some, all bool) {
	isUnread := func(s *Shape, part string) bool { return s.Formatted && !MayHoldDates(part) }
	return s.anywhere(spelled, isUnread), s.anywhere(spelled, func(s *Shape, part string) bool {
		return isUnread(s, part) && MayHoldDates(s.Kinds.scalarType(fileformat.CSV))
	})
}

// MayHoldDates reports whether a type has a place for a date or a timestamp, or one whose type is still open.
func MayHoldDates(spelled string) bool {
	return isMoment(spelled) || spelled == NoType || sqltext.AnyInner(spelled, MayHoldDates)
}

func isMoment(spelled string) bool {
	return dateFamily <= scalars[spelled].family && scalars[spelled].family <= zonedFamily
}

// IsBlank reports whether the values are all empty strings or spaces, which are text in a text column and NULL in any other.
func (s *Shape) IsBlank() bool { return s != nil && s.Kinds == blank }

// LacksValues reports whether the values are all NULL or blank.
func (s *Shape) LacksValues() bool { return s == nil || s.Kinds&^blank == 0 }

// Field gives the shape of a column or a field, or nil if there is none of that name.
func (s *Shape) Field(name string) *Shape {
	if i := slices.IndexFunc(s.Fields, func(field *Shape) bool { return strings.EqualFold(field.Name, name) }); i >= 0 {
		return s.Fields[i]
	}
	return nil
}

// narrowest lists each type with the kinds that it holds, the narrowest first.
var narrowest = []struct {
	holds kind
	name  string
}{
	{0, NoType}, {boolean, "BOOLEAN"},
	{date | digitDate, "DATE"}, {date | timestamp | digitDate | digitTime, "TIMESTAMP"},
	{moments&^zoned | digitDate | digitTime, "TIMESTAMP_NS"}, {moments | digitDate | digitTime, Zoned},
	{integers, "BIGINT"}, {integers | hugeInteger, "HUGEINT"}, {numbers, "DOUBLE"},
	{clock, "TIME"}, {uuid, "UUID"},
	{moments | clock | uuid | text, "VARCHAR"},
}

func (k kind) scalarType(format fileformat.Format) string {
	for _, t := range narrowest {
		if k&^blank&^t.holds == 0 && k != blank {
			return t.name
		}
	}
	if format == fileformat.JSON {
		return "JSON"
	}
	return "VARCHAR"
}
