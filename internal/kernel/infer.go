package kernel

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"braid/internal/piece"
	"braid/internal/textfile"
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
	// Schemas has each different list of columns that a file has.
	Schemas []Schema
}

// A Schema is a file's own columns. They have types only if it is Parquet.
type Schema struct {
	Path    string // of the first file that has it
	Columns []piece.Column
	// Unended says that the file may have been cut inside its last value.
	Unended bool
}

// An inspection asks a child what some files hold.
type inspection struct {
	Sources []Source
	Text    textfile.Options
	Extent  textfile.Extent
}

// Findings are what some files hold, before their columns are united.
type Findings struct {
	Schemas []Schema
	Shapes  map[textfile.Format]*textfile.Shape
	known   map[piece.ID]bool // the schemas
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
	if len(all.Schemas) == 0 {
		return Inference{}, nil
	}
	rep, err := p.ask(ctx, request{Infer: &inference{Sources: sources, Found: all.columns()}}, nil)
	if err != nil {
		return Inference{}, err
	}
	rep.Inferred.Schemas = all.Schemas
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
		if info, err := os.Stat(source.Path); err == nil && formatOf(source.Path) != parquet { // the child reports the error
			bytes += info.Size()
		}
	}
	return lots
}

// Add takes in the findings of the next files.
func (f *Findings) Add(more *Findings) {
	if f.Shapes == nil {
		f.Shapes, f.known = map[textfile.Format]*textfile.Shape{textfile.CSV: {}, textfile.JSON: {}}, map[piece.ID]bool{}
	}
	for _, schema := range more.Schemas { // each JSON file may have its keys in an order of its own
		if id := piece.Name(formatOf(schema.Path), schema.Columns, schema.Unended); len(schema.Columns) > 0 && !f.known[id] {
			f.Schemas, f.known[id] = append(f.Schemas, schema), true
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
	listed := map[textfile.Format]bool{}
	for _, schema := range f.Schemas {
		if format := formatOf(schema.Path); format == parquet {
			lists = append(lists, schema.Columns)
		} else if !listed[format] {
			lists, listed[format] = append(lists, f.Shapes[format].Columns(format)), true
		}
	}
	return lists
}

func (c clerk) inspect(lot *inspection) (*Findings, error) {
	if _, err := batches(lot.Sources); err != nil {
		return nil, err
	}
	found := new(Findings)
	for _, source := range lot.Sources {
		path, format := source.Path, formatOf(source.Path)
		if format == parquet {
			columns, err := c.describe(ownRows(path))
			if err != nil {
				return nil, blame([]string{path}, err, nil)
			}
			if _, err := c.footerOf(path); err != nil {
				return nil, err
			}
			if err := refuseNamesakes(path, columns); err != nil {
				return nil, err
			}
			found.Add(&Findings{Schemas: []Schema{{Path: path, Columns: columns}}})
			continue
		}
		shape, err := textfile.Infer(path, lot.Text, lot.Extent)
		if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		schema := Schema{Path: path, Unended: textfile.IsUnended(path)}
		for _, field := range shape.Fields {
			schema.Columns = append(schema.Columns, piece.Column{Name: field.Name})
		}
		found.Add(&Findings{Schemas: []Schema{schema}, Shapes: map[textfile.Format]*textfile.Shape{format: shape}})
	}
	return found, nil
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
	if result.Partitions, err = c.partitionColumns(all.Sources); err != nil {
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

// widenFloats makes a DOUBLE of a column that is FLOAT in only some of the files. DuckDB unites FLOAT and BIGINT as FLOAT.
func widenFloats(united []piece.Column, found [][]piece.Column) {
	for i, c := range united {
		differs := func(own []piece.Column) bool {
			j := find(own, c.Name)
			return j >= 0 && own[j].Type != c.Type && own[j].Type != textfile.NoType
		}
		if c.Type == "FLOAT" && slices.ContainsFunc(found, differs) {
			united[i].Type = "DOUBLE"
		}
	}
}
