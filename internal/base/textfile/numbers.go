package textfile

// This file reads the numbers of a CSV file as a country or an accountant writes them, once the user has named their marks.

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"braid/internal/base/lazy"
)

var numberExample = lazy.Regexp(`^1([,.' ]?)234([.,])5$`)

// A numberFormat matches a number's sign, whole part, fraction, exponent and closing sign. It is nil without Options.NumberFormat.
type numberFormat struct{ *regexp.Regexp }

func (o Options) numberFormat() (f numberFormat, _ error) {
	marks := numberExample.FindStringSubmatch(o.NumberFormat)
	if o.NumberFormat == "" {
		return f, nil
	} else if marks == nil || marks[1] == marks[2] {
		return f, fmt.Errorf("--number-format takes 1234.5 as the files would write it, such as '1.234,5', '1,234.5' or '1 234,5'; not %q", o.NumberFormat)
	}
	group := strings.NewReplacer(" ", `[ \x{a0}\x{202f}]`, "'", "['’]").Replace(regexp.QuoteMeta(marks[1]))
	return numberFormat{regexp.MustCompile(`^([-−(]?)([1-9]\d{0,2}(?:` + group + `\d{3})+|\d+)(?:[` + marks[2] + `](\d+))?([eE][-+]?\d+)?([-)]?)$`)}, nil
}

// notANumber has no kind but text, and fits no numeric type.
const notANumber = " (not in the --number-format)"

// plain rewrites a field that is in the format as DuckDB would write it. One that would pass for a number only without the format,
// as 1.5 would under 1.234,5, is made to fail as one.
func (f numberFormat) plain(field []byte) []byte {
	if f.Regexp == nil || field == nil {
		return field
	}
	parts := f.FindSubmatch(trim(field))
	if parts == nil || (string(parts[1]) == "(") != (string(parts[5]) == ")") || len(parts[1]) > 0 && string(parts[5]) == "-" {
		if isNumber(trim(field)) {
			return append(bytes.Clone(field), notANumber...)
		}
		return field
	}
	var number []byte
	if len(parts[1])+len(parts[5]) > 0 {
		number = append(number, '-')
	}
	for _, c := range parts[2] {
		if isDigit(c) {
			number = append(number, c)
		}
	}
	if len(parts[3]) > 0 {
		number = append(append(number, '.'), parts[3]...)
	}
	return append(number, parts[4]...)
}
