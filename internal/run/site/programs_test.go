package site

import (
	"bytes"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

func TestAProgramsFilesCrossToANodeOnceAndReachEveryTask(t *testing.T) {
	const size = programBytes/3 + 1 // so the third program makes both ends forget
	stages := map[byte]*piece.Stage{}
	for n := range byte(3) {
		stages[n] = &piece.Stage{ID: piece.Name(n), Program: &piece.Program{Files: map[string][]byte{"tool": bytes.Repeat([]byte{n}, size)}}}
	}
	var sender, receiver sentPrograms
	for _, step := range []struct {
		tasks   []byte
		crosses int
	}{{[]byte{0, 0, 0}, 1}, {[]byte{0, 1, 0}, 1}, {[]byte{1, 2, 2}, 1}, {[]byte{0, 2}, 1}} {
		var sent, got lead.Directive
		for _, n := range step.tasks {
			sent.Start = append(sent.Start, lead.Task{Stage: stages[n]})
		}
		message, err := cbor.Marshal(sender.omit(sent))
		if err == nil {
			err = cbor.Unmarshal(message, &got)
		}
		if err != nil || len(message)/size != step.crosses {
			t.Fatalf("tasks %v took %d bytes: %v", step.tasks, len(message), err)
		}
		receiver.restore(got)
		for i, n := range step.tasks {
			if tool := got.Start[i].Stage.Program.Files["tool"]; len(tool) != size || tool[0] != n || len(sent.Start[i].Stage.Program.Files) != 1 {
				t.Fatalf("task %d of %v has a tool of %d bytes", i, step.tasks, len(tool))
			}
		}
	}
}
