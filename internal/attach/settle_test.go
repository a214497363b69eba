package attach

import (
	"strings"
	"testing"

	"braid/internal/origin"
)

func TestAListingThatMetASwapIsNotTaken(t *testing.T) {
	filesOf := func(names string) (files []file) {
		for name := range strings.FieldsSeq(names) {
			name, version, _ := strings.Cut(name, "@")
			files = append(files, file{File: origin.File{Name: name, Version: version}})
		}
		return files
	}
	var known record
	for _, f := range filesOf("a old") {
		known.sources = append(known.sources, f.source())
	}
	for what, c := range map[string]struct{ listings, want string }{
		"no change, so no second listing":   {"a old", "a old"},
		"both versions":                     {"a old new, a new, a new", "a new"},
		"neither version":                   {"a, a new, a new", "a new"},
		"a removal":                         {"a, a", "a"},
		"files that never stop coming":      {"a old b, a old b c", "a old b"},
		"the same, after a removal":         {"a b, a b c, a b c d", "a b c"},
		"a rewrite that never ends":         {"b, c, d, e, f", ""},
		"a swap under the same names":       {"a old@1, a@1 old@1, a@1 old@1", "a@1 old@1"},
		"a file that never stops growing":   {"a old@1, a old@2, a old@3 b", "a old@3"},
		"a swap beside such a file":         {"a old@1, a old@2, b old@3, b old@4", "b old@4"},
		"files that grow at their own pace": {"a old@1, a old@2, a@1 old@3", "a@1 old@3"},
		"a growing file that goes":          {"a old@1, a old@2, a, a", "a"},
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
			got = append(got, strings.TrimSuffix(f.Name+"@"+f.Version, "@"))
		}
		if strings.Join(got, " ") != c.want || (err != nil) != (c.want == "") || len(listings) > 0 {
			t.Errorf("%s: got %v, %v, with %d listings to spare; want %q", what, got, err, len(listings), c.want)
		}
	}
}
