package kernel

import (
	"bytes"
	"encoding/gob"
	"testing"

	"braid/internal/kernel/lane"
	"braid/internal/lab/garble"
)

// FuzzReplies reads what a child might write to its pipe after DuckDB has damaged its memory.
func FuzzReplies(f *testing.F) {
	rows := &lane.Block{Rows: 2, Lanes: []lane.Lane{{Kind: lane.Flag, Ints: []int64{0, 1}}, {Kind: lane.Bytes, Ends: []uint32{1, 1}, Data: []byte("x")}}}
	var pipe bytes.Buffer
	child := gob.NewEncoder(&pipe)
	for _, rep := range []reply{{More: true, Block: rows}, {Err: &Error{Class: Query}}} {
		if err := child.Encode(rep); err != nil {
			f.Fatal(err)
		}
	}
	for draw := range uint64(300) {
		f.Add(pipe.Bytes(), draw)
	}
	f.Fuzz(func(t *testing.T, data []byte, draw uint64) {
		for parent := gob.NewDecoder(bytes.NewReader(data)); ; {
			var rep reply
			if parent.Decode(&rep) != nil {
				return
			}
			if garble.Fields(&rep, draw); rep.Err != nil {
				_ = rep.Err.Error()
			}
			if rep.More {
				_ = EachRow(rep.Block, 1, func([]*string) error { return nil })
			}
		}
	})
}
