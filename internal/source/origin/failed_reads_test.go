package origin

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// withUnreadable makes a folder in which one name is a link to itself, which not even root can look at.
func withUnreadable(t *testing.T, name string) string {
	dir := t.TempDir()
	if err := os.Symlink(name, filepath.Join(dir, name)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestALogThatCannotBeSeenIsNotAbsent(t *testing.T) {
	for _, format := range tableFormats {
		dir := withUnreadable(t, format.folder)
		if err := new(TableGuard).Check(filepath.Join(dir, "day=1")); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("the guard, below %s table: %v", format.name, err)
		}
		if _, err := folder(dir).hasLog(t.Context(), dir, format); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("the look for %s log: %v", format.name, err)
		}
	}
}

func TestAttemptsThatCannotBeSeenAreNotAbsent(t *testing.T) {
	attempts := filepath.Join(withUnreadable(t, Attempts), Attempts)
	for what, err := range map[string]error{"the look": CheckFinished(attempts), "the walk": checkAttempts(attempts, "")} {
		if !errors.Is(err, syscall.ELOOP) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestCommitMarkersThatCannotBeListedAreNotAbsent(t *testing.T) {
	if err := new(CommitGuard).Check(filepath.Join(withUnreadable(t, "day=1"), "day=1", "part-0.parquet")); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("got %v", err)
	}
}
