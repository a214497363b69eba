package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/ledger/tabledb"
)

// WrittenValues says what a client took for granted when it wrote untyped values into a statement. The job may wait for a load
// that changes a column's type, and a write has taken effect before its client could check again.
type WrittenValues struct {
	// Types are those that values were given because a column had them.
	Types []string `cbor:"1,keyasint,omitempty"`
	// Strings says that some strings were found not to be rounded by the columns beside them.
	Strings bool `cbor:"2,keyasint,omitempty"`
	// Columns has those of each table at submission.
	Columns map[string][]piece.Column `cbor:"3,keyasint,omitempty"`
	// All says that the statement suits no other type of any column.
	All bool `cbor:"4,keyasint,omitempty"`
	// ByName has the columns of the target of a MERGE that takes its source's columns by their names.
	ByName []string `cbor:"5,keyasint,omitempty"`
}

// GoingByName adds that a MERGE has been rewritten for the columns which its source has now.
func (v *WrittenValues) GoingByName(target []piece.Column) *WrittenValues {
	with := *cmp.Or(v, new(WrittenValues))
	with.ByName = nil
	for _, c := range target {
		with.ByName = append(with.ByName, c.Name)
	}
	return &with
}

// For notes the columns of the tables that a statement is bound to.
func (v *WrittenValues) For(tables []tabledb.Table) *WrittenValues {
	if v == nil {
		return nil
	}
	bound := &WrittenValues{v.Types, v.Strings, map[string][]piece.Column{}, v.All, v.ByName}
	for _, t := range tables {
		bound.Columns[t.Name] = t.Columns
	}
	return bound
}

// Check refuses tables in which a column has changed so that a value may have been cut, or would be rounded.
func (v *WrittenValues) Check(tables []tabledb.Table) error {
	if v == nil {
		return nil
	}
	for _, t := range tables {
		for _, name := range v.ByName {
			isNamed := func(c piece.Column) bool { return sqltext.SameName(c.Name, name) }
			if slices.ContainsFunc(t.Columns, isNamed) && !slices.ContainsFunc(v.Columns[t.Name], isNamed) {
				return fmt.Errorf("table %s has gained the column %s since this statement was sent, and BY NAME would leave it out; "+
					"nothing has changed, so send the statement again", t.Name, name)
			}
		}
		for _, was := range v.Columns[t.Name] {
			i := slices.IndexFunc(t.Columns, func(c piece.Column) bool { return c.Name == was.Name && c.Type != was.Type })
			if i < 0 {
				continue
			}
			_, isOtherKind := tabledb.Agree([]piece.Column{was}, t.Columns[i:i+1])
			if v.All || v.Strings && (isOtherKind != nil || sqltext.Has(was.Type, textfile.NoType)) || slices.ContainsFunc(v.Types, func(typ string) bool { return sqltext.Has(was.Type, typ) }) {
				return fmt.Errorf("column %s of table %s was %s when this statement was sent, and is now %s; nothing has changed, so send the statement again",
					was.Name, t.Name, was.Type, t.Columns[i].Type)
			}
		}
	}
	return nil
}
