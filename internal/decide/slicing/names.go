package slicing

// The planner numbers the columns of a whole query, so one side is card_2 in one job and card_8 in another. This file numbers
// them within the side. A user's struct field or lambda may be spelled like such a column, and its name can show in a value.
// So a name changes only if it is plainly a column wherever it stands. One that stays costs only the sharing.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// newName begins the names that columns are given.
const newName = "sliced"

var numbered = regexp.MustCompile(`^[a-z][a-z0-9_]*_\d+$`)

// afterColumn has what follows a column, and never the name of a function, a named argument or a field in a struct or a type.
var afterColumn = strings.Fields(`, ) ] } + - * / % < > = ! | & ^ ~ AS FROM WHERE GROUP ORDER QUALIFY LIMIT ASC DESC NULLS
	AND OR NOT IS IN BETWEEN WHEN THEN ELSE END`)

// renumbered gives a copy of the side that computes the same rows under other names.
func renumbered(side piece.Side) piece.Side {
	side.Key, side.Columns = slices.Clone(side.Key), slices.Clone(side.Columns)
	texts := []*string{&side.Map, &side.Combine}
	for i := range side.Key {
		texts = append(texts, &side.Key[i].Expr)
	}
	var all []string
	for _, text := range texts {
		all = append(all, *text)
	}
	names := newNames(tokenize(strings.Join(all, "\n,")))
	for _, text := range texts {
		*text = tokenize(*text).replacing(names)
	}
	for i, c := range side.Columns {
		if name, changes := names[c.Name]; changes {
			side.Columns[i].Name = name
		}
	}
	return side
}

func newNames(t tokens) map[string]string {
	var defined []string
	doubtful := map[string]bool{}
	for i, word := range t.words {
		bare := sqltext.Fold(strings.Trim(word, `"'`))
		// A subquery called q is the user's own SQL, which may use names in any way.
		if strings.HasPrefix(bare, newName) || t.has(i, ")", "q", "(") {
			return nil
		}
		if t.has(i-1, "AS") && numbered.MatchString(word) {
			defined = append(defined, word)
		}
		if bare != word || t.has(i-1, ".") || t.has(i+1, "=", ">") || i+1 < len(t.words) && !slices.Contains(afterColumn, t.words[i+1]) {
			doubtful[bare] = true
		}
	}
	names := map[string]string{}
	for _, name := range defined {
		if names[name] == "" && !doubtful[name] {
			names[name] = fmt.Sprint(newName, len(names))
		}
	}
	return names
}

// replacing changes whole words, and keeps all that is between them, since a comment may be a hint to the kernel.
func (t tokens) replacing(names map[string]string) string {
	var sql strings.Builder
	done := 0
	for i, word := range t.words {
		if name, changes := names[word]; changes {
			sql.WriteString(t.sql[done:t.starts[i]] + name)
			done = t.starts[i] + len(word)
		}
	}
	return sql.String() + t.sql[done:]
}
