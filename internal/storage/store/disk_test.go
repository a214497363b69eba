package store

import (
	"syscall"
	"testing"
)

func TestBlocksThatAreHeldBackAreNoPartOfADisk(t *testing.T) {
	const used, available, heldBack = 20, 24, 200
	if got := Usable(syscall.Statfs_t{Bsize: 4096, Blocks: used + available + heldBack, Bfree: available + heldBack, Bavail: available}); got != (used+available)*4096 {
		t.Errorf("the disk has %d bytes", got)
	}
}
