package tabledb

import (
	"strings"
)

const (
	// SliceMark begins the id of a slice's job, and is no hexadecimal digit.
	SliceMark = "s"
)

// IsSlice reports whether the id is that of a slice's job, which users must never be shown.
func (id JobID) IsSlice() bool { return strings.HasPrefix(string(id), SliceMark) }
