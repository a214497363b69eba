package piece

// A TableFile says how to read one data file of an Iceberg or Delta table, as one snapshot has it.
//
// Such a file is not read until a job needs it, so its split's Hash is no hash of its bytes. It is a name, made
// from the file's own name and version and from all that is here.
type TableFile struct {
	Schema *Schema `cbor:",omitempty"`
	// Rows counts the deleted ones too. It is -1 if the table does not say.
	Rows int64
	// Values has, as text and by a field's ID, the partition's values that are not NULL. The file need not hold them.
	Values  map[int]string `cbor:",omitempty"`
	Deletes []Deletes      `cbor:",omitempty"`
}

// Deletes are the places, in a data file, of rows that do not count. They are in a Parquet file of
// Iceberg's position deletes, or else in a deletion vector.
type Deletes struct {
	Name, Version string `cbor:",omitempty"`
	// Path is set for position deletes. It is how they spell the data file's name.
	Path string `cbor:",omitempty"`
	// A vector is at Offset in its file or, if it has none, is Inline. It deletes so many Rows.
	Offset int64  `cbor:",omitempty"`
	Inline []byte `cbor:",omitempty"`
	Rows   int64  `cbor:",omitempty"`
}

// A Schema has a snapshot's columns, and says how to find them in its files, which may have been written under other names.
type Schema struct {
	// Version is the same for equal schemas.
	Version ID
	// ByID says that a file's fields are known by their IDs, if they have any.
	ByID   bool
	Fields []Field
	// Table is the ID that its writers gave the table. It has no part in Version.
	Table string `cbor:",omitempty"`
}

// A Field is a column, or a part of one.
type Field struct {
	Name string
	// Type is DuckDB's, or one of the nested ones below.
	Type string
	ID   int
	// Stored lists the names that it may have in a file that is not read by IDs.
	Stored []string `cbor:",omitempty"`
	// Fields has a struct's fields, a list's element, or a map's key and value.
	Fields []Field `cbor:",omitempty"`
}

// The types of fields that have others within.
const (
	StructField = "STRUCT"
	ListField   = "LIST"
	MapField    = "MAP"
)

// WithSchema gives a copy of a table's file that has another schema. Any other origin, or none, stays as it is.
func (o *Origin) WithSchema(schema *Schema) *Origin {
	if o == nil || o.Table == nil {
		return o
	}
	origin, file := *o, *o.Table
	origin.Table, file.Schema = &file, schema
	return &origin
}
