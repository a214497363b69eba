package store

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
)

// A report is what inotify has said of a file. It is guarded by notifier.
type report struct {
	number  int // below 1 if the file could not be watched
	written bool
}

// notifier is one for the process, because a user may have few.
var notifier struct {
	sync.Mutex
	fd      int
	isOpen  bool
	watches map[int][]*watched // by the system's number for the file
	warned  bool
}

func (file *watched) begin() {
	n := &notifier
	n.Lock()
	defer n.Unlock()
	var err error
	if !n.isOpen {
		n.fd, err = syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
		n.isOpen, n.watches = err == nil, map[int][]*watched{}
	}
	if err == nil {
		noteWrites() // earlier ones are not this reader's concern
		file.report.number, err = syscall.InotifyAddWatch(n.fd, file.path, syscall.IN_MODIFY)
	}
	if err == nil {
		n.watches[file.report.number] = append(n.watches[file.report.number], file)
	} else if !n.warned && !errors.Is(err, os.ErrNotExist) {
		n.warned = true
		slog.Warn("cannot watch files for writes while they are read; raise fs.inotify.max_user_instances and max_user_watches", "err", err)
	}
}

// noteWrites empties the system's queue of events. The caller has the notifier's lock.
func noteWrites() {
	var buffer [64 * syscall.SizeofInotifyEvent]byte // the events of a file have no name after them
	for {
		size, err := syscall.Read(notifier.fd, buffer[:])
		if err != nil || size == 0 {
			return
		}
		for event := range slices.Chunk(buffer[:size], syscall.SizeofInotifyEvent) {
			number, kind := int(int32(binary.NativeEndian.Uint32(event))), binary.NativeEndian.Uint32(event[4:])
			if kind&syscall.IN_MODIFY != 0 {
				markWritten(notifier.watches[number])
			} else if kind&syscall.IN_Q_OVERFLOW != 0 {
				for _, files := range notifier.watches {
					markWritten(files)
				}
			}
		}
	}
}

func markWritten(files []*watched) {
	for _, file := range files {
		file.report.written = true
	}
}

func (file *watched) wasWritten() bool {
	notifier.Lock()
	defer notifier.Unlock()
	noteWrites()
	return file.report.written
}

func (file *watched) end() {
	n := &notifier
	n.Lock()
	defer n.Unlock()
	number := file.report.number
	if number < 1 {
		return
	}
	n.watches[number] = slices.DeleteFunc(n.watches[number], func(other *watched) bool { return other == file })
	if len(n.watches[number]) == 0 {
		delete(n.watches, number)
		_, _ = syscall.InotifyRmWatch(n.fd, uint32(number)) // it has ended by itself if the file is gone
		// The end is an event too, and many would overflow the queue.
		noteWrites()
	}
}
