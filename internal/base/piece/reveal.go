package piece

// RevealedCharacters is how much of a value may leave its site unasked, in a column's bounds or in an error.
// It is enough to tell most sites' ranges apart, and to recognise a marker such as "n/a". See journal/values-that-leave.md.
const RevealedCharacters = 3

// Revealed gives that part of a value, and reports whether it is shorter than the whole.
func Revealed(value string) (start string, cut bool) {
	seen := 0
	for i := range value {
		if seen++; seen > RevealedCharacters {
			return value[:i], true
		}
	}
	return value, false
}
