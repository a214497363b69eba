package kernel

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/sqltext"
)

// readPartitions is a query with a row for each partition. It reads made-up
// files in folders of those names, so that types and escapes are DuckDB's own.
func (c clerk) readPartitions(partitions []string, options string) (string, error) {
	var paths []string
	for _, partition := range partitions {
		if !filepath.IsLocal(partition) {
			return "", errorf(Input, "%q is no partition; keep all of a table's files in folders named column=value, or none", partition)
		}
		path := filepath.Join(c.dir, partition, "row.csv")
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

func (c clerk) addPartitions(columns []piece.Column, sources []Source) ([]piece.Column, error) {
	partitions := map[string]bool{}
	for _, source := range sources {
		partitions[source.Partition] = true
	}
	if len(partitions) == 1 && partitions[""] {
		return columns, nil
	}
	query, err := c.readPartitions(slices.Sorted(maps.Keys(partitions)), "")
	if err != nil {
		return nil, err
	}
	added, err := c.describe(query)
	if err != nil {
		complaint, _, _ := strings.Cut(err.Error(), "\n")
		return nil, errorf(Input, "%s; give every file's folders the same columns", strings.ReplaceAll(complaint, c.dir+"/", ""))
	}
	for _, column := range added {
		if i := find(columns, column.Name); i >= 0 {
			columns[i].Type = column.Type
		} else {
			columns = append(columns, column)
		}
	}
	return columns, nil
}

// partitionValues gives SQL for each of the partition's columns, by its name in lower case.
func (c clerk) partitionValues(sources []Source) (map[string]string, error) {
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
	rows, err := c.db.Texts("SELECT lower(name), value IS NULL, value FROM (" + query + ") UNPIVOT INCLUDE NULLS (value FOR name IN (COLUMNS(*)))")
	values := map[string]string{}
	for _, row := range rows {
		if values[row[0]] = sqltext.Quote(row[2]); row[1] == "true" {
			values[row[0]] = "NULL"
		}
	}
	return values, err
}
