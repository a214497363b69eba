package syntax

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
)

var (
	// generators are the only table functions allowed: they read their arguments
	// and nothing else.
	generators = Set("range generate_series unnest repeat repeat_row json_each json_tree")

	// volatile functions would give each node, and each rerun, other rows.
	// DuckDB counts error() among them only to keep it from being folded.
	volatile = Set(`random setseed uuid uuidv4 uuidv7 gen_random_uuid nextval currval setval stats vector_type
		sleep_ms pg_sleep write_log`)

	// inward functions tell of the DuckDB that runs them, or bind SQL of their own.
	inward = Set(`current_setting getvariable current_query current_query_id current_connection_id
		current_transaction_id txid_current in_search_path get_block_size pg_get_viewdef pg_get_constraintdef
		json_serialize_plan`)
)

// Check refuses a query that writes, that reads anything but tables, or whose
// answer is left to chance.
func Check(sql string, query Node) (err error) {
	query.Any(func(n Node) bool {
		if reason := objection(n); reason != "" {
			err = &Refusal{reason + point(sql, n["query_location"])}
		}
		return err != nil
	})
	return err
}

func objection(n Node) string {
	kind, function := n.Text("type"), Fold(n.Text("function_name"))
	switch {
	case kind == "TABLE_FUNCTION":
		if name := Fold(n.Child("function").Text("function_name")); !generators[name] {
			return fmt.Sprintf("a job may not call %s(): it reads only tables. Bring files in with `braid load`", name)
		}
	case kind == "BASE_TABLE":
		if schema := Fold(n.Text("schema_name")); schema != "" && schema != "main" && schema != Rejects {
			return fmt.Sprintf("there is no schema %q: name the table alone, as `braid tables` lists it", schema)
		}
	case kind == "SHOW_REF":
		return "a job is one SELECT: use `braid tables` in place of SHOW, DESCRIBE or SUMMARIZE"
	case strings.HasSuffix(kind, "_NODE") && kind != "SELECT_NODE" && kind != "SET_OPERATION_NODE" && kind != "RECURSIVE_CTE_NODE":
		return "a job is one SELECT, and may not change anything"
	case n.Text("class") == "PARAMETER":
		return "a job takes no parameters: write the value into the SQL"
	case slices.ContainsFunc(n.Children("select_list"), showsKeptName):
		return "a column with both alias() and a subquery needs a name: give it one with AS"
	case function == "bitstring_agg" && len(Arguments(n)) < 3:
		return "bitstring_agg() would take its bounds from statistics that a job does not have: write bitstring_agg(x, least, greatest)"
	case volatile[function]:
		return fmt.Sprintf("%s() is volatile, so a rerun would differ. For a repeatable draw use hash() of a key", function)
	case strings.HasPrefix(function, piece.PythonPrefix): // only package expand writes one
	case inward[function], strings.HasPrefix(function, "braid_"), strings.HasPrefix(function, "__internal"):
		return fmt.Sprintf("a job may not call %s(): it reads the state of a node", function)
	}
	return ""
}

// showsKeptName reports whether an item of a select list could return the name that KeepNames
// gives it. alias(x) is the name of its own column, if that has one, and only otherwise that of x.
func showsKeptName(item Node) bool {
	return item.Text("alias") == "" && item.Any(namesTable) &&
		item.Any(func(n Node) bool { return Fold(n.Text("function_name")) == "alias" })
}
