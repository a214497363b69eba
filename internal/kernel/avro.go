package kernel

// An Avro file is first written as Parquet, in its own types. Every check of a Parquet file's values then holds for it too.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/avrofile"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// An avroScan hands DuckDB the rows of one file, once. The caller must call Close.
type avroScan struct {
	*avrofile.File
	source *duck.Source
	query  string
}

func (c clerk) scanAvro(path string) (*avroScan, error) {
	refuse := func(err error) error {
		return errorf(Input, "%s: %v; correct the file or leave it out, and load again", path, err)
	}
	file, err := avrofile.Open(path)
	if err != nil {
		return nil, refuse(err)
	}
	var names []string
	for _, column := range file.Columns {
		names = append(names, column.Type)
	}
	types, err := c.db.Types(names)
	if err != nil {
		file.Close()
		return nil, refuse(err)
	}
	block := lane.NewBlock(duck.Kinds(types...))
	next := func() (*lane.Block, error) {
		if err := file.Fill(block, duck.ChunkRows); err != nil {
			return nil, refuse(err)
		} else if block.Rows == 0 {
			return nil, nil
		}
		return block, nil
	}
	// The count of rows is for the optimizer, which has nothing to choose here.
	source := &duck.Source{Types: types, Rows: 1 << 40, Open: func([]bool) func() (*lane.Block, error) { return next }}
	return &avroScan{file, source, named(file.Columns, duck.Scan(0))}, nil
}

// isBlankAvro reports whether a file is Avro of no bytes, as a capture writes for a period without events. It has no rows, and no columns.
func isBlankAvro(path string, format fileformat.Format) bool {
	info, err := os.Stat(path)
	return format == fileformat.Avro && err == nil && info.Size() == 0
}

func (c clerk) schemaOfAvro(path string) (Schema, error) {
	if isBlankAvro(path, fileformat.Avro) {
		return Schema{}, nil
	}
	scan, err := c.scanAvro(path)
	if err != nil {
		return Schema{}, err
	}
	defer scan.Close()
	columns, err := c.describe(noRows(scan.Columns)) // which spells the types as the ledger has them
	var empty []string
	if first, err := scan.source.Open(nil)(); err != nil {
		return Schema{}, err
	} else if first == nil {
		columns, empty = withoutGuesses(columns)
	}
	return Schema{Path: path, Format: fileformat.Avro, Columns: columns, Empty: empty}, cmp.Or(err, refuseNamesakes(path, columns))
}

// withAvroAsParquet calls convert with a Parquet file in the place of each Avro file. Its error names the originals.
func (c clerk) withAvroAsParquet(v Conversion, convert func(*Conversion) ([]Converted, error)) ([]Converted, error) {
	v.Sources = slices.DeleteFunc(slices.Clone(v.Sources), func(s Source) bool { return isBlankAvro(s.Path, fileformat.Stated(s.Path, v.Text.Format)) })
	var trueNames []string
	written, reads := map[string]piece.File{}, readsum.Process.Load()
	for i, source := range v.Sources {
		if format, _ := formatOf(source.Path, v.Text); format != fileformat.Avro { // convert reports any error
			continue
		}
		twin := filepath.Join(v.Dir, fmt.Sprint("avro-", i, ".parquet"))
		defer os.Remove(twin)
		file, err := c.writeAsParquet(&v, source.Path, twin)
		if err != nil {
			return nil, blame([]string{source.Path}, err, nil)
		}
		reads.Watch(twin, twin)
		v.Sources[i].Path, written[twin], trueNames = twin, file, append(trueNames, twin, source.Path)
	}
	splits, err := convert(&v)
	for twin, file := range written {
		if err := CheckFile(twin, file, reads); err != nil {
			return nil, err
		}
	}
	if ClassOf(err) == Input {
		err = errorf(Input, "%s", strings.NewReplacer(trueNames...).Replace(err.Error()))
	}
	return splits, err
}

func (c clerk) writeAsParquet(v *Conversion, path, to string) (piece.File, error) {
	scan, err := c.scanAvro(path)
	if err != nil {
		return piece.File{}, err
	}
	defer scan.Close()
	if i := slices.IndexFunc(scan.Wide, func(column string) bool { return !v.declares(column) }); i >= 0 {
		return piece.File{}, errorf(Input, "%s: column %q has decimals of over 38 digits, as BigQuery's BIGNUMERIC has; name its type with --type: "+
			"a DECIMAL such as DECIMAL(38,9) if all its values fit, DOUBLE to round them, or VARCHAR to keep them as text", path, scan.Wide[i])
	}
	options := fmt.Sprint("FORMAT parquet, COMPRESSION lz4, USE_TMP_FILE false, ROW_GROUP_SIZE ", splitGroupRows, withoutDictionaries)
	var notes []string
	for key, value := range scan.Notes {
		if strings.HasPrefix(key, "org.apache.spark.") { // these tell its calendar, as they do in Parquet
			notes = append(notes, fmt.Sprintf("%s: from_hex('%x')", sqltext.Name(key), value))
		}
	}
	if len(notes) > 0 {
		options += ", KV_METADATA {" + strings.Join(notes, ", ") + "}"
	}
	pipe, sum := to+".pipe", sha256.New()
	defer os.Remove(pipe)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(to), 0o700), os.RemoveAll(pipe)); err != nil { // a child that died may have left one
		return piece.File{}, err
	}
	if err := receive(pipe, to, sum, func() error {
		return c.withGroupsByBytes(func(byBytes string) error {
			return c.db.Run(fmt.Sprintf("COPY (%s) TO %s (%s%s)", scan.query, sqltext.Quote(pipe), options, byBytes), scan.source)
		})
	}); err != nil {
		return piece.File{}, err
	}
	info, err := os.Stat(to)
	if err != nil {
		return piece.File{}, err
	}
	return piece.File{Hash: piece.Hash(sum.Sum(nil)), Size: info.Size()}, nil
}
