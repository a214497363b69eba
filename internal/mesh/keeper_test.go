package mesh

import "testing"

func TestOfTwoLeadsThatAreApartTheKeeperOfTheLogStays(t *testing.T) {
	older := claim{From: "b/0", Lead: Member{Node: "b/0"}, Term: 1, Keeper: LogKeeper{Edition: 1}}
	newer := claim{From: "b/1", Lead: Member{Node: "b/1"}, Term: 2, Keeper: LogKeeper{Edition: 1}}
	if !newer.ousts(older, false) || older.ousts(newer, false) {
		t.Error("while both vote, the newer lead must stay")
	}
	for _, heard := range []*claim{&older, &newer} { // either may be the first to hear of the new era
		heard.Keeper = LogKeeper{Node: "b/0", Edition: 2}
		if newer.ousts(older, false) || newer.ousts(older, true) || !older.ousts(newer, false) {
			t.Errorf("%s knows that b/0 has the log, and b/0 does not stay", heard.From)
		}
		heard.Keeper = LogKeeper{Edition: 1}
	}
}
