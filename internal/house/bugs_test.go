package house

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The README's known issues must be just the bugs that the journal calls open, and each must have a reproduction that shows it.
func TestEveryOpenBugIsAKnownIssueWithAReproduction(t *testing.T) {
	const root = "../../"
	readme, err := os.ReadFile(root + "README.md")
	entries, _ := filepath.Glob(root + "journal/bugs/[A-Z][0-9]*.md")
	if err != nil || len(entries) == 0 {
		t.Fatalf("found %d bugs: %v", len(entries), err)
	}
	_, issues, _ := strings.Cut(string(readme), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	status := regexp.MustCompile(`(?m)^Status: (fixed|open|open, a race)$`)
	for _, path := range entries {
		id := strings.TrimSuffix(filepath.Base(path), ".md")
		text, err := os.ReadFile(path)
		found := status.FindSubmatch(text)
		if err != nil || found == nil {
			t.Errorf("%s has no line that matches %v: %v", path, status, err)
			continue
		}
		open, listed := string(found[1]) != "fixed", strings.Contains(issues, "\n- ["+id+"](")
		if open != listed {
			t.Errorf("%s is %s, and the README's known issues list it: %v", id, found[1], listed)
		}
		if open && !hasReproduction(root+"check/bugs/", id) {
			t.Errorf("%s is open, so give it a reproduction in check/bugs", id)
		}
	}
}

func hasReproduction(dir, id string) (found bool) {
	_ = filepath.WalkDir(dir, func(path string, _ os.DirEntry, _ error) error {
		found = found || strings.HasPrefix(strings.TrimPrefix(filepath.Base(path), "bug_"), id+"_")
		return nil
	})
	return found
}
