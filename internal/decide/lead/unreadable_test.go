package lead_test

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

func TestASplitIsNotCalledGoneWhileANodeHasFilesThatItCannotRead(t *testing.T) {
	s := newScene()
	s.Heard("a/0", lead.News{Slots: 1})
	if s.View().LacksInput() {
		t.Error("a site without jobs lacks input")
	}
	s.tell(t, "feed")
	s.decide()
	for _, want := range [][]piece.Node{{"a/0"}, nil} {
		s.Heard("a/0", lead.News{Disk: &lead.Disk{Free: 1 << 30, Size: 1 << 30, Unreadable: want != nil}})
		reports := decideWithAnswers(s.Lead, s.now).Reports
		if len(reports) != 1 || len(reports[0].Report.Progress) != 1 {
			t.Fatalf("the driver is not told that the split waits for %v: %+v", want, reports)
		}
		if !s.View().LacksInput() {
			t.Error("a node that stands aside for a slow disk would not be called back")
		}
		if m := reports[0].Report.Progress[0].Missing; m == nil || !slices.Equal(m.Absent, want) {
			t.Errorf("the split should wait for %v: %+v", want, m)
		}
	}
}
