package pgwire

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/jackc/pgx/v5/pgtype"

	"braid/api"
	"braid/client"
	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
	"braid/internal/kernel"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/catalog"
	"braid/internal/serve/pgwire/value"
)

// withDuckLiterals rewrites the ways in which Postgres's tools write a value into SQL, where
// DuckDB would refuse it or, worse, read another value. The rest of the dialect is DuckDB's.
func withDuckLiterals(sql string) (string, error) {
	var out strings.Builder
	copied := 0
	for p := newParser(sql); !p.done(); {
		words, literal := p.words, ""
		for _, read := range []func(*parser) string{blobLiteral, floatLiteral, timeLiteral, membership, arrayLiteral} {
			p.words = words
			if literal = read(p); literal != "" {
				break
			}
		}
		if literal == "" {
			p.words = words[1:]
			continue
		}
		last := words[len(words)-len(p.words)-1]
		out.WriteString(sql[copied:words[0].offset] + literal)
		copied = last.offset + len(last.text)
	}
	sql, err := withNumericWidths(withStrftime(out.String() + sql[copied:]))
	return sqltext.KeepSpaces(sql), err
}

// blobLiteral reads '\x00ff'::bytea, as psycopg2 writes bytes. DuckDB would take it for one escaped byte and two letters.
func blobLiteral(p *parser) string {
	ending := ": : bytea"
	if p.take("cast (") {
		ending = "as bytea )"
	}
	text, _ := p.text()
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex && p.take(ending) {
		return "from_hex(" + sqltext.Quote(digits) + ")"
	}
	return ""
}

// floatLiteral reads 'NaN'::float and the infinities, as psycopg2 writes them. DuckDB's FLOAT would narrow the numbers beside them to 32 bits.
func floatLiteral(p *parser) string {
	if text, _ := p.text(); (text == "NaN" || text == "Infinity" || text == "-Infinity") && p.take(": : float") && !p.take("(") {
		return sqltext.Quote(text) + "::DOUBLE"
	}
	return ""
}

// membership reads = ANY('{a,7}') and <> ALL. The strings of an IN list take the other side's type, which those of an array do not.
func membership(p *parser) string {
	operator := membershipOperator(p)
	if operator == "" {
		return ""
	}
	text, _ := p.text()
	list, err := value.List(text, sqltext.Quote)
	if err != nil || list == "[]" || !p.take(")") {
		return ""
	}
	return operator + list[1:len(list)-1] + ")"
}

// membershipOperator consumes the opening of = ANY or <> ALL, and gives that of the IN list which means the same.
func membershipOperator(p *parser) string {
	switch before := p.sql[:p.words[0].offset]; {
	case strings.TrimRight(before, "<>!=") != before:
	case p.take("< > all (", "! = all ("):
		return " NOT IN ("
	case p.take("= any ("):
		return " IN ("
	}
	return ""
}

// losslessCast is to an array whose elements DuckDB reads as Postgres does.
var losslessCast = lazy.Regexp(`^(?i)::\s*(float8|double precision|timestamptz|text|varchar)\s*\[`)

var arrayCast = lazy.Regexp(`^(?i)::\s*[\w.]+( precision| varying)?(\([\d, ]*\))?\s*\[\s*\]`)

// arrayLiteral reads a string such as '{a,b}' inside ANY or ALL, or before a cast to an array. psycopg2 writes an empty list so.
func arrayLiteral(p *parser) string {
	opening, literal := "", sqltext.Quote
	if first := p.words[0].text; p.take("any (", "all (") {
		opening, literal = first+"(", sqltext.Guess
	}
	text, isText := p.text()
	if !isText || p.done() || opening != "" && p.words[0].text != ")" || opening == "" && !arrayCast.MatchString(p.sql[p.words[0].offset:]) {
		return ""
	}
	mayChange := false // DuckDB would round such an element or drop a part of it, where it refuses the whole array
	list, err := value.List(text, func(element string) string {
		mayChange = mayChange || value.MayChange(element) || value.NeedsType([]byte(element))
		return literal(element)
	})
	if err == nil && (!mayChange || losslessCast.MatchString(p.sql[p.words[0].offset:])) {
		return opening + "(" + list + ")"
	}
	return ""
}

var (
	timeFields = strings.NewReplacer("YYYY", "%Y", "MM", "%m", "DD", "%d", "HH24", "%H", "MI", "%M", "SS", "%S", "US", "%f")
	timeFormat = lazy.Regexp(`^(YYYY|MM|DD|HH24|MI|SS|US|[-/ :.])+$`)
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

// withStrftime rewrites TO_CHAR(time, 'YYYY-MM-DD'), as Ibis and BI tools write it.
func withStrftime(sql string) string {
	if !strings.Contains(sqltext.Fold(sql), "to_char") {
		return sql
	}
	forms, words := map[word]string{}, newParser(sql).words
	var open []int
	for i, w := range words {
		if w.text == "(" {
			open = append(open, i)
		} else if last := len(open) - 1; w.text == ")" && last >= 0 {
			name, format := words[max(0, open[last]-1)], unquoted(words[i-1].text)
			if open = open[:last]; sqltext.Fold(name.text) == "to_char" && timeFormat.MatchString(format) && words[i-2].text == "," {
				forms[name], forms[words[i-1]] = "strftime", sqltext.Quote(timeFields.Replace(format))
			}
		}
	}
	words = slices.DeleteFunc(words, func(w word) bool { return forms[w] == "" })
	texts := make([]string, len(words))
	for i, w := range words {
		texts[i] = forms[w]
	}
	return replaceWords(sql, words, texts)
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
// The query is the one that the statement runs or stores, if any. It is refused if a string may be rounded all the same.
func (s *session) withExactLiterals(ctx context.Context, sql, query string) (string, error) {
	strs, inStatement := changeableStrings(query), changeableStrings(sql)
	if len(strs) == 0 || len(strs) != len(inStatement) {
		return sql, s.refuseRounding(ctx, query)
	}
	kinds, err := s.kindsOf(ctx, query, strs)
	if isUsers(err) { // the query is wrong, which running it will show, or one of the strings must be a constant
		kinds, err = s.kindsOneByOne(ctx, query, strs)
	}
	if err != nil {
		return "", err
	}
	forms := make([]string, len(strs))
	for i, str := range strs {
		forms[i] = str.text
		if kind, text := kinds[i], unquoted(str.text); kind.Changes(text) {
			literal, err := s.decoder.Literal(kind, []byte(text), false)
			if err != nil {
				return "", errorf(badData, "read %.40s: %v", str.text, err)
			}
			forms[i] = "(" + literal + ")"
		}
	}
	return replaceWords(sql, inStatement, forms), s.refuseRounding(ctx, replaceWords(query, strs, forms))
}

// refuseRounding is for the strings that could not be given a type: one that is first a column of text, as in
// JOIN (VALUES ('2.5')), one in a macro's body, and those in a long list. It leaves other errors to the query's run.
func (s *session) refuseRounding(ctx context.Context, query string) error {
	if query == "" {
		return nil
	}
	reads, err := s.inspect(ctx, query)
	q := catalog.Query{SQL: query}
	if err == nil && (reads.Source == catalog.Tables || mayLoseDigits(query)) {
		defer s.listing.Release()
		mayBeOld := s.caughtUp
		if q, err = s.localQuery(ctx, query, reads); mayBeOld && mayLoseDigits(q.SQL) { // the job will be bound on the current columns
			s.caughtUp = false
			q, err = s.localQuery(ctx, query, reads)
		}
	}
	if s.mayRound = ""; err != nil || mayLoseDigits(q.SQL) { // after an error, the strings in its views have not been seen
		s.mayRound = query
	}
	if err != nil && strings.Contains(err.Error(), api.ColumnsNotKnown) && mayLoseDigits(withoutTypedStrings(q.SQL, !s.defining)) { // its job may wait, and then run unchecked
		return errorf(unsupported, "the query has a number or bytes as a string, and the types of some of its columns are not known yet; "+
			"send it again once its input has come, or give that value a type")
	}
	if err == nil && mayLoseDigits(q.SQL) {
		if err = catalog.RefuseRounding(ctx, s.pool, q); isUsers(err) && strings.HasPrefix(err.Error(), "Conversion Error") {
			return err
		}
	}
	if isUsers(err) {
		return nil
	}
	return err
}

// mayLoseDigits reports whether a query has a string with bytes in hexadecimal, or with a fraction other than a float's.
func mayLoseDigits(query string) bool {
	for p := newParser(query); !p.done(); {
		text := unquoted(p.words[0].text)
		if p.words = p.words[1:]; value.IsGarbledAsBlob(text) || value.NeedsPlaces(text, 0) && !p.take(": : double", ": : float") {
			return true
		}
	}
	return false
}

// withoutTypedStrings empties each string that is directly cast to a decimal that has its places.
// A cast to text counts only if the query is checked after its job, since DuckDB may still convert that text.
func withoutTypedStrings(query string, isCheckedLater bool) string {
	words := castWords(query)
	at := func(i int) string {
		if i < 0 || i >= len(words) {
			return ""
		}
		return words[i].text
	}
	var typed []word
	for i, w := range words {
		text, first, last := unquoted(w.text), i, i
		if at(i-1) == "(" && at(i+1) == ")" && (!isName(at(i-2)) || beforeValue[at(i-2)]) { // as a parameter's value is written
			first, last = i-1, i+1
		}
		if text == "" || at(last+1) != "::" && (at(last+1) != "as" || at(first-1) != "(" || at(first-2) != "cast") {
			continue
		}
		name := at(last + 2)
		places, err := strconv.Atoi(at(last + 6)) // in DECIMAL ( width , places )
		if isCheckedLater && (name == "text" || name == "varchar") && at(last+3) != "[" ||
			numericName.MatchString(name) && at(last+3) == "(" && at(last+5) == "," && err == nil && !value.NeedsPlaces(text, places) {
			typed = append(typed, w)
		}
	}
	return replaceWords(query, typed, slices.Repeat([]string{"''"}, len(typed)))
}

// kindsOf gives the types that a query would convert some of its strings to.
func (s *session) kindsOf(ctx context.Context, query string, strs []word) ([]value.Kind, error) {
	forms, kinds := make([]string, len(strs)), make([]value.Kind, len(strs))
	for i := range strs {
		forms[i] = fmt.Sprintf(" $%d ", i+1)
	}
	probe := &statement{declared: make([]uint32, len(strs))}
	_, err := s.infer(ctx, probe, command{query: replaceWords(query, strs, forms)})
	for i := range kinds {
		kinds[i] = probe.kind(i)
	}
	return kinds, err
}

// kindsOneByOne keeps a string whose type cannot be inferred from hiding those of the others.
func (s *session) kindsOneByOne(ctx context.Context, query string, strs []word) ([]value.Kind, error) {
	kinds := make([]value.Kind, len(strs))
	if _, err := s.kindsOf(ctx, query, nil); isUsers(err) {
		return kinds, nil
	}
	for i := range strs {
		switch found, err := s.kindsOf(ctx, query, strs[i:i+1]); {
		case err == nil:
			kinds[i] = found[0]
		case !isUsers(err):
			return nil, err
		case strings.Contains(err.Error(), "Cannot combine types"): // it stands among numbers, as in VALUES (1), ('2.5')
			kinds[i] = value.KindOf(pgtype.NumericOID)
		}
	}
	return kinds, nil
}

// isUsers reports whether an error is about the query, and not about the cluster.
func isUsers(err error) bool {
	return err != nil && (kernel.ClassOf(err) == kernel.Query || connect.IsWireError(err) && !client.IsUnavailable(err))
}

// beforeValue lists the words after which a string is a value. After any other it is part of one, as in INTERVAL '1.5' HOUR.
var beforeValue = syntax.Set("select where on having and or not between from distinct qualify by case when then else limit offset")

// changeableStrings finds the strings that take their type from what is around them, and that it may change.
// Each costs a description, so it leaves out those in VALUES if they are many, as in a list of rows to store.
func changeableStrings(query string) []word {
	const mostInValues = 32
	var all, outside []word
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
		case text == "values" && valuesDepth < 0:
			valuesDepth = depth
		case w.text[0] == '$' && !strings.HasSuffix(w.text, "$"):
			if _, err := strconv.Atoi(w.text[1:]); err == nil {
				return nil // a parameter without a value, for which the query is refused
			}
		case i > 0 && value.MayChange(unquoted(w.text)):
			before, after := syntax.Fold(words[i-1].text), &parser{words: words[i+1:]}
			if isSign := len(before) == 1 && (before < "a" || before > "z"); (isSign || beforeValue[before]) && !after.take(": :", "as") {
				if all = append(all, w); valuesDepth < 0 {
					outside = append(outside, w)
				}
			}
		}
	}
	if len(all)-len(outside) > mostInValues {
		return outside
	}
	return all
}

var quotedText = lazy.Regexp(`^(?:'([^']*)'|[eE]'([^'\\]*)'|\$\w*\$([^$]*)\$\w*\$)$`)

// unquoted gives the text of a word that is a string without escapes, and otherwise "".
func unquoted(word string) string {
	if found := quotedText.FindStringSubmatch(word); found != nil {
		return found[1] + found[2] + found[3]
	}
	return ""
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
