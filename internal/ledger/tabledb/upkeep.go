package tabledb

import (
	"slices"
)

// HasEnded reports whether a load is committed, and none of its rows are in the table or can be brought back.
func (l Load) HasEnded() bool {
	return l.Since != 0 && len(l.Partitions) > 0 && !slices.ContainsFunc(l.Partitions, func(p Partition) bool { return !p.HasEnded() || p.IsReplaced() })
}
