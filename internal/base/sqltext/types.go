package sqltext

import "strings"

// These take apart a type that is spelled as DuckDB spells it.

// A Field is one field of a STRUCT.
type Field struct {
	Name    string
	Spelled string // the name with the quotes that it had
	Type    string
}

// Element gives the type of a list's or an array's elements.
func Element(spelled string) (string, bool) {
	if i := strings.LastIndex(spelled, "["); i > 0 && strings.HasSuffix(spelled, "]") {
		return spelled[:i], true
	}
	return "", false
}

// MapOf gives the types of a MAP's keys and values.
func MapOf(spelled string) (key, value string, ok bool) {
	if parts := arguments(spelled, "MAP"); len(parts) == 2 {
		return parts[0], parts[1], true
	}
	return "", "", false
}

// Fields gives a STRUCT's fields, or none for any other type.
func Fields(spelled string) []Field { return fieldsOf(arguments(spelled, "STRUCT")) }

// Members gives a UNION's members, or none for any other type.
func Members(spelled string) []Field { return fieldsOf(arguments(spelled, "UNION")) }

// Unnamed gives the types of the fields of a TUPLE, which is a STRUCT without names.
func Unnamed(spelled string) []string { return arguments(spelled, "TUPLE") }

// WithInner spells a type with others in place of those that lie directly within it.
func WithInner(spelled string, change func(inner string) string) string {
	if element, ok := Element(spelled); ok {
		return change(element) + spelled[len(element):]
	}
	kind, _, _ := strings.Cut(spelled, "(")
	parts := arguments(spelled, kind)
	switch {
	case len(parts) == 0:
		return spelled
	case kind == "MAP", kind == "TUPLE":
		for i, part := range parts {
			parts[i] = change(part)
		}
	case kind == "STRUCT", kind == "UNION":
		for i, f := range fieldsOf(parts) {
			parts[i] = f.Spelled + " " + change(f.Type)
		}
	default:
		return spelled
	}
	return kind + "(" + strings.Join(parts, ", ") + ")"
}

// AnyInner reports whether a type that lies within another, at any depth, passes a test.
func AnyInner(spelled string, test func(inner string) bool) (found bool) {
	WithInner(spelled, func(inner string) string {
		found = found || test(inner) || AnyInner(inner, test)
		return inner
	})
	return found
}

func fieldsOf(parts []string) (fields []Field) {
	for _, part := range parts {
		var f Field
		for k, token := range tokens(part) {
			if k == blank {
				break
			}
			f.Spelled += token
		}
		f.Name, f.Type = f.Spelled, strings.TrimSpace(part[len(f.Spelled):])
		if len(f.Name) > 1 && f.Name[0] == '"' {
			f.Name = strings.ReplaceAll(f.Name[1:len(f.Name)-1], `""`, `"`)
		}
		fields = append(fields, f)
	}
	return fields
}

// arguments splits "name(a, b)" at its outermost commas.
func arguments(spelled, name string) (parts []string) {
	inside, ok := strings.CutPrefix(spelled, name+"(")
	if !ok || !strings.HasSuffix(inside, ")") {
		return nil
	}
	depth, start, at := 0, 0, 0
	for _, token := range tokens(inside) {
		switch token {
		case "(":
			depth++
		case ")":
			depth--
		}
		if at += len(token); token == "," && depth == 0 || depth < 0 {
			parts, start = append(parts, strings.TrimSpace(inside[start:at-1])), at
		}
	}
	return parts
}

// SameName reports whether DuckDB takes two names for one. Unlike strings.EqualFold, it folds only the case of ASCII letters.
func SameName(a, b string) bool {
	fold := func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}
	return strings.Map(fold, a) == strings.Map(fold, b)
}
