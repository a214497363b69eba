package look

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestOnlyAPathThatLeadsToNothingIsAbsent(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("file", nil, 0o600), os.Symlink("loop", "loop")); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]error{"missing": nil, "file/below": nil, "loop": syscall.ELOOP} {
		found, errExists := Exists(path)
		folder, errFolder := IsFolder(path)
		_, errRead := Read(path)
		_, errList := List(path, "*")
		for _, err := range []error{errExists, errFolder, errRead, errList} {
			if !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", path, err, want)
			}
		}
		if found || folder || MayExist(path) != (want != nil) {
			t.Errorf("%s: exists %v, is a folder %v, may exist %v", path, found, folder, MayExist(path))
		}
	}
}

func TestAFoldersOwnPathIsNoPattern(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("disk[1]/a.sql", 0o700), os.MkdirAll("disk[1]/a.txt", 0o700), os.MkdirAll("disk1/b.sql", 0o700)); err != nil {
		t.Fatal(err)
	}
	if got, err := List("disk[1]", "*.sql"); err != nil || !slices.Equal(got, []string{"disk[1]/a.sql"}) {
		t.Errorf("got %v, %v", got, err)
	}
}
