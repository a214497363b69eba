package piece

import (
	"cmp"
	"fmt"
	"strings"
)

// A RowRange is some consecutive rows, which count from zero.
type RowRange struct{ From, Before int64 }

// Len counts them.
func (r RowRange) Len() int64 { return max(r.Before-r.From, 0) }

// Shifted counts from an earlier row.
func (r RowRange) Shifted(by int64) RowRange { return RowRange{r.From + by, r.Before + by} }

// Within leaves out all but the first so many rows.
func (r RowRange) Within(rows int64) RowRange { return RowRange{max(r.From, 0), min(r.Before, rows)} }

func (r RowRange) compare(o RowRange) int {
	return cmp.Or(cmp.Compare(r.From, o.From), cmp.Compare(r.Before, o.Before))
}

// RowNumberColumn is DuckDB's name for a row's place in its Parquet file. A file that has such a column cannot be read by ranges.
const RowNumberColumn = "file_row_number"

// AmongRows is SQL that is true if a row's number is in any of some ranges.
func AmongRows(number string, ranges []RowRange) string {
	terms := make([]string, len(ranges))
	for i, r := range ranges {
		terms[i] = fmt.Sprintf("%s BETWEEN %d AND %d", number, r.From, r.Before-1)
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}
