package load

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReplacementMustHaveThePlainFoldersOfItsPartition(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{
		"day=1/north/a.csv", "day=1/south/a.csv", "day=2/north/hour=1/a.csv", "day=2/south/hour=1/a.csv",
		"day=3/north/hour=1/a.csv", "day=3/south/hour=2/a.csv", "day=4/hour=1/a.csv", "day=4/hour=2/a.csv",
	} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte("n\n1\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for path, refused := range map[string]bool{"day=1/north": true, "day=2/north": true, "day=1": false, "day=3/north": false, "day=4/hour=1": false, ".": false} {
		sources, err := new(finder).find([]string{filepath.Join(root, path)})
		if err != nil {
			t.Fatal(err)
		}
		if err := new(Spec).refuseHalfReplacement(sources); (err != nil) != refused {
			t.Errorf("--replace %s gives %v", path, err)
		}
	}
}
