package origin

import (
	"errors"
	"os"
	"testing"
)

// The version is as a FUSE, SMB or 9p mount gives it, or as an earlier release listed it.
func TestBugM750(t *testing.T) {
	top := t.TempDir()
	live, next, name := top+"/live", top+"/next", top+"/live/a.csv"
	must(t, errors.Join(os.Mkdir(live, 0o700), os.Mkdir(next, 0o700)))
	places, err := Open(Config{Folders: []string{top}})
	must(t, err)
	var one, other File
	for try := 0; try == 0 || one.Version != other.Version && try < 100_000; try++ {
		must(t, errors.Join(os.RemoveAll(name), os.RemoveAll(next+"/a.csv"), os.WriteFile(name, []byte("old"), 0o600), os.WriteFile(next+"/a.csv", []byte("new"), 0o600)))
		one, _ = places.Stat(t.Context(), name)
		other, _ = places.Stat(t.Context(), next+"/a.csv")
	}
	must(t, errors.Join(os.Rename(live, top+"/old"), os.Rename(next, live)))
	if _, err := places.Fetch(t.Context(), name, WithoutInode(one.Version), top+"/copy"); !errors.Is(err, ErrChanged) {
		t.Errorf("another file passes for the version that was listed: %v", err)
	}
}
