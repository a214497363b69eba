package lane

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"
)

// A Spool gathers rows into one block that may be larger than memory. Beyond its room it writes each lane
// to a file, and the block is then a mapping of those, whose pages the system can take back.
// The files have no checksums, so whatever is made from the block must be checked in another way.
type Spool struct {
	Rows, Size int

	path     string // with which the files' names begin
	room     int
	pending  *Block
	files    map[int]*os.File // by twice the lane, and one more for the bytes of its strings
	written  []int            // those bytes, by lane
	mappings [][]byte
}

// NewSpool starts a spool, which the caller must close.
func NewSpool(kinds []Kind, path string, room int) *Spool {
	return &Spool{path: path, room: room, pending: NewRecycledBlock(kinds), files: map[int]*os.File{}, written: make([]int, len(kinds))}
}

// Add copies a block's rows. The caller must keep Size under 4 GiB.
func (s *Spool) Add(b *Block) error {
	s.pending.Append(b, 0, b.Rows)
	if s.Rows, s.Size = s.Rows+b.Rows, s.Size+b.Size(); s.pending.Size() < s.room {
		return nil
	}
	s.room = min(s.room, 4*flushBytes)
	return s.flush()
}

func (s *Spool) flush() (err error) {
	before := s.Rows - s.pending.Rows
	for i := range s.pending.Lanes {
		l := &s.pending.Lanes[i]
		if l.Kind != Bytes {
			err = errors.Join(err, s.write(2*i, recast[byte](l.Ints), 8*before)) // flags that are not there leave a hole, of zeros
			continue
		}
		mustFit(s.written[i] + len(l.Data))
		for row := range l.Ends {
			l.Ends[row] += uint32(s.written[i])
		}
		err = errors.Join(err, s.write(2*i, recast[byte](l.Ends), 4*before), s.write(2*i+1, l.Data, s.written[i]))
		s.written[i] += len(l.Data)
	}
	if s.pending.Reset(); before == 0 {
		s.pending = NewBlock(s.pending.Kinds()) // it need not be so large again
	}
	return err
}

func (s *Spool) write(file int, data []byte, at int) (err error) {
	if len(data) == 0 {
		return nil
	}
	f := s.files[file]
	if f == nil {
		if f, err = os.OpenFile(fmt.Sprint(s.path, ".", file), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		s.files[file] = f
	}
	_, err = f.WriteAt(data, int64(at))
	return err
}

// Block ends the adding, and gives all rows. They may not be changed, and are good until Close.
func (s *Spool) Block() (*Block, error) {
	if len(s.files) == 0 {
		return s.pending, nil
	}
	err := s.flush()
	view := func(file, size int) []byte {
		f := s.files[file]
		if f == nil || err != nil {
			return nil
		}
		var data []byte
		if err = f.Truncate(int64(size)); err == nil {
			data, err = syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ, syscall.MAP_SHARED)
		}
		if err == nil {
			s.mappings = append(s.mappings, data)
		}
		return data
	}
	b := NewBlock(s.pending.Kinds())
	b.Rows = s.Rows
	for i := range b.Lanes {
		if l := &b.Lanes[i]; l.Kind == Bytes {
			l.Ends, l.Data = recast[uint32](view(2*i, 4*s.Rows)), view(2*i+1, s.written[i])
		} else {
			l.Ints = recast[int64](view(2*i, 8*s.Rows))
		}
	}
	return b, err
}

// Close frees the memory and removes the files.
func (s *Spool) Close() (err error) {
	s.pending.Recycle()
	for _, data := range s.mappings {
		err = errors.Join(err, syscall.Munmap(data))
	}
	for _, f := range s.files {
		err = errors.Join(err, f.Close(), os.Remove(f.Name()))
	}
	return err
}

// recast views numbers as their bytes in this machine's order, or the other way round.
func recast[To, From byte | uint32 | int64](s []From) []To {
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(s))), len(s)*int(unsafe.Sizeof(From(0)))/int(unsafe.Sizeof(To(0))))
}
