package site

import (
	"regexp"
	"strings"

	"braid/internal/base/piece"
)

const castFrom = " when casting from source column "

// numberedColumn ends DuckDB's error for a failed cast. The planner calls a column such as code by a numbered name, code_3.
var numberedColumn = regexp.MustCompile(castFrom + `((\w+)_\d+)$`)

// withUsersColumn names the column in such an error as the user does.
func withUsersColumn(text string, stage *piece.Stage) string {
	found := numberedColumn.FindStringSubmatch(text)
	if found == nil || stage == nil {
		return text
	}
	head, numbered, stem := strings.TrimSuffix(text, found[1]), found[1], found[2]
	var maps string
	for _, side := range stage.Sides {
		maps += side.Map + "\n"
	}
	// The stem is shortened and in lower case. A scan has the table's own spelling, in quotes.
	if scanned := regexp.MustCompile(`"([^"]+)" AS ` + numbered + `\b`).FindStringSubmatch(maps); scanned != nil {
		return head + scanned[1]
	}
	if strings.Contains(maps, `"`+numbered+`"`) {
		return text
	}
	return head + stem
}
