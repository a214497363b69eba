package pgwire

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/plan/syntax"
	"braid/internal/serve/pgwire/value"
)

// withNumericWidths widens each cast of values to a numeric of no stated width, as in $1::numeric or CAST(ARRAY[0.0003] AS NUMERIC[]).
// That type is exact in Postgres, and has three places in DuckDB. A value that no decimal holds gets a width that DuckDB refuses.
func withNumericWidths(sql string) (string, error) {
	const places, wholeDigits, maxDigits = 3, 15, 38 // DuckDB's
	words := castWords(sql)
	if floats := floatsToWiden(words); floats != nil {
		sql = widenFloats(sql, floats)
		words = castWords(sql)
	}
	var read phrase
	var types []word
	var forms []string
	// The fields of a nested type, as in x::STRUCT(a numeric), share the operand of the whole type.
	var nested struct {
		depth, scale int // the depth is that of its brackets, and 0 outside them
		known        bool
	}
	for i, w := range words {
		next := ""
		if i+1 < len(words) {
			next = words[i+1].text
		}
		if len(read.open) < nested.depth && w.text != "(" {
			nested.depth = 0
		}
		if nested.depth == 0 && nestedTypes[w.text] && next == "(" && read.operand() < len(read.words)-1 {
			nested.scale, nested.known = read.foldOperand()
			nested.depth = len(read.open) + 1
			read.add(w.text)
			continue
		}
		if isName(w.text) && numericName.MatchString(w.text) && next != "(" {
			use := read.useOfCast(words[i+1:])
			scale, known := read.foldOperand()
			if nested.depth > 0 && (next == "," || next == ")" || next == "[") { // otherwise it is a field's name
				scale, known = nested.scale, nested.known
			}
			if !known {
				return sql, errorf(unsupported, "a cast to numeric would round a computed fraction to three places; state a width, as in numeric(38, 10), or cast to double precision")
			}
			scale = max(scale, use.places, placesOf(unquoted(next))) // the last is for numeric '0.2514'
			wider := fmt.Sprintf("DECIMAL(%d,%d)", min(maxDigits, wholeDigits+scale), scale)
			if use != (castUse{}) {
				more := use.forms(wider, read.at(len(read.words)-1) == "as")
				types, forms = append(types, words[i:i+len(more)]...), append(forms, more...)
			} else if scale > places {
				types, forms = append(types, w), append(forms, wider)
			}
		}
		read.add(w.text)
	}
	return replaceWords(sql, types, forms), nil
}

func widenFloats(sql string, floats []word) string {
	return replaceWords(sql, floats, slices.Repeat([]string{"DOUBLE"}, len(floats)))
}

var nestedTypes = syntax.Set("struct row map union")

var numericName = lazy.Regexp(`(^|\.\s*)"?(numeric|decimal|dec)"?$`)

func placesOf(number string) int { return value.Scale(strings.ReplaceAll(number, "_", "")) }

var numberOrCast = lazy.Regexp(`^(::|(\d[\d_]*\.?[\d_]*|\.\d[\d_]*)([eE][+-]?\d+)?)`)

// castWords gives words in lower case, of which a number, a qualified name, "::" and "double precision" are one each.
func castWords(sql string) (words []word) {
	end := 0
	for _, w := range newParser(sql).words {
		if w.offset < end {
			continue
		}
		if whole := numberOrCast.FindString(sql[w.offset:]); whole != "" {
			w.text = whole
		}
		end = w.offset + len(w.text)
		switch n := len(words); {
		case n > 1 && words[n-1].text == "." && isName(syntax.Fold(words[n-2].text[:1])) && isName(syntax.Fold(w.text)):
			words[n-2].text, words = sql[words[n-2].offset:end], words[:n-1]
		case n == 0 || !strings.EqualFold(w.text, "precision") || !strings.EqualFold(words[n-1].text, "double"):
			words = append(words, w)
		}
	}
	for i := range words {
		words[i].text = syntax.Fold(words[i].text)
	}
	return words
}

// A phrase is the words that have been read so far.
type phrase struct {
	words []string
	// opening has, for each word that closes a bracket or a CASE, the place of the one that opened it. Open has the places of those that are still open.
	opening, open []int
}

func (p *phrase) add(text string) {
	opening := -1
	if last := len(p.open) - 1; last >= 0 && (text == ")" || text == "]" || text == "}" || text == "end" && p.at(p.open[last]) == "case") {
		opening, p.open = p.open[last], p.open[:last]
	} else if text == "(" || text == "[" || text == "{" || text == "case" && p.at(len(p.words)-1) != "as" {
		p.open = append(p.open, len(p.words))
	}
	p.words, p.opening = append(p.words, text), append(p.opening, opening)
}

func (p *phrase) at(i int) string {
	if i < 0 || i >= len(p.words) {
		return ""
	}
	return p.words[i]
}

// keepsPlaces lists the words that cannot give a result more places than the constants around them have.
var keepsPlaces = syntax.Set("( ) [ ] , + - = < > :: as cast try_cast array null true false select case when then else end coalesce nullif least greatest abs")

// foldOperand gives the places of what is cast to the type that comes next. Those are its widest constant's if it has only constants, types and
// keepsPlaces. Any other operand's words do not tell them: they are not known if it has a fraction or divides constants, and otherwise 0, as for a column.
// It leaves one word in the operand's place, so that casts within casts take no longer to read than others.
func (p *phrase) foldOperand() (scale int, known bool) {
	start, sign := p.operand(), len(p.words)-1
	if start >= sign {
		return 0, true
	}
	widest, name, cast := "0", "", p.words[sign]
	var computes, divides, hasFraction bool
	inCondition := p.conditions(start, sign)
	for i := start; i < sign; i++ {
		switch text := p.words[i]; {
		case keepsPlaces[text] || p.isType(i) || inCondition[i-start] && !isName(text):
		case (text == "power" || text == "pow") && p.at(i+1) == "(":
			computes, divides = true, true
		case isName(text):
			if computes = true; !p.isLabel(i) && !beginsChoice[text] && !beginsPart[text] {
				name = "column" // and not its own, which might be read as a keyword
			}
		case len(text) == 1 && (text < "0" || text > "9"):
			computes, divides = true, divides || text == "/" || text == "^" || text == "*" && p.at(i+1) == "*"
		default:
			for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(`'"$[]{},`, r) }) {
				if _, afterKey, found := strings.Cut(field, ": "); found && strings.HasPrefix(text, "'{") {
					field = afterKey
				}
				field = strings.TrimLeft(field, ": ") // as after a key in JSON
				if places := placesOf(field); places > scale {
					widest, scale = field, places
				}
				hasFraction = hasFraction || value.NeedsPlaces(field, 0)
			}
		}
	}
	p.words, p.opening = append(p.words[:start], cmp.Or(name, widest), cast), append(p.opening[:start], -1, -1)
	if computes {
		return 0, !hasFraction && (!divides || name != "")
	}
	return scale, true
}

var (
	// beginsChoice lists the words before an expression that only chooses rows or branches, and beginsPart those before any other.
	// What follows BY may be the value itself, as in WITHIN GROUP.
	beginsChoice = syntax.Set("when where having qualify")
	beginsPart   = syntax.Set(", then else select from join on union except intersect for by limit offset")
	predicates   = syntax.Set("between like ilike is")
	// A cast after one of these may be of the whole comparison, as in k IS NULL::int * 0.5.
	closesComparison = syntax.Set("is in any all some")
)

// conditions tells, for each word from start to end, whether it is in a condition or the like, whose numbers cannot reach the value around it.
func (p *phrase) conditions(start, end int) []bool {
	type part struct {
		start                            int
		isChoice, isComparison, isClosed bool
	}
	marks, open := make([]bool, end-start), []part{{start: start}}
	until := make([]int, end-start+1) // where the condition that begins at a word ends
	finish := func(i int) {
		if last := open[len(open)-1]; last.isChoice || last.isComparison {
			until[last.start-start] = i
		}
	}
	for i := start; i < end; i++ {
		switch text, last := p.words[i], len(open)-1; {
		case p.opening[i] >= 0 && last > 0:
			finish(i)
			if open = open[:last]; p.choosesRows(p.opening[i], i) {
				until[p.opening[i]-start] = i
			}
		case text == "(" || text == "[" || text == "{" || text == "case":
			open = append(open, part{start: i + 1})
		case p.isLabel(i):
		case beginsChoice[text] || beginsPart[text] && p.at(i-1) != "distinct":
			finish(i)
			open[last] = part{start: i + 1, isChoice: beginsChoice[text]}
		case text == "::" && open[last].isClosed:
			open[last].isComparison = false
		default:
			open[last].isComparison = open[last].isComparison || p.compares(i)
			open[last].isClosed = open[last].isClosed || closesComparison[text]
		}
	}
	finish(end)
	reach := 0
	for i := range marks {
		reach = max(reach, until[i])
		marks[i] = start+i < reach
	}
	return marks
}

// choosesRows reports whether a pair of brackets holds an aggregate's window, its filter or the rank of its percentile.
func (p *phrase) choosesRows(opening, closing int) bool {
	before := p.at(opening - 1)
	return (before == "over" || before == "filter") && p.at(opening-2) == ")" || p.at(closing+1) == "within" && p.at(closing+2) == "group"
}

// isLabel reports whether a word is the name of a field or an alias, and so neither a keyword nor a column.
func (p *phrase) isLabel(i int) bool {
	return isName(p.at(i)) && (p.at(i-1) == "." || p.at(i-1) == "as" || p.at(i+1) == ":" && (p.at(i-1) == "{" || p.at(i-1) == ","))
}

// compares reports whether a word makes a boolean. Each sign is a word of its own, so those of ->, =>, :=, <<, <-> and the like must be told apart.
func (p *phrase) compares(i int) bool {
	before, text, next := p.at(i-1), p.at(i), p.at(i+1)
	if text != "<" && text != ">" && text != "=" {
		return predicates[text] || text == "in" && next == "(" && p.at(i-2) != "for"
	}
	if len(before) == 1 && strings.Contains("<>=-:", before) {
		return false
	}
	signs := text + next + p.at(i+2)
	return !strings.HasPrefix(signs, "<<") && !strings.HasPrefix(signs, ">>") && !strings.HasPrefix(signs, "=>") && signs != "<->" && signs != "<=>"
}

// beforeOperand lists, with beforeValue, the keywords that are no part of the operand after them.
var beforeOperand = syntax.Set("as all any some in like ilike")

// operand gives the place where it begins. That is the end of the phrase if no cast's type comes next.
// It goes back to a word that is known to be outside, since too long an operand is at worst refused, and too short a one may be rounded.
func (p *phrase) operand() int {
	start, inside := len(p.words), -1
	if len(p.open) > 0 {
		inside = p.open[len(p.open)-1]
	}
	if p.at(start-1) == "as" && strings.HasSuffix(p.at(inside-1), "cast") {
		return inside + 1
	}
	if start-2 <= inside || p.at(start-1) != "::" {
		return start
	}
	for start -= 2; ; start-- {
		if p.opening[start] >= 0 {
			start = p.opening[start]
		}
		if start-1 <= inside || p.endsBeforeOperand(start-1) {
			return start
		}
	}
}

// endsBeforeOperand reports whether a word is an operator, a comma or a keyword that binds less tightly than a cast.
func (p *phrase) endsBeforeOperand(i int) bool {
	text := p.words[i]
	return len(text) == 1 && strings.Contains(",;:+-*/%^<>=|&~@!#", text) || (beforeValue[text] || beforeOperand[text]) && p.at(i-1) != "."
}

func (p *phrase) isType(i int) bool {
	return isName(p.words[i]) && (p.at(i-1) == "::" || p.at(i-1) == "as" || strings.HasPrefix(p.at(i+1), "'"))
}

func isName(text string) bool {
	return text != "" && !strings.HasSuffix(text, "'") && (text[0] >= 'a' && text[0] <= 'z' || text[0] == '_' || text[0] == '"' || text[0] >= 0x80)
}
