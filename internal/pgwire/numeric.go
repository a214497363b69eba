package pgwire

import (
	"fmt"
	"regexp"
	"strings"

	"braid/internal/pgwire/value"
	"braid/internal/plan/syntax"
)

// withNumericWidths widens each cast of values to a numeric of no stated width, as in $1::numeric or CAST(ARRAY[0.0003] AS NUMERIC[]).
// That type is exact in Postgres, and has three places in DuckDB. A value that no decimal holds gets a width that DuckDB refuses.
func withNumericWidths(sql string) string {
	const places, wholeDigits, maxDigits = 3, 15, 38 // DuckDB's
	words := castWords(sql)
	var read phrase
	var types []word
	var forms []string
	for i, w := range words {
		isBare := (w.text == "numeric" || w.text == "decimal") && (i+1 == len(words) || words[i+1].text != "(")
		if isBare {
			if scale := read.foldOperand(); scale > places {
				types, forms = append(types, w), append(forms, fmt.Sprintf("DECIMAL(%d,%d)", min(maxDigits, wholeDigits+scale), scale))
			}
		}
		read.add(w.text)
	}
	return replaceWords(sql, types, forms)
}

var numberOrCast = regexp.MustCompile(`^(::|(\d[\d_]*\.?[\d_]*|\.\d[\d_]*)([eE][+-]?\d+)?)`)

// castWords gives words in lower case, of which a number, "::" and "double precision" are one each.
func castWords(sql string) (words []word) {
	end := 0
	for _, w := range newParser(sql).words {
		if w.offset < end {
			continue
		}
		if whole := numberOrCast.FindString(sql[w.offset:]); whole != "" {
			w.text = whole
		}
		if w.text = syntax.Fold(w.text); w.text != "precision" || len(words) == 0 || words[len(words)-1].text != "double" {
			words, end = append(words, w), w.offset+len(w.text)
		}
	}
	return words
}

// A phrase is the words that have been read so far.
type phrase struct {
	words []string
	// opening has, for each word that closes a bracket, the place of the one that opened it. Open has the places of those that are still open.
	opening, open []int
}

func (p *phrase) add(text string) {
	opening := -1
	if last := len(p.open) - 1; (text == ")" || text == "]") && last >= 0 {
		opening, p.open = p.open[last], p.open[:last]
	} else if text == "(" || text == "[" {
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

// foldOperand gives the most places of any value in what is cast to the type that comes next. That is 0 if it reads a column, whose places
// its words do not tell. It leaves one word in the operand's place, so that casts within casts take no longer to read than others.
func (p *phrase) foldOperand() (scale int) {
	start, sign := p.operand(), len(p.words)-1
	if start >= sign {
		return 0
	}
	widest, cast := "0", p.words[sign]
	for i := start; i < sign; i++ {
		if p.isColumn(i) {
			widest, scale = p.words[i], 0
			break
		}
		for field := range strings.FieldsFuncSeq(p.words[i], func(r rune) bool { return strings.ContainsRune(`'"$[]{},`, r) }) {
			if places := value.Scale(field); places > scale {
				widest, scale = field, places
			}
		}
	}
	p.words, p.opening = append(p.words[:start], widest, cast), append(p.opening[:start], -1, -1)
	return scale
}

// operand gives the place where it begins. That is the end of the phrase if no cast's type comes next.
func (p *phrase) operand() int {
	start, inside := len(p.words), -1
	if len(p.open) > 0 {
		inside = p.open[len(p.open)-1]
	}
	if p.at(start-1) == "as" && strings.HasSuffix(p.at(inside-1), "cast") {
		return inside + 1
	}
	for start-2 > inside && p.at(start-1) == "::" {
		for start -= 2; p.opening[start] >= 0; {
			// What comes before a bracket may be the name of a function or of a type.
			start = p.opening[start]
			if before := p.at(start - 1); isName(before) || before == ")" && p.at(start) == "[" {
				start--
			}
		}
	}
	return start
}

func (p *phrase) isColumn(i int) bool {
	text, isCall, isType := p.words[i], p.at(i+1) == "(" || p.at(i+1) == "[", p.at(i-1) == "::" || p.at(i-1) == "as"
	return isName(text) && !isCall && !isType && text != "as" && text != "null"
}

func isName(text string) bool {
	return text != "" && !strings.HasSuffix(text, "'") && (text[0] >= 'a' && text[0] <= 'z' || text[0] == '_' || text[0] == '"' || text[0] >= 0x80)
}
