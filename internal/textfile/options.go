// Package textfile says how a user's CSV and JSON lines files are read.
package textfile

import (
	"fmt"
	"strings"
)

// Options say how the text files of one load or attachment are written. The zero value is the default.
type Options struct {
	// Delimiter is the one character between a CSV file's fields. If it is empty, each file's header line shows it.
	Delimiter string `cbor:",omitempty"`
	// Quote is the one character that may enclose a CSV field, or "none". The default is the double quote.
	Quote string `cbor:",omitempty"`
	// Encoding names the character set. The default is UTF-8, or UTF-16 after its byte order mark.
	Encoding string `cbor:",omitempty"`
	// Null is text that means NULL in a CSV field without quotes, as an empty field always does.
	Null string `cbor:",omitempty"`
}

// String gives the options as flags of the command line. Equal options give equal strings, and the defaults give none.
// Loads are recognised by it, so the text for an existing option must never change.
func (o Options) String() string {
	var flags []string
	add := func(name, value, usual string) {
		if value != "" && value != usual {
			flags = append(flags, fmt.Sprintf("--%s %q", name, value))
		}
	}
	add("delimiter", o.Delimiter, "")
	add("quote", o.Quote, `"`)
	add("encoding", o.Encoding, "utf-8")
	add("null", o.Null, "")
	return strings.Join(flags, " ")
}
