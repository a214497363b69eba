package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

var integerType = lazy.Regexp(`^U?((TINY|SMALL|BIG|HUGE)INT|INTEGER)$`)

// errNoRows is checkParquet's answer for a sound file without rows. That is passed over, since its types need not fit the table's.
var errNoRows = errors.New("the file has no rows")

// checkParquet refuses a file with a damaged page, or with a value that would change: by the cast to its column's type, or
// because its folder gives the column another. It decodes only columns that are in doubt, and so mostly nothing.
func (v converter) checkParquet(path string) error {
	own, err := v.describe(ownRows(path))
	if err != nil {
		return err
	}
	if err := footersOf(v.db).checkPages(path, Input); ClassOf(err) == Input {
		return errorf(Input, "%s: %v", path, err)
	} else if err != nil {
		return err
	}
	if hasRows, err := v.hasRows(path); !hasRows {
		return cmp.Or(err, errNoRows)
	}
	stored, err := v.checkStoredTypes(path)
	if err := cmp.Or(err, v.checkNotes(path)); err != nil {
		return err
	}
	if !v.foundByName(own, stored) {
		v.respelled[path] = own
	}
	for _, from := range own {
		if i := find(v.Columns, from.Name); i >= 0 {
			if err := v.checkColumn(path, from, v.Columns[i]); err != nil {
				return err
			}
			if to := v.Columns[i].Type; recoding(from.Type, to) != "" || gainsZoneWithin(from.Type, to) || cutting(from.Type, to) != from.Type {
				v.respelled[path] = own
			}
		}
	}
	return nil
}

// checkNotes refuses a file whose notes say that some values mean something other than what DuckDB reads.
func (v converter) checkNotes(path string) error {
	literal := literally([]string{path})[0]
	n, err := footersOf(v.db).notesOf(literal)
	if err := cmp.Or(err, v.refuseUnits(path, n)); err != nil {
		return err
	}
	err = n.calendar().refuseShifted(v.db, literal, Input)
	if ClassOf(err) == Input {
		return errorf(Input, "%s: %v", path, err)
	}
	return err
}

// recoding names the function that takes the place of a cast between text and bytes, which would add or undo escapes.
func recoding(from, to string) string {
	return map[string]string{"BLOB>VARCHAR": "decode", "VARCHAR>BLOB": "encode"}[from+">"+to]
}

// cutting gives a type to cast through, so that nanoseconds are cut as those of text are. A cast would round them, even into the next day.
func cutting(from, to string) string {
	return sqltext.WithPaired(from, to, func(own, its string) string {
		if own == "TIMESTAMPTZ_NS" && its == withZone {
			return "VARCHAR"
		}
		return own
	})
}

func (v converter) checkColumn(path string, from, to piece.Column) error {
	folder, inFolder := v.fixed[strings.ToLower(to.Name)]
	declared := inFolder && v.forgives(to) || v.declares(to.Name)
	values := fmt.Sprintf("FROM (SELECT row_number() OVER () AS place, %s AS value %s)", sqltext.Name(from.Name), ownRows(path))
	var changes []string
	why := fmt.Sprintf("would change as %s; correct the file, or give the column a type that holds it", to.Type)
	if from.Type != "VARCHAR" {
		why += ", or allow rounding with --type " + sqltext.Quote(to.Name+"=DOUBLE")
	}
	if inFolder {
		changes, why = append(changes, differsFromFolder("value", folder, to.Type)), "differs from the folder's "+folder+"; move the file, or correct it"
	}
	refuse := func(place, value string) error {
		return errorf(Input, "%s: row %s: %.60q in column %q %s", path, place, value, from.Name, why)
	}
	switch {
	case from.Type == to.Type, from.Type == textfile.NoType, recoding(from.Type, to.Type) != "":
	case escapesBytes(from.Type, to.Type):
		return errorf(Input, "%s: column %q is %s, and its bytes would change as %s; write it with the table's type, or load it into another table", path, from.Name, from.Type, to.Type)
	case from.Type == "VARCHAR":
		if err := v.checkText(values, textfile.Column{Name: to.Name, Type: to.Type, Declared: declared}, refuse); err != nil {
			return err
		}
	case mayChange(from.Type, to.Type, declared):
		changes = append(changes, fmt.Sprintf("TRY_CAST(TRY_CAST(value AS %s) AS %s) IS DISTINCT FROM value", to.Type, from.Type))
	}
	if len(changes) == 0 {
		return nil
	}
	rows, err := v.db.Texts(values + " WHERE " + strings.Join(changes, " OR ") + " LIMIT 1")
	if len(rows) > 0 {
		return refuse(rows[0][0], rows[0][1])
	}
	return err
}

// mayChange is false if a cast can alter no value without an error, or if the user has asked for a type that rounds by its nature.
func mayChange(from, to string, declared bool) bool {
	isTimestamp := func(typ string) bool { return strings.HasPrefix(typ, "TIMESTAMP") && !textfile.IsNested(typ) }
	rounds := to == "DOUBLE" || to == "FLOAT" || isTimestamp(from) && isTimestamp(to)
	return to != "VARCHAR" && !(declared && rounds) && !(integerType.MatchString(from) && integerType.MatchString(to))
}

// escapesBytes reports whether a cast would turn a BLOB into text or text into a BLOB, at any depth. Casting back would not show that.
func escapesBytes(from, to string) bool {
	if a, ok := sqltext.Element(from); ok {
		if b, ok := sqltext.Element(to); ok {
			return escapesBytes(a, b)
		}
	} else if keyA, a, ok := sqltext.MapOf(from); ok {
		if keyB, b, ok := sqltext.MapOf(to); ok {
			return escapesBytes(keyA, keyB) || escapesBytes(a, b)
		}
	} else if own, its := sqltext.Fields(from), sqltext.Fields(to); len(own) > 0 && len(its) > 0 {
		return slices.ContainsFunc(own, func(a sqltext.Field) bool {
			i := slices.IndexFunc(its, func(b sqltext.Field) bool { return strings.EqualFold(a.Name, b.Name) })
			return i >= 0 && escapesBytes(a.Type, its[i].Type)
		})
	}
	isBlob := func(typ string) bool { return typ == "BLOB" }
	hasBlob := func(typ string) bool { return isBlob(typ) || sqltext.AnyInner(typ, isBlob) }
	return from != to && from != textfile.NoType && from != "UUID" && to != "UUID" && (hasBlob(from) || hasBlob(to))
}

// checkText holds a Parquet file's text to the rules of a CSV file's. Text has many ways to write one value, so it cannot be
// compared with what comes back from the cast.
func (v converter) checkText(values string, to textfile.Column, refuse func(place, value string) error) error {
	types, err := v.db.Types([]string{"BIGINT", "VARCHAR"})
	if err != nil {
		return err
	}
	block, check := lane.NewBlock(duck.Kinds(types...)), to.Checker()
	return v.db.Stream(values+" WHERE value IS NOT NULL", nil, types, block, func() error {
		defer block.Reset()
		places, texts := &block.Lanes[1], &block.Lanes[3] // each comes after its lane for NULL
		for i := range block.Rows {
			if check(texts.At(i)) != nil {
				return refuse(fmt.Sprint(places.Ints[i]), string(texts.At(i)))
			}
		}
		return nil
	})
}
