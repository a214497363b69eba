package origin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// listWhile lists the folders a, m and z, and calls meanwhile each time that it passes m. At first z has one file.
func listWhile(t *testing.T, meanwhile func(top string, pass int)) (names string, err error) {
	top, pass := t.TempDir(), 0
	for _, name := range []string{"a/.keep", "m/.midway", "z/moved.csv"} {
		must(t, os.Mkdir(filepath.Join(top, filepath.Dir(name)), 0o700))
		must(t, os.WriteFile(filepath.Join(top, name), nil, 0o600))
	}
	files, err := folder(top).list(t.Context(), top, func(name string) bool {
		if name == ".midway" {
			meanwhile(top, pass)
			pass++
		}
		return strings.HasPrefix(name, ".")
	}, nil)
	for _, f := range files {
		names += strings.TrimPrefix(f.Name, top) + " "
	}
	return names, err
}

func move(t *testing.T, top, from, to string) {
	must(t, os.Rename(filepath.Join(top, from, "moved.csv"), filepath.Join(top, to, "moved.csv")))
}

func TestAFileThatMovesBehindAListingIsListed(t *testing.T) {
	names, err := listWhile(t, func(top string, pass int) {
		if pass == 0 {
			move(t, top, "z", "a")
		}
	})
	if names != "/a/moved.csv " || err != nil {
		t.Errorf("listed %q, %v", names, err)
	}
}

func TestAFileThatNeverStopsMovingIsNotTakenForGoneOrForTwo(t *testing.T) {
	names, err := listWhile(t, func(top string, pass int) {
		places := []string{"z", "a"}
		move(t, top, places[pass%2], places[1-pass%2])
	})
	if err == nil || !strings.Contains(err.Error(), "keeps changing") {
		t.Errorf("listed %q, %v", names, err)
	}
}

func TestFilesThatNeverStopComingDoNotHoldAListing(t *testing.T) {
	names, err := listWhile(t, func(top string, pass int) {
		must(t, os.WriteFile(filepath.Join(top, "a", fmt.Sprint(pass, ".csv")), nil, 0o600))
	})
	if !strings.HasSuffix(names, "/z/moved.csv ") || err != nil {
		t.Errorf("listed %q, %v", names, err)
	}
}
