package textfile

import (
	"strings"
	"testing"
)

// Whole files are tested in package load, where DuckDB casts their values.

// A heal and an attachment's signature both go by this text, so it must be the same in every version.
func TestOptionsHaveOneSpelling(t *testing.T) {
	for want, all := range map[string][]Options{
		"":                        {{}, {Quote: `"`, Escape: `"`, Encoding: "UTF8"}},
		`--encoding "iso-8859-1"`: {{Encoding: "latin-1"}, {Encoding: "ISO-8859-1"}},
		`--delimiter "\t" --quote "'" --escape "\\" --null "" --null "NA" --columns "a" --header --date-format "%d.%m.%Y"`: {
			{Delimiter: "\t", Quote: "'", Escape: `\`, Nulls: []string{"", "NA"}, Columns: []string{"a"}, Header: true, DateFormats: []string{"%d.%m.%Y"}},
		},
	} {
		for _, o := range all {
			if err := o.Check(); o.String() != want || err != nil {
				t.Errorf("%#v gives %s and %v, want %s", o, o, err, want)
			}
		}
	}
}

func TestOptionsThatCannotWorkAreRefused(t *testing.T) {
	for _, o := range []Options{
		{Quote: "«"}, {Delimiter: `"`}, {Delimiter: "\n"}, {Escape: `\\`}, {Encoding: "klingon"}, {Columns: []string{"a", "A"}},
		{DateFormats: []string{"dd/MM/yyyy"}}, {DateFormats: []string{"%d/%m"}}, {DateFormats: []string{"%Y-%m-%d %H:%M %Z"}},
	} {
		if flag, _, _ := strings.Cut(o.String(), " "); o.Check() == nil || !strings.HasPrefix(o.Check().Error(), flag) {
			t.Errorf("%s gives %v", o, o.Check())
		}
	}
}
