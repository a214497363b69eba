package piece

import "slices"

// A line that a load has rejected is stored as a row among the others, so it is copied, merged, replaced and dropped with them.
// Such a row has these two columns and those of its folders, and no other row has them. The planner hides both the rows and the
// columns. See journal/rejected-lines.md.
const (
	// RejectedLine is the line's number. Its statistics count a split's rejected lines.
	RejectedLine = "braid_rejected_line"
	// RejectedDetail has the line's file, cause and text. Those may hold any column's values.
	RejectedDetail = "braid_rejected"
)

// RejectColumns are those two, in their order. A table gains them with its first load that may reject lines.
func RejectColumns() []Column {
	return []Column{{Name: RejectedLine, Type: "BIGINT"}, {Name: RejectedDetail, Type: `STRUCT(file VARCHAR, cause VARCHAR, written VARCHAR)`}}
}

// IsRejectColumn reports whether a column is one of them.
func IsRejectColumn(c Column) bool { return c.Name == RejectedLine || c.Name == RejectedDetail }

// MayHaveRejects reports whether some rows with these columns may be rejected lines.
func MayHaveRejects(columns []Column) bool { return slices.ContainsFunc(columns, IsRejectColumn) }

// Visible gives the columns that users see.
func Visible(columns []Column) []Column {
	if !MayHaveRejects(columns) {
		return columns
	}
	return slices.DeleteFunc(slices.Clone(columns), IsRejectColumn)
}

// Rejected counts those of a split's rows that are rejected lines. It needs the split's statistics.
func (s Split) Rejected() int64 {
	if i := slices.IndexFunc(s.Stats, func(s Stats) bool { return s.Column == RejectedLine }); i >= 0 {
		return s.Rows - s.Stats[i].Nulls
	}
	return 0
}
