package lane

import "golang.org/x/sys/cpu"

var canSqueeze = cpu.X86.HasBMI2

// squeeze shifts each of one or more words left, and adds the bits that the mask picks from eight big-endian bytes.
// Those of word i begin at data + i*stride.
//
//go:noescape
func squeeze(words []uint64, data *byte, stride int, mask, shift uint64)
