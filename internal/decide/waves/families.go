package waves

import (
	"cmp"
	"slices"
)

// Relatives groups the keys of copies so that those which should have the same homes are together, each group in order.
//
// Keys are related if jobs have joined them, even by way of a third. Until a job has run, equal names are the best guess,
// except for the name that most tables give to unrelated keys.
func Relatives(keys []Key, uses []Use) (groups [][]Key) {
	parent := map[Key]Key{}
	root := func(k Key) Key {
		for next, found := parent[k]; found; next, found = parent[k] {
			k = next
		}
		return k
	}
	unite := func(a, b Key) {
		if a, b = root(a), root(b); a != b {
			parent[a] = b
		}
	}
	for _, u := range uses {
		for _, j := range u.Joins {
			unite(Key{u.Table, j.Column}, j.With)
		}
	}
	for _, k := range keys {
		if k.Column != "id" {
			unite(k, Key{Column: k.Column})
		}
	}
	for _, k := range slices.SortedFunc(slices.Values(keys), func(a, b Key) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Column, b.Column)) }) {
		if i := slices.IndexFunc(groups, func(group []Key) bool { return root(group[0]) == root(k) }); i >= 0 {
			groups[i] = append(groups[i], k)
		} else {
			groups = append(groups, []Key{k})
		}
	}
	return groups
}
