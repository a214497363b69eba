// Package fileformat says which format a user's file has, and decompresses it.
//
// A file's name decides. Only a name that has no extension, as Hive, Trino and Firehose write them, is known by the file's
// first bytes. So a.parquet.bak and a.csv.tmp are refused, and never read beside their originals. See journal/ordinary-files.md.
package fileformat

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"braid/internal/base/readsum"
)

// A Format is a way to write rows into a file.
type Format string

// The formats. ORC is known only so that it can be refused by name.
const (
	CSV     Format = "CSV"
	JSON    Format = "JSON"
	Parquet Format = "Parquet"
	Avro    Format = "Avro"
	orc     Format = "ORC"
)

// IsText reports whether a format's types must be inferred from its values.
func (f Format) IsText() bool { return f == CSV || f == JSON }

var (
	byExtension = map[string]Format{
		".csv": CSV, ".tsv": CSV, ".jsonl": JSON, ".ndjson": JSON, ".json": JSON,
		".parquet": Parquet, ".parq": Parquet, ".pq": Parquet, ".avro": Avro, ".orc": orc,
	}
	byFlag      = map[string]Format{"csv": CSV, "tsv": CSV, "w3c": CSV, "json": JSON, "parquet": Parquet, "avro": Avro}
	bySignature = map[string]Format{"PAR1": Parquet, "Obj\x01": Avro}
)

// Flags lists the values of --format.
const Flags = "csv, tsv, w3c, json, parquet or avro"

// CheckFlag refuses a value of --format that is neither empty nor one of Flags.
func CheckFlag(flag string) error {
	if Format(strings.ToUpper(flag)) == orc {
		return fmt.Errorf("--format %s: %s", flag, noORC)
	} else if flag != "" && byFlag[flag] == "" {
		return fmt.Errorf("--format takes %s, not %q", Flags, flag)
	}
	return nil
}

// Extension gives the part of a name that may say its format, in lower case: .csv for a.CSV.gz.
func Extension(path string) string { return strings.ToLower(filepath.Ext(UncompressedName(path))) }

// ByName gives the format that a file's name says, if any. In a.parquet.gzip, the last part tells of the pages inside.
func ByName(path string) Format { return byExtension[Extension(path)] }

// Stem takes the format and the compression off a name. Any other extension stays, since it may be all that tells two files apart.
func Stem(path string) string {
	plain := UncompressedName(path)
	if ByName(path) == "" {
		return plain
	}
	return strings.TrimSuffix(plain, filepath.Ext(plain))
}

// Suffix ends the name of a copy, so that it is read as the original is. It has no text that a user chose.
func Suffix(path string) string {
	extension := Extension(path)
	if extension != "" && ByName(path) == "" {
		extension = ".other"
	}
	return extension + strings.ToLower(path[len(UncompressedName(path)):])
}

const noORC = "braid cannot read ORC; write the table as Parquet, as with Hive's CREATE TABLE ... STORED AS PARQUET AS SELECT"

// CheckName refuses a file that Of would refuse whatever its bytes. Passing over it in silence would lose its rows.
func CheckName(path, flag string) error {
	switch named := ByName(path); {
	case named == orc:
		return fmt.Errorf("%s: %s", path, noORC)
	case named == "" && flag == "" && filepath.Ext(path) != "":
		return unknown(path)
	}
	return nil
}

func unknown(path string) error {
	return fmt.Errorf("%s: its name does not say its format; if it holds rows, add --format with %s; if not, move it away or pass over it with --exclude PATTERN",
		path, Flags)
}

// Stated gives the format that a file's name and the value of --format give it. It is empty if only the file's first bytes can tell.
func Stated(path, flag string) Format {
	named := ByName(path)
	if named != "" && !named.IsText() {
		return named
	}
	return cmp.Or(byFlag[flag], named)
}

// Of gives the format of a regular file, given the value of --format. That flag does not apply to a file whose name or
// signature shows a binary format, so text may lie beside Parquet.
func Of(path, flag string) (Format, error) {
	if err := cmp.Or(CheckFlag(flag), CheckName(path, flag)); err != nil {
		return "", err
	} else if filepath.Ext(path) != "" {
		return Stated(path, flag), nil
	}
	start, err := firstBytes(path)
	switch format := cmp.Or(bySignature[string(start)], byFlag[flag]); {
	case err != nil:
		return "", err
	case format != "":
		return format, nil
	case bytes.HasPrefix(start, []byte(orc)):
		return "", fmt.Errorf("%s: it begins as ORC does, and %s; if it is text, add --format", path, noORC)
	}
	return "", unknown(path)
}

func firstBytes(path string) ([]byte, error) {
	file, err := readsum.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, int64(len("PAR1"))))
}
