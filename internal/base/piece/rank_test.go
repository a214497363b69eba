package piece

import "testing"

func TestABackgroundJobRivalsOnlyOthersInTheBackground(t *testing.T) {
	usual, background := Rank{Work: LongWork}, Rank{Priority: -1, Work: LongWork}
	if background.Rivals(usual) || !background.Rivals(background) || !usual.Rivals(background) || (Rank{Work: SmallWork}).Rivals(usual) {
		t.Error("the wrong jobs are rivals")
	}
}
