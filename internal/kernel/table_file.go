package kernel

// This file reads the data files of Iceberg and Delta tables. Their columns are found by ID or by a stored name, at any
// depth, and so may have been renamed, added or dropped since the file was written. The SQL for that is made from each
// file's own footer, and refers to the file's fields only by their positions. DuckDB can match by IDs too, but only at the
// top, and not in a table that also has files without them.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/lane"
)

// A TableFile is what a map must know of a Plain that belongs to an Iceberg or Delta table.
type TableFile struct {
	Name string // for errors
	piece.TableFile
	// Deleted has a local file for each of Deletes: a Parquet file as it is or, for a vector, a row's place on each line.
	Deleted []string
}

// TypeOf spells a field's type, though not always as DuckDB would.
func TypeOf(f piece.Field) string {
	switch f.Type {
	case piece.StructField:
		return "STRUCT(" + join(f.Fields, func(_ int, f piece.Field) string { return sqltext.Name(f.Name) + " " + TypeOf(f) }) + ")"
	case piece.ListField:
		return TypeOf(f.Fields[0]) + "[]"
	case piece.MapField:
		return "MAP(" + TypeOf(f.Fields[0]) + ", " + TypeOf(f.Fields[1]) + ")"
	}
	return f.Type
}

// ColumnsOf gives a schema's columns as the ledger has them.
func (p *Pool) ColumnsOf(ctx context.Context, schema *piece.Schema) (columns []piece.Column, err error) {
	types := join(schema.Fields, func(_ int, f piece.Field) string { return "typeof(" + cast("NULL", TypeOf(f)) + ")" })
	err = p.Session(ctx, func(s *Session) error {
		rows, err := s.Query(ctx, "SELECT "+types)
		for i, spelled := range slices.Concat(rows...) {
			columns = append(columns, piece.Column{Name: schema.Fields[i].Name, Type: spelled})
		}
		return err
	})
	return columns, err
}

type transcription struct {
	From, To string
	Columns  []string
}

// Transcribe writes some columns of a Parquet file as JSON lines. It leaves out those that the file
// lacks, and the rows that have none of them. That is how a Delta checkpoint is read. The Parquet file must have
// the given hash. It returns that of the lines, taken before they reached the disk.
func (p *Pool) Transcribe(ctx context.Context, from string, file piece.File, to string, columns []string) (piece.Hash, error) {
	rep, err := p.askChecked(ctx, from, file, request{Transcribe: &transcription{from, to, columns}})
	if err != nil {
		return piece.Hash{}, err
	}
	return rep.Transcribed, nil
}

func (c clerk) transcribe(t *transcription) (written piece.Hash, err error) {
	own, err := c.describe(ownRows(t.From))
	if err := cmp.Or(err, footersOf(c.db).checkPages(t.From, Query)); err != nil {
		return written, err
	}
	selected, present := []string{"NULL AS nothing"}, []string{"false"}
	for _, column := range own {
		if name := sqltext.Name(column.Name); slices.Contains(t.Columns, column.Name) {
			selected, present = append(selected, name), append(present, name+" IS NOT NULL")
		}
	}
	pipe, sum := t.To+".pipe", sha256.New()
	defer os.Remove(pipe)
	err = receive(pipe, t.To, sum, func() error {
		return c.db.Exec(fmt.Sprintf("COPY (SELECT %s %s WHERE %s) TO %s (FORMAT json, USE_TMP_FILE false)", strings.Join(selected, ", "), ownRows(t.From), strings.Join(present, " OR "), sqltext.Quote(pipe)))
	})
	if written = piece.Hash(sum.Sum(nil)); err != nil || !mayHoldFloats(own) {
		return written, err
	}
	read, quoted := sha256.New(), sha256.New()
	err = rewrite(t.To, func(to io.Writer, from io.Reader) error {
		return quoteNonFinite(io.MultiWriter(to, quoted), io.TeeReader(from, read))
	})
	if err == nil && piece.Hash(read.Sum(nil)) != written {
		err = fmt.Errorf("read %s: %w", t.To, lane.ErrAltered)
	}
	return piece.Hash(quoted.Sum(nil)), err
}

// readTableFiles gives queries for the rows of those files that belong to tables. Neighbours that are read alike share one.
func (e *engine) readTableFiles(files []Plain, columns []piece.Column) (reads []string, err error) {
	var last reading
	var alike []string
	var paths []string
	files = slices.DeleteFunc(slices.Clone(files), func(file Plain) bool { return file.Table == nil })
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	cells, err := e.admit(paths)
	if err != nil {
		return nil, err
	}
	deletes, footers := newDeleteReader(e), footersOf(e.db, cells...)
	for i, file := range files {
		next, err := footers.readingOf(file.Table, cells[i], deletes, columns)
		if err != nil {
			return nil, errorf(ClassOf(classify(err)), "%s: %s", file.Table.Name, strings.ReplaceAll(err.Error(), cells[i], "it"))
		}
		if next != last {
			last, alike, reads = next, nil, append(reads, "")
		}
		alike = append(alike, cells[i])
		// For can_have_nan, see readParquet.
		reads[len(reads)-1] = fmt.Sprintf("SELECT %s FROM read_parquet(%s, hive_partitioning = false, can_have_nan = true) AS stored(%s)%s", last.selected, sqltext.List(alike), last.aliases, last.where)
	}
	return reads, nil
}

// A reading is the SQL for one file, less its path.
type reading struct {
	selected, aliases, where string
	footer                   string // only files with equal fields may be read together
}

func (f *footers) readingOf(file *TableFile, cell string, deletes *deleteReader, columns []piece.Column) (r reading, err error) {
	footer, err := f.ask(cell, storedFields)
	if err != nil {
		return r, err
	}
	counted, err := f.ask(cell, question{"num_rows", "parquet_file_metadata", "true"})
	if err != nil {
		return r, err
	}
	if rows := number(counted[0][0]); file.Rows >= 0 && rows != file.Rows {
		return r, errorf(Query, "it has %d rows, and its table's log says %d; restore the file that was committed", rows, file.Rows)
	}
	if err := f.checkPages(cell, Query); err != nil {
		return r, err
	}
	root, _ := parseStored(footer)
	p := projection{TableFile: file, byID: file.Schema.ByID && root.hasIDs()}
	if file.Schema.ByID && !p.byID && !slices.ContainsFunc(file.Schema.Fields, func(f piece.Field) bool { return len(f.Stored) > 0 }) {
		return r, errorf(Query, "its columns have no field IDs, and its table has no name mapping to find them by")
	}
	misleads, err := f.hasSignedBounds(cell)
	if err != nil {
		return r, err
	}
	r.selected = join(columns, func(_ int, c piece.Column) string {
		value := p.column(c, root)
		if misleads && mayBeBytes.MatchString(c.Type) { // DuckDB does not follow bounds through a lambda
			value = "list_transform([" + value + "], lambda same: same)[1]"
		}
		return value + " AS " + sqltext.Name(c.Name)
	})
	n, err := f.notesOf(cell)
	if err != nil {
		return r, err
	}
	if err := n.calendar().refuseShifted(f.db, cell, Query); err != nil {
		return r, err
	}
	r.aliases, r.footer = root.aliases(), fmt.Sprintf("%q", footer)
	r.where, err = deletes.joins(&p, root)
	return r, cmp.Or(err, p.err)
}

// mayBeBytes matches a type that Parquet may store, at some depth, as an array of bytes.
var mayBeBytes = lazy.Regexp(`VARCHAR|BLOB|DECIMAL|UUID`)

// storedFields asks for what parseStored takes.
var storedFields = question{"name, num_children, field_id, converted_type, repetition_type, duckdb_type", "parquet_schema", "true"}

// columnAt is the alias of a file's column.
func columnAt(place int) string { return fmt.Sprint("c", place) }

func (f storedField) aliases() string {
	return join(f.fields, func(i int, _ storedField) string { return columnAt(i) })
}

// A storedField is a column of a Parquet file, or a part of one. It is nested as a piece.Field is.
type storedField struct {
	name, id string // the ID is empty if it has none
	typ      string
	spelled  string // as DuckDB reads it, with all its parts
	fields   []storedField
}

// parseStored takes one field from the start of a footer's flat list, in which each group comes before its members.
func parseStored(footer [][]string) (f storedField, rest [][]string) {
	row, rest := footer[0], footer[1:]
	f = storedField{name: row[0], id: row[2], typ: row[5], spelled: row[5]}
	for range number(row[1]) {
		var member storedField
		member, rest = parseStored(rest)
		f.typ, f.fields = piece.StructField, append(f.fields, member)
	}
	if len(f.fields) != 1 {
		return f, rest
	}
	// Parquet puts a repeated group between a list or map and its parts. In the older forms of a list, that is the element.
	switch between := f.fields[0]; row[3] {
	case "MAP":
		f.typ, f.fields = piece.MapField, between.fields
	case "LIST":
		if f.typ = piece.ListField; len(between.fields) == 1 && !isElement(f.name, between.name) {
			f.fields = between.fields
		} else if len(between.fields) == 0 {
			f.fields[0].typ = strings.TrimSuffix(f.spelled, "[]")
		}
	}
	return f, rest
}

func (f storedField) hasIDs() bool {
	return slices.ContainsFunc(f.fields, func(member storedField) bool { return member.id != "" || member.hasIDs() })
}

// A projection writes SQL that gives a schema's fields from those of one file.
type projection struct {
	*TableFile
	byID  bool
	depth int // of lambdas
	err   error
	// lacked names some field that was asked for, and that the file does not have.
	lacked string
}

func (p *projection) column(c piece.Column, root storedField) string {
	i := slices.IndexFunc(p.Schema.Fields, func(f piece.Field) bool { return strings.EqualFold(f.Name, c.Name) })
	if i < 0 { // another site has it
		return cast("NULL", c.Type)
	}
	value, place := p.member(p.Schema.Fields[i], root, columnAt)
	if place >= 0 && root.fields[place].spelled != c.Type && strings.Contains(c.Type, "STRUCT(") {
		value = "[" + value + "][1]" // see readFields
	}
	return cast(value, c.Type)
}

// member finds a field among those of a stored struct. If it can be taken as it is, its place there is given, and else -1.
func (p *projection) member(f piece.Field, within storedField, at func(place int) string) (sql string, unchanged int) {
	matches := func(s storedField) bool {
		if p.byID {
			return s.id == strconv.Itoa(f.ID)
		}
		return slices.Contains(f.Stored, s.name)
	}
	place := slices.IndexFunc(within.fields, matches)
	if slices.ContainsFunc(within.fields[place+1:], matches) { // a name mapping can come to that, when a name is used again
		p.err = errorf(Query, "%q is the table's name for more than one of its columns; correct the table's name mapping, or rewrite the file", f.Name)
	}
	if place < 0 && !p.Schema.ByID { // Delta, like Spark, ignores case
		place = slices.IndexFunc(within.fields, func(s storedField) bool { return len(f.Stored) > 0 && strings.EqualFold(s.name, f.Stored[0]) })
	}
	if place < 0 {
		p.lacked = f.Name
		if value, ok := p.Values[f.ID]; ok {
			return cast(sqltext.Quote(value), TypeOf(f)), -1
		}
		return cast("NULL", TypeOf(f)), -1
	}
	if sql = p.value(f, within.fields[place], at(place)); sql != at(place) {
		return sql, -1
	}
	return sql, place
}

// value turns SQL for a stored field into SQL for the schema's. It leaves it as it is if it can, so that DuckDB
// still skips row groups by it, and reads only the parts of a struct that are used.
func (p *projection) value(f piece.Field, s storedField, sql string) string {
	switch {
	case len(f.Fields) == 0:
		return p.leaf(f, s, sql)
	case f.Type != s.typ || f.Type != piece.StructField && len(f.Fields) != len(s.fields):
		return p.refuse(f, s)
	case f.Type == piece.StructField:
		same := len(f.Fields) == len(s.fields)
		members := join(f.Fields, func(i int, member piece.Field) string {
			value, place := p.member(member, s, func(place int) string { return fmt.Sprintf("struct_extract_at(%s, %d)", sql, place+1) })
			same = same && place == i && s.fields[i].name == member.Name
			return sqltext.Name(member.Name) + " := " + value
		})
		if same {
			return sql
		}
		return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END", sql, members)
	}
	p.depth++
	defer func() { p.depth-- }()
	item := fmt.Sprint("item", p.depth)
	if f.Type == piece.ListField {
		if element := p.value(f.Fields[0], s.fields[0], item); element != item {
			return fmt.Sprintf("list_transform(%s, lambda %s: %s)", sql, item, element)
		}
		return sql
	}
	key, value := "struct_extract_at("+item+", 1)", "struct_extract_at("+item+", 2)"
	if k, v := p.value(f.Fields[0], s.fields[0], key), p.value(f.Fields[1], s.fields[1], value); k != key || v != value {
		return fmt.Sprintf("map_from_entries(list_transform(map_entries(%s), lambda %s: struct_pack(key := %s, value := %s)))", sql, item, k, v)
	}
	return sql
}

const withZone = textfile.Zoned

// promotion matches a stored type and the schema's, with > between, if the formats allow the one to stand for the other.
var promotion = lazy.Regexp(`^(U?(TINYINT|SMALLINT|INTEGER|BIGINT)>(TINYINT|SMALLINT|INTEGER|BIGINT|DOUBLE|DECIMAL.*)|FLOAT>DOUBLE|DECIMAL[^>]*>DECIMAL.*|` +
	`(DATE|TIMESTAMP(_MS|_NS)?)>TIMESTAMP(_NS)?|BLOB>UUID|JSON>VARCHAR|"NULL">.*)$`)

func (p *projection) leaf(f piece.Field, s storedField, sql string) string {
	if s.typ == "TIMESTAMP_NS" && f.Type != s.typ { // the formats' libraries cut, and so do the bounds in the log; a cast would round
		sql = withoutNanoseconds(sql)
	}
	if s.typ == "TIMESTAMPTZ_NS" && (f.Type == withZone || f.Type == "TIMESTAMP") {
		sql, s.typ = cast(withoutNanoseconds(sql), withZone), withZone
	}
	switch pair := s.typ + ">" + f.Type; {
	case s.typ == f.Type:
		return sql
	case promotion.MatchString(pair):
		return cast(sql, f.Type)
	// Spark's INT96 has no zone, and means UTC. A cast would take it for the job's.
	case f.Type == withZone && promotion.MatchString(s.typ+">TIMESTAMP"):
		return "timezone('UTC', " + cast(sql, "TIMESTAMP") + ")"
	case pair == withZone+">TIMESTAMP":
		return "timezone('UTC', " + sql + ")"
	case pair == "BLOB>VARCHAR":
		return "decode(" + sql + ")"
	case pair == "VARCHAR>BLOB":
		return "encode(" + sql + ")"
	}
	return p.refuse(f, s)
}

func (p *projection) refuse(f piece.Field, s storedField) string {
	p.err = errorf(Query, "it holds %q as %s, and its table has %s, to which braid does not promote that", f.Name, s.spelled, TypeOf(f))
	return "NULL"
}
