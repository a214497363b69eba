package kernel

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/piece"
	"braid/internal/sqltext"
	"braid/internal/textfile"
)

var integerType = regexp.MustCompile(`^U?((TINY|SMALL|BIG|HUGE)INT|INTEGER)$`)

// checkParquet refuses a file with a damaged page, or with a value that would change: by the cast to its column's type, or
// because its folder gives the column another. It decodes only columns that are in doubt, and so mostly nothing.
func (v converter) checkParquet(path string) error {
	own, err := v.describe(ownRows(path))
	if err != nil {
		return err
	}
	if err := checkPages(v.db, path, Input); ClassOf(err) == Input {
		return errorf(Input, "%s: %v", path, err)
	} else if err != nil {
		return err
	}
	stored, err := v.checkStoredTypes(path)
	if err := cmp.Or(err, v.refuseDurations(path)); err != nil {
		return err
	}
	if !v.foundByName(own, stored) {
		v.respelled[path] = own
	}
	for _, from := range own {
		i := find(v.Columns, from.Name)
		if i < 0 {
			continue
		}
		to := v.Columns[i]
		folder, inFolder := v.fixed[strings.ToLower(to.Name)]
		changes := castChanges("value", from.Type, to, inFolder && v.forgives(to) || v.declares(to.Name))
		why := fmt.Sprintf("would change as %s; give the column a type that holds it, or allow rounding with --type %s", to.Type, sqltext.Quote(to.Name+"=DOUBLE"))
		if inFolder {
			if changes != "" {
				changes = " OR " + changes
			}
			changes, why = differsFromFolder("value", folder, to.Type)+changes, "differs from the folder's "+folder+"; move the file, or correct it"
		}
		if changes == "" {
			continue
		}
		rows, err := v.db.Texts(fmt.Sprintf("FROM (SELECT row_number() OVER () AS place, %s AS value %s) WHERE %s LIMIT 1", sqltext.Name(from.Name), ownRows(path), changes))
		if err != nil {
			return err
		}
		if len(rows) > 0 {
			return errorf(Input, "%s: row %s: %.60q in column %q %s", path, rows[0][0], rows[0][1], from.Name, why)
		}
	}
	return nil
}

// castChanges is SQL that is true where a cast would alter a value. It is empty if no value can be altered without an
// error, or if the user has asked for a type that rounds by its nature.
func castChanges(value, from string, to piece.Column, declared bool) string {
	has := func(typ, prefix string) bool { return strings.HasPrefix(typ, prefix) && !textfile.IsNested(typ) }
	rounds := to.Type == "DOUBLE" || to.Type == "FLOAT" || has(from, "TIMESTAMP") && has(to.Type, "TIMESTAMP")
	switch {
	case from == to.Type, from == textfile.NoType, to.Type == "VARCHAR", to.Type == "JSON", declared && rounds:
		return ""
	case integerType.MatchString(from) && integerType.MatchString(to.Type):
		return ""
	}
	if from == "VARCHAR" {
		return parseChanges(value, to.Type, declared)
	}
	return fmt.Sprintf("TRY_CAST(TRY_CAST(%s AS %s) AS %s) IS DISTINCT FROM %[1]s", value, to.Type, from)
}

// cutting finds, outside quotes, the types that round or cut the text that is cast to them.
var cutting = regexp.MustCompile(`"[^"]*"|'[^']*'|\b(?:(U?(?:TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL\([\d,]+\))|(DATE|TIMESTAMP))($|[,)\[])`)

// parseChanges is castChanges for text. That has many ways to write one value, so it cannot be compared with what comes
// back from the cast. The two are compared in a type that keeps what the cast could lose. And since even a DOUBLE keeps only
// some digits, those are counted in the text.
func parseChanges(value, to string, declared bool) string {
	return anyOf(widerDiffers(value, to), partChanges(fmt.Sprintf("TRY_CAST(%s AS %s)", value, withTextParts(to)), to, declared, 0))
}

func anyOf(conditions ...string) string {
	return strings.Join(slices.DeleteFunc(conditions, func(c string) bool { return c == "" }), " OR ")
}

func widerDiffers(value, to string) string {
	keeping := cutting.ReplaceAllStringFunc(to, func(found string) string {
		switch parts := cutting.FindStringSubmatch(found); {
		case parts[1] != "":
			return "DOUBLE" + parts[3]
		case parts[2] != "":
			return "TIMESTAMPTZ" + parts[3]
		}
		return found
	})
	if keeping == to {
		return ""
	}
	return fmt.Sprintf("TRY_CAST(TRY_CAST(%s AS %s) AS %s) IS DISTINCT FROM TRY_CAST(%[1]s AS %[3]s)", value, to, keeping)
}

// withTextParts is a type of the same nesting, in which every part is text.
func withTextParts(typ string) string {
	if element, ok := sqltext.Element(typ); ok {
		return withTextParts(element) + "[]"
	} else if key, value, ok := sqltext.MapOf(typ); ok {
		return "MAP(" + withTextParts(key) + ", " + withTextParts(value) + ")"
	} else if fields := sqltext.Fields(typ); len(fields) > 0 {
		return "STRUCT(" + join(fields, func(_ int, f sqltext.Field) string { return f.Spelled + " " + withTextParts(f.Type) }) + ")"
	}
	return "VARCHAR"
}

// partChanges is SQL that is true where some part of a value of withTextParts(typ) has digits that typ would lose. Depth
// keeps the names of nested lambdas apart.
func partChanges(value, typ string, declared bool, depth int) string {
	inList := func(list, element string) string {
		part := fmt.Sprint("part", depth)
		if changes := partChanges(part, element, declared, depth+1); changes != "" {
			return fmt.Sprintf("list_contains(list_transform(%s, lambda %s: %s), true)", list, part, changes)
		}
		return ""
	}
	if element, ok := sqltext.Element(typ); ok {
		return inList(value, element)
	} else if key, inner, ok := sqltext.MapOf(typ); ok {
		return anyOf(inList("map_keys("+value+")", key), inList("map_values("+value+")", inner))
	}
	conditions := []string{textfile.Column{Type: typ, Declared: declared}.LosesDigits(value)}
	for _, field := range sqltext.Fields(typ) {
		conditions = append(conditions, partChanges(fmt.Sprintf("struct_extract(%s, %s)", value, sqltext.Quote(field.Name)), field.Type, declared, depth))
	}
	return anyOf(conditions...)
}
