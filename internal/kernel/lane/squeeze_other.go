//go:build !amd64

package lane

// Other processors have no instruction for it, and sort all keys by their bytes.
var canSqueeze = false

func squeeze([]uint64, *byte, int, uint64, uint64) { panic("this processor cannot squeeze keys") }
