package sqltext

import (
	"slices"
	"strings"
)

// WithPaired respells a type part by part, given the part that another type has in the same place. Fields are matched by name.
// It calls change wherever the two are not both lists, both maps or both structs, and leaves a field that the other lacks as it is.
func WithPaired(spelled, other string, change func(own, others string) string) string {
	var counterparts []string
	_, isList := Element(spelled)
	_, _, isMap := MapOf(spelled)
	if element, ok := Element(other); ok && isList {
		counterparts = []string{element}
	} else if key, value, ok := MapOf(other); ok && isMap {
		counterparts = []string{key, value}
	} else if fields := Fields(other); len(fields) > 0 {
		for _, own := range Fields(spelled) {
			if i := slices.IndexFunc(fields, func(f Field) bool { return strings.EqualFold(f.Name, own.Name) }); i >= 0 {
				counterparts = append(counterparts, fields[i].Type)
			} else {
				counterparts = append(counterparts, "")
			}
		}
	}
	if counterparts == nil {
		return change(spelled, other)
	}
	return WithInner(spelled, func(inner string) string {
		counterpart := counterparts[0]
		if counterparts = counterparts[1:]; counterpart == "" {
			return inner
		}
		return WithPaired(inner, counterpart, change)
	})
}

// Has reports whether a type is the wanted one, or has it within at any depth.
func Has(spelled, wanted string) bool {
	return spelled == wanted || AnyInner(spelled, func(inner string) bool { return inner == wanted })
}
