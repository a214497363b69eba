package kernel

// This file gives the columns of a file's folders their types and values. DuckDB's hive_partitioning is never used for that: it
// takes every folder of a path that is named column=value, even one above the table's, and its types depend on a value's escapes.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"braid/internal/base/lazy"
	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
)

// foldersOf reads a source's partition.
func foldersOf(source Source, types partition.Types) (partition.Partition, error) {
	p := types.Parse(source.Partition)
	for i, term := range p {
		if _, repeated := p[:i].Term(term.Column); repeated || term.Column == "" || strings.Count(term.Spelled, "=") != 1 {
			return nil, errorf(Input, "%s: the folders %s do not each give one column a value; rename or move them", source.Path, source.Partition)
		} else if !utf8.ValidString(term.Text()) {
			return nil, errorf(Input, "%s: the value in the folder %q is not UTF-8; rename or move it", source.Path, term.Spelled)
		}
	}
	return p, nil
}

// partitionColumns lists the columns in the order of their names, as DuckDB does.
func partitionColumns(sources []Source, into *Inference) error {
	examples, terms := map[string]Source{}, map[string][]partition.Term{}
	for _, source := range slices.Backward(sources) {
		examples[source.Partition] = source
	}
	var first partition.Partition
	for i, name := range slices.Sorted(maps.Keys(examples)) {
		p, err := foldersOf(examples[name], nil)
		switch {
		case err != nil:
			return err
		case name == "" && len(examples) > 1:
			return errorf(Input, "%s is in no partition; keep all of a table's files in folders named column=value, or none", examples[name].Path)
		case i == 0:
			first = p
		case len(p) != len(first) || len(p.In(first)) != len(p):
			return errorf(Input, "the partitions %s and %s differ in their columns; give every file's folders the same columns", first, p)
		}
		for _, term := range p {
			terms[term.Column] = append(terms[term.Column], term)
		}
	}
	slices.SortFunc(first, func(a, b partition.Term) int { return cmp.Compare(a.Name(), b.Name()) })
	for _, column := range first {
		typ, hasNullWord := textfile.NoType, false
		for _, term := range terms[column.Column] {
			if strings.EqualFold(term.Text(), "NULL") {
				hasNullWord = true
			} else if term.Value.Kind != partition.Null {
				typ = holdingBoth(typ, typeOfFolder(term))
			}
		}
		if into.Partitions = append(into.Partitions, piece.Column{Name: column.Name(), Type: typ}); hasNullWord && typ == textfile.NoType {
			into.OnlyNullWord = append(into.OnlyNullWord, column.Name())
		}
	}
	return nil
}

var endsWithZone = lazy.Regexp(`:[\d.]+ ?(Z|UTC|[+-][\d:]+)$`)

// typeOfFolder takes a padded number for a code, unless it is a field of a time, as in hour=07.
func typeOfFolder(term partition.Term) string {
	text := term.Text()
	n, err := strconv.ParseInt(text, 10, 64)
	_, isTime := partition.Guess(term.Spelled)[0].Value.Time()
	switch {
	case err == nil && (strconv.FormatInt(n, 10) == text || text[0] == '0' && partition.IsTimeField(term.Name())):
		return "BIGINT"
	case !isTime || strings.Contains(text, "/"):
		return "VARCHAR"
	case !strings.Contains(text, ":"):
		return "DATE"
	case endsWithZone.MatchString(text):
		return withZone
	}
	return "TIMESTAMP"
}

func holdingBoth(a, b string) string {
	times := []string{"DATE", "TIMESTAMP", withZone}
	if i, j := slices.Index(times, a), slices.Index(times, b); i >= 0 && j >= 0 {
		return times[max(i, j)]
	} else if a == b || a == textfile.NoType {
		return b
	}
	return "VARCHAR"
}

// partitionValues gives SQL for each of the partition's columns, by its name in lower case.
func (c clerk) partitionValues(v *Conversion) (map[string]string, error) {
	source := v.Sources[0]
	if slices.ContainsFunc(v.Sources, func(s Source) bool { return s.Partition != source.Partition }) {
		return nil, errorf(Input, "convert %s: its batch spans several partitions", source.Path)
	}
	p, err := foldersOf(source, partition.TypesOf(v.Columns))
	if len(p) == 0 {
		return nil, err
	}
	values := map[string]string{}
	for _, term := range p {
		name, i := strings.ToLower(term.Column), find(v.Columns, term.Column)
		if values[name] = sqltext.Quote(term.Text()); term.Value.Kind == partition.Null {
			values[name] = "NULL"
		} else if i >= 0 {
			if err := checkPartitionValue(term.Text(), v.Columns[i], v.forgives(v.Columns[i])); err != nil {
				return nil, errorf(Input, "%s: in the folder %s, %v", source.Path, source.Partition, err)
			}
			if v.Columns[i].Type == withZone { // spell out its zone, or a job would read it in its own
				exact, err := c.db.Texts("SELECT " + cast(values[name], withZone))
				if err != nil {
					return nil, err
				}
				values[name] = sqltext.Quote(exact[0][0])
			}
		}
	}
	return values, nil
}

// plainInteger leaves out 1e3 and 1.0, which are more likely codes than other ways to write a number.
var plainInteger = lazy.Regexp(`^-?\d+$`)

// checkPartitionValue refuses a value that its column would change. It also refuses a second way to write a date, since
// DuckDB reads more of those than package partition does.
func checkPartitionValue(value string, column piece.Column, declared bool) error {
	if err := (textfile.Column{Name: column.Name, Type: column.Type, Declared: declared}).Checker()([]byte(value)); err != nil {
		return err
	}
	if integerType.MatchString(column.Type) && !declared && !plainInteger.MatchString(value) {
		return fmt.Errorf("%q is not written as a whole number, which column %q is; rename the folder or, if it is that number, add --type '%[2]s=%[3]s'", value, column.Name, column.Type)
	}
	if _, err := time.Parse(time.DateOnly, value); err != nil && column.Type == "DATE" {
		return fmt.Errorf("the date %q is not written like 2027-01-04; rename the folder, so that each day has one name", value)
	}
	return nil
}

// differsFromFolder is SQL that is true where a file gives a partition's column another value than its folder does.
// Even as text, the number 7 agrees with the folder hour=07, and a time with a folder that spells out its fraction.
func differsFromFolder(value, folder, typ string) string {
	if folder == "NULL" {
		return value + " IS NOT NULL"
	}
	return fmt.Sprintf("%s IS NOT NULL AND TRY_CAST(%[1]s AS %[3]s) IS DISTINCT FROM CAST(%[2]s AS %[3]s) AND NOT coalesce(CAST(%[1]s AS VARCHAR) = ltrim(%[2]s, '0') OR CAST(%[1]s AS VARCHAR) = '0' AND %[2]s SIMILAR TO '0+'"+
		" OR typeof(%[1]s) LIKE 'TIMESTAMP%%' AND TRY_CAST(CAST(%[1]s AS VARCHAR) AS TIMESTAMPTZ_NS) = TRY_CAST(%[2]s AS TIMESTAMPTZ_NS), false)",
		value, folder, typ)
}
