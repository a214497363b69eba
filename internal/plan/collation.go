package plan

// Parquet has no collations, and a type's name does not show one. So an output's columns have
// theirs noted beside them, and a query that reads such a column has it put back.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/bind"
	"braid/internal/plan/syntax"
)

// nestedCollation stands for the collations of texts within a list, struct, map or union, which are not kept.
const nestedCollation = "(nested)"

// keepCollations notes the collations of an output, which later queries can read by its name or its id. It refuses a created table that has any.
func (d *duck) keepCollations(q Query, tree syntax.Node, tables []Table, columns []piece.Column) error {
	if !bind.Collates(tree) {
		return nil
	}
	if err := d.noteCollations(tree, tables, columns); err != nil {
		return err
	}
	if q.MakesTable && slices.ContainsFunc(columns, func(c piece.Column) bool { return c.Collation != "" }) {
		return &Refusal{Reason: "a created table cannot keep a column's collation; create a view, or leave COLLATE out of the select list and write it where the table is read"}
	}
	return nil
}

var collatedText = regexp.MustCompile(`\bof_(\d+)_\d+ VARCHAR COLLATE ([^,)]+)`)

// noteCollations has DuckDB make an empty table of the query's texts, since only a table's definition shows a collation.
func (d *duck) noteCollations(tree syntax.Node, tables []Table, columns []piece.Column) error {
	sql, err := syntax.Print(d.ask, tree)
	if err != nil {
		return err
	}
	texts := []string{"1"}
	for i, c := range columns {
		for _, text := range textsIn(fmt.Sprint("#", i+1), c.Type) {
			texts = append(texts, fmt.Sprintf("%s AS of_%d_%d", text, i, len(texts)))
		}
	}
	made, err := d.askAfter(emptyViews(tables)+emptyRejects(tables, sql)+"CREATE OR REPLACE TEMP TABLE braid_made AS SELECT "+strings.Join(texts, ", ")+" FROM ("+sql+"\n) LIMIT 0",
		"SELECT sql FROM duckdb_tables() WHERE temporary AND table_name = 'braid_made'")
	if err != nil {
		return err
	}
	for _, found := range collatedText.FindAllStringSubmatch(made[0][0], -1) {
		i, _ := strconv.Atoi(found[1])
		if columns[i].Collation = found[2]; columns[i].Type != "VARCHAR" {
			columns[i].Collation = nestedCollation
		}
	}
	return nil
}

// restoreCollations puts a subquery in the place of each table of which the query may read a collated column.
func (d *duck) restoreCollations(tree syntax.Node, tables []Table) (err error) {
	mentions := syntax.Mentions(tree)
	for _, table := range tables {
		var collated []string
		for _, c := range table.Columns {
			switch {
			case c.Collation == "" || !mentions(table.Name, c.Name):
			case c.Collation == nestedCollation:
				return &Refusal{Reason: fmt.Sprintf("the column %s of %s has a collation within it, which an output cannot keep; "+
					"leave that column out, or leave COLLATE out of the job that makes it", c.Name, table.Name)}
			default:
				collated = append(collated, fmt.Sprintf("%s COLLATE %s AS %[1]s", sqltext.Name(c.Name), c.Collation))
			}
		}
		if len(collated) > 0 {
			err = cmp.Or(err, d.readThrough(tree, table.Name, "SELECT * REPLACE ("+strings.Join(collated, ", ")+")"))
		}
	}
	return err
}

// readThrough has every reader of a table read a select list over it.
func (d *duck) readThrough(tree syntax.Node, table, selectList string) error {
	holder, err := syntax.Parse(d.ask, fmt.Sprintf("FROM (%s FROM main.%s)", selectList, sqltext.Name(table)))
	if err != nil {
		return err
	}
	if err := syntax.KeepNames(d.ask, tree); err != nil {
		return err
	}
	var refs []syntax.Node
	syntax.FreeTables(tree, func(ref syntax.Node) {
		if syntax.Fold(ref.Text("table_name")) == syntax.Fold(table) {
			refs = append(refs, ref)
		}
	})
	for _, ref := range refs {
		subquery := holder.Child("from_table").Clone()
		subquery["alias"] = cmp.Or(ref.Text("alias"), ref.Text("table_name"))
		subquery["column_name_alias"], subquery["sample"] = ref["column_name_alias"], ref["sample"]
		clear(ref)
		maps.Copy(ref, subquery)
	}
	return nil
}

// textsIn gives an expression for each text within a value. A table's definition does not show the collation of a nested one.
func textsIn(value, typ string) (texts []string) {
	if element, isList := sqltext.Element(typ); isList {
		return textsIn("("+value+")[1]", element)
	}
	if key, item, isMap := sqltext.MapOf(typ); isMap {
		return append(textsIn("map_keys("+value+")[1]", key), textsIn("map_values("+value+")[1]", item)...)
	}
	for i, field := range sqltext.Fields(typ) {
		texts = append(texts, textsIn(fmt.Sprintf("struct_extract_at(%s, %d)", value, i+1), field.Type)...)
	}
	for i, field := range sqltext.Unnamed(typ) {
		texts = append(texts, textsIn(fmt.Sprintf("(%s)[%d]", value, i+1), field)...)
	}
	for _, member := range sqltext.Members(typ) {
		texts = append(texts, textsIn(fmt.Sprintf("union_extract(%s, %s)", value, sqltext.Quote(member.Name)), member.Type)...)
	}
	if typ == "VARCHAR" {
		return []string{value}
	}
	return texts
}
