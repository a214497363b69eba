package site

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"braid/internal/base/readsum"
	"braid/internal/decide/lead"
)

// The system reports no change that is made through a mapping. That stands for a disk
// which garbles one read, whose page then leaves the cache before the node checks the split.
func TestAMapThatGotAWrongByteIsDoneAgainThoughItsSplitIsSound(t *testing.T) {
	err := mapOverPassingDamage(t, func(split *os.File, at int64, to byte) {
		mapped := ok(syscall.Mmap(int(split.Fd()), 0, int(at)+1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
		defer syscall.Munmap(mapped)
		mapped[at] = to
	})
	if !errors.Is(err, readsum.ErrGarbled) || faultOf(err) != lead.Lost {
		t.Errorf("a map that read a wrong letter ended with %v", err)
	}
}
