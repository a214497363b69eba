package lead

import (
	"testing"

	"braid/internal/base/piece"
)

// After a column was dropped, the older copy of a file reads it as NULL, and meets no term on it.
func TestAFileThatIsThereTwiceMeetsOnlyWhatBothCopiesDo(t *testing.T) {
	file := piece.File{Hash: piece.Hash{1}}
	for _, meets := range [][3]uint64{{0, 1, 0}, {1, 0, 0}, {3, 6, 2}} {
		var st Stage
		st.noteTerms([][]piece.Split{{{File: file, Meets: meets[0]}, {File: file, Meets: meets[1]}}})
		if got := st.meets[0][file.Hash]; got != meets[2] {
			t.Errorf("copies that meet %b and %b are taken to meet %b", meets[0], meets[1], got)
		}
	}
}
