package ddl

// This file reads and writes the definition of a Python function. It is a kind of macro, and shares their names.

import (
	"fmt"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/base/sqltext"
)

// maxPythonSource is small because every call in a query carries the code.
const maxPythonSource = 32 << 10

// Python is what a function has in place of a macro's query.
type Python struct {
	// Types has one for each of the definition's Parameters. They and Returns are stored as DESCRIBE spells them.
	Types   []string `cbor:"1,keyasint"`
	Returns string   `cbor:"2,keyasint"`
	Handler string   `cbor:"3,keyasint"`
	Source  string   `cbor:"4,keyasint"`
	// Environment is a name, which is looked up when a query is submitted. It may be empty.
	Environment string `cbor:"5,keyasint,omitempty"`
	// The rest are as in piece.PythonFunction.
	Strict        bool          `cbor:"6,keyasint,omitempty"`
	Deterministic bool          `cbor:"7,keyasint,omitempty"`
	Patience      time.Duration `cbor:"8,keyasint,omitempty"`
}

// PythonSQL gives all that follows a function's name in its CREATE statement.
func (d Definition) PythonSQL() string {
	f, parameters := d.Python, make([]string, len(d.Parameters))
	for i, p := range d.Parameters {
		if parameters[i] = sqltext.Name(p.Name) + " " + f.Types[i]; p.Default != "" {
			parameters[i] += " DEFAULT " + p.Default + "\n"
		}
	}
	sql := fmt.Sprintf("(%s) RETURNS %s LANGUAGE PYTHON", strings.Join(parameters, ", "), f.Returns)
	if f.Deterministic {
		sql += " DETERMINISTIC"
	}
	if f.Strict {
		sql += " RETURNS NULL ON NULL INPUT"
	}
	sql += " WITH (handler = " + sqltext.Quote(f.Handler)
	if f.Environment != "" {
		sql += ", environment = " + sqltext.Quote(f.Environment)
	}
	if f.Patience != 0 {
		sql += ", hang_after = " + sqltext.Quote(f.Patience.String())
	}
	return sql + ") AS " + sqltext.Quote(f.Source)
}

// seesFunction reports whether a list of parameters comes next, and is followed by what only a function has.
func (p *parser) seesFunction() bool {
	depth := 0
	for i, w := range p.words {
		if depth += nesting(w.text); depth == 0 {
			after := parser{words: p.words[i+1:]}
			return after.sees("returns", "language")
		}
	}
	return false
}

// clauses are those that may follow the result's type, in any order.
var clauses = []string{"language", "deterministic", "not deterministic", "immutable", "volatile", "returns null", "strict", "called on", "with (", "as"}

// function reads the rest of a CREATE FUNCTION, in the form that Trino has.
func (p *parser) function(s *Statement) {
	f := &Python{Handler: s.Name}
	s.Python, p.tag = f, "CREATE FUNCTION"
	if p.need("("); p.sees(")") {
		p.fail("a Python function needs a parameter, whose array tells its handler how many values to return")
	}
	for more := true; more; more = p.take(",") {
		parameter := Parameter{Name: p.name()}
		if f.Types = append(f.Types, p.typeUpTo(",", ")", "default", ": =")); p.take("default", ": =") {
			parameter.Default = p.expression()
		}
		s.Parameters = append(s.Parameters, parameter)
	}
	if p.need(")"); !p.take("returns") {
		p.fail("write RETURNS and the result's type after the parameters")
	}
	f.Returns = p.typeUpTo(clauses...)
	isPython := false
	for p.sees(clauses...) {
		switch {
		case p.take("language"):
			if isPython = p.take("python"); !isPython {
				p.fail("the only language is PYTHON; write a function of SQL as a macro, NAME(a, b) AS an expression")
			}
		case p.take("deterministic", "immutable"):
			f.Deterministic = true
		case p.take("not deterministic", "volatile"):
			f.Deterministic = false
		case p.take("returns null on null input", "strict"):
			f.Strict = true
		case p.take("called on null input"):
			f.Strict = false
		case p.take("with ("):
			p.functionOptions(f)
		case p.take("as"):
			f.Source = p.text()
		default:
			p.unexpected()
		}
	}
	switch {
	case !p.done():
	case !isPython || strings.TrimSpace(f.Source) == "":
		p.fail("write LANGUAGE PYTHON, and then AS and the code between $$ and $$")
	case len(f.Source) > maxPythonSource:
		p.fail("the code has %d bytes, and the limit is %d; put it in a module, with `braid environment add --file`, and import that", len(f.Source), maxPythonSource)
	case !pythonIdentifier.MatchString(f.Handler):
		p.fail("the handler %q is not the name of a Python function; write WITH (handler = 'NAME')", f.Handler)
	}
}

var pythonIdentifier = lazy.Regexp(`^[\pL_][\pL\pN_]*$`)

func (p *parser) functionOptions(f *Python) {
	for more := true; more && p.err == nil; more = p.take(",") {
		name := sqltext.Fold(p.name())
		p.need("=")
		switch value := p.text(); name {
		case "handler":
			f.Handler = value
		case "environment":
			f.Environment = value
		case "hang_after":
			var err error
			if f.Patience, err = time.ParseDuration(value); err != nil || f.Patience <= 0 {
				p.fail("hang_after is a time such as '90s' or '1h'")
			}
		default:
			p.fail("there is no option %q; the options are handler, environment and hang_after", name)
		}
	}
	p.need(")")
}

// typeUpTo consumes the words of a type, which ends before one of some phrases.
func (p *parser) typeUpTo(ends ...string) string {
	all := p.words
	for depth := 0; !p.done() && (depth > 0 || !p.sees(ends...)); {
		depth += nesting(p.next())
	}
	if len(all) == len(p.words) {
		p.fail("each parameter needs a name and a type, and the result a type, as in (grams BIGINT) RETURNS DOUBLE")
		return ""
	}
	typ := p.spanned(all[:len(all)-len(p.words)])
	if !sqltext.IsEnclosed(typ) {
		p.fail("%.80q is not a type", typ)
	}
	return typ
}

var (
	dollarTag   = lazy.Regexp(`^\$[\pL\pN_]*\$`)
	plainString = lazy.Regexp(`^'([^']|'')*'$`)
)

// text consumes a string in single quotes or between dollar signs, and gives its value.
func (p *parser) text() string {
	if !p.done() {
		word := p.words[0].text
		if tag := dollarTag.FindString(word); tag != "" && len(word) >= 2*len(tag) && strings.HasSuffix(word, tag) {
			return p.next()[len(tag) : len(word)-len(tag)]
		} else if plainString.MatchString(word) {
			return strings.ReplaceAll(p.next()[1:len(word)-1], "''", "'")
		}
	}
	p.unexpected()
	return ""
}
