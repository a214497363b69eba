package textfile

// Valid CSV can still be something other than its writer meant: a title, a total, or two rows that ditto marks have joined.
// This file refuses the lines that look so. Each could also be meant as it is written, which Options.TrustRows says.

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/lazy"
)

// OrTrust ends the remedy for a doubt that Options.TrustRows settles.
const OrTrust = "; if it is meant as it is written, add --trust-rows"

// doubts are what a csvFile remembers for these checks.
type doubts struct {
	written []string // the header's own names, which --columns may replace
	padded  []int    // the columns whose names have spaces around them
	// total has the last row's fields, if its label is a word for a sum.
	total   []string
	totalAt int64
	// backslashAt is the first line with \\ inside quotes, or 0. isStandard says that some field shows the escape to be the quote.
	backslashAt int64
	isStandard  bool
}

func (f *csvFile) doubtAt(line int64, format string, args ...any) error {
	if f.options.Trusts() {
		return nil
	}
	return f.errorAt(line, format+OrTrust, args...)
}

// doubtHeader looks at the header's fields.
func (f *csvFile) doubtHeader() error {
	for i, field := range f.fields {
		name := string(trim(field))
		if f.written = append(f.written, name); len(name) < len(field) {
			f.padded = append(f.padded, i)
		}
		isName := func(given string) bool { return strings.EqualFold(given, name) }
		// A name that is there twice is in its place if either is.
		if j := slices.IndexFunc(f.options.Columns, isName); j >= 0 && len(f.fields) == len(f.names) && !isName(string(trim(f.fields[j]))) {
			return f.doubtAt(f.first, "the header has %q as column %d, and --columns has it as column %d; name the columns in this file's order", name, i+1, j+1)
		}
	}
	return nil
}

// doubtRow looks at a row that has the right number of fields. Every row comes here, so most must pass without making garbage.
func (f *csvFile) doubtRow() error {
	f.noteTotal()
	switch {
	case f.number > f.began && f.joinsRows():
		return f.doubtAt(f.began, "the quotes here and on line %d make one row of lines that each have a row's fields; add --quote none if quotes are plain text", f.number)
	case f.rows == 1 && f.followsTitle():
		return f.doubtAt(f.first, "it looks like a title, with the header on line %d; remove the title", f.began)
	case f.rows == 1 && len(f.fields) > 1 && !slices.ContainsFunc(f.fields, func(field []byte) bool { return len(field) == 0 }) && isRuler(bytes.Join(f.fields, nil), len(f.fields)):
		return f.doubtAt(f.began, "it has only dashes, as sqlcmd writes them below a header; remove it")
	case f.isMostlyNames(f.names) || len(f.options.Columns) > 0 && f.isMostlyNames(f.written):
		return f.doubtAt(f.began, "most of its fields are their columns' names, so it looks like a header; remove any title above it, or split the file here")
	}
	for _, i := range f.padded {
		if field := f.fields[i]; len(trim(field)) < len(field) && kindOf(field) == text {
			return f.doubtAt(f.began, "%.40q has spaces around it as its column's name has, and text keeps those; remove them, or add --delimiter %q if one follows each delimiter", field, string(f.delimiter)+" ")
		}
	}
	return nil
}

// doubtEnd looks at what only the whole file shows.
func (f *csvFile) doubtEnd() error {
	switch {
	case f.backslashAt > 0 && !f.isStandard:
		return f.doubtAt(f.backslashAt, `it has \\ inside quotes, which is how Spark writes one backslash; add --escape '\' if so`)
	case f.total == nil || f.options.Trusts():
		return nil
	}
	column, err := f.summedColumn()
	if column == "" {
		return err
	}
	return f.doubtAt(f.totalAt, "it looks like a row of totals, since column %q has the sum of the rows above; remove it, or pass over it with --comment", column)
}

func isValue(field []byte) bool { return kindOf(field)&^(text|blank) != 0 || isNumber(trim(field)) }

// isRuler wants more dashes than fields, since one often stands for a missing value.
func isRuler(joined []byte, fields int) bool {
	return len(joined) > fields && len(bytes.Trim(joined, "-")) == 0
}

// followsTitle is for the first row. A spreadsheet pads its title with delimiters, so that it passes for a header without names.
func (f *csvFile) followsTitle() bool {
	return len(f.written) > 1 && strings.Join(f.written[1:], "") == "" &&
		!slices.ContainsFunc(f.fields, func(field []byte) bool { return len(field) == 0 || isValue(field) })
}

// isMostlyNames finds a header of which some names have changed, if its first or its last has not.
func (f *csvFile) isMostlyNames(names []string) bool {
	isName := func(i int) bool {
		return len(f.fields[i]) == len(names[i]) && names[i] != "" && strings.EqualFold(string(f.fields[i]), names[i])
	}
	if len(names) < 2 || !isName(0) && !isName(len(names)-1) {
		return false
	}
	count := 0
	for i := range names {
		if isName(i) {
			count++
		}
	}
	return 2*count > len(names) && !slices.ContainsFunc(f.fields, isValue)
}

// joinsRows reports whether a field spans lines that would each be a whole row if its quotes were plain text.
func (f *csvFile) joinsRows() bool {
	last, end := len(f.fields)-1, []byte{f.end}
	if f.options.Quote != "" || last == 0 {
		return false
	}
	for i, field := range f.fields {
		lines := bytes.Split(slices.Concat(bytes.Repeat(f.delimiter, i), field, bytes.Repeat(f.delimiter, last-i)), end)
		areRows := len(lines) > 1
		for n, line := range lines {
			isGap := n > 0 && n < len(lines)-1 && len(withoutEnd(line)) == 0
			areRows = areRows && (isGap || bytes.Count(line, f.delimiter) == last)
		}
		if !areRows {
			continue
		}
		// An address may well have a comma on each line. So with a delimiter that prose has, each quote must be a field by itself.
		isDitto := func(line []byte) bool { return len(bytes.Split(withoutEnd(line), f.delimiter)[i]) == 0 }
		if !bytes.ContainsAny(f.delimiter, ",; ") || isDitto(lines[0]) && isDitto(lines[len(lines)-1]) {
			return true
		}
	}
	return false
}

// noteEscapes looks at a field that had quotes. Spark leaves neither a doubled quote nor a lone backslash in one.
func (f *csvFile) noteEscapes(field []byte) {
	if f.isStandard || f.options.Escape != "" || f.options.Format == w3c {
		return
	}
	backslashes := bytes.Count(field, []byte(`\`))
	f.isStandard = bytes.IndexByte(field, f.quote) >= 0 || backslashes > 0 && backslashes > 2*bytes.Count(field, []byte(`\\`))
	if backslashes > 0 {
		f.backslashAt = cmp.Or(f.backslashAt, f.began)
	}
}

var totalLabel = lazy.Regexp(`(?i)^(grand total|total[es]?|totaal|sum|summe|suma|somme|gesamt|gesamtergebnis) ?:?$`)

func (f *csvFile) noteTotal() {
	f.total, f.totalAt = nil, f.began
	i := slices.IndexFunc(f.fields, func(field []byte) bool { return len(field) > 0 })
	if i < 0 || strings.IndexByte("TtSsGg", f.fields[i][0]) < 0 || !totalLabel.Match(f.fields[i]) {
		return
	}
	for _, field := range f.fields {
		f.total = append(f.total, string(trim(field)))
	}
}

// summedColumn names a column whose last value is the sum of the others, if there is one. It reads the file again, which spares
// all other files the adding up.
func (f *csvFile) summedColumn() (string, error) {
	l, err := openLines(f.path, f.options)
	if err != nil {
		return "", err
	}
	defer l.close()
	again, err := openCSV(l, f.options)
	if err != nil {
		return "", err
	}
	sums := make([]float64, len(f.total))
	for again.rows < f.rows-1 {
		if err := again.read(); isRejected(err) {
			continue
		} else if err == io.EOF || err == nil && len(again.fields) != len(sums) {
			return "", f.errorAt(again.number, "the file has changed while it was read; load it once it is complete")
		} else if err != nil {
			return "", err
		}
		for i, field := range again.fields {
			n, _ := strconv.ParseFloat(string(trim(field)), 64) // text adds nothing
			sums[i] += n
		}
	}
	for i, sum := range sums {
		const rounding = 1e-6
		if n, err := strconv.ParseFloat(f.total[i], 64); err == nil && math.Abs(n-sum) < rounding*math.Abs(sum) {
			return f.names[i], nil
		}
	}
	return "", nil
}
