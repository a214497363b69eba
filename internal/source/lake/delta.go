package lake

// This file reads what a Delta table's actions say: its features, its schema, and each file's partition, statistics and deletes.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
)

type protocol struct {
	MinReaderVersion               int
	ReaderFeatures, WriterFeatures []string
}

type deltaMetadata struct {
	ID               string
	Format           struct{ Provider string }
	SchemaString     string
	PartitionColumns []string
	Configuration    map[string]string
}

var (
	// Writers turn the features for variants on in tables that have no such column. One that has is refused for its type.
	readerFeatures = []string{
		"columnMapping", "deletionVectors", "timestampNtz", "typeWidening", "typeWidening-preview", "v2Checkpoint", "vacuumProtocolCheck",
		"variantType", "variantType-preview", "variantShredding", "variantShredding-preview",
	}
	// These are said to concern only writers. But with the first two the folder lacks the newest commits, and with the others text compares otherwise.
	misleadingFeatures = []string{"coordinatedCommits-preview", "managedCommit-preview", "collations", "collations-preview"}
)

func (p protocol) check(location string) error {
	if p.MinReaderVersion < 1 || p.MinReaderVersion > 3 {
		return unimplemented(location, fmt.Sprint("Delta's reader version ", p.MinReaderVersion), "")
	}
	for i, feature := range slices.Concat(p.ReaderFeatures, p.WriterFeatures) {
		if i < len(p.ReaderFeatures) && !slices.Contains(readerFeatures, feature) || slices.Contains(misleadingFeatures, feature) {
			return unimplemented(location, "the Delta feature "+feature, "")
		}
	}
	return nil
}

// A deltaTable is the schema of one version.
type deltaTable struct {
	location, mapping, writerZone string
	schema                        *piece.Schema
	// keys has, for each column, the name by which the log gives its partition value and its statistics.
	keys []string
	// partitionedBy has the places of those columns, in order.
	partitionedBy []int
}

// A deltaType is a name, or an object with the other fields.
type deltaType struct {
	Type                            string
	Fields                          []deltaField
	ElementType, KeyType, ValueType *deltaType
}

func (t *deltaType) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, &t.Type)
	}
	type object deltaType
	return json.Unmarshal(data, (*object)(t))
}

type deltaField struct {
	Name     string
	Type     *deltaType
	Metadata struct {
		ID           int    `json:"delta.columnMapping.id"`
		PhysicalName string `json:"delta.columnMapping.physicalName"`
	}
}

func newDeltaTable(location string, p protocol, m deltaMetadata) (*deltaTable, error) {
	if err := p.check(location); err != nil {
		return nil, err
	}
	t := &deltaTable{location: location, mapping: "none"}
	if p.MinReaderVersion == 2 || slices.Contains(p.ReaderFeatures, "columnMapping") {
		t.mapping = cmp.Or(strings.ToLower(m.Configuration["delta.columnMapping.mode"]), t.mapping)
	}
	if err := checkSchemaSize(location, []byte(m.SchemaString)); err != nil {
		return nil, err
	}
	var root deltaType
	switch err := json.Unmarshal([]byte(m.SchemaString), &root); {
	case err != nil:
		return nil, fmt.Errorf("read the schema of %s: %w", location, err)
	case !strings.EqualFold(m.Format.Provider, "parquet"):
		return nil, unimplemented(location, "data files in "+m.Format.Provider, "")
	case t.mapping != "none" && t.mapping != "name" && t.mapping != "id":
		return nil, unimplemented(location, "the column mapping mode "+t.mapping, "")
	}
	top, err := t.field("the table", &root)
	if err != nil {
		return nil, err
	}
	for _, f := range root.Fields {
		t.keys = append(t.keys, t.storedName(f))
	}
	for _, name := range m.PartitionColumns {
		i := slices.IndexFunc(top.Fields, func(f piece.Field) bool { return strings.EqualFold(f.Name, name) })
		if i < 0 || top.Fields[i].Type == "BLOB" || len(top.Fields[i].Fields) > 0 {
			return nil, unimplemented(location, fmt.Sprintf("a partition column that is binary, nested or not in the schema (%q)", name), "")
		}
		// Its value is the log's, whatever a file has. So it gets no name and no ID that could be found there.
		top.Fields[i].ID, top.Fields[i].Stored, t.partitionedBy = -1-i, nil, append(t.partitionedBy, i)
	}
	t.schema, err = newSchema(location, t.mapping == "id", top.Fields)
	return t, err
}

func (t *deltaTable) storedName(f deltaField) string {
	if t.mapping == "none" {
		return f.Name
	}
	return f.Metadata.PhysicalName
}

var (
	deltaTypes = map[string]string{
		"string": "VARCHAR", "long": "BIGINT", "integer": "INTEGER", "short": "SMALLINT", "byte": "TINYINT", "float": "FLOAT", "double": "DOUBLE",
		"boolean": "BOOLEAN", "binary": "BLOB", "date": "DATE", "timestamp": withZone, "timestamp_ntz": "TIMESTAMP",
	}
	decimalType = lazy.Regexp(`(?i)^decimal\(\s*(\d+),\s*(\d+)\s*\)$`)
)

func (t *deltaTable) field(name string, typ *deltaType) (f piece.Field, err error) {
	typ = cmp.Or(typ, new(deltaType))
	f.Name, f.Type = name, deltaTypes[typ.Type]
	members := typ.Fields
	switch digits := decimalType.FindStringSubmatch(typ.Type); {
	case digits != nil:
		f.Type = "DECIMAL(" + digits[1] + "," + digits[2] + ")"
	case typ.Type == "struct":
		f.Type = piece.StructField
	case typ.Type == "array":
		f.Type, members = piece.ListField, []deltaField{{Name: name, Type: typ.ElementType}}
	case typ.Type == "map":
		f.Type, members = piece.MapField, []deltaField{{Name: "key", Type: typ.KeyType}, {Name: "value", Type: typ.ValueType}}
	case f.Type == "":
		return f, unimplemented(t.location, fmt.Sprintf("the type %s (in %q)", typ.Type, name), "")
	}
	for _, m := range members {
		member, err := t.field(m.Name, m.Type)
		switch {
		case err != nil:
			return f, err
		case f.Type != piece.StructField:
		case t.storedName(m) == "":
			return f, fmt.Errorf("the schema of %s is damaged: it maps columns, and %q has no physical name", t.location, m.Name)
		case t.mapping == "id":
			member.ID = m.Metadata.ID
		default:
			member.Stored = []string{t.storedName(m)}
		}
		f.Fields = append(f.Fields, member)
	}
	return f, nil
}

func (t *deltaTable) file(name string, add *fileAction, bySpark bool) (File, error) {
	file := File{Name: name, Size: add.Size, Added: add.ModificationTime, TableFile: piece.TableFile{Schema: t.schema, Rows: -1}}
	stats := []byte(cmp.Or(add.Stats, string(add.StatsParsed)))
	file.readStats = func(file *File) { t.readStats(file, stats) }
	var counted struct{ NumRecords *int64 }
	if json.Unmarshal(stats, &counted) == nil && counted.NumRecords != nil {
		file.Rows = *counted.NumRecords
	}
	for _, i := range t.partitionedBy {
		if err := t.partition(&file, t.schema.Fields[i], add.PartitionValues, t.keys[i], bySpark); err != nil {
			return file, err
		}
	}
	if add.DeletionVector == nil {
		return file, nil
	}
	vector, err := t.vector(add.DeletionVector)
	file.Deletes = []piece.Deletes{vector}
	return file, err
}

func (t *deltaTable) readStats(file *File, text []byte) {
	var stats struct{ MinValues, MaxValues, NullCount map[string]json.RawMessage }
	known := json.Unmarshal(text, &stats) == nil && file.Rows >= 0
	for i, f := range t.schema.Fields {
		// With a deletion vector this may count the deleted rows or not. Either way none means none, and all means all.
		nulls, err := strconv.ParseInt(string(stats.NullCount[t.keys[i]]), 10, 64)
		low, hasLow := deltaBound(stats.MinValues[t.keys[i]], f.Type, -1)
		high, hasHigh := deltaBound(stats.MaxValues[t.keys[i]], f.Type, +1)
		switch {
		case slices.Contains(t.partitionedBy, i):
			file.boundByPartition(f)
		case !known || err != nil:
		case nulls == file.Rows:
			file.bound(f, "", "", nulls, 0)
		case nulls < file.Rows && hasLow && hasHigh:
			file.bound(f, low, high, nulls, 0)
		}
	}
}

func (t *deltaTable) partition(file *File, f piece.Field, values map[string]*string, key string, bySpark bool) (err error) {
	text, given := values[key]
	isNull := text == nil || *text == "" // by the protocol in any type, and so in Spark, though delta-rs keeps an empty string
	value, ok := "", given
	if !isNull {
		if value = *text; f.Type == withZone {
			if value, err = t.withOffset(value, file.Name, bySpark); err != nil {
				return err
			}
		}
		value, ok = partitionValue(value, f.Type)
		file.set(f.ID, value)
	}
	if !ok {
		return unimplemented(t.location, fmt.Sprintf("a value for the partition column %q that is missing, or is no usual %s (in %s)", f.Name, f.Type, file.Name), "")
	}
	file.partition(f.Name, value, isNull)
	return nil
}

func (t *deltaTable) vector(d *vectorDescriptor) (vector piece.Deletes, err error) {
	const uuidLength = 20
	vector = piece.Deletes{Offset: d.Offset, Rows: d.Cardinality}
	switch text := d.PathOrInlineDv; d.StorageType {
	case "p":
		vector.Name, err = resolve(t.location, t.location, text)
		return vector, err
	case "u":
		prefix := text[:max(0, len(text)-uuidLength)]
		if id, ok := decodeZ85(text[len(prefix):]); ok && len(id) == len(uuid.Nil) {
			vector.Name, err = nameOf(t.location, t.location+path.Join("/", prefix, "deletion_vector_"+uuid.UUID(id).String()+".bin"))
			return vector, err
		}
	case "i":
		if data, ok := decodeZ85(text); ok && d.SizeInBytes > 0 && d.SizeInBytes <= int64(len(data)) {
			vector.Inline = data[:d.SizeInBytes]
			return vector, nil
		}
	}
	return vector, unimplemented(t.location, fmt.Sprintf("a deletion vector stored as %q (%.40q)", d.StorageType, d.PathOrInlineDv), "")
}

// parseTime takes a time without an offset for UTC.
func parseTime(text string) (time.Time, bool) {
	text = strings.Replace(text, " ", "T", 1)
	for _, layout := range []string{time.DateOnly, time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z07"} {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

var decimalValue = lazy.Regexp(`^[+-]?\d{0,99}(\.\d{0,99})?([eE][+-]?\d{1,2})?$`)

// parseDecimal also gives the scale of the type. It refuses a text that could ask for gigabytes of digits.
func parseDecimal(text, typ string) (value *big.Rat, scale int, ok bool) {
	scale, _ = strconv.Atoi(decimalType.FindStringSubmatch(typ)[2])
	if !decimalValue.MatchString(text) {
		return nil, 0, false
	}
	value, ok = new(big.Rat).SetString(text)
	return value, scale, ok
}

// partitionValue gives the one spelling of a value, which writers spell in several ways.
func partitionValue(text, typ string) (string, bool) {
	switch {
	case typ == "DATE", strings.HasPrefix(typ, "TIMESTAMP"):
		t, parsed := parseTime(text)
		value, ok := instant(t, typ)
		return value, parsed && ok
	case strings.HasPrefix(typ, "DECIMAL"):
		if value, scale, ok := parseDecimal(text, typ); ok {
			return value.FloatString(scale), true
		}
		return "", false
	case typ == "BOOLEAN":
		value, err := strconv.ParseBool(text)
		return strconv.FormatBool(value), err == nil
	case strings.Contains(typ, "INT"):
		value, err := strconv.ParseInt(text, 10, 64)
		return strconv.FormatInt(value, 10), err == nil
	}
	return text, true
}

// deltaBound reads a least value (outwards is -1) or a greatest (+1). Delta's statistics are not exact: times
// are cut to the millisecond, long strings are cut too, and delta-rs writes decimals as doubles.
func deltaBound(raw json.RawMessage, typ string, outwards int64) (string, bool) {
	text := string(raw)
	if text == "" || text == "null" || text[0] == '"' && json.Unmarshal(raw, &text) != nil {
		return "", false
	}
	switch {
	case typ == "VARCHAR":
		// Nothing shows whether a string was cut. Some writers then add a character that they take for the highest, and some
		// add none. Half a surrogate pair, which Java can leave, is decoded to one of those.
		if text = strings.TrimRight(text, "\x7f\ufffd"+above); outwards > 0 {
			text += above
		}
		return text, true
	case strings.HasPrefix(typ, "TIMESTAMP"):
		t, parsed := parseTime(text)
		if outwards > 0 || t.Unix() <= 0 { // before 1970, cutting may round either way
			t = t.Add(time.Duration(outwards) * (time.Millisecond - time.Microsecond))
		}
		if typ == withZone && t.Year() <= 1972 { // until then some zones' offsets had seconds, which Spark 3 leaves out
			t = t.Add(time.Duration(outwards) * time.Minute)
		}
		value, ok := instant(t, typ)
		return value, parsed && ok
	case strings.HasPrefix(typ, "DECIMAL"):
		const exactDigits = 15 // a double keeps so many
		value, scale, ok := parseDecimal(text, typ)
		if ok {
			text = value.FloatString(scale)
		}
		return text, ok && len(strings.TrimLeft(strings.Replace(text, ".", "", 1), "-0")) <= exactDigits
	}
	return partitionValue(text, typ)
}
