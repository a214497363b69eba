package piece

// A TableFile says how to read one data file of an Iceberg or Delta table, as one snapshot has it.
//
// Such a file is not read until a job needs it, so its split's Hash is no hash of its bytes. It is a name, made
// from the file's own name and version and from all that is here.
type TableFile struct {
	Schema *Schema `cbor:"Schema,omitempty"`
	// Rows counts the deleted ones too. It is -1 if the table does not say.
	Rows int64 `cbor:"Rows"`
	// Values has, as text and by a field's ID, the partition's values that are not NULL. The file need not hold them.
	Values  map[int]string `cbor:"Values,omitempty"`
	Deletes []Deletes      `cbor:"Deletes,omitempty"`
}

// Deletes say which rows of a data file do not count. They are in a Parquet file of
// Iceberg's position deletes or equality deletes, or else in a deletion vector.
type Deletes struct {
	Name    string `cbor:"Name,omitempty" json:"Name"`
	Version string `cbor:"Version,omitempty" json:"Version"`
	// Path is set for position deletes. It is how they spell the data file's name.
	Path string `cbor:"Path,omitempty" json:"Path"`
	// A vector is at Offset in its file or, if it has none, is Inline. It deletes so many Rows.
	Offset int64  `cbor:"Offset,omitempty" json:"Offset"`
	Inline []byte `cbor:"Inline,omitempty" json:"Inline"`
	Rows   int64  `cbor:"Rows,omitempty" json:"Rows"`
	// Keys is set for equality deletes, and has the fields that are compared. A nested one is wrapped in the structs around it.
	// They are not looked up in the schema, since a field that has been dropped from it still counts.
	Keys []Field `cbor:"280,keyasint,omitempty" json:",omitzero"`
}

// IsVector reports whether the deletes are a deletion vector.
func (d Deletes) IsVector() bool { return d.Path == "" && len(d.Keys) == 0 }

// A Schema has a snapshot's columns, and says how to find them in its files, which may have been written under other names.
type Schema struct {
	// Version is the same for equal schemas.
	Version ID `cbor:"Version"`
	// ByID says that a file's fields are known by their IDs, if they have any.
	ByID   bool    `cbor:"ByID"`
	Fields []Field `cbor:"Fields"`
	// Table is the ID that its writers gave the table. It has no part in Version.
	Table string `cbor:"Table,omitempty"`
}

// A Field is a column, or a part of one.
type Field struct {
	Name string `cbor:"Name" json:"Name"`
	// Type is DuckDB's, or one of the nested ones below.
	Type string `cbor:"Type" json:"Type"`
	ID   int    `cbor:"ID" json:"ID"`
	// Stored lists the names that it may have in a file that is not read by IDs.
	Stored []string `cbor:"Stored,omitempty" json:"Stored"`
	// Fields has a struct's fields, a list's element, or a map's key and value.
	Fields []Field `cbor:"Fields,omitempty" json:"Fields"`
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
