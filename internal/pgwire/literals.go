package pgwire

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"braid/client"
	"braid/internal/kernel"
	"braid/internal/pgwire/value"
	"braid/internal/plan/syntax"
	"braid/internal/sqltext"
)

// withDuckLiterals rewrites the ways in which Postgres's tools write a value into SQL, where
// DuckDB would refuse it or, worse, read another value. The rest of the dialect is DuckDB's.
func withDuckLiterals(sql string) string {
	var out strings.Builder
	copied := 0
	for p := newParser(sql); !p.done(); {
		words := p.words
		literal := blobLiteral(p)
		if literal == "" {
			p.words = words
			literal = timeLiteral(p)
		}
		if literal == "" {
			p.words = words[1:]
			continue
		}
		last := words[len(words)-len(p.words)-1]
		out.WriteString(sql[copied:words[0].offset] + literal)
		copied = last.offset + len(last.text)
	}
	return sqltext.KeepSpaces(out.String() + sql[copied:])
}

// blobLiteral reads '\x00ff'::bytea, as psycopg2 writes bytes. DuckDB would take it for one escaped byte and two letters.
func blobLiteral(p *parser) string {
	text, _ := p.text()
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex && p.take(": : bytea") {
		return "from_hex(" + sqltext.Quote(digits) + ")"
	}
	return ""
}

var (
	timeFields = strings.NewReplacer("YYYY", "%Y", "MM", "%m", "DD", "%d", "HH24", "%H", "MI", "%M", "SS", "%S", "US", "%f")
	timeFormat = regexp.MustCompile(`^(YYYY|MM|DD|HH24|MI|SS|US|[-/ :.])+$`)
)

// timeLiteral reads TO_DATE('2027-01-04', 'YYYY-MM-DD') or the same with TO_TIMESTAMP, as BI tools
// write a range of time. A format with other fields is left for DuckDB to refuse.
func timeLiteral(p *parser) string {
	typ := "DATE"
	if p.take("to_timestamp (") {
		typ = "TIMESTAMPTZ"
	} else if !p.take("to_date (") {
		return ""
	}
	text, isText := p.text()
	if !isText || !p.take(",") {
		return ""
	}
	if format, _ := p.text(); timeFormat.MatchString(format) && p.take(")") {
		return "(strptime(" + sqltext.Quote(text) + ", " + sqltext.Quote(timeFields.Replace(format)) + ")::" + typ + ")"
	}
	return ""
}

// text consumes a plain string, if one comes next.
func (p *parser) text() (string, bool) {
	if p.done() || len(p.words[0].text) < 2 || !strings.HasPrefix(p.words[0].text, "'") || !strings.HasSuffix(p.words[0].text, "'") {
		return "", false
	}
	return p.next(), true
}

// withExactLiterals gives a type to each string that DuckDB would change as it converted it. For an
// integer kg, DuckDB reads kg > '2.5' as kg > 3, and Postgres refuses it; it compares a decimal exactly.
// Drivers send numbers and bytes as such strings, in the SQL or as parameters, which are in the SQL by now.
// The query is the one that the statement runs, if any.
func (s *session) withExactLiterals(ctx context.Context, sql, query string) (string, error) {
	strs, inStatement := changeableStrings(query), changeableStrings(sql)
	if len(strs) == 0 || len(strs) != len(inStatement) {
		return sql, nil
	}
	forms := make([]string, len(strs))
	for i := range strs {
		forms[i] = fmt.Sprintf(" $%d ", i+1)
	}
	probe := &statement{declared: make([]uint32, len(strs))}
	if _, err := s.infer(ctx, probe, command{query: replaceWords(query, strs, forms)}); err != nil {
		if kernel.ClassOf(err) == kernel.Query || connect.IsWireError(err) && !client.IsUnavailable(err) {
			return sql, nil // it is wrong, which running it will show, or it needs one of the strings as a constant
		}
		return "", err
	}
	for i, str := range strs {
		forms[i] = str.text
		if kind, text := probe.kind(i), strings.Trim(str.text, "'"); kind.Changes(text) {
			literal, err := s.decoder.Literal(kind, []byte(text), false)
			if err != nil {
				return "", errorf(badData, "read %.40s: %v", str.text, err)
			}
			forms[i] = "(" + literal + ")"
		}
	}
	return replaceWords(sql, inStatement, forms), nil
}

// beforeValue lists the words after which a string is a value. After any other it is part of one, as in INTERVAL '1.5' HOUR.
var beforeValue = syntax.Set("select where on having and or not between from case when then else limit offset")

// changeableStrings finds the strings that take their type from what is around them, and that it may change.
// It leaves out those in VALUES, which may be thousands, and which are compared with nothing.
func changeableStrings(query string) (found []word) {
	words := newParser(query).words
	depth, valuesDepth := 0, -1
	for i, w := range words {
		switch text := syntax.Fold(w.text); {
		case text == "(":
			depth++
		case text == ")":
			if depth--; depth < valuesDepth {
				valuesDepth = -1
			}
		case valuesDepth == depth && text != ",":
			valuesDepth = -1
		case valuesDepth >= 0:
		case text == "values":
			valuesDepth = depth
		case w.text[0] == '$':
			if _, err := strconv.Atoi(w.text[1:]); err == nil {
				return nil // a parameter without a value, for which the query is refused
			}
		case i > 0 && w.text[0] == '\'' && value.MayChange(strings.Trim(w.text, "'")):
			before, after := syntax.Fold(words[i-1].text), &parser{words: words[i+1:]}
			if isSign := len(before) == 1 && (before < "a" || before > "z"); (isSign || beforeValue[before]) && !after.take(": :", "as") {
				found = append(found, w)
			}
		}
	}
	return found
}

// replaceWords puts a form in the place of each of some words of a query, which are in order.
func replaceWords(query string, words []word, forms []string) string {
	var out strings.Builder
	copied := 0
	for i, w := range words {
		out.WriteString(query[copied:w.offset] + forms[i])
		copied = w.offset + len(w.text)
	}
	return out.String() + query[copied:]
}
