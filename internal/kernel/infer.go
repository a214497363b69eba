package kernel

import (
	"cmp"
	"context"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/fileformat"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
)

const (
	// FilesAtOnce is the most files in one request to a child, so that thousands of small ones keep every slot busy.
	FilesAtOnce = 200
	// inspectBytes does the same for large ones. It is in bytes on disk, and takes about a tenth of a second.
	inspectBytes = 16 << 20
)

// An Inference is what some files hold.
type Inference struct {
	// Columns are those of all the files by name, and of their partitions. One that holds no value has the type
	// "NULL", so that it clashes with nothing.
	Columns []piece.Column
	// Partitions are those of the columns that folders give.
	Partitions []piece.Column
	// OnlyNullWord names those whose only value is the word NULL. That is text in a text column, and NULL in any other.
	OnlyNullWord []string
	// Schemas has each different list of columns that a file has.
	Schemas []Schema
	// Shapes sum up the values of the text files.
	Shapes map[fileformat.Format]*textfile.Shape
	// HasRejects says that there is something to store even if no file shows a column.
	HasRejects bool
}

// A Schema is a file's own columns. They have types only if it is Parquet or Avro.
type Schema struct {
	Path    string // of the first file that has it
	Format  fileformat.Format
	Columns []piece.Column
	// Stored has a Parquet file's columns as DuckDB reads them, which is without the zone of an INT96.
	Stored []piece.Column
	// Empty names the columns that have only NULLs in every such Parquet file, by their footers.
	Empty []string
	// Unended says that the file may have been cut inside its last value.
	Unended bool
	Head    textfile.Head
	// RangeIndex names a column that pandas has left out of a Parquet file's rows.
	RangeIndex string
	// WideIntegers says that some column of bytes in a Parquet file is meant as integers of 128 bits.
	WideIntegers bool
}

// An inspection asks a child what some files hold.
type inspection struct {
	Sources []Source
	Text    textfile.Options
	Extent  textfile.Extent
}

// Findings are what some files hold, before their columns are united.
type Findings struct {
	Schemas    []Schema
	Shapes     map[fileformat.Format]*textfile.Shape
	HasRejects bool
	known      map[piece.ID]int // the places of the schemas
}

// An inference asks a child to unite the columns that were found, which only DuckDB can do for Parquet's types.
type inference struct {
	Sources []Source
	Found   [][]piece.Column
}

// Infer reads the text files to the given extent, and the schema of each Parquet file. Errors name the file, the line and the remedy.
func (p *Pool) Infer(ctx context.Context, sources []Source, text textfile.Options, extent textfile.Extent) (Inference, error) {
	found, err := p.Inspect(ctx, sources, text, extent)
	if err != nil {
		return Inference{}, err
	}
	return p.Unite(ctx, sources, found)
}

// Inspect is the half of Infer that reads files.
func (p *Pool) Inspect(ctx context.Context, sources []Source, text textfile.Options, extent textfile.Extent) (*Findings, error) {
	lots := inspections(sources, inspection{Text: text, Extent: extent})
	found := make([]*Findings, len(lots))
	group, each := errgroup.WithContext(ctx)
	for i, lot := range lots {
		group.Go(func() error {
			rep, err := p.ask(each, request{Inspect: lot}, nil)
			if err == nil {
				found[i] = rep.Found
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	all := new(Findings)
	for _, f := range found {
		all.Add(f)
	}
	return all, nil
}

// Unite is the other half, given the findings of all the sources.
func (p *Pool) Unite(ctx context.Context, sources []Source, all *Findings) (Inference, error) {
	if len(all.Schemas) == 0 && !all.HasRejects {
		return Inference{}, nil
	}
	rep, err := p.ask(ctx, request{Infer: &inference{Sources: sources, Found: all.columns()}}, nil)
	if err != nil {
		return Inference{}, err
	}
	rep.Inferred.Schemas, rep.Inferred.Shapes, rep.Inferred.HasRejects = all.Schemas, all.Shapes, all.HasRejects
	return *rep.Inferred, nil
}

func inspections(sources []Source, empty inspection) (lots []*inspection) {
	var bytes int64
	for i, source := range sources {
		if i == 0 || bytes >= inspectBytes || len(lots[len(lots)-1].Sources) == FilesAtOnce {
			lots, bytes = append(lots, new(empty)), 0
		}
		last := lots[len(lots)-1]
		last.Sources = append(last.Sources, source)
		format, _ := formatOf(source.Path, empty.Text) // the child reports any error
		if info, err := os.Stat(source.Path); err == nil && format.IsText() {
			bytes += info.Size()
		}
	}
	return lots
}

// Add takes in the findings of the next files.
func (f *Findings) Add(more *Findings) {
	if f.Shapes == nil {
		f.Shapes, f.known = map[fileformat.Format]*textfile.Shape{fileformat.CSV: {}, fileformat.JSON: {}}, map[piece.ID]int{}
	}
	f.HasRejects = f.HasRejects || more.HasRejects
	for _, schema := range more.Schemas { // each JSON file may have its keys in an order of its own
		id := piece.Name(schema.Format, schema.Columns, schema.Unended, schema.Head, schema.RangeIndex, schema.WideIntegers)
		if i, known := f.known[id]; known {
			f.Schemas[i].Empty = slices.DeleteFunc(f.Schemas[i].Empty, func(name string) bool { return !slices.Contains(schema.Empty, name) })
		} else if len(schema.Columns) > 0 {
			f.known[id] = len(f.Schemas)
			f.Schemas = append(f.Schemas, schema)
		}
	}
	for format, shape := range more.Shapes {
		if known := f.Shapes[format]; known != nil && shape != nil { // findings may come from a node
			known.Merge(shape)
		}
	}
}

// columns lists the columns of each format of text and of each Parquet schema, those of the first file first.
func (f *Findings) columns() (lists [][]piece.Column) {
	listed := map[fileformat.Format]bool{}
	for _, schema := range f.Schemas {
		if format := schema.Format; !format.IsText() {
			lists = append(lists, schema.Columns)
		} else if !listed[format] {
			lists, listed[format] = append(lists, f.Shapes[format].Columns(format)), true
		}
	}
	return lists
}

func (c clerk) inspect(lot *inspection) (*Findings, error) {
	if _, err := batches(lot.Sources, lot.Text); err != nil {
		return nil, err
	}
	found := new(Findings)
	for _, source := range lot.Sources {
		path := source.Path
		format, err := formatOf(path, lot.Text)
		if err != nil {
			return nil, err
		}
		if !format.IsText() {
			schema, err := c.schemaOf(path, format)
			if err != nil {
				return nil, blame([]string{path}, err, nil)
			}
			found.Add(&Findings{Schemas: []Schema{schema}})
			continue
		}
		shape, err := textfile.Infer(path, source.options(lot.Text), lot.Extent)
		if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		schema := Schema{Path: path, Format: format, Unended: format == fileformat.CSV && textfile.IsUnended(path), Head: shape.Head()}
		for _, field := range shape.Fields {
			schema.Columns = append(schema.Columns, piece.Column{Name: field.Name})
		}
		found.Add(&Findings{Schemas: []Schema{schema}, Shapes: map[fileformat.Format]*textfile.Shape{format: shape}, HasRejects: schema.Head.HasRejects})
	}
	return found, nil
}

func (c clerk) schemaOf(path string, format fileformat.Format) (_ Schema, err error) {
	if format == fileformat.Avro {
		return c.schemaOfAvro(path)
	}
	schema := Schema{Path: path, Format: fileformat.Parquet}
	if schema.Stored, err = c.describe(ownRows(path)); err != nil {
		return schema, err
	}
	footer, err := c.footerOf(path)
	if err := cmp.Or(err, refuseNamesakes(path, schema.Stored)); err != nil {
		return schema, err
	}
	if schema.Columns, err = c.withInstants(path, schema.Stored, footer); err != nil {
		return schema, err
	}
	if hasRows, err := c.hasRows(path); !hasRows {
		schema.Columns, schema.Empty = withoutGuesses(schema.Columns)
		return schema, err
	}
	notes, err := footersOf(c.db).notesOf(literally([]string{path})[0])
	if schema.RangeIndex, schema.WideIntegers = notes.rangeIndex(), notes.hasWideIntegers(); err != nil {
		return schema, err
	}
	empty, err := c.db.Script("SELECT path_in_schema FROM parquet_metadata(" + sqltext.List(literally([]string{path})) +
		") GROUP BY ALL HAVING bool_and(stats_null_count IS NOT DISTINCT FROM row_group_num_rows) ORDER BY ALL")
	schema.Empty = slices.Concat(empty...)
	return schema, err
}

func (c clerk) hasRows(parquet string) (bool, error) {
	rows, err := c.db.Texts("SELECT 1 " + ownRows(parquet) + " LIMIT 1")
	return len(rows) > 0, err
}

// statedType matches the types that no writer gives a column for want of values.
var statedType = lazy.Regexp(`^(DECIMAL|DATE|TIME|BIGINT)`)

// withoutGuesses is for the columns of a file without rows, and also names them. Its types count only if one of them shows
// that the writer had a schema. A DOUBLE never does, since pandas calls every empty column that.
func withoutGuesses(stored []piece.Column) (columns []piece.Column, names []string) {
	hasSchema := slices.ContainsFunc(stored, func(c piece.Column) bool { return statedType.MatchString(c.Type) })
	for _, c := range stored {
		if !hasSchema || c.Type == "DOUBLE" {
			c.Type = textfile.NoType
		}
		columns, names = append(columns, c), append(names, c.Name)
	}
	return columns, names
}

func (c clerk) infer(all *inference) (_ *Inference, err error) {
	var result Inference
	for _, found := range all.Found {
		if err := checkTypes(found); err != nil {
			return nil, err
		}
		found = spelledAs(found, result.Columns)
		query := noRows(found) // even one list goes through DuckDB, which spells its types as the ledger has them
		if result.Columns != nil {
			query = "(" + noRows(result.Columns) + ") UNION ALL BY NAME (" + query + ")"
		}
		if result.Columns, err = c.describe(query); err != nil {
			return nil, err
		}
	}
	widenFloats(result.Columns, all.Found)
	if err := partitionColumns(all.Sources, &result); err != nil {
		return nil, err
	}
	for _, column := range result.Partitions {
		if i := find(result.Columns, column.Name); i >= 0 {
			result.Columns[i].Type = column.Type
		} else {
			result.Columns = append(result.Columns, column)
		}
	}
	return &result, nil
}

// widenFloats makes a DOUBLE of a column, or a part of one, that is FLOAT in only some of the files. DuckDB unites FLOAT and BIGINT as FLOAT.
func widenFloats(united []piece.Column, found [][]piece.Column) {
	for _, own := range slices.Concat(found...) {
		if i := find(united, own.Name); i >= 0 {
			united[i].Type = sqltext.WithPaired(united[i].Type, own.Type, func(all, its string) string {
				if all == "FLOAT" && its != all && its != textfile.NoType {
					return "DOUBLE"
				}
				return all
			})
		}
	}
}
