package residency

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/lab/labtest"
)

// A watch opens each file that appears below some folders, so that it can read the file after that has been deleted.
type watch struct {
	fd int

	mu      sync.Mutex
	folders map[int]string
	held    map[uint64]*heldFile // by inode
	// caught counts the files that it could open. Missed counts, by folder, the names that had gone by then, mostly by a rename.
	caught, undecoded int
	missed            map[string]int
}

var digits = regexp.MustCompile(`[\d-].*`)

type heldFile struct {
	*os.File
	searched time.Time // its time of modification when it last was
}

func newWatch(t *testing.T, folders ...string) *watch {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		t.Fatal(err)
	}
	w := &watch{fd: fd, folders: map[int]string{}, held: map[uint64]*heldFile{}, missed: map[string]int{}}
	events := os.NewFile(uintptr(fd), "inotify")
	for _, folder := range folders {
		w.add(folder)
	}
	var following sync.WaitGroup
	following.Go(func() { w.follow(events) })
	t.Cleanup(func() {
		events.Close()
		following.Wait()
		for _, file := range w.held {
			file.Close()
		}
		t.Logf("searched %d files; %d times one could not be decoded; names that were gone too soon: %v", w.caught, w.undecoded, w.missed)
	})
	return w
}

func (w *watch) follow(events *os.File) {
	buffer := make([]byte, 64<<10)
	for size, err := events.Read(buffer); err == nil; size, err = events.Read(buffer) {
		w.mu.Lock()
		for rest := buffer[:size]; len(rest) > 0; {
			folder, end := int(int32(binary.NativeEndian.Uint32(rest))), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(rest[12:])
			if name := bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"); len(name) > 0 {
				w.add(filepath.Join(w.folders[folder], string(name)))
			}
			rest = rest[end:]
		}
		w.mu.Unlock()
	}
}

func (w *watch) add(path string) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
	if err != nil {
		w.missed[digits.ReplaceAllString(filepath.Base(filepath.Dir(path)), "")]++
		return
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		if number, err := unix.InotifyAddWatch(w.fd, path, unix.IN_CREATE|unix.IN_MOVED_TO); err == nil {
			w.folders[number] = path
		}
		names, _ := file.Readdirnames(0) // a folder that has gone has none
		for _, name := range names {
			w.add(filepath.Join(path, name))
		}
	case info.Mode().IsRegular() && w.held[info.Sys().(*syscall.Stat_t).Ino] == nil:
		w.held[info.Sys().(*syscall.Stat_t).Ino] = &heldFile{File: file}
		w.caught++
		return
	}
	file.Close()
}

// search names the files that have a mark, of those that are new or have changed since it last looked.
func (w *watch) search() (found []string) {
	w.mu.Lock()
	held := maps.Clone(w.held)
	w.mu.Unlock()
	for inode, file := range held {
		info, err := file.Stat()
		if err != nil {
			found = append(found, err.Error())
			continue
		}
		if !info.ModTime().Equal(file.searched) {
			var coding string
			if coding, err = searchFile(fmt.Sprint("/proc/self/fd/", file.Fd())); coding != "" {
				found = append(found, fmt.Sprintf("%s (%s)", file.Name(), coding))
			}
		}
		w.mu.Lock()
		if file.searched = info.ModTime(); err != nil { // it is still being written, or its task was stopped
			w.undecoded++
		}
		if info.Sys().(*syscall.Stat_t).Nlink == 0 {
			delete(w.held, inode)
			file.Close()
		}
		w.mu.Unlock()
	}
	return found
}

// searchMemory finds what a process was sent and has not stored, unless that has been overwritten since.
func searchMemory(pid int) (bool, error) {
	const largestHeap = 256 << 20 // larger mappings are the race detector's, or nearly empty
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return false, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return false, err
	}
	defer memory.Close()
	chunk, zeros := make([]byte, 1<<20), make([]byte, 1<<20)
	for line := range strings.Lines(string(mappings)) {
		var from, to int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &from, &to); err != nil || to-from > largestHeap {
			continue
		}
		for ; from < to; from += int64(len(chunk)) {
			n, _ := memory.ReadAt(chunk[:min(int64(len(chunk)), to-from)], from) // it may have been unmapped meanwhile
			if !bytes.Equal(chunk[:n], zeros[:n]) && hasMark(chunk[:n]) {
				return true, nil
			}
		}
	}
	return false, nil
}

func TestTheWatchReadsFilesThatHaveBeenDeleted(t *testing.T) {
	dir := t.TempDir()
	w, folder := newWatch(t, dir), filepath.Join(dir, "new", "folder")
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "scratch"), []byte(textMark), 0o600)); err != nil {
		t.Fatal(err)
	}
	labtest.Eventually(t, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.caught == 0 {
			return errors.New("the file has not been noticed")
		}
		return os.RemoveAll(folder)
	})
	if found := w.search(); len(found) != 1 || len(w.held) > 0 {
		t.Errorf("it found %v, and still holds %d files", found, len(w.held))
	}
}
