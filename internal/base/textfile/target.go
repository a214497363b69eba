package textfile

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"braid/internal/base/fileformat"
	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

// A Column is one that rows are read into.
type Column struct {
	Name string
	Type string // as DuckDB spells it
	// Declared says that the user named the type for this load. Then 007 may become 7, a DOUBLE may round, and a time
	// may lose digits after the second, or the mark that it is in UTC. Nothing lets 1.5 into an integer, or a time of day into a DATE.
	Declared bool
	// InFolder says that a partition's folder gives the column its type and value, and so the file's is only compared with that.
	InFolder bool
	// HasBlanks, unless it is nil, is set once a blank field is read as NULL that a text column would have kept.
	HasBlanks *bool
	// asWritten says that DuckDB will cast the text itself, so that a value which needs rewriting must be refused.
	asWritten bool
}

// A family is types whose values are checked alike.
type family int

const (
	otherFamily family = iota // DuckDB's cast is left to judge
	textFamily
	jsonFamily
	noFamily // of NoType
	exactFamily
	floatFamily
	dateFamily
	timestampFamily
	zonedFamily
	timeFamily
	zonedTimeFamily
	intervalFamily
	blobFamily
	structFamily
	mapFamily
	listFamily
)

// scalars gives types their family, and the digits that they keep after the point.
var scalars = map[string]struct {
	family family
	scale  int
}{
	"VARCHAR": {textFamily, 0}, "JSON": {jsonFamily, 0}, NoType: {noFamily, 0}, "FLOAT": {floatFamily, 0}, "DOUBLE": {floatFamily, 0},
	"DATE": {dateFamily, 0}, "TIME": {timeFamily, microDigits}, "TIME_NS": {timeFamily, nanoDigits}, "TIME WITH TIME ZONE": {zonedTimeFamily, microDigits},
	"BIGNUM": {exactFamily, 0}, "INTERVAL": {intervalFamily, 0}, "BLOB": {blobFamily, 0},
	"TIMESTAMP_S": {timestampFamily, 0}, "TIMESTAMP_MS": {timestampFamily, 3}, "TIMESTAMP": {timestampFamily, microDigits}, "TIMESTAMP_NS": {timestampFamily, nanoDigits},
	Zoned: {zonedFamily, microDigits}, "TIMESTAMPTZ_NS": {zonedFamily, nanoDigits},
}

// A target is a column's type, or a type within it, made ready for checking values.
type target struct {
	column  Column // that it is, or is within
	name    string // of the column or field
	spelled string
	family  family
	scale   int
	width   int // of a DECIMAL
	formats dateFormats
	parse   parser // nil unless it is a column that Rows parses
	kinds   kind   // of the file's values so far, if a sample watches them
	foreign kind   // for which the column would have got another type, unless its type was named

	keys   *target // of a map
	inner  *target // a list's elements, or a map's values
	fields []*target
	byName map[string]int // in lower case
	// present marks the fields that the object in hand has had, with the key as it was written.
	present []string
	reader  *jsonReader // of checkNested
}

func newTarget(column Column, name, spelled string, formats dateFormats) *target {
	t := &target{column: column, name: name, spelled: spelled, family: scalars[spelled].family, scale: scalars[spelled].scale, formats: formats}
	if element, ok := sqltext.Element(spelled); ok {
		t.family, t.inner = listFamily, newTarget(column, name, element, formats)
	} else if key, value, ok := sqltext.MapOf(spelled); ok {
		t.family, t.keys, t.inner = mapFamily, newTarget(column, name, key, formats), newTarget(column, name, value, formats)
	} else if _, err := fmt.Sscanf(spelled, "DECIMAL(%d,%d)", &t.width, &t.scale); err == nil || strings.HasSuffix(spelled, "INT") || strings.HasSuffix(spelled, "INTEGER") {
		t.family = exactFamily
	}
	for _, inferred := range narrowest {
		if inferred.name == spelled && t.family != textFamily && !column.Declared && !column.InFolder {
			t.foreign = ^(inferred.holds | blank)
		}
	}
	for _, field := range sqltext.Fields(spelled) {
		t.addField(newTarget(column, field.Name, field.Type, formats))
	}
	return t
}

func (t *target) addField(field *target) {
	if t.byName == nil {
		t.family, t.byName = structFamily, map[string]int{}
	}
	t.byName[strings.ToLower(field.name)] = len(t.fields)
	t.fields, t.present = append(t.fields, field), append(t.present, "")
}

// IsNested reports whether Rows gives a type's values as JSON.
func IsNested(spelled string) bool { return newTarget(Column{}, "", spelled, nil).isNested() }

// IsInferred reports whether a type, other than VARCHAR, is one that plain values in a text file can give their column.
func IsInferred(spelled string) bool {
	return spelled != NoType && newTarget(Column{}, "", spelled, nil).foreign != 0
}

func (t *target) isNested() bool { return t.family >= structFamily }

// Checker is for text that DuckDB casts as it is written. It says why that would change a value, if it would.
func (c Column) Checker() func(value []byte) error {
	c.asWritten = true
	t := newTarget(c, c.Name, c.Type, nil)
	return func(value []byte) error {
		_, err := t.check(value)
		return err
	}
}

var (
	// wholeInterval has no fraction that could be rounded.
	wholeInterval = lazy.Regexp(`(?i)^(-?\d+ *[a-z]+ *)*(-?\d+:\d\d(:\d\d(\.\d{1,6}0*)?)?|-?\d+(\.\d{1,6})? *seconds?)?$`)
	// printedBlob is how DuckDB prints bytes. Any other backslash, as in C:\x41, was not meant as an escape.
	printedBlob  = lazy.Regexp(`^([ -\[\]-~]|\\x([0189A-F][0-9A-F]|22|27|5C|7F))*$`)
	postgresBlob = lazy.Regexp(`^\\x([0-9a-f]{2}){2,}$`)
)

// check gives a value as DuckDB should cast it. DuckDB refuses what is out of range, but would round or cut the rest.
func (t *target) check(value []byte) (_ []byte, err error) {
	switch t.family {
	case textFamily, jsonFamily:
		return value, nil
	case structFamily, mapFamily, listFamily:
		return t.checkNested(value)
	case noFamily:
		return nil, t.misfit(value, "the file has changed since its types were found; load it once it is complete")
	case exactFamily, floatFamily:
		return t.checkNumber(trim(value))
	case dateFamily, timestampFamily, zonedFamily:
		value, _ = t.formats.toISO(trim(value))
		return value, t.checkMoment(value)
	case timeFamily, zonedTimeFamily:
		needed, rest, ok := parseClock(trim(value))
		if !ok || len(rest) > 0 && (t.family == timeFamily || !isOffset(rest)) || needed > t.scale && !t.column.Declared {
			return nil, t.misfit(value, t.orText("correct the file"))
		}
	case intervalFamily:
		if !wholeInterval.Match(trim(value)) {
			return nil, t.misfit(value, t.orText("write it in whole units, like 1 month 2 days 03:04:05.678"))
		}
	case blobFamily:
		if !printedBlob.Match(value) || postgresBlob.Match(value) {
			return nil, t.misfit(value, t.orText(`write each byte that is printable ASCII as itself, and quotes, backslashes and all others like \xC3`))
		}
		return value, nil
	}
	return trim(value), nil
}

// checkKind refuses a value that the type can take, but that would have given the column another type had it come in the
// first load, as T would a BOOLEAN, or "12" in JSON a BIGINT. Otherwise answers would depend on the order of the loads.
func (t *target) checkKind(k kind, value []byte) error {
	if k&t.foreign == 0 {
		return nil
	}
	if t.spelled == "UUID" && t.column.Type == t.spelled && kindOfString(bytes.ToLower(trim(value))) != uuid {
		return t.misfit(value, "correct the file, or make text of the whole column with --type "+sqltext.Quote(t.column.Name+"=VARCHAR")+"; filters then match only lower case")
	}
	return t.misfit(value, t.orText("by itself it would be "+k.scalarType(fileformat.JSON)+"; convert it with "+t.declare()))
}

func (t *target) checkNumber(value []byte) ([]byte, error) {
	n, ok := parseNumber(value)
	switch {
	case !ok && (t.family == exactFamily || !isNotFinite(value)):
		return nil, t.misfit(value, t.orText("correct the file or, in CSV, name the text for a missing value with --null"))
	case !ok:
	case n.isCode && !t.column.Declared:
		return nil, t.misfit(value, t.orText("its leading zero or plus sign would be lost; allow that with "+t.declare()))
	case t.spelled == "BIGINT" && t.column.Type != t.spelled && n.scale() > 0:
		return nil, t.misfit(value, "it would be rounded; correct the file, or name the column's type with --type, with DECIMAL(38,19) in this place")
	case t.family == exactFamily && n.scale() > t.scale:
		return nil, t.misfit(value, "it would be rounded; correct the file, or give the column a wider type with --type")
	case t.family == floatFamily && !t.column.Declared && !t.holds(&n):
		return nil, t.misfit(value, t.orText("it would be rounded; allow that with "+t.declare()))
	case t.family != exactFamily || n.exponent == 0:
	// DuckDB cuts the digits to fit the type before it applies the exponent, and so only the usual spelling of a number in range is safe.
	case !t.column.asWritten && n.exponent <= maxExactDigits+len(n.fraction):
		return n.withoutExponent(), nil
	case !n.isScientific():
		return nil, t.misfit(value, "write it without an exponent")
	case t.width > 0 && n.whole[0] != '0' && n.exponent >= t.width-t.scale:
		return nil, t.misfit(value, "it is too large; correct the file, or give the column a wider type with --type")
	}
	return value, nil
}

func (t *target) holds(n *number) bool {
	if t.spelled == "FLOAT" {
		return n.fitsFloat()
	}
	return n.fitsDouble()
}

func (t *target) checkMoment(value []byte) error {
	m, ok := parseMoment(value)
	switch {
	case !ok && string(value) != "infinity" && string(value) != "-infinity":
		return t.misfit(value, t.orText("correct the file, or say how its dates are written, as in --date-format %d/%m/%Y"))
	case m.awayFromUTC && t.family != zonedFamily:
		return t.misfit(value, "its time zone would be lost; write it in UTC, or load it into a table where the column is TIMESTAMPTZ")
	case m.pastMidnight && t.family == dateFamily:
		return t.misfit(value, "its time of day would be lost; correct the file, or make the column a TIMESTAMP with --type")
	case m.hasZone && t.family != zonedFamily && !t.column.Declared && !t.column.InFolder:
		return t.misfit(value, "it is in UTC, and a job with --time-zone would not know that; allow that with "+t.declare()+
			", or load it into a table where the column is TIMESTAMPTZ")
	// A load tells of what it cuts from a text file. It does not see the text in a folder's name or a Parquet file in time for that.
	case m.digits > t.scale && !t.column.Declared && (t.spelled != Zoned || t.column.asWritten || m.digits > nanoDigits):
		return t.misfit(value, "digits after the second would be lost; allow that with "+t.declare())
	}
	return nil
}

func (t *target) declare() string {
	return "--type " + sqltext.Quote(t.column.Name+"="+t.column.Type)
}

func (t *target) orText(remedy string) string {
	return remedy + "; a new table can keep it as it is, with --type " + sqltext.Quote(t.column.Name+"=VARCHAR")
}

func (t *target) misfit(value []byte, remedy string) error {
	return fmt.Errorf("%.60q in column %q does not fit %s: %s", value, t.column.Name, t.spelled, remedy)
}

// A jsonReader reads a JSON file's values into targets.
type jsonReader struct {
	*jsonFile
	out    []byte // the row's values, end to end
	sample *sample
}

// fields consumes an object, and calls each for the field that each key names.
func (r *jsonReader) fields(t *target, each func(i int) error) error {
	clear(t.present)
	place := 0
	return r.members(func(key []byte) error {
		i, written := place, ""
		if i < len(t.fields) && t.fields[i].name == string(key) {
			written = t.fields[i].name
		} else {
			var known bool
			written = string(key)
			if i, known = t.byName[strings.ToLower(written)]; !known {
				return fmt.Errorf("the key %q has no place in %s; correct the file, or load it into another table", key, t.spelled)
			}
		}
		if t.present[i] != "" {
			return sameKey(t.present[i], written)
		}
		t.present[i], place = written, i+1
		return each(i)
	})
}

// value consumes a value, and appends it to out: as JSON if it is or lies within a nested type, and otherwise as text.
func (r *jsonReader) value(t *target, within bool) error {
	switch next := r.decoder.PeekKind(); {
	case within && t.family == jsonFamily && next == '{':
		return r.collection(nil, t, '{', '}')
	case within && t.family == jsonFamily && next == '[':
		return r.collection(nil, t, '[', ']')
	case next == 'n', t.family == jsonFamily:
		raw, err := r.decoder.ReadValue()
		raw = r.asWritten(raw)
		r.out = append(r.out, raw...)
		// DuckDB keeps a JSON column's text, but parses and prints the JSON within a nested type.
		if n, ok := parseNumber(raw); ok && within && n.isReal && !t.column.Declared && !n.fitsDouble() {
			return t.misfit(raw, "it would be rounded; allow that with "+t.declare())
		}
		return err
	case next == '{' && t.family == structFamily:
		return r.structure(t)
	case next == '{' && t.family == mapFamily:
		return r.collection(t.keys, t.inner, '{', '}')
	case next == '[' && t.family == listFamily:
		return r.collection(nil, t.inner, '[', ']')
	}
	next := r.decoder.PeekKind()
	value, err := r.scalar()
	if err != nil {
		return err
	}
	var k kind
	if r.sample != nil || t.foreign != 0 && r.lines != nil { // without lines, it is the inside of a CSV field, where all values are text
		k = t.formats.kindOfJSON(next, value)
	}
	if r.sample != nil {
		r.sample.note(t, k)
	}
	if t.isNested() {
		return t.misfit(value, "correct the file; a new table can keep any value, with --type "+sqltext.Quote(t.column.Name+"=JSON"))
	}
	checked, err := t.check(value)
	if err = cmp.Or(err, t.checkKind(k, value)); err != nil || !within {
		r.out = append(r.out, checked...)
		return err
	}
	r.out, err = jsontext.AppendQuote(r.out, checked) // even a number, which DuckDB would otherwise read as a double first
	return err
}

// structure writes every field, under its own name, since DuckDB's cast takes no other object.
func (r *jsonReader) structure(t *target) error {
	r.out = append(r.out, '{')
	err := r.fields(t, func(i int) error {
		if r.sample != nil && (len(t.fields) > mostFields || t.present[i] != t.fields[i].name) { // all the rows may show a MAP
			r.sample.doubt(t)
		}
		r.key([]byte(t.fields[i].name))
		return r.value(t.fields[i], true)
	})
	for i, field := range t.fields {
		if t.present[i] == "" {
			r.key([]byte(field.name))
			r.out = append(r.out, "null"...)
		}
	}
	r.out = append(r.out, '}')
	return err
}

// collection checks the keys only if they have a type.
func (r *jsonReader) collection(keys, inner *target, opening, closing byte) error {
	r.out = append(r.out, opening)
	err := r.members(func(key []byte) (err error) {
		if keys != nil && keys.isNested() {
			return keys.misfit(key, "a MAP with such keys is read only from Parquet")
		} else if keys != nil {
			if key, err = keys.check(key); err != nil {
				return err
			}
		}
		if opening == '{' {
			r.key(key)
		} else {
			r.comma()
		}
		return r.value(inner, true)
	})
	r.out = append(r.out, closing)
	return err
}

func (r *jsonReader) key(name []byte) {
	r.comma()
	r.out, _ = jsontext.AppendQuote(r.out, name) // it fails only for what is not UTF-8
	r.out = append(r.out, ':')
}

func (r *jsonReader) comma() {
	if last := r.out[len(r.out)-1]; last != '{' && last != '[' {
		r.out = append(r.out, ',')
	}
}
