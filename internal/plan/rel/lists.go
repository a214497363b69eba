package rel

import (
	"fmt"
	"slices"
	"strings"
)

// Each maps a list.
func Each[From, To any](list []From, f func(From) To) []To {
	mapped := make([]To, len(list))
	for i, item := range list {
		mapped[i] = f(item)
	}
	return mapped
}

// Keep returns the items that pass the test.
func Keep[T any](list []T, test func(T) bool) []T {
	kept, _ := Part(list, test)
	return kept
}

// Part divides a list by a test.
func Part[T any](list []T, test func(T) bool) (yes, no []T) {
	for _, item := range list {
		if test(item) {
			yes = append(yes, item)
		} else {
			no = append(no, item)
		}
	}
	return yes, no
}

// All reports whether every item passes the test.
func All[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return !test(item) })
}

// Merge joins lists, and keeps the first of equal items.
func Merge[T comparable](lists ...[]T) (merged []T) {
	for _, item := range slices.Concat(lists...) {
		if !slices.Contains(merged, item) {
			merged = append(merged, item)
		}
	}
	return merged
}

// Among keeps the items of list that others has too.
func Among[T comparable](list, others []T) []T {
	return Keep(list, func(item T) bool { return slices.Contains(others, item) })
}

// Without keeps the items of list that others lacks.
func Without[T comparable](list, others []T) []T {
	return Keep(list, func(item T) bool { return !slices.Contains(others, item) })
}

// List writes items with commas between them.
func List[T fmt.Stringer](items []T) string { return strings.Join(Each(items, T.String), ", ") }
