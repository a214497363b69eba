package kernel

import (
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A form is how a side's rows are sorted and combined. It follows from the side alone, so every
// node chooses alike, and a merge finds its inputs in the order that it expects.
//
// The usual sides need no DuckDB after their map: the key is plain columns of numbers, times or text,
// and Combine is absent or is made of sums, minimums and the like.
type form struct {
	types []*duck.Type
	// key is that of the stage, and nil if only DuckDB can make it.
	key lane.Key
	// finer has the columns that Combine groups by and the key lacks. Rows are sorted by both.
	finer lane.Key
	folds []lane.Fold
	// merges says that combining takes only key, finer and folds.
	merges bool
}

func (e *engine) formOf(side *piece.Side) (f form, err error) {
	if f.types, err = typesOf(e.db, side.Columns); err != nil {
		return f, err
	}
	fields := duck.Fields(f.types...)
	key := lane.Key{}
	for _, term := range side.Key {
		i := columnNamed(side.Columns, term.Expr)
		if i < 0 || fields[i].Form == lane.Unordered {
			return f, nil
		}
		key = append(key, lane.Term{Field: fields[i], Descending: term.Descending, NullsFirst: term.NullsFirst})
	}
	f.key, f.merges = key, side.Combine == ""
	if len(side.Folds) != len(fields) {
		return f, nil
	}
	folding := f
	for i, field := range fields {
		fold, known := foldOf(side.Folds[i], side.Columns[i].Type, f.types[i], field)
		inKey := slices.ContainsFunc(key, func(t lane.Term) bool { return t.Field == field })
		if !known || inKey && fold.Op != lane.Keep {
			return f, nil
		} else if fold.Op == lane.Keep && !inKey {
			folding.finer = append(folding.finer, lane.Term{Field: field})
		}
		folding.folds = append(folding.folds, fold)
	}
	folding.merges = true
	return folding, nil
}

var identifier = lazy.Regexp(`^[a-z_][a-z0-9_]*$`)

// columnNamed gives -1 unless the expression is just a column.
func columnNamed(columns []piece.Column, expr string) int {
	i := find(columns, strings.Trim(expr, `"`))
	if i < 0 || !identifier.MatchString(expr) && expr != sqltext.Name(columns[i].Name) {
		return -1
	}
	return i
}

// foldOf reports whether package lane can fold such a column just as DuckDB would.
func foldOf(fold piece.Fold, typeName string, t *duck.Type, field lane.Field) (f lane.Fold, known bool) {
	f = lane.Fold{Field: field, By: field}
	switch fold {
	case piece.GroupBy:
		f.Op = lane.Keep
	case piece.Min:
		f.Op = lane.Least
	case piece.Max:
		f.Op = lane.Greatest
	case piece.ArgMin:
		f.Op, f.By = lane.Least, t.LastField(field)
	case piece.ArgMax:
		f.Op, f.By = lane.Greatest, t.LastField(field)
	case piece.AnyValue:
		f.Op = lane.Any
		return f, true
	case piece.Sum:
		f.Op = lane.Sum
		return f, typeName == "BIGINT" || typeName == "HUGEINT" || typeName == "DOUBLE" || strings.HasPrefix(typeName, "DECIMAL(38,") && field.Form == lane.Wide
	default:
		return f, false
	}
	return f, f.By.Form != lane.Unordered
}

// foldsInAnyOrder reports whether the side has folds, and its fingerprint is the same however its rows are divided
// into runs that are folded first. Only a sum of floats depends on that, and a loose one is in no fingerprint.
func (f form) foldsInAnyOrder(side *piece.Side) bool {
	for i, fold := range f.folds {
		if fold.Op == lane.Sum && fold.Form == lane.Double && !side.Columns[i].Loose {
			return false
		}
	}
	return f.folds != nil
}

// keyedFolder folds keyed blocks.
func (f form) keyedFolder() (folder lane.Folder) {
	if f.folds != nil {
		key := lane.Fold{Op: lane.Keep, Field: lane.Field{Lane: len(duck.Kinds(f.types...)), Lanes: 2}}
		folder.Folds = append(slices.Clip(f.folds), key)
	}
	return folder
}

// newBlock is for the side's columns.
func (f form) newBlock() *lane.Block { return lane.NewBlock(duck.Kinds(f.types...)) }

// newKeyedBlock has two more lanes, as a BLOB has: a flag that is never set, and each row's key.
func (f form) newKeyedBlock() *lane.Block {
	return lane.NewBlock(append(duck.Kinds(f.types...), lane.Flag, lane.Bytes))
}

func keysOf(b *lane.Block) *lane.Lane { return &b.Lanes[len(b.Lanes)-1] }

// withoutKeys shares the block's memory.
func withoutKeys(b *lane.Block) *lane.Block {
	return &lane.Block{Rows: b.Rows, Lanes: b.Lanes[:len(b.Lanes)-2]}
}

// addKeys makes a keyed block of one that has only the columns. They share memory.
func (f form) addKeys(keyed, b *lane.Block) {
	keyed.Rows = b.Rows
	copy(withoutKeys(keyed).Lanes, b.Lanes)
	if f.finer == nil {
		keysOf(keyed).SetKeys(b, f.key)
	} else {
		keysOf(keyed).SetKeys(b, f.key, f.finer)
	}
}

// streamKeyed runs a query for the side's columns, and gives its rows a few at a time, with their keys.
func (s *scope) streamKeyed(side *piece.Side, f form, query string, each func(*lane.Block) error) error {
	keyed := f.newKeyedBlock()
	if f.key != nil {
		columns := f.newBlock()
		return s.stream(query, f.types, columns, func() error {
			defer columns.Reset()
			f.addKeys(keyed, columns)
			return each(keyed)
		})
	}
	key, err := s.engine.keySQL(side)
	if err != nil {
		return err
	}
	blob, err := s.engine.db.Types([]string{"BLOB"})
	if err != nil {
		return err
	}
	return s.stream("SELECT *, "+key+" FROM ("+query+")", slices.Concat(f.types, blob), keyed, func() error {
		defer keyed.Reset()
		return each(keyed)
	})
}
