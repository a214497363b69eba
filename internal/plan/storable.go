package plan

// An output is Parquet, which cannot hold all that DuckDB can compute. This file refuses at
// submission what would otherwise fail when the work is done, or come back as something else.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/plan/bind"
	"braid/internal/plan/syntax"
	"braid/internal/sqltext"
)

// unstorable says what an output cannot hold of a type, if anything.
func unstorable(typ string) string {
	has := func(test func(string) bool) bool { return test(typ) || sqltext.AnyInner(typ, test) }
	isUnion := func(typ string) bool { return sqltext.Members(typ) != nil }
	switch {
	case has(func(typ string) bool { return isUnion(typ) && sqltext.AnyInner(typ, isUnion) }):
		return "a UNION within a UNION"
	case sqltext.AnyInner(typ, func(inner string) bool { return inner == "VARIANT" }):
		return "a VARIANT within another type"
	case has(func(typ string) bool {
		return slices.Contains([]string{"STRUCT", "TUPLE"}, strings.TrimSuffix(typ, "()"))
	}):
		return "an empty struct"
	case has(func(typ string) bool { return strings.HasPrefix(typ, "AGGREGATE_STATE") }):
		return "an aggregate's state"
	case has(func(typ string) bool { return typ == "TYPE" }):
		return "a type as a value"
	}
	return ""
}

// notInVariants matches the name of a type that has something which Parquet's VARIANT lacks.
const notInVariants = `(^|[ (])(INTERVAL|TIME WITH TIME ZONE|TIME_NS|TIMESTAMP_S|TIMESTAMP_MS|BIT|BIGNUM|GEOMETRY)($|[,)\[])`

// refuseUnstorableVariants refuses an output with a VARIANT if the query makes any of a value that could not be stored. To learn
// the types of such values, it has DuckDB bind a copy of the query in which each picks a struct's field by its own type.
func (d *duck) refuseUnstorableVariants(tree syntax.Node, tables []Table, columns []piece.Column) error {
	if !slices.ContainsFunc(columns, func(c piece.Column) bool { return c.Type == "VARIANT" }) {
		return nil
	}
	const missing = "braid_unstorable"
	probe := tree.Clone()
	castsToVariant := func(n syntax.Node) bool {
		return n.Text("class") == "CAST" && syntax.Fold(n.Child("type_expr").Text("type_name")) == "variant"
	}
	if err := syntax.Rewrite(d.ask, probe, castsToVariant, func(cast syntax.Node) error {
		field := fmt.Sprintf("if(regexp_matches(typeof(x), %s), '%s', 'v')", sqltext.Quote(notInVariants), missing)
		return cast.Replace(d.ask, "struct_extract({'v': x::VARIANT}, "+field+")", cast.Child("child"))
	}); err != nil {
		return err
	}
	sql, err := syntax.Print(d.ask, probe)
	if err != nil {
		return err
	}
	// Any other error is the probe's own, since the query itself has been bound.
	if _, err := d.askAfter(emptyViews(tables), "DESCRIBE\n"+sql); err != nil && strings.Contains(err.Error(), sqltext.Name(missing)) {
		return &Refusal{Reason: "an output cannot hold a VARIANT of an INTERVAL, TIMETZ, TIME_NS, TIMESTAMP_S, TIMESTAMP_MS, BIT, BIGNUM or GEOMETRY, " +
			"which Parquet cannot store; cast that value to VARCHAR first"}
	}
	return nil
}

// refuseCollated refuses a table that DuckDB would give a collated column. Parquet has no
// collations, so braid's would compare its text otherwise. Only a table's definition shows one.
func (d *duck) refuseCollated(tree syntax.Node, tables []Table, columns []piece.Column) error {
	if !bind.Collates(tree) {
		return nil
	}
	sql, err := syntax.Print(d.ask, tree)
	if err != nil {
		return err
	}
	texts := []string{"1"}
	for i, c := range columns {
		texts = append(texts, textsIn(fmt.Sprint("#", i+1), c.Type)...)
	}
	made, err := d.askAfter(emptyViews(tables)+"CREATE OR REPLACE TEMP TABLE braid_made AS SELECT "+strings.Join(texts, ", ")+" FROM ("+sql+"\n) LIMIT 0",
		"SELECT sql FROM duckdb_tables() WHERE temporary AND table_name = 'braid_made'")
	if err != nil {
		return err
	}
	for _, word := range sqltext.Words(made[0][0]) {
		if word == "COLLATE" {
			return &Refusal{Reason: "a created table cannot keep a column's collation; create a view, or leave COLLATE out of the select list and write it where the table is read"}
		}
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
