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
	if name := ParameterAfterIn(sql); name != "" {
		return "", fmt.Errorf("IN takes no parameter as its list; write = ANY(%s::VARCHAR[]), or <> ALL(%[1]s::VARCHAR[]) for NOT IN, with the type of its elements", name)
	}
	var bound strings.Builder
	rest := sql
	for k, token := range tokens(sql) {
		if rest = rest[len(token):]; k == parameter {
			value, err := typed(token[1:], values, rest)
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

// ParameterAfterIn finds the $x of k IN $x. Values are bound in brackets, which IN would take for a list of one.
// The IN of position(a IN $x) and of [a FOR a IN $x] takes any expression.
func ParameterAfterIn(sql string) string {
	var previous string
	open := []string{""} // what each open bracket is: "(", "[", or "any" until the IN of those two forms
	for k, token := range tokens(sql) {
		if k == blank {
			continue
		}
		inside := &open[len(open)-1]
		if previous == "in" && *inside == "any" {
			*inside = "("
		} else if previous == "in" && k == parameter {
			return token
		}
		switch token = Fold(token); {
		case token == "for" && *inside == "[":
			*inside = "any"
		case token == "(" && previous == "position":
			open = append(open, "any")
		case token == "(" || token == "[":
			open = append(open, token)
		case (token == ")" || token == "]") && len(open) > 1:
			open = open[:len(open)-1]
		}
		previous = token
	}
	return ""
}

// typed is the literal for a parameter's value. The SQL after the parameter may begin with a cast.
func typed(name string, values map[string]string, after string) (string, error) {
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
	case hasOtherZone(value) && !zonedCast.MatchString(after):
		return "", fmt.Errorf(`$%s is %q, and DuckDB would drop what follows that time beside a TIMESTAMP or a DATE; write $%[1]s::TIMESTAMPTZ in the SQL, `+
			`or pass the time alone on a 24-hour clock, or pass text as --param "%[1]s='VALUE'"`, name, value)
	default:
		return Guess(value), nil
	}
}

var (
	afterTime = regexp.MustCompile(`^\s*\d{4,}[-/]\d\d?[-/]\d\d?[ T]+\d\d?:[\d:.]+\s*(\S*)\s*$`)
	noShift   = regexp.MustCompile(`(?i)^(Z|(Etc/)?(UTC|GMT)|[+-][0:]+)?$`)
	zonedCast = regexp.MustCompile(`(?i)^\s*(::|AS\s)\s*(TIMESTAMPTZ|TIMESTAMP\s+WITH\s)`)
)

// hasOtherZone reports whether a value is a time with an offset, a zone other than UTC, or another word such as PM.
func hasOtherZone(value string) bool {
	found := afterTime.FindStringSubmatch(value)
	return found != nil && !noShift.MatchString(found[1])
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
	if k, _ := first(token); k != other || !strings.ContainsAny(token[:min(2, len(token))], `'"`) {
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
