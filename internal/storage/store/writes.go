package store

import (
	"errors"
	"fmt"
	"os"
	"time"
)

// Package readsum finds that a reader got bad bytes, but not why, and of DuckDB's reads it sees none except on Linux. One
// cause is a program that mends or changes a copy in place. Nothing of braid's writes to a file that is being read. So a reader also has the
// system report writes, under any of the file's names. Its times alone do not tell: a writer can put the time of
// modification back, and the time of change moves with each new link (journal/bugs/M327.md).

var errWritten = errors.New("something wrote to the file while it was read; keep other programs out of the node's data folder")

type watched struct {
	path     string
	modified time.Time
	report   report
}

// A WriteWatch notices writes to some files.
type WriteWatch []*watched

// WatchWrites must be called before the files are read. The caller must call Close in the end. A file that
// is not there is left to its reader. If the system allows no more watches, only the file's time is compared.
func WatchWrites(paths ...string) (w WriteWatch) {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			file := &watched{path: path, modified: info.ModTime()}
			file.begin()
			w = append(w, file)
		}
	}
	return w
}

// Check fails if any of the files has been written to. Call it after their checksums have been compared.
func (w WriteWatch) Check() error {
	for _, file := range w {
		// A write is reported only when it has ended, but it moves the file's time before it begins.
		info, err := os.Stat(file.path)
		if err == nil && !info.ModTime().Equal(file.modified) || file.wasWritten() {
			return fmt.Errorf("check %s: %w", file.path, errWritten)
		}
	}
	return nil
}

// Close ends the watch.
func (w WriteWatch) Close() {
	for _, file := range w {
		file.end()
	}
}
