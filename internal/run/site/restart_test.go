package site

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

func TestANodeTakesBackOnlyItsOwnLabelsOfItsOwnVersion(t *testing.T) {
	labelled := func(batch int) lead.Product {
		return lead.Product{Label: lead.Label{Attempt: "job", Kind: lead.Mapped, Batch: batch}, Sample: []piece.Mark{{Key: piece.Key("\xff")}}}
	}
	own := mesh.VersionWith("v2.0.1")
	dir := t.TempDir()
	s, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for batch, by := range []struct {
		version mesh.Version
		node    piece.Node
	}{{"0", "a/0"}, {own, "b/0"}, {own, "a/0"}, {"9", "a/0"}, {"1" + own, "a/0"}, {mesh.VersionWith("v2.0.0"), "a/0"}} {
		text, _ := mesh.Codec{}.Marshal(stamped[lead.Product]{Version: by.version, Node: by.node, Value: labelled(batch)})
		if err := s.AddNotes("job", store.Note{Text: text}); err != nil {
			t.Fatal(err)
		}
	}
	if s, err = store.Open(dir); err != nil {
		t.Fatal(err)
	}
	book, written := openNotebook(s, "a/0", own)
	if len(written) != 1 || written[0].Label != labelled(2).Label {
		t.Errorf("it took back %+v", written)
	}
	if memos := book.saved(); len(memos) != 1 || memos[0].Attempt != "job" {
		t.Errorf("it would tell its lead of %+v, so the notes might never be deleted", memos)
	}
}

func TestASavedLayoutDoesNotOutliveItsDuckDB(t *testing.T) {
	dir := t.TempDir()
	open := func(duckDB string) *notebook {
		s, err := store.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		book, _ := openNotebook(s, "a/0", mesh.VersionWith(duckDB))
		return book
	}
	open("v2.0.0").save(lead.SavedMemo{Attempt: "job", Epoch: 7})
	for duckDB, epoch := range map[string]int64{"v2.0.0": 7, "v2.0.1": 0} {
		if memos := open(duckDB).saved(); len(memos) != 1 || memos[0].Epoch != epoch {
			t.Errorf("with DuckDB %s it would tell its lead of %+v", duckDB, memos)
		}
	}
}
