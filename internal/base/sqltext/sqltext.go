// Package sqltext quotes values and names, and finds statements and parameters
// in SQL without parsing it.
//
// It knows only where strings, quoted names and comments begin and end. Safety rests
// on IsEnclosed alone: whatever the rest makes is then parsed and checked as a job.
package sqltext

import (
	"iter"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

type kind int

const (
	other kind = iota
	blank      // space or a comment
	semicolon
	parameter
	unclosed // a string, name or comment that runs to the end
)

var (
	escaped   = regexp.MustCompile(`^(?s:[eE]'(''|\\.|[^'\\])*')`)
	dollarTag = regexp.MustCompile(`^\$([\pL_][\pL\pN_]*)?\$`)
	comments  = regexp.MustCompile(`/\*|\*/`)
)

// first gives the kind and the length of the text's first token. A statement is read several times, and
// a client may send one for each row, so the usual tokens are found without regular expressions.
func first(text string) (kind, int) {
	switch char := text[0]; {
	case char == ';':
		return semicolon, 1
	case strings.HasPrefix(text, "/*"):
		return blockComment(text)
	case strings.HasPrefix(text, "--"):
		if end := strings.IndexAny(text, "\n\r"); end >= 0 {
			return blank, end
		}
		return blank, len(text)
	case isSpace(rune(char)):
		return blank, span(text, isSpace)
	case char == '\'' || char == '"': // a doubled quote reads as two strings
		if end := strings.IndexByte(text[1:], char); end >= 0 {
			return other, end + 2
		}
		return unclosed, len(text)
	case strings.HasPrefix(text, "e'") || strings.HasPrefix(text, "E'"):
		if whole := escaped.FindString(text); whole != "" {
			return other, len(whole)
		}
		return unclosed, len(text)
	case char == '$':
		return afterDollar(text)
	}
	if char, _ := utf8.DecodeRuneInString(text); char != '_' && !unicode.IsLetter(char) {
		return other, 1
	}
	return other, span(text, func(char rune) bool { return char == '$' || isInName(char) })
}

func isSpace(char rune) bool {
	return char == ' ' || char == '\n' || char == '\t' || char == '\r' || char == '\f'
}

func isInName(char rune) bool { return char == '_' || unicode.IsLetter(char) || unicode.IsNumber(char) }

// span counts the leading bytes whose characters pass a test.
func span(text string, test func(rune) bool) int {
	return len(text) - len(strings.TrimLeftFunc(text, test))
}

func afterDollar(text string) (kind, int) {
	end := 1 + span(text[1:], isInName)
	if strings.HasPrefix(text[end:], "$") && dollarTag.MatchString(text[:end+1]) {
		if body, _, closed := strings.Cut(text[end+1:], text[:end+1]); closed {
			return other, len(body) + 2*(end+1)
		}
		return unclosed, len(text)
	} else if end > 1 {
		return parameter, end
	}
	return other, 1
}

func blockComment(text string) (kind, int) {
	for depth, end := 0, 0; ; {
		mark := comments.FindStringIndex(text[end:])
		if mark == nil {
			return unclosed, len(text)
		}
		if end += mark[1]; text[end-1] == '*' {
			depth++
		} else if depth--; depth == 0 {
			return blank, end
		}
	}
}

func tokens(sql string) iter.Seq2[kind, string] {
	return func(yield func(kind, string) bool) {
		for rest := sql; rest != ""; {
			k, n := first(rest)
			if !yield(k, rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Split cuts SQL at its semicolons. Rest is what follows the last one. No
// statement is blank, and neither is rest unless it is empty.
func Split(sql string) (statements []string, rest string) {
	start, end, filled := 0, 0, false
	for k, token := range tokens(sql) {
		if k == semicolon {
			if filled {
				statements = append(statements, strings.TrimSpace(sql[start:end]))
			}
			start, filled = end+1, false
		} else if k != blank {
			filled = true
		}
		end += len(token)
	}
	if filled {
		rest = sql[start:]
	}
	return statements, rest
}

// OneLine is the same SQL without comments, and with single spaces between its tokens.
func OneLine(sql string) string {
	var line strings.Builder
	gap := ""
	for k, token := range tokens(sql) {
		if k != blank {
			line.WriteString(gap + token)
			gap = ""
		} else if line.Len() > 0 {
			gap = " "
		}
	}
	return line.String()
}

// Bind replaces each $name or $1 with the SQL that literal gives for "name" or "1".
func Bind(sql string, literal func(name string) (string, error)) (string, error) {
	var bound strings.Builder
	for k, token := range tokens(sql) {
		if k == parameter {
			value, err := literal(token[1:])
			if err != nil {
				return "", err
			}
			token = "(" + value + ")" // so that it joins no neighbour, as -1 would after a minus
		}
		bound.WriteString(token)
	}
	return bound.String(), nil
}

// Quote is a string literal. Since none can have a NUL, a value that has one becomes an expression.
func Quote(value string) string {
	literal := "'" + strings.ReplaceAll(value, "'", "''") + "'"
	if strings.Contains(value, "\x00") {
		return "(" + strings.ReplaceAll(literal, "\x00", "' || chr(0) || '") + ")"
	}
	return literal
}

// List is a list of string literals.
func List(values []string) string {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = Quote(value)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}

// Name is a quoted identifier.
func Name(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// Fold is the form in which DuckDB compares names: it ignores case in ASCII only.
func Fold(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}

// number leaves out what is more often a code, as 007, +4940 and the hash 12e45 are. None of those has a fraction that DuckDB could round.
var number = regexp.MustCompile(`^(-?(0|[1-9]\d*)|[+-]?((0|[1-9]\d*)\.\d*|\.\d+)([eE][+-]?\d+)?|[+-]?(0|[1-9]\d*)[eE][+-]\d+)$`)

// Guess is the literal for a value of no stated type: a number if it is written
// as one, and otherwise text, which DuckDB takes for a date where one is needed.
func Guess(value string) string {
	if number.MatchString(value) {
		return value
	}
	return Quote(value)
}

// Words gives each word, whole number, string, quoted name, parameter and sign, with
// the offset at which it begins. It leaves out spaces and comments.
func Words(sql string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		start, end := 0, 0 // of the word that has not been given yet
		for k, token := range tokens(sql) {
			if start < end && (k == blank || !continues(sql[start:end], token)) {
				if !yield(start, sql[start:end]) {
					return
				}
				start = end
			}
			if end += len(token); k == blank {
				start = end
			}
		}
		if start < end {
			yield(start, sql[start:end])
		}
	}
}

// continues joins what tokens gives in pieces: digits, and the halves around a doubled quote.
func continues(word, token string) bool {
	isDigit := func(c byte) bool { return '0' <= c && c <= '9' }
	next := token[0]
	return isDigit(word[0]) && isDigit(next) || (next == '\'' || next == '"') && word[len(word)-1] == next
}

// Query makes a query of what could follow FROM: a view's name, or one query in brackets.
func Query(from string) string {
	if strings.HasPrefix(from, "(") {
		return from[1 : len(from)-1]
	}
	return "SELECT * FROM " + from
}
