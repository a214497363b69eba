package textfile

import (
	"errors"
	"io"
	"unicode/utf8"
)

var errIsUTF8 = errors.New("the file is UTF-8")

// lettersOfProof is how many different characters outside ASCII show a file to be UTF-8 before its end. About one character in
// seven of GBK is also one of UTF-8, so a line or two may be so by chance.
const lettersOfProof = 16

// A notUTF8 passes on the bytes of a file in an encoding of several bytes a character. It fails with errIsUTF8 if they
// are plainly UTF-8, of which such a decoder would make other characters without complaint.
type notUTF8 struct {
	from io.Reader
	// keepsASCII says that ASCII text is the same in the encoding, as it is not in UTF-16.
	keepsASCII bool

	isProven, hasText bool
	letters           map[rune]bool
	begun             []byte // of a character that the last read cut through
}

func (r *notUTF8) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	for i := 0; i < n && !r.isProven && len(r.letters) < lettersOfProof; i++ {
		r.see(p[i])
	}
	isWhole := err == io.EOF && len(r.begun) == 0 && (len(r.letters) > 0 || r.hasText && !r.keepsASCII)
	if !r.isProven && (isWhole || len(r.letters) == lettersOfProof) {
		return 0, errIsUTF8
	}
	return n, err
}

func (r *notUTF8) see(c byte) {
	if r.begun, r.hasText = append(r.begun, c), true; !utf8.FullRune(r.begun) {
		return
	}
	switch letter, size := utf8.DecodeRune(r.begun); {
	case letter == 0, letter == utf8.RuneError && size == 1:
		r.isProven = true
	case size > 1:
		r.letters[letter] = true
	}
	r.begun = r.begun[:0]
}
