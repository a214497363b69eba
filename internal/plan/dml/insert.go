package dml

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
)

// insert is given the names of the columns of the statement's query, if it has one.
func (t table) insert(given []string) (res Result, err error) {
	fixed, err := t.fixedColumns()
	if err != nil {
		return res, err
	}
	open := slices.DeleteFunc(t.all(), func(i int) bool { return fixed[i] != "" })
	var assigned map[int]string
	var rest string
	if t.Source != "" {
		assigned, rest, err = t.fromQuery(given, open)
	} else {
		assigned, rest, err = t.fromValues(open)
	}
	if err != nil {
		return res, err
	}
	maps.Copy(assigned, fixed)
	if res.Dynamic = t.Overwrite && len(fixed) < len(t.Partition); t.Overwrite && !res.Dynamic {
		for _, i := range slices.Sorted(maps.Keys(fixed)) {
			res.Fixed = append(res.Fixed, Fixed{t.Columns[i], withoutParameters(fixed[i])})
		}
	}
	res.SQL = "SELECT " + t.row(assigned) + rest
	return res, nil
}

// fixedColumns checks the PARTITION clause, and gives the values that it has.
func (t table) fixedColumns() (map[int]string, error) {
	named, err := t.places(each(t.Partition, func(p ddl.PartitionValue) string { return p.Column }))
	key, columns := t.Statement.Key(), strings.Join(t.PartitionedBy, ", ")
	switch {
	case err != nil:
		return nil, err
	case len(named) > 0 && len(t.partition) == 0:
		return nil, refuse("table %s has no partitions; leave PARTITION out, or make the table with PARTITIONED BY", key)
	case len(named) == 0 && len(t.partition) > 0 && t.Overwrite:
		return nil, refuse("%s is partitioned, so say what to overwrite: PARTITION (%s) for the partitions that the rows have, "+
			"or PARTITION (%s = ...) for one. To replace all, use CREATE OR REPLACE TABLE", key, columns, strings.Join(t.PartitionedBy, " = ..., "))
	case slices.ContainsFunc(named, func(i int) bool { return !slices.Contains(t.partition, i) }):
		return nil, refuse("%s is partitioned only by %s; leave other columns out of PARTITION", key, columns)
	case len(named) < len(t.partition) && slices.ContainsFunc(t.Partition, func(p ddl.PartitionValue) bool { return p.Value == "" }):
		return nil, refuse("a PARTITION that has a column without a value must name them all: %s", columns)
	}
	fixed := map[int]string{}
	for i, p := range t.Partition {
		if p.Value != "" {
			fixed[named[i]] = t.cast(p.Value, named[i])
		}
	}
	return fixed, nil
}

// fromQuery gives the columns' values, and the rest of the query after those.
//
// A loaded table may gain a column while the job waits, so that a star in the user's query moves other
// columns along. The output then has a column too many, and the job fails as it would in DuckDB.
func (t table) fromQuery(given []string, open []int) (assigned map[int]string, rest string, err error) {
	names, values, alias := given, each(given, sqltext.Name), own("rows")
	if !t.Into.ByName {
		for i := range values {
			values[i] = own(i)
		}
		names, alias = t.Into.Names, alias+"("+strings.Join(values, ", ")+")"
	}
	assigned, err = t.assign(names, values, open)
	return assigned, fmt.Sprintf(", * EXCLUDE (%s) FROM (%s) AS %s", strings.Join(values, ", "), t.Source, alias), err
}
