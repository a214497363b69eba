package attach

import (
	"strings"
	"testing"

	"braid/internal/origin"
)

func TestAListingThatMetASwapIsNotTaken(t *testing.T) {
	filesOf := func(names string) (files []file) {
		for name := range strings.FieldsSeq(names) {
			files = append(files, file{File: origin.File{Name: name}})
		}
		return files
	}
	var known record
	for _, f := range filesOf("a old") {
		known.sources = append(known.sources, f.source())
	}
	for what, c := range map[string]struct{ listings, want string }{
		"no change, so no second listing": {"a old", "a old"},
		"both versions":                   {"a old new, a new, a new", "a new"},
		"neither version":                 {"a, a new, a new", "a new"},
		"a removal":                       {"a, a", "a"},
		"files that never stop coming":    {"a old b, a old b c", "a old b"},
		"the same, after a removal":       {"a b, a b c, a b c d", "a b c"},
		"a rewrite that never ends":       {"b, c, d, e, f", ""},
	} {
		listings := strings.Split(c.listings, ",")
		next := func() (files []file, _ error) {
			files, listings = filesOf(listings[0]), listings[1:]
			return files, nil
		}
		first, _ := next()
		settled, err := settle("here", first, []record{known}, next)
		var got []string
		for _, f := range settled {
			got = append(got, f.Name)
		}
		if strings.Join(got, " ") != c.want || (err != nil) != (c.want == "") || len(listings) > 0 {
			t.Errorf("%s: got %v, %v, with %d listings to spare; want %q", what, got, err, len(listings), c.want)
		}
	}
}
