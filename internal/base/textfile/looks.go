package textfile

// This file notices text that people would read as dates or as numbers. Braid does not guess what 04/01/2027 or 1,250 means, so
// such a column is text. But it would then sort as text, so a load says so.

import (
	"bytes"

	"braid/internal/base/lazy"
)

// A Look is what all the texts of a column may have.
type Look uint8

// The looks.
const (
	LocalDate Look = 1 << iota
	LocalNumber
)

var (
	localDate   = lazy.Regexp(`^(\d\d?[-/.]\d\d?[-/.](19|20)\d\d|\d\d?/\d\d?/\d\d|\d\d?[- ]\pL{3,9}\.?[- ]\d{2,4}|\pL{3,9}\.? \d\d?, \d{4})\b`)
	localNumber = lazy.Regexp(`^[-−(]?(\p{Nd}{1,3}([,.' \x{a0}\x{202f}]\p{Nd}{3})+|0|[1-9１-９]\p{Nd}*)([.,．]\p{Nd}+)?[-)]?$`)
)

// noteLook costs little for ordinary text, whose first value rules every look out.
func (s *Shape) noteLook(value []byte) {
	if s.Unlike == LocalDate|LocalNumber || len(trim(value)) == 0 {
		return
	}
	if s.Unlike&LocalDate == 0 && !localDate.Match(trim(value)) {
		s.Unlike |= LocalDate
	}
	if isAddress := bytes.Count(value, []byte(".")) == 3; s.Unlike&LocalNumber == 0 && (isAddress || !localNumber.Match(trim(value))) {
		s.Unlike |= LocalNumber
	}
}

// Looks reports whether a column has text, and all of that has a look.
func (s *Shape) Looks(look Look) bool { return s != nil && s.Kinds&text != 0 && s.Unlike&look == 0 }
