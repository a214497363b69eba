package site

import (
	"testing"

	"braid/internal/lead"
	"braid/internal/mesh"
	"braid/internal/piece"
	"braid/internal/store"
)

func TestANodeTakesBackOnlyItsOwnLabelsOfThisWireVersion(t *testing.T) {
	labelled := func(batch int) lead.Product {
		return lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Mapped, Batch: batch}, Sample: []piece.Mark{{Key: piece.Key("\xff")}}}
	}
	dir := t.TempDir()
	s, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for batch, by := range []struct {
		wire string
		node piece.Node
	}{{"0", "a/0"}, {mesh.WireVersion, "b/0"}, {mesh.WireVersion, "a/0"}} {
		text, _ := mesh.Codec{}.Marshal(stamped[lead.Product]{Wire: by.wire, Node: by.node, Value: labelled(batch)})
		if err := s.AddNotes("job", store.Note{Text: text}); err != nil {
			t.Fatal(err)
		}
	}
	if s, err = store.Open(dir); err != nil {
		t.Fatal(err)
	}
	book, written := openNotebook(s, "a/0")
	if len(written) != 1 || written[0].Label != labelled(2).Label {
		t.Errorf("it took back %+v", written)
	}
	if memos := book.saved(); len(memos) != 1 || memos[0].Attempt != "job" {
		t.Errorf("it would tell its lead of %+v, so the notes might never be deleted", memos)
	}
}
