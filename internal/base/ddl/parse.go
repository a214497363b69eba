package ddl

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"braid/internal/base/sqltext"
)

// Parse reads a statement. It gives nil, and no error, for SQL that does not begin like one of this
// package's: that is a query, or a statement such as CREATE INDEX, which the planner refuses by name.
func Parse(sql string) (*Statement, error) {
	if begins := writeBegins(sql); begins >= 0 {
		return parseWrite(sql, begins)
	}
	if s, err := parseGrant(sql); s != nil {
		return s, err
	}
	p := newParser(sql, "create", "drop", "alter")
	if p == nil {
		return nil, nil
	}
	s := &Statement{Verb: Verb(strings.ToUpper(p.next()))}
	s.Replace = s.Verb == Create && p.take("or replace")
	temporary := s.Verb == Create && p.sees("temp table", "temporary table", "temp view", "temporary view") && p.take("temp", "temporary")
	if s.Kind = p.kind(); s.Kind == "" {
		return nil, nil
	}
	p.tag = s.Tag()
	switch p.refuseSeveral(); s.Verb {
	case Create:
		p.create(s)
	case Drop:
		p.drop(s)
	case Alter:
		p.alter(s)
	}
	if temporary && s.Schema == "" {
		s.Schema = Temporary
	} else if temporary && s.Schema != Temporary {
		p.fail("a temporary %s cannot be put in a schema", s.Kind)
	}
	if !p.done() {
		p.unexpected()
	}
	return s, p.err
}

func (p *parser) refuseSeveral() {
	if slices.ContainsFunc(p.words, func(w word) bool { return w.text == ";" }) {
		p.fail("send one statement at a time, since there is no transaction to hold several together")
	}
}

// Explained gives the query or the Write that an EXPLAIN statement asks about, or nothing for other SQL.
func Explained(sql string) (query string, err error) {
	p := newParser(sql, "explain")
	if p == nil {
		return "", nil
	}
	p.tag = strings.ToUpper(p.next())
	if p.take("analyze", "analyse", "( analyze", "( analyse") {
		p.fail("ANALYZE is not supported; run the query, and then see `braid explain JOB`")
	} else if p.take("verbose", "( format", "( verbose", "( costs", "( buffers", "( settings") {
		p.fail("options are not supported; write EXPLAIN and the query, or use `braid explain --json`")
	}
	if query = p.rest(); p.err != nil {
		return "", p.err
	}
	s, err := Parse(query)
	switch {
	case s == nil || err != nil || s.Write != nil:
		return query, err
	case s.Verb == Create && (s.Kind == Table || s.Kind == View):
		return s.Query, nil
	}
	return "", fmt.Errorf("EXPLAIN: %s runs no query, and so has no plan", s.Tag())
}

func (p *parser) kind() Kind {
	switch {
	case p.take("table"):
		return Table
	case p.take("view"):
		return View
	case p.take("macro table", "macro", "function"):
		return Macro
	case p.take("schema"):
		return Schema
	}
	return ""
}

func (p *parser) create(s *Statement) {
	if s.Lenient = p.take("if not exists"); s.Lenient && s.Replace {
		p.fail("OR REPLACE and IF NOT EXISTS contradict each other; leave one out")
	}
	switch p.target(s); s.Kind {
	case Schema:
		if s.Replace {
			p.fail("a schema cannot be replaced; use IF NOT EXISTS, or DROP SCHEMA first")
		}
	case Macro:
		if p.seesFunction() {
			p.function(s)
		} else {
			p.macro(s)
		}
	default:
		p.relation(s)
	}
}

// relation reads the rest of a CREATE TABLE or CREATE VIEW.
func (p *parser) relation(s *Statement) {
	var columns, typed []string
	if p.take("(") {
		for more := true; more; more = p.take(",") {
			if p.sees("primary key", "foreign key", "unique (", "check (", "constraint") {
				p.refuseConstraint(p.words)
			}
			name := sqltext.Name(p.name())
			if columns = append(columns, name); s.Kind == Table && !p.sees(",", ")") {
				typed = append(typed, "CAST(NULL AS "+p.columnType()+") AS "+name)
			}
		}
		p.need(")")
	}
	if s.Kind == Table && p.take("partitioned by (") {
		for more := true; more; more = p.take(",") {
			s.PartitionedBy = append(s.PartitionedBy, p.name())
		}
		if !p.take(")") {
			p.fail("PARTITIONED BY takes only names of the query's columns; give an expression a name in the query")
		}
	}
	if len(typed) > 0 && len(typed) == len(columns) && p.done() {
		s.Query = "SELECT " + strings.Join(typed, ", ") + " WHERE false"
		return
	}
	if len(typed) > 0 || !p.take("as") {
		p.fail("write a name, and then either AS and a query, or a table's columns with their types; files are brought in with `braid load`")
	}
	if s.Query = p.rest(); len(columns) > 0 {
		s.Query = fmt.Sprintf("SELECT * FROM (%s\n) AS %s(%s)", s.Query, sqltext.Name(s.Name), strings.Join(columns, ", "))
	}
}

// columnType consumes what follows a column's name in a CREATE TABLE that has no query.
func (p *parser) columnType() string {
	words := p.words
	if p.expression(); p.err != nil {
		return ""
	}
	words = words[:len(words)-len(p.words)]
	p.refuseConstraint(words)
	if n := len(words) - 1; n > 0 && sqltext.Fold(words[n].text) == "null" { // as every column may be
		words = words[:n]
	}
	return p.spanned(words)
}

var constraints = []string{"not", "primary", "unique", "check", "references", "foreign", "constraint", "default", "generated"}

func (p *parser) refuseConstraint(words []word) {
	if i := slices.IndexFunc(words, func(w word) bool { return slices.Contains(constraints, sqltext.Fold(w.text)) }); i >= 0 {
		p.fail("columns have no constraints or defaults, so leave out %s and what belongs to it", strings.ToUpper(words[i].text))
	}
}

func (p *parser) macro(s *Statement) {
	p.need("(")
	for more := !p.take(")"); more && p.err == nil; more = !p.take(")") {
		if len(s.Parameters) > 0 {
			p.need(",")
		}
		parameter := Parameter{Name: p.name()}
		if p.take(": =", "= >") {
			parameter.Default = p.expression()
		} else if !p.sees(",", ")") {
			p.fail("a parameter cannot have a type; cast it where it is used")
		}
		s.Parameters = append(s.Parameters, parameter)
	}
	if !p.take("as") {
		p.fail("write NAME(a, b := 1) AS an expression, or AS TABLE and a query, or NAME(a TYPE) RETURNS TYPE LANGUAGE PYTHON")
	}
	if s.Tabular = p.take("table"); s.Tabular {
		s.Query = p.rest()
		return
	}
	if s.Query = "SELECT (" + p.expression() + "\n)"; p.take(",") {
		p.fail("a macro has one definition; give each overload a name of its own")
	}
}

func (p *parser) drop(s *Statement) {
	s.Lenient = p.take("if exists")
	if p.target(s); p.take(",") {
		p.fail("drop one at a time")
	}
	if !p.take("restrict") {
		s.Cascade = p.take("cascade")
	}
}

func (p *parser) alter(s *Statement) {
	s.Lenient = p.take("if exists")
	switch p.target(s); {
	case s.Kind == Macro || s.Kind == Schema:
		p.fail("this is not supported; create a new %s, and drop the old one", s.Kind)
	case !p.take("rename to"):
		p.fail("only RENAME TO is supported; change anything else with CREATE OR REPLACE, and a loaded table's columns with `braid load` and `braid drop`")
	}
	s.NewName = p.name()
	s.Replace = p.take("or replace")
}

// target reads the name of what a statement is about.
func (p *parser) target(s *Statement) {
	var path []string
	for more := true; more; more = p.take(".") {
		path = append(path, p.name())
	}
	if s.Kind == Schema {
		path = append(path, "")
	}
	if len(path) == 3 && sqltext.Fold(path[0]) == Database {
		path = path[1:]
	}
	switch s.Name = path[len(path)-1]; {
	case len(path) == 2:
		s.Schema = path[0]
	case len(path) > 2:
		p.fail("there is no database %q; the only one is %s", path[0], Database)
	}
}

// A parser reads a statement's words in turn. After its first error it has none left.
type parser struct {
	sql, tag string
	words    []word
	err      error
}

type word struct {
	text   string
	offset int
}

// newParser gives nil unless the first word is one of the verbs. So a long query is not read at all.
func newParser(sql string, verbs ...string) *parser {
	p := &parser{sql: sql}
	for offset, text := range sqltext.Words(sql) {
		if p.done() && !slices.Contains(verbs, sqltext.Fold(text)) {
			break
		}
		p.words = append(p.words, word{text, offset})
	}
	for !p.done() && p.words[len(p.words)-1].text == ";" {
		p.words = p.words[:len(p.words)-1]
	}
	if p.done() {
		return nil
	}
	return p
}

func (p *parser) done() bool { return len(p.words) == 0 }

// match counts the words of the first of some phrases that comes next. They are in lower case, with spaces between their words.
func (p *parser) match(phrases []string) int {
	for _, phrase := range phrases {
		wanted := strings.Fields(phrase)
		if len(wanted) <= len(p.words) && slices.EqualFunc(p.words[:len(wanted)], wanted, func(w word, s string) bool { return sqltext.Fold(w.text) == s }) {
			return len(wanted)
		}
	}
	return 0
}

func (p *parser) sees(phrases ...string) bool { return p.match(phrases) > 0 }

func (p *parser) take(phrases ...string) bool {
	n := p.match(phrases)
	p.words = p.words[n:]
	return n > 0
}

func (p *parser) need(phrase string) {
	if !p.take(phrase) {
		p.unexpected()
	}
}

func (p *parser) next() string {
	text := p.words[0].text
	p.words = p.words[1:]
	return text
}

// name consumes an identifier, and keeps its case, as DuckDB does.
func (p *parser) name() string {
	if !p.done() {
		text := p.words[0].text
		if len(text) > 2 && text[0] == '"' && text[len(text)-1] == '"' {
			return strings.ReplaceAll(p.next()[1:len(text)-1], `""`, `"`)
		}
		if first, _ := utf8.DecodeRuneInString(text); (unicode.IsLetter(first) || first == '_') && !strings.Contains(text, "'") {
			return p.next()
		}
	}
	p.unexpected()
	return ""
}

// expression consumes words up to a comma or a closing bracket that is not their own.
func (p *parser) expression() string { return p.enclosed(true) }

// rest consumes all that is left, which must close no bracket that it has not opened.
func (p *parser) rest() string {
	text := p.enclosed(false)
	if !p.done() {
		p.unexpected()
	}
	return text
}

// enclosed gives text as it was written, which is safe to put in brackets if a line ends before the closing one.
func (p *parser) enclosed(toComma bool) string {
	n := 0
	for depth := 0; n < len(p.words); n++ {
		if depth += nesting(p.words[n].text); depth < 0 || depth == 0 && toComma && p.words[n].text == "," {
			break
		}
	}
	if n == 0 {
		p.unexpected()
		return ""
	}
	text := p.spanned(p.words[:n])
	p.words = p.words[n:]
	return text
}

// spanned gives the text from the first of some words to the last.
func (p *parser) spanned(words []word) string {
	first, last := words[0], words[len(words)-1]
	return p.sql[first.offset : last.offset+len(last.text)]
}

func (p *parser) fail(format string, args ...any) {
	if p.words = nil; p.err == nil {
		p.err = fmt.Errorf("%s: %s", p.tag, fmt.Sprintf(format, args...))
	}
}

func (p *parser) unexpected() {
	if p.done() {
		p.fail("the statement ends too soon")
	} else {
		p.fail("syntax error at or near %.80q", p.words[0].text)
	}
}
