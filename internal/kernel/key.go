package kernel

import (
	"fmt"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/piece"
)

// keyProbe is a query with the types of a side's key terms.
func keyProbe(side *piece.Side) string {
	return "SELECT " + join(side.Key, func(_ int, t piece.KeyTerm) string { return t.Expr }) + " FROM (" + noRows(side.Columns) + ")"
}

// keySQL gives a row's piece.Key. DuckDB's create_sort_key knows nothing of
// collations, so this applies them as ORDER BY does.
func keySQL(db *duck.DB, side *piece.Side) (string, error) {
	// A last term of no fixed size makes the key a BLOB, and never empty.
	const last = "NULL::BLOB, 'ASC NULLS LAST')"
	if len(side.Key) == 0 {
		return "create_sort_key(" + last, nil
	}
	columns, err := describe(db, keyProbe(side))
	if err != nil {
		return "", err
	}
	types, err := typesOf(db, columns)
	if err != nil {
		return "", err
	}
	return "create_sort_key(" + join(side.Key, func(i int, t piece.KeyTerm) string {
		order, nulls := "ASC", "LAST"
		if t.Descending {
			order = "DESC"
		}
		if t.NullsFirst {
			nulls = "FIRST"
		}
		_, collation := splitType(columns[i].Type)
		return fmt.Sprintf("%s, '%s NULLS %s'", collated(types[i].Comparable("("+t.Expr+")"), collation), order, nulls)
	}) + ", " + last, nil
}

// keySQL remembers, since binding twice more would double a small task.
func (e *engine) keySQL(side *piece.Side) (sql string, err error) {
	name := piece.Name(side.Key, side.Columns)
	if sql = e.keys[name]; sql == "" {
		sql, err = keySQL(e.db, side)
		e.keys[name] = sql
	}
	return sql, err
}

// collated applies a collation such as "noaccent.de". A language's comes last,
// as it gives bytes.
func collated(expr, collation string) string {
	language := ""
	for name := range strings.SplitSeq(strings.ToLower(strings.ReplaceAll(collation, `"`, "")), ".") {
		switch name {
		case "", "binary", "c", "posix":
		case "nocase":
			expr = "lower(" + expr + ")"
		case "noaccent":
			expr = "strip_accents(" + expr + ")"
		case "nfc":
			expr = "nfc_normalize(" + expr + ")"
		default:
			language = name
		}
	}
	if language != "" {
		return duck.Name("collate_"+language) + "(" + expr + ")"
	}
	return expr
}
