package piece

import (
	"slices"
	"testing"
)

func TestABackgroundJobRivalsOnlyOthersInTheBackground(t *testing.T) {
	usual, background := Rank{Work: LongWork}, Rank{Priority: -1, Work: LongWork}
	if background.Rivals(usual) || !background.Rivals(background) || !usual.Rivals(background) || (Rank{Work: SmallWork}).Rivals(usual) {
		t.Error("the wrong jobs are rivals")
	}
}

func TestTheHeadOfAChainGoesBeforeAllButJobsThatAreOverInAMoment(t *testing.T) {
	order := []Rank{
		{Priority: 1, Work: 40}, {Deadline: 1, Work: 40}, {Work: SmallWork - 1}, {Work: SmallWork, Chain: 1}, {Work: SmallWork},
		{Work: 40, Chain: 3}, {Work: 30, Chain: 1}, {Work: 35, Chain: 1}, {Work: SmallWork + 1},
	}
	if !slices.IsSortedFunc(order, Rank.Compare) {
		t.Errorf("they go as %v", slices.SortedFunc(slices.Values(order), Rank.Compare))
	}
}
