package load

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestCommandsHaveOneNameJustIfTheyKeepOneFolder(t *testing.T) {
	folder, names := filepath.Join(t.TempDir(), "braid"), make([]string, 16)
	var starting sync.WaitGroup
	for i := range names {
		starting.Go(func() { names[i] = DefaultLoader(folder) })
	}
	starting.Wait()
	for _, name := range names {
		if later := DefaultLoader(folder); name != later {
			t.Fatalf("one command is %s, and a later one %s", name, later)
		}
	}
	if DefaultLoader(t.TempDir()) == names[0] {
		t.Error("another machine of this host name has the same loader")
	}
	for _, unwritable := range []string{"", filepath.Join(os.DevNull, "braid")} {
		if first, second := DefaultLoader(unwritable), DefaultLoader(unwritable); first == second {
			t.Errorf("commands that cannot keep a token in %q share the name %s", unwritable, first)
		}
	}
}
