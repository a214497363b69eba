package pgwire

import (
	"strconv"
	"strings"

	"braid/internal/plan/syntax"
)

// multiplies lists the operators that take their right side before a division after it can.
var multiplies = syntax.Set("* / %")

// A castUse is what a query does with a cast to numeric, where the client never sees the cast's own type. A column that
// is cast there can keep more than DuckDB's three places.
type castUse struct {
	// divides says that the cast is one side of a division, which DuckDB does in doubles anyway. SQLAlchemy adds such casts by itself.
	divides bool
	// places is how many round(x::numeric, n) needs so as not to round twice.
	places int
}

// useOfCast is called before the type is added to the phrase, with the words that follow the type.
func (p *phrase) useOfCast(after []word) castUse {
	const sparePlaces, mostPlaces = 7, 15
	start := p.operand()
	if start >= len(p.words)-1 {
		return castUse{}
	}
	next := func(i int) string {
		if i < len(after) {
			return after[i].text
		}
		return ""
	}
	if p.at(len(p.words)-1) == "as" {
		if next(0) != ")" || p.at(start-2) != "cast" { // the second cast of a TRY_CAST could fail
			return castUse{}
		}
		start, after = start-2, after[1:]
	}
	if p.at(start-2) == "round" && p.at(start-1) == "(" && (next(0) == ")" || next(0) == ",") {
		n, err := strconv.Atoi(next(1))
		if next(0) == "," && (err != nil || next(2) != ")") { // a parameter or an expression may ask for any
			n = mostPlaces
		}
		return castUse{places: min(n, mostPlaces) + sparePlaces}
	}
	for (p.at(start-1) == "-" || p.at(start-1) == "+") && multiplies[p.at(start-2)] { // a sign
		start--
	}
	isDivisor := p.at(start-1) == "/" && p.at(start-2) != "/"
	isDividend := next(0) == "/" && next(1) != "/" && !multiplies[p.at(start-1)]
	return castUse{divides: isDividend || isDivisor && next(0) != "::" && next(0) != "["}
}

// floatsToWiden gives the types of all of a statement's casts to FLOAT, if one of them wants 64 bits.
// With two widths, equal values would compare as unequal, and a cast would no longer match its twin in GROUP BY.
func floatsToWiden(words []word) (types []word) {
	var read phrase
	widen := false
	for i, w := range words {
		next := ""
		if i+1 < len(words) {
			next = words[i+1].text
		}
		if w.text == "float" && (next != "(" && read.awaitsType() || strings.HasPrefix(next, "'")) { // the second is FLOAT '0.1'
			types, widen = append(types, w), widen || next == ")" && read.wantsDouble()
		}
		read.add(w.text)
	}
	if !widen {
		return nil
	}
	return types
}

// awaitsType reports whether a cast's type comes next.
func (p *phrase) awaitsType() bool {
	last := len(p.words) - 1
	return p.at(last) == "::" || p.operand() < last
}

// wantsDouble reports whether a cast to FLOAT is one that SQLAlchemy adds by itself, to a divisor or to a JSON field.
// It means Postgres's 64 bits, where DuckDB has 32. It is called before the type is added to the phrase.
func (p *phrase) wantsDouble() bool {
	end := len(p.words) - 1
	if p.at(end) != "as" {
		return false
	}
	start := p.operand()
	if start >= end || p.at(start-2) != "cast" {
		return false
	}
	return p.at(start-3) == "/" || strings.Contains(strings.Join(p.words[start:end], " "), " > > ")
}

// forms gives what takes the place of the type and, in CAST(x AS numeric), of the bracket after it.
// The cast goes through text, since more places would show the binary error of a REAL or a DOUBLE, and round 2.675 down.
func (u castUse) forms(typ string, inBrackets bool) []string {
	if u.divides {
		typ = "DOUBLE"
	}
	if inBrackets {
		return []string{"VARCHAR", ")::" + typ}
	}
	return []string{"VARCHAR::" + typ}
}
