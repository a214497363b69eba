package follow

// This file keeps text files open between rounds. So a log is read to its end even if it is rotated out of the
// folders, or deleted.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"braid/internal/base/fileformat"
	"braid/internal/run/load"
)

// mostOpen bounds the files that are kept open, as does half of the process's limit. The newest are kept.
const mostOpen = 1 << 14

// An openFile is a descriptor, with what the last search that found its file said of that.
type openFile struct {
	*os.File
	found load.Found
}

type opened map[inode]*openFile

// keep opens those of a search's files that may still grow.
func (all opened) keep(listed []*file) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // without it, nothing is kept
	room := int(min(mostOpen, limit.Cur/2)) - len(all)
	for _, f := range listed {
		if all[f.inode()] != nil {
			room++
		}
	}
	newestFirst := func(a, b *file) int { return b.Info.ModTime().Compare(a.Info.ModTime()) }
	for _, f := range slices.SortedFunc(slices.Values(listed), newestFirst) {
		if room <= 0 || !f.Format.IsText() || fileformat.UncompressedName(f.Path) != f.Path {
			all.close(f.inode())
		} else if room--; all.open(f) {
			f.descriptor, all[f.inode()].found = all[f.inode()].File, f.Found
		}
	}
}

// open reports whether the file is open. If it cannot be, whoever reads it meets the error.
func (all opened) open(f *file) bool {
	if all[f.inode()] != nil {
		return true
	}
	descriptor, err := os.Open(f.Path)
	if err != nil {
		return false
	}
	if info, err := descriptor.Stat(); err != nil || !os.SameFile(info, f.Info) {
		descriptor.Close()
		return false
	}
	all[f.inode()] = &openFile{descriptor, f.Found}
	return true
}

// departed gives the open files that a search has not found, as they are now.
func (all opened) departed(listed map[inode]bool) (files []*file) {
	for key, open := range all {
		if listed[key] {
			continue
		}
		info, err := open.Stat()
		if err != nil {
			all.close(key)
			continue
		}
		f := &file{Found: open.found, place: -1, descriptor: open.File, hasDeparted: true}
		if f.Info = info; !f.isDeleted() {
			if now, err := os.Readlink(fmt.Sprint("/proc/self/fd/", open.Fd())); err == nil {
				f.Real = now
			}
		}
		files = append(files, f)
	}
	return files
}

// reopen looks beside their last paths for the files that had a writer when the follower stopped. It finds those that
// had left the folders, and those that only a link led to.
func (all opened) reopen(streams []stream) {
	folders := map[string]map[uint64]stream{}
	for _, s := range streams {
		if folder := filepath.Dir(s.Path); s.Live && folders[folder] == nil {
			folders[folder] = map[uint64]stream{s.File: s}
		} else if s.Live {
			folders[folder][s.File] = s
		}
	}
	for folder, wanted := range folders {
		entries, _ := os.ReadDir(folder) // a file that is not found is owed
		for _, entry := range entries {
			path := filepath.Join(folder, entry.Name())
			id, _ := identify(unix.AT_FDCWD, path)
			s, isWanted := wanted[id]
			if info, err := entry.Info(); isWanted && err == nil && info.Mode().IsRegular() {
				f := &file{Found: s.foundAt(path, info)}
				if all.open(f) { // its new name need not say its format
					all[f.inode()].found.Path = s.Path
				}
			}
		}
	}
}

// foundAt describes a file that may be the stream's, as a search would.
func (s stream) foundAt(path string, info os.FileInfo) load.Found {
	return load.Found{Path: path, Real: path, Partition: s.Partition, Info: info, Format: s.Format}
}

func (all opened) close(key inode) {
	if open := all[key]; open != nil {
		open.Close()
		delete(all, key)
	}
}

func (all opened) closeAll() {
	for key := range all {
		all.close(key)
	}
}
