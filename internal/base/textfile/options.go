package textfile

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"braid/internal/base/fileformat"

	"github.com/ncruces/go-strftime"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
)

// Options say how the text files of one load or attachment are written. The zero value is the default.
type Options struct {
	// Delimiter stands between a CSV file's fields. If it is empty, each file's header line shows it.
	Delimiter string `cbor:"Delimiter,omitempty"`
	// Quote is the one character that may enclose a CSV field, or "none". The default is the double quote.
	Quote string `cbor:"Quote,omitempty"`
	// Escape is the one character that goes before a quote inside quotes. The default is the quote itself.
	Escape string `cbor:"Escape,omitempty"`
	// Encoding names the character set. The default is UTF-8, or UTF-16 after its byte order mark.
	Encoding string `cbor:"Encoding,omitempty"`
	// Nulls are the texts that mean NULL in a CSV field without quotes. If there are none, an empty field is NULL, with
	// or without quotes.
	Nulls []string `cbor:"Nulls,omitempty"`
	// Columns name a CSV file's columns. The file then has no header line, unless Header is set too.
	Columns []string `cbor:"Columns,omitempty"`
	// Header says that the first line is a header, whatever it looks like.
	Header bool `cbor:"Header,omitempty"`
	// DateFormats are strptime formats for dates and times that are not written as in ISO 8601.
	DateFormats []string `cbor:"DateFormats,omitempty"`
	// Format is one of fileformat.Flags, or empty if each file's name says it.
	Format string `cbor:"270,keyasint,omitempty" json:",omitempty"`
	// Exclude has patterns for the names of files and folders to pass over.
	Exclude []string `cbor:"271,keyasint,omitempty" json:",omitempty"`
	// Comment begins the lines of a CSV file that are passed over.
	Comment string `cbor:"272,keyasint,omitempty" json:",omitempty"`
	// NumberFormat is 1234.5 as a CSV file would write it, such as 1.234,5.
	NumberFormat string `cbor:"423,keyasint,omitempty" json:",omitempty"`

	// String leaves out the rest, so that they can be added to a command that also finds loaded files.

	// TrustRows accepts files that are valid, but look as if they were meant otherwise. It also keeps a CSV file's last rows if they are empty.
	TrustRows bool `cbor:"273,keyasint,omitempty" json:",omitempty"`
	// MaxRejects, if set, is how many of each file's rows may be bad and set aside, such as "10" or "0.01%".
	MaxRejects string `cbor:"420,keyasint,omitempty" json:",omitempty"`
	// SkipDuplicates passes over a file that has the bytes of another in its partition.
	SkipDuplicates bool `cbor:"421,keyasint,omitempty" json:",omitempty"`
	// Accepted says that the files were loaded before, perhaps by a release with fewer doubts.
	Accepted bool `cbor:"422,keyasint,omitempty" json:",omitempty"`
}

// Excludes reports whether the name of one file or folder matches a pattern of Exclude.
func (o Options) Excludes(name string) bool {
	return slices.ContainsFunc(o.Exclude, func(pattern string) bool {
		matches, _ := path.Match(pattern, name) // it has been checked
		return matches
	})
}

// OfEachFile leaves only the options that decide which rows a file gives.
func (o Options) OfEachFile() Options {
	o.Exclude = nil
	return o
}

// Trusts reports whether a file that is only in doubt is read.
func (o Options) Trusts() bool { return o.TrustRows || o.Accepted }

const noQuote = "none"

// Headerless reports whether a CSV file's first line is a row.
func (o Options) Headerless() bool { return len(o.Columns) > 0 && !o.Header || o.Format == w3c }

// String gives the options as flags of the command line. Equal options give equal strings, and the defaults give none.
// Loads are recognised by it, so the text for an existing option must never change.
func (o Options) String() string {
	var flags []string
	add := func(name, usual string, values ...string) {
		for _, value := range values {
			if value != usual {
				flags = append(flags, fmt.Sprintf("--%s %q", name, value))
			}
		}
	}
	quote := cmp.Or(o.Quote, `"`)
	charset, _, _ := o.charset() // an unknown one keeps its name, and fails in Check
	add("delimiter", "", o.Delimiter)
	add("quote", `"`, quote)
	add("escape", quote, cmp.Or(o.Escape, quote))
	add("encoding", "utf-8", charset)
	for _, null := range o.Nulls {
		flags = append(flags, fmt.Sprintf("--null %q", null))
	}
	add("columns", "", o.Columns...)
	if o.Header {
		flags = append(flags, "--header")
	}
	add("date-format", "", o.DateFormats...)
	add("number-format", "", o.NumberFormat)
	add("comment", "", o.Comment)
	add("format", "", o.Format)
	add("exclude", "", slices.Sorted(slices.Values(o.Exclude))...)
	return strings.Join(flags, " ")
}

// Check names the first flag whose value cannot be used.
func (o Options) Check() error {
	quote := cmp.Or(o.Quote, `"`)
	isMark := func(s string) bool { return len(s) == 1 && s[0] > ' ' && s[0] < utf8.RuneSelf }
	switch {
	case o.Format == w3c && (o.Header || len(o.Columns) > 0):
		return fmt.Errorf("with --format w3c, each file's %s line names its columns; leave out --columns and --header", fieldsDirective)
	case strings.ContainsAny(o.Comment, "\r\n") || quote != noQuote && strings.HasPrefix(o.Comment, quote):
		return fmt.Errorf("--comment %q begins with a quote, or has a line end in it", o.Comment)
	case quote != noQuote && !isMark(quote):
		return fmt.Errorf("--quote takes one ASCII character or %q, not %q", noQuote, quote)
	case o.Escape != "" && (!isMark(o.Escape) || quote == noQuote):
		return fmt.Errorf("--escape takes one ASCII character, for use inside quotes, not %q", o.Escape)
	case strings.ContainsAny(o.Delimiter, "\r\n\x00") || !utf8.ValidString(o.Delimiter) || quote != noQuote && strings.Contains(o.Delimiter, quote):
		return fmt.Errorf("--delimiter %q has a quote or a line end in it, or is not text", o.Delimiter)
	}
	if problem := checkNames(o.Columns); problem != "" {
		return fmt.Errorf("--columns: %s", problem)
	}
	for _, format := range o.DateFormats {
		// Go takes a zone's name that it does not know for UTC, and a date that is left out for the year 0.
		day := time.Date(2027, 11, 23, 0, 0, 0, 0, time.UTC)
		if read, err := strftime.Parse(format, strftime.Format(format, day)); err != nil || read.Year() != day.Year() || namesZone(format) {
			return fmt.Errorf("--date-format %q cannot be read: write it like '%%d/%%m/%%Y %%H:%%M:%%S', with a year, and with %%z for a zone", format)
		}
		early := strftime.Format(format, time.Date(2027, 3, 4, 0, 0, 0, 0, time.UTC)) // its day could be a month
		meant, _ := strftime.Parse(format, early)
		for _, other := range o.DateFormats {
			if read, err := strftime.Parse(other, early); err == nil && !read.Equal(meant) {
				return fmt.Errorf("--date-format %q and %q read %s differently; load the files of each format by themselves", format, other, early)
			}
		}
	}
	for _, pattern := range o.Exclude {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || strings.Contains(pattern, "/") {
			return fmt.Errorf("--exclude takes a pattern for the name of one file or folder, such as '*.tmp', without a slash; not %q", pattern)
		}
	}
	if _, err := o.mostRejected(0); o.Quarantines() && err != nil {
		return err
	}
	_, _, err := o.charset()
	_, badNumbers := o.numberFormat()
	return cmp.Or(err, badNumbers, fileformat.CheckFlag(o.Format))
}

// namesZone reports whether a format has %Z, or something that stands for it, such as %+.
func namesZone(format string) bool {
	in := func(zone string) string { return strftime.Format(format, time.Unix(0, 0).In(time.FixedZone(zone, 0))) }
	return in("UTC") != in("CET")
}

// charset gives the encoding's usual name, and nil for UTF-8.
func (o Options) charset() (string, encoding.Encoding, error) {
	given := strings.ToLower(cmp.Or(o.Encoding, "utf-8"))
	for _, name := range []string{given, strings.ReplaceAll(given, "-", "")} {
		found, _ := ianaindex.IANA.Encoding(name)
		if found == nil {
			found, _ = htmlindex.Get(name)
		}
		if usual, err := ianaindex.MIME.Name(found); err == nil && usual == "UTF-8" {
			return "utf-8", nil, nil
		} else if single, ok := found.(*charmap.Charmap); ok && single.DecodeByte('\n') != '\n' { // lines are found before they are decoded
			return strings.ToLower(usual), nil, fmt.Errorf("--encoding %q is a form of EBCDIC, which braid does not read; convert the files to UTF-8, as with iconv", o.Encoding)
		} else if err == nil {
			return strings.ToLower(usual), found, nil
		}
	}
	return given, nil, fmt.Errorf("--encoding %q is unknown; some names are utf-8, utf-16le, latin-1, windows-1252 and shift_jis", o.Encoding)
}

// checkNames says why names cannot be a table's columns, or nothing if they can.
func checkNames(names []string) string {
	seen := map[string]string{}
	for i, name := range names {
		if earlier, twice := seen[strings.ToLower(name)]; twice {
			return fmt.Sprintf("the columns %q and %q have one name, since case does not count in SQL", earlier, name)
		}
		if name == "" {
			return fmt.Sprintf("column %d has no name", i+1)
		}
		seen[strings.ToLower(name)] = name
	}
	return ""
}
