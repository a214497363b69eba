package kernel

import (
	"path/filepath"
	"strings"
	"testing"

	"braid/internal/kernel/lane"
)

func TestLinesKeepTheirCarriageReturns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows")
	check(t, readLines(strings.NewReader("k\tv\r\r\nk\r\n\nlast\r"), lane.NewWriter(path, nil)))
	file, err := lane.Open(path)
	check(t, err)
	block, err := new(lane.Reader).Read(file.Blocks[0])
	check(t, err)
	var got []string
	for row := range block.Rows {
		got = append(got, string(block.Lanes[1].At(row))+"="+string(block.Lanes[3].At(row)))
	}
	equal(t, got, []string{"k=v\r\r", "k\r=", "=", "last\r="})
}
