package origin

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Attempts is the folder in which Spark and Hadoop keep each task's files, below the number of the job's attempt. They move
// the files into place one at a time, so while any is left, those in place may be only a part of the rows.
const Attempts = "_temporary"

var attemptFile = regexp.MustCompile(`^\d+/.*[^/]$`)

// unfinished is no ErrRefused, since waiting usually ends it.
func unfinished(attempts string) error {
	return fmt.Errorf("%s has files of a Spark or Hadoop job that is still writing, or has crashed; let it end, or run it again and remove that folder", attempts)
}

// CheckFinished fails if a local path is a folder of attempts that has a file.
func CheckFinished(path string) error {
	if filepath.Base(path) != Attempts {
		return nil
	}
	return fs.WalkDir(os.DirFS(path), ".", func(below string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && attemptFile.MatchString(below) {
			return unfinished(path)
		}
		return nil // what has vanished meanwhile was moved into place
	})
}

// checkFinishedKey is CheckFinished for one key of a listing. It passes over a job that writes into a hidden folder.
func checkFinishedKey(location, key string, hidden func(string) bool) error {
	names := strings.Split(key, "/")
	if i := slices.IndexFunc(names, hidden); i >= 0 && names[i] == Attempts && attemptFile.MatchString(strings.Join(names[i+1:], "/")) {
		return unfinished(location + "/" + strings.Join(names[:i+1], "/"))
	}
	return nil
}
