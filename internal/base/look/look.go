// Package look reads files that may be absent. Only the file system's word that there is no such file counts as absence.
// Any other failure, such as a disk's error, a stale mount or a lack of descriptors, says nothing of the file, and is returned.
package look

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// UnlessAbsent gives nil for an error which proves that a path leads to nothing, and otherwise the error.
func UnlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// Exists follows links.
func Exists(path string) (bool, error) {
	_, err := os.Stat(path)
	return err == nil, UnlessAbsent(err)
}

// MayExist is for a caller to whom a file that is there is the safe case.
func MayExist(path string) bool {
	found, err := Exists(path)
	return found || err != nil
}

// IsFolder follows links.
func IsFolder(path string) (bool, error) {
	info, err := os.Stat(path)
	return err == nil && info.IsDir(), UnlessAbsent(err)
}

// Read gives no bytes for a file that is absent.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return content, UnlessAbsent(err)
}

// List gives the sorted paths of a folder's entries whose names match a pattern, and none if the folder is absent.
// Unlike filepath.Glob, it takes the folder's own path literally, and fails if the folder cannot be listed.
func List(dir, pattern string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, UnlessAbsent(err)
	}
	for _, entry := range entries {
		if matches, err := filepath.Match(pattern, entry.Name()); err != nil {
			return nil, err
		} else if matches {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, nil
}
