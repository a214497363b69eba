package load

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOnlyAFolderThatMayHoldFinishedFilesMustBeMetAgain(t *testing.T) {
	spool := t.TempDir()
	for _, err := range []error{
		os.MkdirAll(spool+"/batch/_temporary/0", 0o700), os.Symlink("gone.csv", spool+"/dangling.csv"), syscall.Mkfifo(spool+"/pipe.csv", 0o600),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for name, want := range map[string]bool{
		"batch": true, "batch/_temporary": false, "batch/_temporary/0": false, "missing": false, "dangling.csv": false, "pipe.csv": false,
	} {
		found := findings{}
		if found.addUnsearched(new(finder), filepath.Join(spool, name), nil); found[""].Unsearched[0].Present != want {
			t.Errorf("%s is present: %t, want %t", name, !want, want)
		}
	}
}
