package voter

// This file checks that a database's pages form a tree. Bbolt takes that on trust, and follows
// a damaged page that leads back to itself until memory runs out. The offsets are those of its file format.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"

	"go.etcd.io/bbolt"
)

const (
	pageHeaderSize, elementSize, bucketHeaderSize = 16, 16, 16

	branchPage, leafPage = 1, 2 // a page's kind
	bucketElement        = 1    // among an element's flags
)

type pageWalk struct {
	file     []byte
	pageSize uint64
	seen     map[uint64]bool
}

// checkPages panics at an offset beyond the file, as bbolt does, so it is for use within viewDatabase.
func checkPages(tx *bbolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	mapped, err := syscall.Mmap(int(file.Fd()), 0, int(tx.Size()), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return err
	}
	defer syscall.Munmap(mapped)
	walk := pageWalk{mapped, uint64(tx.DB().Info().PageSize), map[uint64]bool{}}
	return walk.visit(uint64(tx.Cursor().Bucket().Root()))
}

func (w pageWalk) visit(id uint64) error {
	if w.seen[id] {
		return fmt.Errorf("the database is damaged: two ways lead to its page %d", id)
	}
	w.seen[id] = true
	return w.descend(w.file[id*w.pageSize:], false)
}

// descend visits all that a page leads to. A small bucket's one page is inline: it lies in the bucket's own value.
func (w pageWalk) descend(page []byte, inline bool) (err error) {
	order := binary.NativeEndian
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0 || inline) {
		return errors.New("the database is damaged: a page is neither a branch nor a leaf")
	}
	for i := 0; i < count && err == nil; i++ {
		element := page[pageHeaderSize+i*elementSize:]
		if kind == branchPage {
			err = w.visit(order.Uint64(element[8:]))
		} else if order.Uint32(element)&bucketElement != 0 {
			keyAt, keySize := int(order.Uint32(element[4:])), int(order.Uint32(element[8:]))
			if bucket := element[keyAt+keySize:]; order.Uint64(bucket) != 0 {
				err = w.visit(order.Uint64(bucket))
			} else {
				err = w.descend(bucket[bucketHeaderSize:], true)
			}
		}
	}
	return err
}
