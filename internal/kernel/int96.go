package kernel

// Spark and Hive write an instant as an INT96, in UTC. DuckDB reads that as a TIMESTAMP, which a job would take for a time in
// its own zone. This file gives such a column the type TIMESTAMPTZ, and reads it so.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// withInstants gives a Parquet file's own columns with each INT96 as a TIMESTAMPTZ, unless the file says that it has no zone.
func (c clerk) withInstants(path string, own []piece.Column, footer [][]string) ([]piece.Column, error) {
	if !slices.ContainsFunc(footer, func(node []string) bool { return node[3] == "INT96" }) {
		return own, nil
	}
	literal := literally([]string{path})
	writer, err := c.db.Texts("SELECT created_by FROM parquet_file_metadata(" + sqltext.List(literal) + ")")
	if err != nil || strings.HasPrefix(writer[0][0], "impala") { // whose timestamps are clock times
		return own, err
	}
	n, err := footersOf(c.db).notesOf(literal[0])
	if err != nil {
		return nil, err
	}
	// Only the type of an INT96 changes with this option.
	marked, err := c.describe("FROM read_parquet(" + sqltext.List(literal) + ", hive_partitioning = false, int96_as = 'timestamp_ns')")
	if err != nil {
		return nil, err
	}
	heeded, inArrow := slices.Clone(own), n.arrowColumns()
	for i, column := range own {
		if i < len(inArrow) && !slices.ContainsFunc(arrowParts(inArrow[i]), hasZone) {
			continue
		}
		var times []arrow.Field // in the order in which the type has them
		if i < len(inArrow) {
			times = slices.DeleteFunc(arrowParts(inArrow[i]), func(f arrow.Field) bool { return f.Type.ID() != arrow.TIMESTAMP })
		}
		heeded[i].Type = sqltext.WithPaired(column.Type, marked[i].Type, func(plain, marked string) string {
			isInstant := plain != marked
			if strings.HasPrefix(plain, "TIMESTAMP") && len(times) > 0 {
				isInstant, times = isInstant && hasZone(times[0]), times[1:]
			}
			if isInstant {
				return withZone
			}
			return plain
		})
	}
	return heeded, nil
}

func hasZone(f arrow.Field) bool {
	timestamp, ok := f.Type.(*arrow.TimestampType)
	return ok && timestamp.TimeZone != ""
}

// gainsZoneWithin reports whether a nested column has a TIMESTAMP where its table has a TIMESTAMPTZ. Such a file is converted,
// since readPlain attends only to whole columns.
func gainsZoneWithin(from, to string) (gains bool) {
	sqltext.WithPaired(from, to, func(own, its string) string {
		gains = gains || own != from && own == "TIMESTAMP" && its == withZone
		return own
	})
	return gains
}

// unzoned names the TIMESTAMPTZ columns that a file which is read in place has as TIMESTAMP. In UTC, a cast reads those rightly.
func (e *engine) unzoned(cell string, columns []piece.Column, fixed map[string]string) (names []string, _ error) {
	if e.zone == "" || !slices.ContainsFunc(columns, func(c piece.Column) bool { return c.Type == withZone }) {
		return nil, nil
	}
	own, err := described(e.db.Script("DESCRIBE " + ownRows(cell)))
	for _, c := range columns {
		if i := find(own, c.Name); i >= 0 && c.Type == withZone && own[i].Type == "TIMESTAMP" && fixed[strings.ToLower(c.Name)] == "" {
			names = append(names, c.Name)
		}
	}
	return names, err
}

// readPlain is readFields for files that have the named columns as times in UTC.
func (e *engine) readPlain(cells []string, columns []piece.Column, fixed map[string]string, unzoned []string) string {
	if len(unzoned) == 0 {
		return e.readFields(cells, columns, fixed)
	}
	stored := slices.Clone(columns)
	zoned := join(unzoned, func(_ int, name string) string {
		stored[find(stored, name)].Type = "TIMESTAMP"
		return fmt.Sprintf("timezone('UTC', %s) AS %[1]s", sqltext.Name(name))
	})
	return fmt.Sprintf("FROM (SELECT * REPLACE (%s) %s)", zoned, e.readFields(cells, stored, fixed))
}

// blameInt96 names the file that has an INT96 out of range, which DuckDB does not. A table's files are first read by a job.
func (e *engine) blameInt96(files []Plain, failure error) error {
	const outOfRange = "Int96 timestamp is out of range"
	for _, file := range files {
		if file.Table == nil || !strings.Contains(failure.Error(), outOfRange) {
			continue
		}
		cells, err := e.admit([]string{file.Path})
		if err == nil {
			_, err = e.db.Texts("SELECT max(hash(COLUMNS(*))) " + ownRows(cells[0]))
		}
		if err != nil && strings.Contains(err.Error(), outOfRange) {
			return errorf(Query, "%s: %s; rewrite its rows with times that DuckDB can read", file.Table.Name, outOfRange)
		}
	}
	return failure
}
