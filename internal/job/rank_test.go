package job_test

import (
	"testing"

	"braid/internal/piece"
)

func TestAShortStageIsNotRankedByTheLongOneThatWaitsForIt(t *testing.T) {
	c := newConversation()
	c.tell(t, "drive", nil)
	long := stage
	long.ID, long.Wholes, long.Bytes = piece.Name("long"), []piece.ID{stage.ID}, 1e9
	c.driver.Decide(0)
	c.driver.Planned([]piece.Stage{stage, long})
	if rank := c.driver.Decide(0).Orders[0].Rank; rank.Work > 22 || rank.Later != 1 {
		t.Errorf("the rank is %+v, want the least work, and one stage to come", rank)
	}
}
