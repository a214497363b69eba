package confine

// This file finds braid's own program for the box, where late.go needs it.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const thisProgram = "/proc/self/exe"

// runnableSelf gives a path from which a command can run this program. That is a copy in the spare folder
// if the program is private, or lies in another user's private folder, or has been replaced since it started.
func runnableSelf(spare string) (string, error) {
	running, err := os.Stat(thisProgram)
	if err != nil {
		return "", err
	}
	path, _ := os.Executable() // without one, it is copied
	if found, err := os.Stat(path); err == nil && os.SameFile(found, running) && found.Mode()&0o005 == 0o005 && canEnter(filepath.Dir(path)) {
		return path, nil
	}
	folder, err := os.Open(spare)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil { // so that one slot copies it for all
		return "", err
	}
	path = filepath.Join(spare, fmt.Sprint("braid-", running.Size(), "-", running.ModTime().UnixNano()))
	if exists(path) {
		return path, nil
	}
	return path, copySelf(path)
}

// canEnter reports whether the child can reach a folder. In its own namespace, even root has no say over other users' files.
func canEnter(dir string) bool {
	info, err := os.Stat(dir)
	if err != nil || info.Mode()&0o001 == 0 && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return false
	}
	return dir == "/" || canEnter(filepath.Dir(dir))
}

func copySelf(path string) error {
	self, err := os.Open(thisProgram)
	if err != nil {
		return err
	}
	defer self.Close()
	draft, err := os.Create(path + ".draft")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = io.Copy(draft, self)
	if err := errors.Join(err, draft.Chmod(0o555), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
