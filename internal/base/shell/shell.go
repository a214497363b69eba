// Package shell spells the commands that braid's messages advise, so that a name stays one word when they are pasted.
package shell

import "strings"

// Word quotes a text unless a shell would leave it as it is.
func Word(text string) string {
	if text != "" && !strings.ContainsAny(text, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
