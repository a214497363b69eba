package duck

// DuckDB has no checksum for what it spills. So each of its calls of pwrite on a spill leaves
// a checksum here, and a pread of those bytes fails unless it gets them back (rule 3).

import "C"

import (
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// A write is the bytes that one call put into a file.
type write struct {
	size int
	sum  uint64
}

// spillSums has the latest write at each offset of each file, by its path. DuckDB closes some spills and opens them again.
type spillSums struct {
	mu    sync.Mutex
	files map[string]map[int64]write
	kept  int // how many of those still existed at the last look
}

var spills = spillSums{files: map[string]map[int64]write{}}

func (s *spillSums) note(path string, at int64, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[path] == nil {
		if len(s.files) > 2*s.kept {
			maps.DeleteFunc(s.files, func(path string, _ map[int64]write) bool { _, err := os.Stat(path); return os.IsNotExist(err) })
			s.kept = len(s.files)
		}
		s.files[path] = map[int64]write{}
	}
	s.files[path][at] = write{len(data), xxh3.Hash(data)}
}

// agrees reports whether some bytes are those of whole writes, one after another, or are not from a spill.
func (s *spillSums) agrees(path string, at int64, data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for writes := s.files[path]; writes != nil && len(data) > 0; {
		w, found := writes[at]
		if !found || w.size > len(data) || xxh3.Hash(data[:w.size]) != w.sum {
			return false
		}
		at, data = at+int64(w.size), data[w.size:]
	}
	return true
}

func pathOf(fd C.int) (string, error) { return os.Readlink("/proc/self/fd/" + strconv.Itoa(int(fd))) }

//export braidSpilled
func braidSpilled(fd C.int, at C.longlong, buffer unsafe.Pointer, size C.longlong) (noted bool) {
	path, err := pathOf(fd)
	if strings.HasPrefix(filepath.Base(path), "duckdb_temp_") {
		spills.note(path, int64(at), unsafe.Slice((*byte)(buffer), size))
	}
	return err == nil
}

//export braidIsAsSpilled
func braidIsAsSpilled(fd C.int, at C.longlong, buffer unsafe.Pointer, size C.longlong) bool {
	path, err := pathOf(fd)
	return err == nil && spills.agrees(path, int64(at), unsafe.Slice((*byte)(buffer), size))
}
