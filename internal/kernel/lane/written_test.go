package lane

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestNoBitOfAFileThatIsReadBackCanFlipUnseen(t *testing.T) {
	w := NewWriter(filepath.Join(t.TempDir(), "run"), nil)
	block := &Block{Rows: 2, Lanes: []Lane{{Kind: Bytes}}}
	block.Lanes[0].Add([]byte("first"))
	block.Lanes[0].Add([]byte("second"))
	if err := errors.Join(w.Write(0, block, Quick), w.Write(0, block, Tight), w.Close()); err != nil {
		t.Fatal(err)
	}
	readAll := func() error {
		file, err := OpenWritten(w.Path, w.Sums)
		for i := 0; err == nil && i < len(file.Blocks); i++ {
			_, err = new(Reader).Read(file.Blocks[i])
		}
		return err
	}
	data, err := os.ReadFile(w.Path)
	if err := errors.Join(err, readAll()); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(w.Path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := readAll(); !errors.Is(err, ErrAltered) {
			t.Errorf("bit %d gave %v", bit, err)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}
