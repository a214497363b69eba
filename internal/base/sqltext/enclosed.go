package sqltext

import "regexp"

var (
	// A string follows no letter, which could change how it is escaped.
	quotedInType = regexp.MustCompile(`"[^"]*"|[(, ]('[^']*')+`)
	plainInType  = regexp.MustCompile(`^[\w ,()\[\][:^ascii:]]+$`)
)

// IsEnclosed reports whether text that is meant as a type stays inside the
// brackets that it is put in. Whether it is a type is then for DuckDB to say.
func IsEnclosed(spelled string) bool {
	bare := quotedInType.ReplaceAllStringFunc(spelled, func(quoted string) string {
		if quoted[0] == '"' {
			return "q"
		}
		return quoted[:1]
	})
	depth := 0
	for _, c := range bare {
		if c == '(' {
			depth++
		} else if c == ')' {
			depth--
		}
		if depth < 0 {
			return false
		}
	}
	return depth == 0 && plainInType.MatchString(bare)
}
