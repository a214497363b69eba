package origin

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderMayNotOverlapTheNodesOwn(t *testing.T) {
	top := t.TempDir()
	data := filepath.Join(top, "node", "data") // which a first start has yet to make
	must(t, os.Mkdir(filepath.Dir(data), 0o700))
	must(t, os.Symlink(filepath.Dir(data), filepath.Join(top, "link")))
	for folder, allowed := range map[string]bool{
		"/": false, top: false, data: false, data + "/store": false, top + "/link": false, top + "/link/data/store": false, "logs": false,
		data + "base": true, top + "/logs": true,
	} {
		if err := (Config{Folders: []string{folder}}).Check(data); (err == nil) != allowed {
			t.Errorf("%s: %v, want allowed = %v", folder, err, allowed)
		}
	}
}

func TestAFolderGivesOnlyTheVersionThatWasListed(t *testing.T) {
	top, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	name := filepath.Join(top, "a.csv")
	must(t, os.WriteFile(name, []byte("old"), 0o600))
	places, err := Open(Config{Folders: []string{top}})
	must(t, err)
	list := func() File {
		files, err := places.List(t.Context(), top, func(name string) bool { return strings.HasPrefix(name, ".") })
		if must(t, err); len(files) != 1 || files[0].Name != name {
			t.Fatalf("listed %v", files)
		}
		return files[0]
	}
	old := list()
	_, err = places.Fetch(t.Context(), name, old.Version, copied)
	must(t, err)

	// As `cp -p` would: the same size and time of writing. A coarse clock may need several tries to tick.
	info, err := os.Stat(name)
	must(t, err)
	for try := 0; try < 1e6 && list() == old; try++ {
		must(t, errors.Join(os.WriteFile(name, []byte("new"), 0o600), os.Chtimes(name, info.ModTime(), info.ModTime())))
	}
	if _, err := places.Fetch(t.Context(), name, old.Version, copied); !errors.Is(err, ErrChanged) {
		t.Errorf("a changed file gives %v", err)
	}
	now := list()
	must(t, os.Remove(name))
	if _, err := places.Fetch(t.Context(), name, now.Version, copied); !errors.Is(err, ErrChanged) {
		t.Errorf("a removed file gives %v", err)
	}
}

// To rename a folder changes no time of its files, and files that are written within one tick of the clock have the same.
func TestAFileOfTheSameSizeAndTimeInASwappedFolderIsAnotherVersion(t *testing.T) {
	top := t.TempDir()
	live, next, name := top+"/live", top+"/next", top+"/live/a.csv"
	must(t, errors.Join(os.Mkdir(live, 0o700), os.Mkdir(next, 0o700)))
	places, err := Open(Config{Folders: []string{top}})
	must(t, err)
	var one, other File
	for try := 0; try == 0 || one.Version != other.Version; try++ {
		if try == 100_000 {
			t.Skip("this file system gives no two files the same time")
		}
		must(t, errors.Join(os.RemoveAll(name), os.RemoveAll(next+"/a.csv"), os.WriteFile(name, []byte("old"), 0o600), os.WriteFile(next+"/a.csv", []byte("new"), 0o600)))
		one, _ = places.Stat(t.Context(), name)
		other, _ = places.Stat(t.Context(), next+"/a.csv")
	}
	version := func() string {
		files, err := places.List(t.Context(), live, func(string) bool { return false })
		must(t, err)
		return files[0].Version
	}
	old := version()
	must(t, errors.Join(os.Rename(live, top+"/old"), os.Rename(next, live)))
	if _, err := places.Fetch(t.Context(), name, old, top+"/copy"); !errors.Is(err, ErrChanged) || version() == old {
		t.Errorf("the versions are %s and %s, and a read of the first gives %v", old, version(), err)
	}
	for _, asked := range []string{version(), other.Version} { // the second is as an earlier release listed it
		_, err = places.Fetch(t.Context(), name, asked, top+"/copy")
		must(t, err)
	}
}
