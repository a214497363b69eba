package attach

import (
	"strconv"
	"strings"
	"testing"

	"braid/internal/source/origin"
)

func filesOf(names string) (files []file) {
	for name := range strings.FieldsSeq(names) {
		name, version, _ := strings.Cut(name, "@")
		size, _ := strconv.ParseInt(version, 10, 64) // a version that is no number leaves the file empty
		files = append(files, file{File: origin.File{Name: name, Version: version, Size: size}})
	}
	return files
}

// A history is all the listings that are needed of a location which had the files a and old, and the one that is taken.
type history struct{ listings, want string }

func checkSettling(t *testing.T, location string, histories map[string]history) {
	var known record
	for _, f := range filesOf("a old") {
		known.sources = append(known.sources, f.source())
	}
	for what, c := range histories {
		listings := strings.Split(c.listings, ",")
		next := func() (files []file, _ error) {
			files, listings = filesOf(listings[0]), listings[1:]
			return files, nil
		}
		first, _ := next()
		settled, err := settle(location, first, []record{known}, next)
		var got []string
		for _, f := range settled {
			got = append(got, strings.TrimSuffix(f.Name+"@"+f.Version, "@"))
		}
		if strings.Join(got, " ") != c.want || (err != nil) != (c.want == "") || len(listings) > 0 {
			t.Errorf("%s: got %v, %v, with %d listings to spare; want %q", what, got, err, len(listings), c.want)
		}
	}
}

func TestAListingThatMetASwapIsNotTaken(t *testing.T) {
	checkSettling(t, "/here", map[string]history{
		"no change, so no second listing":   {"a old", "a old"},
		"both versions":                     {"a old new, a new, a new", "a new"},
		"neither version":                   {"a, a new, a new", "a new"},
		"neither, in the second listing":    {"a b old, a b, a b new, a b new", "a b new"},
		"a quiet log, rotated in that one":  {"a old@5, a old@1, a b@5 old@1, a b@5 old@1", "a b@5 old@1"},
		"a removal":                         {"a, a", "a"},
		"files that never stop coming":      {"a old b, a old b c", "a old b"},
		"the same, after a removal":         {"a b, a b c, a b c d", "a b c"},
		"a rewrite that never ends":         {"b, c, d, e, f", ""},
		"a swap under the same names":       {"a old@1, a@1 old@1, a@1 old@1", "a@1 old@1"},
		"a file that never stops growing":   {"a old@1, a old@2, a old@3", "a old@3"},
		"a log that is rotated":             {"a old@5, a old@6, a b@7 old@1, a b@7 old@2, a b@7 old@3", "a b@7 old@3"},
		"and soon is longer than before":    {"a old@1, a old@2, a b@3 old@4, a b@3 old@5", "a b@3 old@5"},
		"and its rotation is seen late":     {"a old@5, a old@6, a old@1, a b@7 old@2, a b@7 old@3", "a b@7 old@3"},
		"and is rotated all the time":       {"a old@1, a old@2, a b old@3, a b c old@4, a b c d old@5", ""},
		"a rewrite beside a growing file":   {"a b old@1, a b old@2, a b@x old@3, a@x b@x old@4, a@x b@x old@5", "a@x b@x old@5"},
		"a swap beside such a file":         {"a old@1, a old@2, b old@3, b old@4", "b old@4"},
		"files that grow at their own pace": {"a old@1, a old@2, a@1 old@3, a@1 old@4", "a@1 old@4"},
		"larger files beside a growing one": {"a b old@1, a b old@2, a b@9 old@3, a@9 b@9 old@4, a@9 b@9 old@5", "a@9 b@9 old@5"},
		"two files that never stop growing": {"a old@1, a@1 old@2, a@2 old@3", "a@2 old@3"},
		"a growing file that goes":          {"a old@1, a old@2, a, a", "a"},
	})
}

func TestAnObjectThatMovesBetweenAStoresPagesIsListed(t *testing.T) {
	checkSettling(t, "s3://bucket/here", map[string]history{
		"no change":                    {"a old, a old", "a old"},
		"it is the only new one":       {"a old, a b old, a b old", "a b old"},
		"it came with another":         {"a c old, a b c old, a b c old", "a b c old"},
		"files that never stop coming": {"a b old, a b c old, a b c d old", "a b c old"},
	})
}
