package pgwire

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
	"braid/internal/plan/syntax"
)

// A command is one statement, taken apart as far as the session must. DuckDB parses the queries.
type command struct {
	run func(*session, context.Context) (*result, error)
	// givesRows says that the result has rows, in messages of their own.
	givesRows bool
	// query is the SELECT that it is or holds, if any.
	query string
	// inner is the query inside an EXPLAIN or a CREATE TABLE, whose rows the client does not get. For a write it is the whole statement.
	inner string
	// changes is the tag of a statement that changes a definition or a table's rows.
	changes string
	// sent is what its client sent, which only the binding of its parameters knows.
	sent *origin
}

// An origin is what a statement was before it got its values.
type origin struct {
	// sql is from before any rewriting that may differ when it is sent again.
	sql string
	// valueTypes are those that its untyped parameters took from its tables' columns.
	valueTypes []string
}

// A result is what a command has done, or has yet to send.
type result struct {
	tag  string // empty for an empty statement
	rows *rows
	// left is the most rows that may still be sent.
	left int64
	// borrowed says that the rows are a cursor's.
	borrowed bool
	// declared is the cursor that the command has opened, if any.
	declared *portal
}

const all = math.MaxInt64

// does makes a command that gives only a tag.
func does(tag string, act func(*session) error) command {
	return command{run: func(s *session, _ context.Context) (*result, error) { return &result{tag: tag}, act(s) }}
}

func nothing(*session) error { return nil }

// commands parses the statements that belong to the session, after their first word.
var commands = map[string]func(*parser) command{
	"begin": parseBegin, "start": parseBegin, "commit": parseCommit, "end": parseCommit, "rollback": parseRollback, "abort": parseRollback,
	"savepoint": parseSavepoint, "release": parseRelease, "set": parseSet, "reset": parseReset, "show": parseShow,
	"declare": parseDeclare, "fetch": parseFetch, "move": parseMove, "close": parseClose, "copy": parseCopy,
	"deallocate": parseDeallocate, "discard": parseDiscard, "unlisten": parseUnlisten,
}

func parseCommand(sql string) (command, error) {
	p := newParser(sql)
	if p.done() {
		return does("", nothing), nil
	}
	verb := syntax.Fold(p.words[0].text)
	if c, ok, err := parseDefinition(sql); ok {
		return c, err
	}
	if on, err := ddl.ShownGrants(sql); err != nil {
		return command{}, errorf(badSyntax, "%v", err)
	} else if on != nil {
		return showGrants(*on), nil
	}
	if p.take("create index") {
		return parseIndex(), nil
	}
	if commands[verb] == nil { // the planner refuses, by name, what is no query
		return queryCommand(sql), nil
	}
	p.verb, p.words = strings.ToUpper(verb), p.words[1:]
	c := commands[verb](p)
	if !p.done() {
		p.unexpected()
	}
	return c, p.err
}

func queryCommand(sql string) command {
	sql, refusal := withDuckLiterals(sql)
	return command{givesRows: true, query: sql, run: func(s *session, ctx context.Context) (*result, error) {
		if refusal != nil {
			return nil, refusal
		}
		rows, err := s.exactQuery(ctx, sql)
		if err != nil {
			return nil, err
		}
		return &result{tag: "SELECT", rows: rows, left: all}, nil
	}}
}

// A parser reads a statement's words in turn. After its first error it has none left.
type parser struct {
	sql, verb string
	words     []word
	err       error
}

type word struct {
	text   string
	offset int
}

func newParser(sql string) *parser {
	p := &parser{sql: sql}
	for offset, text := range sqltext.Words(sql) {
		p.words = append(p.words, word{text, offset})
	}
	return p
}

func (p *parser) done() bool { return len(p.words) == 0 }

// take consumes the first of some phrases that comes next. They are in lower case, with spaces between their words.
func (p *parser) take(phrases ...string) bool {
	for _, phrase := range phrases {
		wanted := strings.Fields(phrase)
		if len(wanted) <= len(p.words) && slices.EqualFunc(p.words[:len(wanted)], wanted, func(w word, s string) bool { return syntax.Fold(w.text) == s }) {
			p.words = p.words[len(wanted):]
			return true
		}
	}
	return false
}

func (p *parser) need(phrase string) {
	if !p.take(phrase) {
		p.unexpected()
	}
}

// next consumes a name or a string, and gives what it stands for.
func (p *parser) next() string {
	if p.done() {
		p.unexpected()
		return ""
	}
	text := strings.Clone(p.words[0].text) // a name that is kept must not keep its whole message
	p.words = p.words[1:]
	if quote := text[len(text)-1:]; len(text) > 1 && (quote == `'` || quote == `"`) {
		prefix, inside, _ := strings.Cut(text[:len(text)-1], quote)
		if inside = strings.ReplaceAll(inside, quote+quote, quote); prefix != "" { // as in E'\t'
			return strings.NewReplacer(`\t`, "\t", `\n`, "\n", `\r`, "\r", `\\`, `\`, `\'`, `'`).Replace(inside)
		}
		return inside
	}
	return syntax.Fold(text)
}

// rest consumes all that is left, and gives it as it was written.
func (p *parser) rest() string {
	if p.done() {
		p.unexpected()
		return ""
	}
	from := p.words[0].offset
	p.words = nil
	return strings.Clone(p.sql[from:])
}

// number consumes a whole number, if one comes next.
func (p *parser) number() (int64, bool) {
	if p.done() {
		return 0, false
	}
	n, err := strconv.ParseInt(p.words[0].text, 10, 64)
	if err == nil {
		p.words = p.words[1:]
	}
	return n, err == nil
}

func (p *parser) fail(code, format string, args ...any) {
	if p.words = nil; p.err == nil {
		p.err = errorf(code, format, args...)
	}
}

func (p *parser) unexpected() {
	if p.done() {
		p.fail(badSyntax, "%s: the statement ends too soon", p.verb)
	} else {
		p.fail(badSyntax, "%s: syntax error at or near %q", p.verb, p.words[0].text)
	}
}

func parseDeclare(p *parser) command {
	name := p.next()
	for p.take("no scroll", "insensitive", "asensitive") {
	}
	if p.take("scroll", "binary") {
		p.fail(unsupported, "DECLARE with SCROLL or BINARY is not supported; a cursor goes only forwards, and a driver can ask for binary rows as it fetches them")
	}
	p.need("cursor")
	hold := p.take("with hold")
	p.take("without hold")
	p.need("for")
	query := queryCommand(p.rest())
	return command{query: query.query, run: func(s *session, ctx context.Context) (*result, error) {
		if !hold && s.transaction == nil {
			return nil, errorf(noTransaction, "DECLARE needs BEGIN before it, or WITH HOLD")
		}
		cursor := &portal{command: query, hold: hold}
		if err := s.addPortal(ctx, name, cursor); err != nil {
			return nil, err
		}
		if err := s.open(ctx, cursor); err != nil {
			s.closePortal(name)
			return nil, err
		}
		return &result{tag: "DECLARE CURSOR", declared: cursor}, nil
	}}
}

func parseFetch(p *parser) command {
	count := int64(1)
	p.take("next", "forward")
	if n, given := p.number(); given {
		count = n
	} else if p.take("all") {
		count = all
	}
	if count == 0 || p.take("-", "prior", "first", "last", "absolute", "relative", "backward") {
		p.fail(unsupported, "%s can only go forwards; use %[1]s FORWARD and a count above 0, or ALL", p.verb)
	}
	p.take("from", "in")
	name := p.next()
	return command{givesRows: true, run: func(s *session, ctx context.Context) (*result, error) {
		cursor, err := s.portal(name)
		if err == nil && cursor.query != "" && cursor.givesRows {
			err = s.open(ctx, cursor)
		} else if err == nil {
			err = errorf(noCursor, "the portal %q is not a query", name)
		}
		if err != nil {
			return nil, err
		}
		return &result{tag: "FETCH", rows: cursor.result.rows, left: count, borrowed: true}, nil
	}}
}

func parseMove(p *parser) command {
	fetch := parseFetch(p)
	return command{run: func(s *session, ctx context.Context) (*result, error) {
		r, err := fetch.run(s, ctx)
		if err != nil {
			return nil, err
		}
		passed, err := r.rows.take(ctx, r.left, func(*lane.Block, int) error { return nil })
		return &result{tag: fmt.Sprint("MOVE ", passed)}, err
	}}
}

func parseClose(p *parser) command {
	if p.take("all") {
		return does("CLOSE CURSOR ALL", (*session).closeCursors)
	}
	name := p.next()
	return does("CLOSE CURSOR", func(s *session) error {
		_, err := s.portal(name)
		s.closePortal(name)
		return err
	})
}

func (s *session) closeCursors() error {
	s.closePortals(func(p *portal) bool { return p.givesRows })
	return nil
}

func parseDeallocate(p *parser) command {
	if p.take("prepare"); p.take("all") {
		return does("DEALLOCATE ALL", func(s *session) error { clear(s.statements); return nil })
	}
	name := p.next()
	return does("DEALLOCATE", func(s *session) error {
		_, err := s.statement(name)
		delete(s.statements, name)
		return err
	})
}

// parseDiscard and parseUnlisten are for pools, which clean a connection before they lend it again.
func parseDiscard(p *parser) command {
	if p.take("plans", "sequences") {
		return does("DISCARD", nothing)
	}
	onlyTemporary := p.take("temporary", "temp")
	if !onlyTemporary {
		p.need("all")
	}
	return command{run: func(s *session, ctx context.Context) (*result, error) {
		if s.transaction != nil && s.temporary.name != "" { // the statements that it holds may name them
			return nil, errorf(inTransaction, "DISCARD cannot drop temporary tables inside a transaction block, since that could not be undone; commit first")
		}
		if s.temporary.drop(ctx); onlyTemporary {
			return &result{tag: "DISCARD"}, nil
		}
		clear(s.statements)
		s.change(false, func(settings) settings { return s.defaults })
		return &result{tag: "DISCARD ALL"}, s.closeCursors()
	}}
}

func parseUnlisten(p *parser) command {
	p.next()
	return does("UNLISTEN", nothing)
}
