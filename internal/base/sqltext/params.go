package sqltext

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	quotedValue = regexp.MustCompile(`^'(?:[^']|'')*'$`)
	// roundable is any text that DuckDB would round if it had to make an integer of it.
	roundable = regexp.MustCompile(`^[\s\v]*[+-]?((\d[\d_]*\.[\d_]*|\.\d[\d_]*)([eE][+-]?[\d_]+)?|\d[\d_]*[eE]-[\d_]+)[\s\v]*$`)
)

// BindText replaces each $name with a value that a user has typed, and so has no type.
// A value is text if it is in single quotes or is not written as a number.
func BindText(sql string, values map[string]string) (string, error) {
	var bound strings.Builder
	for k, token := range tokens(sql) {
		if k == parameter {
			value, err := typed(token[1:], values)
			if err != nil {
				return "", err
			}
			token = "(" + value + ")" // as in Bind
		} else if name := namedIn(token, values); k == other && name != "" {
			return "", fmt.Errorf("the SQL has $%s inside quotes, where it is plain text; write it without them, as in day = $%[1]s or note LIKE '%%' || $%[1]s", name)
		}
		bound.WriteString(token)
	}
	return KeepSpaces(bound.String()), nil
}

// typed is the literal for a parameter's value.
func typed(name string, values map[string]string) (string, error) {
	switch value, given := values[name]; {
	case !given:
		return "", fmt.Errorf("the SQL uses $%s; pass --param %[1]s=VALUE", name)
	case value == "":
		return "", fmt.Errorf(`$%s has no value, as from a shell variable that is not set; for empty text, pass --param "%[1]s=''"`, name)
	case quotedValue.MatchString(value):
		return value, nil
	case roundable.MatchString(value) && !number.MatchString(value):
		return "", fmt.Errorf(`$%s is %q, which may be a number or text; write a number without leading zeros, spaces or underscores, and text as --param "%[1]s='VALUE'"`, name, value)
	case isNestedFraction(value):
		return "", fmt.Errorf(`$%s is %.80q, whose numbers DuckDB could round if it read a list or a struct; pass each by itself, as in [$a, $b], or pass text as --param "%[1]s='VALUE'"`, name, value)
	default:
		return Guess(value), nil
	}
}

// isNestedFraction reports whether a value is written as a list, a struct or a map, and has a roundable element.
func isNestedFraction(value string) bool {
	value = strings.TrimSpace(value)
	elements := strings.FieldsFunc(value, func(r rune) bool { return strings.ContainsRune(`[]{}(),:='"`, r) })
	return strings.IndexAny(value, "[{(") == 0 && slices.ContainsFunc(elements, roundable.MatchString)
}

var mention = regexp.MustCompile(`\$\{?([\pL\pN_]+)`)

// namedIn finds one of the parameters in a quoted string or name.
func namedIn(token string, values map[string]string) string {
	if !quoted.MatchString(token) {
		return ""
	}
	for _, m := range mention.FindAllStringSubmatch(token, -1) {
		if _, given := values[m[1]]; given {
			return m[1]
		}
	}
	return ""
}

var (
	unicodeSpace = regexp.MustCompile(`[\x{a0}\x{2000}-\x{200f}\x{202f}\x{205f}\x{2060}\x{3000}\x{feff}]`)
	escapedQuote = strings.NewReplacer(`\\`, `\\`, `\'`, `''`)
)

// KeepSpaces gives the same SQL in a form whose strings DuckDB leaves as they are. Before it parses, DuckDB
// turns Unicode's spaces into plain ones, except in what it takes for quotes. At that step it knows neither
// block comments nor backslashes, so an apostrophe in the one or after the other turns its quotes inside out.
func KeepSpaces(sql string) string {
	if !unicodeSpace.MatchString(sql) {
		return sql
	}
	var plain strings.Builder
	for k, token := range tokens(sql) {
		if k == blank && strings.HasPrefix(token, "/*") {
			token = " "
		} else if k == other && strings.HasPrefix(Fold(token), "e'") {
			token = escapedQuote.Replace(token)
		}
		plain.WriteString(token)
	}
	return plain.String()
}
