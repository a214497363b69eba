package ddl

// This file reads INSERT, UPDATE, DELETE, TRUNCATE and MERGE.

import (
	"slices"
	"strings"

	"braid/internal/base/sqltext"
)

var writeVerbs = []string{"insert", "update", "delete", "truncate", "merge"}

// writeBegins gives the offset of a write's verb, or -1 for other SQL. After WITH, the verb follows the bracket that ends an entry.
func writeBegins(sql string) int {
	depth, last := 0, ""
	for offset, text := range sqltext.Words(sql) {
		text = sqltext.Fold(text)
		switch {
		case depth == 0 && (last == "" || last == ")") && slices.Contains(writeVerbs, text):
			return offset
		case last == "" && text != "with", depth == 0 && slices.Contains(queryVerbs, text):
			return -1
		}
		depth, last = depth+nesting(text), text
	}
	return -1
}

var queryVerbs = []string{"select", "from", "values", "table", "pivot", "unpivot"}

func nesting(text string) int {
	switch text {
	case "(", "[", "{":
		return 1
	case ")", "]", "}":
		return -1
	}
	return 0
}

func parseWrite(sql string, begins int) (*Statement, error) {
	p := newParser(sql[begins:], writeVerbs...)
	s := &Statement{Verb: Verb(strings.ToUpper(p.next())), Definition: Definition{Kind: Table}, Write: &Write{With: sql[:begins]}}
	p.tag = s.Tag()
	switch p.refuseSeveral(); s.Verb {
	case Insert:
		p.insert(s)
	case Update:
		p.update(s)
	case Delete:
		p.need("from")
		p.aliasedTarget(s, "using", "where")
		p.selection(s.Write, "using", Clause{Then: Delete})
	case Truncate:
		p.take("table")
		if p.target(s); p.sees(",") {
			p.fail("truncate one table at a time")
		}
		s.Write.Alias, s.Write.Clauses = s.Name, []Clause{{When: Matched, Then: Delete}}
	case Merge:
		p.merge(s)
	}
	switch {
	case p.sees("returning"):
		p.fail("RETURNING is not supported; read the table with a query afterwards")
	case p.sees(onConflict...):
		p.fail("ON CONFLICT is not supported, since tables have no keys; use MERGE")
	case !p.done():
		p.unexpected()
	}
	return s, p.err
}

// onConflict has the next word too, since a join may be ON a column named conflict.
var onConflict = []string{"on conflict (", "on conflict do", "on conflict on"}

func (p *parser) insert(s *Statement) {
	w := s.Write
	if p.sees("or replace", "or ignore") {
		p.fail("OR REPLACE and OR IGNORE are not supported, since tables have no keys; use MERGE or INSERT OVERWRITE")
	}
	if w.Overwrite = p.take("overwrite"); w.Overwrite {
		p.tag = s.Tag()
		p.take("table", "into")
	} else {
		p.need("into")
	}
	p.target(s)
	if w.Alias = s.Name; p.take("as") {
		w.Alias = p.name()
	}
	if p.take("partition (") {
		p.partition(w)
	}
	if w.Into.ByName = p.take("by name"); !w.Into.ByName {
		p.take("by position")
	}
	if p.sees("(") && !(&parser{words: p.words[1:]}).sees("(", "with", "select", "from", "values (", "table", "pivot", "unpivot") {
		w.Into.Names = p.names()
	}
	if p.take("default values") {
		w.Values = [][]string{nil}
	} else {
		w.Source = p.until(onConflict...)
		p.plainValues(w)
	}
	if w.Into.ByName && len(w.Into.Names)+len(w.Values) > 0 {
		p.fail("BY NAME takes the names from a SELECT, and so goes with neither a list of columns nor VALUES")
	}
}

func (p *parser) partition(w *Write) {
	for more := true; more; more = p.take(",") {
		item := PartitionValue{Column: p.name()}
		if p.take("=") {
			item.Value = p.expression()
		}
		w.Partition = append(w.Partition, item)
	}
	p.need(")")
}

// plainValues takes apart a Source that is a list of VALUES, since DuckDB casts each of those straight to its column's type.
func (p *parser) plainValues(w *Write) {
	list := newParser(w.Source, "(", "values")
	if list == nil {
		return
	}
	brackets := 0
	for list.tag = p.tag; list.take("("); brackets++ {
	}
	if !list.take("values") {
		return
	}
	var rows [][]string
	for more := true; more; more = list.take(",") && list.sees("(") {
		rows = append(rows, list.row())
	}
	for ; brackets > 0 && list.take(")"); brackets-- {
	}
	if list.err != nil {
		p.words, p.err = nil, list.err
	} else if list.done() && brackets == 0 {
		w.Source, w.Values = "", rows
	} else if list.sees("order by", "limit", "offset", "fetch") {
		p.fail("VALUES cannot be followed by ORDER BY or LIMIT here; write SELECT * FROM (VALUES ...)")
	}
}

// names reads a list of columns in brackets.
func (p *parser) names() (names []string) {
	p.need("(")
	for more := true; more; more = p.take(",") && !p.sees(")") {
		names = append(names, p.name())
	}
	p.need(")")
	return names
}

// row reads a list of values in brackets.
func (p *parser) row() (values []string) {
	p.need("(")
	for more := true; more; more = p.take(",") && !p.sees(")") {
		values = append(values, orNull(p.expression()))
	}
	p.need(")")
	return values
}

// orNull replaces DEFAULT, since no column has another default than NULL.
func orNull(value string) string {
	if sqltext.Fold(value) == "default" {
		return "NULL"
	}
	return value
}

// aliasedTarget reads the table's name, and its alias unless one of some words comes next.
func (p *parser) aliasedTarget(s *Statement, next ...string) {
	p.target(s)
	if s.Write.Alias = s.Name; p.take("as") || !p.done() && !p.sees(next...) && !p.sees("returning") {
		s.Write.Alias = p.name()
	}
}

func (p *parser) update(s *Statement) {
	p.aliasedTarget(s, "set")
	p.need("set")
	c := Clause{Then: Update}
	p.assignments(&c)
	p.selection(s.Write, "from", c)
}

// selection reads which rows an UPDATE or a DELETE is about.
func (p *parser) selection(w *Write, beforeSource string, c Clause) {
	if p.take(beforeSource) {
		w.Source = p.until("where")
	}
	if p.take("where") {
		w.On = p.until()
	}
	c.When = Matched
	w.Clauses = []Clause{c}
}

func (p *parser) assignments(c *Clause) {
	for more := true; more; more = p.take(",") && !p.done() && !p.sees("from", "where", "when") {
		if p.sees("(") {
			names := p.names()
			p.need("=")
			p.take("row")
			values := p.row()
			if len(values) != len(names) {
				p.fail("SET has %d columns and %d values; give each column its own value", len(names), len(values))
			}
			c.Into.Names, c.Values = append(c.Into.Names, names...), append(c.Values, values...)
			continue
		}
		if c.Into.Names = append(c.Into.Names, p.name()); p.sees(".") {
			p.fail("SET takes a column's name alone, without a table or a field")
		}
		p.need("=")
		c.Values = append(c.Values, orNull(p.until(",", "from", "where", "when")))
	}
}

func (p *parser) merge(s *Statement) {
	w := s.Write
	p.need("into")
	p.aliasedTarget(s, "using")
	p.need("using")
	switch p.mergeSource(w); {
	case p.take("on"):
		w.On = p.until("when")
	case p.take("using"):
		w.Using = p.names()
	default:
		p.fail("write one table or subquery after USING, perhaps with an alias, and then ON. Put a join or a sample into a subquery")
	}
	for more := true; more; more = p.sees("when") {
		c := p.clause()
		if slices.ContainsFunc(w.Clauses, func(earlier Clause) bool { return earlier.When == c.When && earlier.Condition == "" }) {
			p.fail("a WHEN %s follows one that has no condition, and so could never apply", c.When)
		}
		w.Clauses = append(w.Clauses, c)
	}
}

func (p *parser) mergeSource(w *Write) {
	first := p.words
	w.SourceAlias = "unnamed_subquery" // as DuckDB calls it
	for more := !p.sees("("); more; more = p.take(".") {
		w.SourceAlias = p.name()
	}
	if p.take("(") && !p.take(")") {
		p.enclosed(false)
		p.need(")")
	}
	if p.err != nil {
		return
	}
	w.Source = p.spanned(first[:len(first)-len(p.words)])
	if p.take("as") || !p.sees("on", "using", ",") {
		if w.SourceAlias = p.name(); p.sees("(") {
			w.SourceColumns = p.names()
		}
	}
}

func (p *parser) clause() (c Clause) {
	switch p.need("when"); {
	case p.take("matched"):
		c.When = Matched
	case p.take("not matched by source"):
		c.When = OnlyInTarget
	case p.take("not matched by target", "not matched"):
		c.When = OnlyInSource
	default:
		p.unexpected()
	}
	if p.take("and") {
		c.Condition = p.until("then")
	}
	p.need("then")
	if p.action(&c); c.When == OnlyInSource && (c.Then == Update || c.Then == Delete) {
		p.fail("WHEN NOT MATCHED has no row of the table to %s; did you mean WHEN NOT MATCHED BY SOURCE?", c.Then)
	} else if c.When != OnlyInSource && c.Then == Insert {
		p.fail("only WHEN NOT MATCHED can INSERT")
	}
	return c
}

func (p *parser) action(c *Clause) {
	switch {
	case p.take("delete"):
		c.Then = Delete
	case p.take("do nothing"):
		c.Then = Nothing
	case p.take("error"):
		if c.Then = Fail; !p.done() && !p.sees("when", "returning") {
			c.Values = []string{p.until("when")}
		}
	case p.take("update"):
		if c.Then = Update; !p.take("set *") && p.take("set") {
			p.assignments(c)
		} else {
			p.fromSource(c)
		}
	case p.take("insert default values"):
		c.Then = Insert
	case p.take("insert"):
		if c.Then = Insert; !p.sees("(", "values") {
			p.fromSource(c)
			p.take("*")
			return
		}
		if p.sees("(") {
			c.Into.Names = p.names()
		}
		p.need("values")
		c.Values = p.row()
	default:
		p.unexpected()
	}
}

func (p *parser) fromSource(c *Clause) {
	if c.FromSource, c.Into.ByName = true, p.take("by name"); !c.Into.ByName {
		p.take("by position")
	}
}

// until consumes words up to RETURNING or one of some phrases, outside brackets and CASE. Like
// enclosed, it closes no bracket that it has not opened. A word after a dot or AS is a name, whatever it spells.
func (p *parser) until(phrases ...string) string {
	first, last := p.words, ""
	for depth, cases := 0, 0; !p.done(); last = sqltext.Fold(p.next()) {
		if depth += nesting(p.words[0].text); depth < 0 {
			break
		}
		if depth > 0 || last == "as" || last == "." && !endsNumber(first[:len(first)-len(p.words)]) || last == "distinct" && p.sees("from") {
			continue
		}
		if cases == 0 && (p.sees(phrases...) || p.sees("returning")) {
			break
		} else if p.sees("case") {
			cases++
		} else if p.sees("end") {
			cases--
		}
	}
	if len(first) == len(p.words) {
		p.unexpected()
		return ""
	}
	return p.spanned(first[:len(first)-len(p.words)])
}

// endsNumber reports whether the dot with which some words end is that of a number, as in 1.
func endsNumber(words []word) bool {
	return len(words) > 1 && strings.Trim(words[len(words)-2].text, "0123456789") == ""
}
