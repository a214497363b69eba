package main

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/lab/garble"
	"braid/internal/serve/render"
)

// FuzzAnswers prints whatever a node says of a job.
func FuzzAnswers(f *testing.F) {
	var seed api.Explanation
	if err := prototext.Unmarshal([]byte(`stages{id:"s" sides{table:"t" key:"k"} bytes:1} columns{name:"k"} expected{from:"a" to:"b" bytes:1}
		run{job{id:"j" state:RUNNING submitted{seconds:1}} left{seconds:1} stages{group_count:2 groups_done:1
			sites{site:"a" batches:2 batches_mapped:1 groups_placed:2 groups_reduced:1} groups{bytes_held:1 reducer:"a" moves{from:"b"}}}}`), &seed); err != nil {
		f.Fatal(err)
	}
	wire, _ := proto.Marshal(&seed)
	for draw := range uint64(300) {
		f.Add(wire, draw)
	}
	f.Fuzz(func(t *testing.T, wire []byte, draw uint64) {
		var said api.Explanation
		if proto.Unmarshal(wire, &said) != nil {
			return
		}
		garble.Fields(&said, draw)
		// Only what an encoding can say: a list has no nil in it.
		if wire, _ = proto.Marshal(&said); proto.Unmarshal(wire, &said) == nil && said.Run != nil {
			_ = render.Plan(&said) + explainRun(said.Run, true) + progress(said.Run)
		}
	})
}
