package site

import (
	"os"
	"syscall"
	"testing"
)

// The system reports no change that is made through a mapping. That stands for a disk
// which garbles one read, whose page then leaves the cache before the node checks the split.
func TestBugM327(t *testing.T) {
	err := mapOverPassingDamage(t, func(split *os.File, at int64, to byte) {
		mapped := ok(syscall.Mmap(int(split.Fd()), 0, int(at)+1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
		defer syscall.Munmap(mapped)
		mapped[at] = to
	})
	if err == nil {
		t.Error("a map read a wrong letter, and its rows were kept")
	}
}
