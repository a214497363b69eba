package kernel

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"braid/internal/base/drift"
	"braid/internal/base/fileformat"
	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/duck"
)

const (
	// A row group is what a map decodes at a time, and what its filter can skip, however large the split.
	splitGroupRows = 63488
	splitOptions   = "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2, FILENAME_PATTERN '{i}', OVERWRITE_OR_IGNORE"
	// A small split, of about half a million rows, is one short task. Few rows are so wide that it reaches the second limit.
	smallRowGroups, mostSmallBytes = 8, 128 << 20
	// A large split goes by bytes. Few rows are so narrow that it reaches this limit, of 32 million.
	mostRowGroups = 512
	// A row group of rows that are wider than wideRow, in bytes, would not fit in memory. Those are cut at wideGroupBytes.
	wideRow, wideGroupBytes = 4 << 10, 32 << 20
)

// A Conversion turns some sources of one partition into splits.
type Conversion struct {
	Sources []Source
	// Columns are the table's. They must include the sources', in types as wide.
	Columns []piece.Column
	// Declared names the columns whose types the user gave, which allows what textfile.Column says.
	Declared []string
	Text     textfile.Options
	Extent   textfile.Extent // of each text file, from which the columns' types were inferred
	Dir      string          // an empty folder for the splits
	// SplitBytes, if set, is the size at which a split is cut, in place of half a million rows.
	SplitBytes int64
	// Ranges, if set, say that the sources are splits, and give the rows to take, which are counted through all of them in turn.
	Ranges []piece.RowRange
	// InTurn keeps it from the slot that is set aside for short tasks, however long it must then wait.
	InTurn bool
}

func (v *Conversion) declares(column string) bool {
	return slices.ContainsFunc(v.Declared, func(name string) bool { return strings.EqualFold(name, column) })
}

// forgives reports whether values that a folder gives a column may change as a declared type allows. The fields of a date or
// a time are usually padded, as in hour=07, and mean the same number either way. A postcode does not.
func (v *Conversion) forgives(column piece.Column) bool {
	return v.declares(column.Name) || partition.IsTimeField(column.Name) && integerType.MatchString(column.Type)
}

// A Converted is one split, not yet stored.
type Converted struct {
	Path string
	// File, from Convert, has the hash of its bytes, taken before they reached the disk. Store it under no other.
	File  piece.File
	Rows  int64
	Stats []piece.Stats
	// Widenings are those that its values allow.
	Widenings drift.Widenings
	Fixed     map[string]string // from Survey, for a Plain
	// Respelled is all that Survey gives for a file that must be converted, since a job would not find its columns by name, or would skip rows by false bounds.
	Respelled bool
	// Rejected, in a conversion's first split, counts by path the lines of each source that were set aside.
	Rejected map[string]int64
}

// Convert gathers small sources and cuts large ones, keeping the order of rows.
// No split is empty, and no value is rounded or cut to fit its column. Errors name
// the file, the line or column, and the remedy.
func (p *Pool) Convert(ctx context.Context, conversion Conversion) ([]Converted, error) {
	rep, err := p.ask(ctx, request{Convert: &conversion}, nil)
	if err != nil {
		return nil, err
	}
	return rep.Splits, nil
}

// A converter carries out one Conversion.
type converter struct {
	clerk
	*Conversion
	fixed map[string]string // SQL for each of the partition's columns, by its name in lower case
	// respelled has the own columns of those Parquet files that checkParquet has found not to be readable by name, or to need recoding.
	respelled map[string][]piece.Column
	// hasBlanks is textfile.Column's HasBlanks for each column.
	hasBlanks []bool
	// rejected has, by path, how many lines of each source were set aside.
	rejected *sync.Map
}

func (c clerk) converter(v *Conversion) (converter, error) {
	if err := checkTypes(v.Columns); err != nil {
		return converter{}, err
	}
	fixed, err := c.partitionValues(v)
	return converter{c, v, fixed, map[string][]piece.Column{}, make([]bool, len(v.Columns)), new(sync.Map)}, err
}

func (c clerk) convert(conversion *Conversion) ([]Converted, error) {
	if len(conversion.Sources) == 0 || len(conversion.Columns) == 0 { // then every file is empty
		return nil, nil
	}
	v, err := c.converter(conversion)
	if err != nil {
		return nil, err
	}
	var paths []string
	var sources []Source
	for _, source := range v.Sources {
		format, err := formatOf(source.Path, v.Text)
		if format == fileformat.Parquet && v.Ranges == nil {
			err = v.checkParquet(source.Path)
		}
		if err == nil {
			paths, sources = append(paths, source.Path), append(sources, source)
		} else if err != errNoRows {
			return nil, blame([]string{source.Path}, err, nil)
		}
	}
	if len(sources) == 0 {
		return nil, nil
	}
	// A split may lack a column, and so one without values is left out. A folder's stays, so that the rows are compared with it.
	kept := slices.DeleteFunc(slices.Clone(v.Columns), func(c piece.Column) bool {
		return c.Type == textfile.NoType && v.fixed[strings.ToLower(c.Name)] == ""
	})
	if len(kept) == 0 {
		kept = v.Columns
	}
	dir := filepath.Join(v.Dir, "splits")
	splits, tap, err := v.writeSplits(sources, kept, dir)
	if err != nil {
		return nil, blame(paths, err, func(path string) error {
			_, _, err := v.writeSplits([]Source{{Path: path}}, kept, dir)
			return err
		})
	}
	if splits, err = v.measureAll(splits, kept, tap); err == nil && len(splits) > 0 {
		splits[0].Rejected = map[string]int64{}
		for path, lines := range v.rejected.Range {
			splits[0].Rejected[path.(string)] = lines.(int64)
		}
	}
	return splits, err
}

// writeSplits gives the splits in the order of the rows, each with only its path and its hash, and the tap that saw those rows.
func (v converter) writeSplits(sources []Source, kept []piece.Column, dir string) (splits []Converted, tap *statsTap, err error) {
	all, err := batches(sources, v.Text)
	if err != nil {
		return nil, nil, err
	}
	if tap, err = newStatsTap(v.db, kept); err != nil {
		return nil, nil, err
	}
	var queries []string
	var scans []*duck.Source
	for _, b := range all {
		if v.Ranges != nil {
			queries = append(queries, v.readSplits(b.paths, kept))
			continue
		} else if b.format == fileformat.Parquet {
			queries = append(queries, v.readParquetFiles(b.paths, kept)...)
			continue
		}
		text, err := v.scanText(b, tap)
		if err != nil {
			return nil, nil, err
		}
		defer text.close()
		queries, scans = append(queries, v.castText(text, kept, duck.Scan(len(scans)))), append(scans, text.source)
	}
	query := tap.around(strings.Join(queries, " UNION ALL "))
	err = exactly(kept, func(stored []piece.Column) error {
		for i, c := range stored {
			stored[i].Type = withNoKeysAsText(c.Type)
		}
		write := func(limit string) (err error) {
			splits, err = v.copyToSplits(shaped(stored, query), scans, tap, dir, limit)
			return err
		}
		// DuckDB takes one limit at a time, so the rare split that passes the other is written again.
		if v.SplitBytes > 0 {
			if err := write(fmt.Sprint("FILE_SIZE_BYTES ", v.SplitBytes)); err != nil {
				return err
			} else if groups, err := v.mostRowGroupsIn(splits); err != nil || groups <= mostRowGroups {
				return err
			}
			return write(fmt.Sprint("ROW_GROUPS_PER_FILE ", mostRowGroups/2))
		}
		isLarge := func(split Converted) bool { return split.File.Size > mostSmallBytes }
		if err := write(fmt.Sprint("ROW_GROUPS_PER_FILE ", smallRowGroups)); err != nil || !slices.ContainsFunc(splits, isLarge) {
			return err
		}
		return write(fmt.Sprint("FILE_SIZE_BYTES ", mostSmallBytes/2))
	})
	return splits, tap, err
}

// readSplits reads them as a job does. It is one scan, since DuckDB may run the branches of a UNION ALL in any order,
// and a merged load is known only by its rows' places.
func (v converter) readSplits(paths []string, kept []piece.Column) string {
	return readParquet(literally(paths), kept) + " QUALIFY " + piece.AmongRows("row_number() OVER () - 1", v.Ranges)
}

// copyToSplits writes a query's rows again if the tap finds NaNs that dictionaries would have merged, or if the rows turn out to be wide.
func (v converter) copyToSplits(query string, scans []*duck.Source, tap *statsTap, dir, limit string) ([]Converted, error) {
	options, foreseen := fmt.Sprintf("%s, ROW_GROUP_SIZE %d, %s", splitOptions, splitGroupRows, limit), tap.nans.differ
	knownWide := tap.isWide
	if tap.groups, tap.rows, tap.groupBytes, tap.stopsIfWide = nil, 0, 0, !knownWide; foreseen {
		options += withoutDictionaries
	}
	splits, err := receiveSplits(dir, func(pipes string) error {
		write := func(more string) error {
			return v.db.RunTapped(fmt.Sprintf("COPY (%s) TO %s (%s%s)", query, sqltext.Quote(pipes), options, more), tap.Tap, scans...)
		}
		if knownWide {
			return v.withGroupsByBytes(write)
		}
		return write("")
	})
	tap.isWide = tap.isWide || err != nil && classify(err).Class == Memory // nobody sees the width of nested values in Parquet
	if err == nil && tap.nans.differ && !foreseen || tap.isWide && !knownWide {
		return v.copyToSplits(query, scans, tap, dir, limit)
	}
	return splits, err
}

// withGroupsByBytes gives a COPY the option that bounds a row group's bytes. DuckDB takes that only if it need not keep the
// rows' order, which its one thread does anyway.
func (c clerk) withGroupsByBytes(write func(option string) error) error {
	if err := c.db.Exec("SET preserve_insertion_order = false"); err != nil {
		return err
	}
	err := write(fmt.Sprint(", ROW_GROUP_SIZE_BYTES ", wideGroupBytes))
	return cmp.Or(err, c.db.Exec("SET preserve_insertion_order = true"))
}

// withNoKeysAsText stores an empty object as the text {}, which DuckDB casts to whichever STRUCT or MAP the column becomes.
func withNoKeysAsText(typ string) string {
	if typ == textfile.NoKeys {
		return "VARCHAR"
	}
	return sqltext.WithInner(typ, withNoKeysAsText)
}

func (v converter) mostRowGroupsIn(splits []Converted) (int64, error) {
	var paths []string
	for _, split := range splits {
		paths = append(paths, split.Path)
	}
	if len(paths) == 0 {
		return 0, nil
	}
	rows, err := v.db.Texts("SELECT max(num_row_groups) FROM parquet_file_metadata(" + sqltext.List(literally(paths)) + ")")
	if err != nil {
		return 0, err
	}
	return number(rows[0][0]), nil
}
