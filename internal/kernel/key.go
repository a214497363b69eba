package kernel

import (
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
)

// keyProbe is a query with the types of a side's key terms.
func keyProbe(side *piece.Side) string {
	return "SELECT " + join(side.Key, func(_ int, t piece.KeyTerm) string { return t.Expr }) + " FROM (" + noRows(side.Columns) + ")"
}

// keySQL gives a row's piece.Key: bytes that are equal where GROUP BY holds the terms
// equal, and that sort as ORDER BY does. The planner keeps collations out of keys.
func keySQL(db *duck.DB, side *piece.Side) (string, error) {
	// A last term of no fixed size makes the key a BLOB, and never empty.
	const last = "NULL::BLOB, 'ASC NULLS LAST')"
	if len(side.Key) == 0 {
		return "create_sort_key(" + last, nil
	}
	columns, err := described(db.Texts("DESCRIBE " + keyProbe(side)))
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
		return fmt.Sprintf("%s, '%s NULLS %s'", types[i].Comparable("("+t.Expr+")"), order, nulls)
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
