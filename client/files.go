package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// uri takes one slash too, as in dbfs:/logs.
var uri = regexp.MustCompile(`^([a-zA-Z][a-zA-Z0-9+.-]*):/`)

// CheckLocal refuses a path that begins with a scheme. Left alone, gs://bucket/x would be a local folder named "gs:".
func CheckLocal(path string) error {
	if found := uri.FindStringSubmatch(path); found != nil {
		return fmt.Errorf("the scheme %s: of %s is not taken; give a local or mounted path", found[1], path)
	}
	return nil
}

// CheckFile says why a path is no place to save a file. Files are saved under
// another name and then renamed, which would put them in the place of a link, a
// pipe or a device, and not write through it.
func CheckFile(path string) error {
	if err := CheckLocal(path); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	switch {
	case err == nil && info.IsDir():
		return fmt.Errorf("%s is a folder; name a file", path)
	case err == nil && !info.Mode().IsRegular():
		return fmt.Errorf("%s is a link, a pipe or a device, which would be replaced; name a plain file", path)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("there is no folder %s to put %s in", filepath.Dir(path), filepath.Base(path))
	}
	return nil
}

// checkFolder says why a new folder cannot be renamed to a clean path.
func checkFolder(dir string) error {
	info, err := os.Lstat(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return fmt.Errorf("%s exists, and is not a folder; name a new folder", dir)
	case dir == ".":
		return errors.New("the output becomes a folder of its own; name a new one")
	}
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and does not hold just this output: remove it or choose another folder, so that two outputs cannot mix", dir)
	}
	return err
}
