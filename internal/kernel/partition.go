package kernel

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
)

// readPartitions is a query with a row for each partition. It reads made-up
// files in folders of those names, so that types and escapes are DuckDB's own.
func (c clerk) readPartitions(partitions []string, options string) (string, error) {
	var paths []string
	for _, partition := range partitions {
		if !filepath.IsLocal(partition) {
			return "", errorf(Input, "%q is no partition; keep all of a table's files in folders named column=value, or none", partition)
		}
		// DuckDB would take a backslash for the end of the folder's name.
		path := filepath.Join(c.dir, strings.ReplaceAll(partition, `\`, "%5C"), "row.csv")
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return "", err
		}
		if err := os.WriteFile(path, []byte("1\n"), 0o600); err != nil {
			return "", err
		}
		paths = append(paths, path)
	}
	return fmt.Sprintf("SELECT * EXCLUDE (braid_row) FROM read_csv(%s, columns = {braid_row: 'INT'}, auto_detect = false, hive_partitioning = true%s)",
		sqltext.List(literally(paths)), options), nil
}

func (c clerk) partitionColumns(sources []Source, into *Inference) error {
	partitions := map[string]bool{}
	for _, source := range sources {
		partitions[source.Partition] = true
	}
	if len(partitions) == 1 && partitions[""] {
		return nil
	}
	query, err := c.readPartitions(slices.Sorted(maps.Keys(partitions)), "")
	if err != nil {
		return err
	}
	if into.Partitions, err = c.describe(query); err != nil {
		complaint, _, _ := strings.Cut(err.Error(), "\n")
		return errorf(Input, "%s; give every file's folders the same columns", strings.ReplaceAll(complaint, c.dir+"/", ""))
	}
	return c.retype(into, slices.Sorted(maps.Keys(partitions)))
}

// retype corrects the types that DuckDB gives to folders. It calls a column VARCHAR if it is NULL in all the partitions, or is a
// padded field of a time, as in hour=07. Numbers that came later would then be text, and would be numbers had they come first.
// It also calls a time with a zone a TIMESTAMP.
func (c clerk) retype(found *Inference, partitions []string) error {
	columns := found.Partitions
	query, err := c.readPartitions(partitions, ", hive_types_autocast = false")
	if err != nil {
		return err
	}
	rows, err := c.db.Script(`SELECT CASE WHEN count(COLUMNS(*)) = 0 THEN 'null' WHEN bool_and(COLUMNS(*) ILIKE 'null') THEN 'word'
		WHEN bool_and(COLUMNS(*) SIMILAR TO '\d{1,18}|(?i:null)') THEN 'digits'
		WHEN bool_or(COLUMNS(*) SIMILAR TO '.*:[\d.]+(Z| UTC|[+-][\d:]+)') THEN 'zoned' ELSE 'other' END FROM (` + query + ")")
	for i, values := range slices.Concat(rows...) {
		switch {
		case values == "null":
			columns[i].Type = textfile.NoType
		case values == "word":
			columns[i].Type, found.OnlyNullWord = textfile.NoType, append(found.OnlyNullWord, columns[i].Name)
		case values == "digits" && timeField.MatchString(columns[i].Name):
			columns[i].Type = "BIGINT"
		case values == "zoned" && columns[i].Type == "TIMESTAMP":
			columns[i].Type = withZone
		}
	}
	return err
}

// partitionValues gives SQL for each of the partition's columns, by its name in lower case.
func (c clerk) partitionValues(v *Conversion) (map[string]string, error) {
	sources, columns := v.Sources, v.Columns
	partition := sources[0].Partition
	if slices.ContainsFunc(sources, func(s Source) bool { return s.Partition != partition }) {
		return nil, errorf(Input, "convert %s: its batch spans several partitions", sources[0].Path)
	}
	if partition == "" {
		return nil, nil
	}
	query, err := c.readPartitions([]string{partition}, ", hive_types_autocast = false")
	if err != nil {
		return nil, err
	}
	rows, err := c.db.Select("SELECT lower(name), value IS NULL, value FROM (" + query + ") UNPIVOT INCLUDE NULLS (value FOR name IN (COLUMNS(*)))")
	values := map[string]string{}
	for _, row := range rows {
		i := find(columns, row[0])
		isNull := row[1] == "true" || i >= 0 && columns[i].Type != "VARCHAR" && strings.EqualFold(row[2], "NULL") // as in DuckDB
		if values[row[0]] = sqltext.Quote(row[2]); isNull {
			values[row[0]] = "NULL"
		} else if i >= 0 {
			if err := checkPartitionValue(row[2], columns[i], v.forgives(columns[i])); err != nil {
				return nil, errorf(Input, "%s: in the folder %s, %v", sources[0].Path, partition, err)
			}
			if columns[i].Type == "TIMESTAMP WITH TIME ZONE" { // spell out its zone, or a job would read it in its own
				exact, err := c.db.Texts("SELECT " + cast(values[row[0]], columns[i].Type))
				if err != nil {
					return nil, err
				}
				values[row[0]] = sqltext.Quote(exact[0][0])
			}
		}
	}
	if err == nil && len(values) != strings.Count(partition, "/")+1 {
		return nil, errorf(Input, "%s: the folders %s do not each give one column a value; rename or move them", sources[0].Path, partition)
	}
	return values, err
}

// timeField matches the names of columns that hold one field of a date or a time, such as hour, event_month or hh.
var timeField = regexp.MustCompile(`(?i)(^|[^a-z])(year|yyyy|yy|yr|y|quarter|qtr|month|mon|mm|m|week|wk|ww|day|dd|d|doy|hour|hr|hh|h|minute|min|mi|second|sec|ss|time|hhmm)$|[a-z](?-i:Month|Week|Day|Hour|Minute)$`)

// plainInteger leaves out 1e3 and 1.0, which are more likely codes than other ways to write a number.
var plainInteger = regexp.MustCompile(`^-?\d+$`)

// checkPartitionValue refuses a value that its column would change. It also refuses a second way to write a date, since
// seals, drops and replacements go by a partition's name, and would miss one of the two.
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
// The number 7 agrees with the folder hour=07.
func differsFromFolder(value, folder, typ string) string {
	if folder == "NULL" {
		return value + " IS NOT NULL"
	}
	return fmt.Sprintf("%s IS NOT NULL AND TRY_CAST(%[1]s AS %[3]s) IS DISTINCT FROM CAST(%[2]s AS %[3]s) AND NOT coalesce(CAST(%[1]s AS VARCHAR) = ltrim(%[2]s, '0') OR CAST(%[1]s AS VARCHAR) = '0' AND %[2]s SIMILAR TO '0+', false)",
		value, folder, typ)
}
