package attach

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

// A busyFile is rewritten between each listing and its reading.
type busyFile struct {
	t        *testing.T
	dir      string
	logs     growingFiles
	isObject bool // the folder stands in for a store
}

func (b busyFile) name() string { return filepath.Join(b.dir, "log.csv") }

func (b busyFile) must(err error) {
	if b.t.Helper(); err != nil {
		b.t.Fatal(err)
	}
}

// fetch gives the bytes that a job would read, or none if it must wait.
func (b busyFile) fetch(whenListed, whenRead string) string {
	places, err := origin.Open(origin.Config{Folders: []string{b.dir}})
	b.must(errors.Join(err, os.WriteFile(b.name(), []byte(whenListed), 0o600)))
	listed, err := places.List(b.t.Context(), b.dir, func(string) bool { return false })
	b.must(errors.Join(err, os.WriteFile(b.name(), []byte(whenRead), 0o600)))
	local := filepath.Join(b.t.TempDir(), "copy.csv")
	f := b.logs.describe(file{File: listed[0]})
	f.IsLog = f.IsLog || b.isObject
	r := reader{
		desk: &desk{Config: Config{Places: places}}, lot: &lot{Files: []file{f}},
		sources: []kernel.Source{{Path: local}}, fetched: make([]piece.File, 1), sightings: map[string]sighting{},
	}
	_, err = r.fetchAll(b.t.Context())
	if b.logs.note(r.sightings); errors.Is(err, origin.ErrChanged) {
		return ""
	}
	text, unread := os.ReadFile(local)
	b.must(errors.Join(err, unread))
	return string(text)
}

func TestAChangedFileIsReadOnlyIfItHasBeenOnlyAppendedTo(t *testing.T) {
	for what, c := range map[string]struct {
		before, listed, read string
		isObject             bool
		want                 string
	}{
		"a log":                            {"k\n1\n", "k\n1\n2\n", "k\n1\n2\n3\n", true, "k\n1\n2\n"},
		"listed within a row":              {"k\n1\n", "k\n1\n2", "k\n1\n22\n3", true, "k\n1\n22\n"},
		"that row has not ended":           {"k\n1\n", "k\n1\n2", "k\n1\n22", true, ""},
		"a copy into a folder":             {"k\n1\n", "k\n1\n2\n", "k\n1\n2\n3\n", false, ""},
		"rotated, and longer already":      {"k\n1\n", "k\n1\n2\n", "k\n3\n4\n5\n", true, ""},
		"rotated, and shorter":             {"k\n1\n", "k\n1\n2\n", "k\n1\n", true, ""},
		"only its header was seen earlier": {"k\n", "k\n1\n2\n", "k\n3\n4\n5\n", true, ""},
	} {
		b := busyFile{t, t.TempDir(), growingFiles{}, c.isObject}
		if got := b.fetch("k", c.before); got != "" {
			t.Errorf("%s: %q was read at its first change", what, got)
		}
		if got := b.fetch(c.listed, c.read); got != c.want {
			t.Errorf("%s: read %q, want %q", what, got, c.want)
		}
	}
}
