package lane

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestASpoolGivesTheSameRowsWhateverItsRoom(t *testing.T) {
	for _, room := range []int{1, 50_000, 1 << 30} {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
		all := NewBlock(append(makeBlock(random, 1, columns...).Kinds(), Flag))
		s := NewSpool(all.Kinds(), filepath.Join(dir, "spool"), room)
		for i := range 9 {
			b := makeBlock(random, 100, columns...)
			if b.Lanes = append(b.Lanes, Lane{Kind: Flag}); i == 4 { // the flags before and after are not there
				b.AppendNull()
			}
			all.Append(b, 0, b.Rows)
			if err := s.Add(b); err != nil {
				t.Fatal(err)
			}
		}
		files, _ := os.ReadDir(dir)
		if got, err := s.Block(); err != nil || !bytes.Equal(whole(got), whole(all)) || (len(files) > 0) != (room < all.Size()) {
			t.Errorf("with room for %d bytes of %d, it has %d files, and other rows: %v", room, all.Size(), len(files), err)
		}
		err := s.Close()
		if files, _ = os.ReadDir(dir); err != nil || len(files) > 0 {
			t.Errorf("%d files are left: %v", len(files), err)
		}
	}
}
