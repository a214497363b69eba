package kernel

import (
	"fmt"
	"slices"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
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

// keyed is a side's columns and then its key, which takes two lanes: a flag
// that is never set, and the bytes.
type keyed struct {
	key   string // SQL
	types []*duck.Type
	block *lane.Block
}

func (e *engine) newKeyed(side *piece.Side) (k keyed, err error) {
	if k.key, err = e.keySQL(side); err != nil {
		return k, err
	}
	k.types, err = typesOf(e.db, append(slices.Clip(side.Columns), piece.Column{Type: "BLOB"}))
	k.block = lane.NewBlock(duck.Kinds(k.types...))
	return k, err
}

func keysOf(b *lane.Block) *lane.Lane { return &b.Lanes[len(b.Lanes)-1] }

func withoutKeys(b *lane.Block) *lane.Block { return lane.NewBlock(b.Kinds()[:len(b.Lanes)-2]) }
