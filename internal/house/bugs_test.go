package house

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The known issues must be just the bugs that the journal calls open or a limit, and each must have a reproduction that shows it.
func TestEveryOpenBugIsAKnownIssueWithAReproduction(t *testing.T) {
	const root = "../../"
	readme, err := os.ReadFile(root + "README.md")
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(root + "docs/known-issues.md")
	entries, _ := filepath.Glob(root + "journal/bugs/[A-Z][0-9]*.md")
	if err != nil || len(entries) == 0 {
		t.Fatalf("found %d bugs: %v", len(entries), err)
	}
	_, bugs, _ := strings.Cut(string(readme), "\n## Known issues\n")
	_, limits, _ := strings.Cut(string(page), "\n## Limits\n")
	status := regexp.MustCompile(`(?m)^Status: (fixed|no bug|a limit|open|open, a race)$`)
	for _, path := range entries {
		id := strings.TrimSuffix(filepath.Base(path), ".md")
		text, err := os.ReadFile(path)
		found := status.FindSubmatch(text)
		if err != nil || found == nil {
			t.Errorf("%s has no line that matches %v: %v", path, status, err)
			continue
		}
		open, limit := strings.HasPrefix(string(found[1]), "open"), string(found[1]) == "a limit"
		if line := "\n- [" + id + "]("; open != strings.Contains(bugs, line) || limit != strings.Contains(limits, line) {
			t.Errorf("%s is %s, but the README, which lists open bugs, or docs/known-issues.md, which lists limits, says otherwise", id, found[1])
		}
		if (open || limit) && !hasReproduction(root+"check/bugs/", id) {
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
