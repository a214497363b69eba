package tabledb

import (
	"slices"
)

// After gives what holds once the rule has followed an older one, which may be zero.
func (r Rule) After(old Rule) Rule {
	if coveredAll := len(old.Sites) > 0 && len(old.Columns) == 0; coveredAll || len(r.Columns) == 0 {
		return Rule{Sites: r.Sites}
	}
	return Rule{Sites: r.Sites, Columns: slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Columns, old.Columns))))}
}
