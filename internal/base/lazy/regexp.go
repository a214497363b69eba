// Package lazy keeps work out of a process's start. Every command and every child of the kernel is the one binary,
// and uses few of its packages (journal/process-starts.md).
package lazy

import (
	"regexp"
	"sync"
)

// A Pattern is a regular expression that is compiled at its first use. Its methods are those of regexp.Regexp.
type Pattern func() *regexp.Regexp

// Regexp is regexp.MustCompile for a package's variable.
func Regexp(expr string) Pattern {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expr) })
}

func (p Pattern) Match(b []byte) bool                    { return p().Match(b) }
func (p Pattern) MatchString(s string) bool              { return p().MatchString(s) }
func (p Pattern) FindString(s string) string             { return p().FindString(s) }
func (p Pattern) FindStringIndex(s string) []int         { return p().FindStringIndex(s) }
func (p Pattern) FindSubmatch(b []byte) [][]byte         { return p().FindSubmatch(b) }
func (p Pattern) FindStringSubmatch(s string) []string   { return p().FindStringSubmatch(s) }
func (p Pattern) ReplaceAll(b, with []byte) []byte       { return p().ReplaceAll(b, with) }
func (p Pattern) ReplaceAllString(s, with string) string { return p().ReplaceAllString(s, with) }

func (p Pattern) FindAllStringSubmatch(s string, most int) [][]string {
	return p().FindAllStringSubmatch(s, most)
}

func (p Pattern) ReplaceAllFunc(b []byte, with func([]byte) []byte) []byte {
	return p().ReplaceAllFunc(b, with)
}

func (p Pattern) ReplaceAllStringFunc(s string, with func(string) string) string {
	return p().ReplaceAllStringFunc(s, with)
}
