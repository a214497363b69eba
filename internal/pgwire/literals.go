package pgwire

import (
	"regexp"
	"strings"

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
	return out.String() + sql[copied:]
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
