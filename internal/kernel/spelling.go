package kernel

// This file reads a Parquet file whose columns DuckDB would not find under the table's names. It would fill those with NULL.
// That is so where a name differs in the case of a letter outside ASCII, and where DuckDB has made a name up, as it does
// for one that is empty.

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// foundByName reports whether readParquet finds each of a file's own columns, given the names that it has stored.
func (v converter) foundByName(own []piece.Column, stored []string) bool {
	found := len(stored) == len(own)
	for i, c := range own {
		j := find(v.Columns, c.Name)
		found = found && stored[i] == c.Name && (j < 0 || sqltext.SameName(c.Name, v.Columns[j].Name))
	}
	return found
}

// refuseNamesakes finds two columns such as Ü and ü. DuckDB tells those apart, but files are matched to their table in any case, so no table has both.
func refuseNamesakes(path string, columns []piece.Column) error {
	seen := map[string]string{}
	for _, c := range columns {
		key := strings.ToLower(strings.ToUpper(c.Name))
		if earlier, twice := seen[key]; twice {
			return errorf(Input, "%s: the columns %q and %q have one name, since case does not count in SQL; rename one of them", path, earlier, c.Name)
		}
		seen[key] = c.Name
	}
	return nil
}

// footerOf lists the nodes of a Parquet file's schema, each before its children, as a name, a number of children, a precision, a type
// and an annotation. It refuses names such as id and ID side by side. DuckDB renames the second, so their order in each file would decide which is which.
func (c clerk) footerOf(path string) (nodes [][]string, err error) {
	nodes, err = c.db.Select("SELECT name, num_children, precision, type, converted_type FROM parquet_schema(" + sqltext.List(literally([]string{path})) + ")")
	if err != nil || len(nodes) == 0 {
		return nil, err
	}
	if _, pair := twinsBelow(nodes, ""); pair != nil {
		return nil, errorf(Input, "%s: the columns %q and %q have one name, since case does not count in SQL; rename one of them", path, pair[0], pair[1])
	}
	return nodes[1:], nil // without the root
}

// twinsBelow passes over the first node and all below it, or else gives the paths of two siblings there that DuckDB would not tell apart.
func twinsBelow(nodes [][]string, prefix string) (rest [][]string, pair []string) {
	children, rest := number(nodes[0][1]), nodes[1:]
	seen := map[string][]string{}
	for ; children > 0 && len(rest) > 0 && pair == nil; children-- {
		name, key := rest[0][0], strings.ToLower(rest[0][0])
		// A column without a name is called after its place.
		if i := slices.IndexFunc(seen[key], func(earlier string) bool { return sqltext.SameName(earlier, name) }); i >= 0 && (name != "" || prefix != "") {
			return nil, []string{prefix + seen[key][i], prefix + name}
		}
		seen[key] = append(seen[key], name)
		rest, pair = twinsBelow(rest, prefix+name+".")
	}
	return rest, pair
}

// readParquetFiles has queries for the kept columns of some Parquet files, which give their rows in order.
func (v converter) readParquetFiles(paths []string, kept []piece.Column) (queries []string) {
	for len(paths) > 0 {
		n := slices.IndexFunc(paths, func(path string) bool { return v.respelled[path] != nil })
		if n < 0 {
			n = len(paths)
		}
		if n == 0 {
			queries, paths = append(queries, v.readRespelled(paths[0], kept)), paths[1:]
		} else {
			queries, paths = append(queries, readFixed(literally(paths[:n]), kept, v.fixed)), paths[n:]
		}
	}
	return queries
}

// readRespelled reads a file by the names that DuckDB gives its columns, and in its own types.
func (v converter) readRespelled(path string, kept []piece.Column) string {
	own := v.respelled[path]
	return "SELECT " + join(kept, func(_ int, c piece.Column) string {
		value := "NULL"
		if folder, inFolder := v.fixed[strings.ToLower(c.Name)]; inFolder {
			value = folder
		} else if i := find(own, c.Name); i >= 0 {
			value = recoding(own[i].Type, c.Type) + "(" + cast(sqltext.Name(own[i].Name), cutting(own[i].Type, c.Type)) + ")"
		}
		return cast(value, c.Type)
	}) + " " + ownRows(path)
}

// spelledAs gives some columns the names that they have among others.
func spelledAs(columns, others []piece.Column) []piece.Column {
	spelled := slices.Clone(columns)
	for i, c := range columns {
		if j := find(others, c.Name); j >= 0 {
			spelled[i].Name = others[j].Name
		}
	}
	return spelled
}
