package slicing

import (
	"slices"

	"braid/internal/base/sqltext"
)

// tokens is SQL that the planner wrote, cut into words. A string or a quoted name is one word, with its quotes.
type tokens struct {
	sql    string
	words  []string
	starts []int
}

func tokenize(sql string) tokens {
	t := tokens{sql: sql}
	for start, word := range sqltext.Words(sql) {
		t.words, t.starts = append(t.words, word), append(t.starts, start)
	}
	return t
}

// has reports whether some words stand at a place.
func (t tokens) has(at int, words ...string) bool {
	return at >= 0 && at+len(words) <= len(t.words) && slices.Equal(t.words[at:at+len(words)], words)
}

// text is the SQL from one word to another, with both.
func (t tokens) text(first, last int) string {
	return t.sql[t.starts[first] : t.starts[last]+len(t.words[last])]
}

var nesting = map[string]int{"(": 1, "[": 1, "{": 1, "CASE": 1, ")": -1, "]": -1, "}": -1, "END": -1}

// closing finds the end of what a word opens, which is the word itself if it opens nothing. It gives -1 if there is none.
func (t tokens) closing(open int) int {
	depth := 0
	for i := open; i < len(t.words); i++ {
		if depth += nesting[t.words[i]]; depth == 0 {
			return i
		}
	}
	return -1
}

// conjuncts gives the operands of the AND between two brackets. Any other condition is its own only conjunct.
// The planner puts each BETWEEN and OR in brackets of its own, so an AND beside one of those is not a conjunction of the whole.
func (t tokens) conjuncts(open, end int) (conds []string) {
	whole, first := []string{t.text(open, end)}, open+1
	for i := first; i < end; i++ {
		switch t.words[i] {
		case "BETWEEN", "OR", "SELECT", "FROM":
			return whole
		case "AND":
			conds, first = append(conds, t.text(first, i-1)), i+1
		}
		i = t.closing(i)
	}
	if len(conds) == 0 {
		return whole
	}
	return append(conds, t.text(first, end-1))
}
