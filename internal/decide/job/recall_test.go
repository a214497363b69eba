package job_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

func TestANewDriverPlansOnlyWithValuesOfItsOwnPin(t *testing.T) {
	seen := piece.Observed{Reduced: true, Rows: 1, Summaries: []string{"2027-01-04"}}
	for suffix, want := range map[string]int{"": 1, " before a restore": 0} {
		c := newConversation()
		c.tell(t, "drive", []string{"b"})
		memo := &order.Memo{Observed: []order.Observation{{Stage: stage.ID, Pin: c.driver.Pin + suffix, Observed: seen}}}
		for _, site := range sites {
			c.driver.Reported(site, order.Report{Epoch: c.epoch, Recalled: memo})
		}
		if got := c.driver.Decide(0).Plan; got == nil || len(got[stage.ID].Summaries) != want {
			t.Errorf("given the values of its pin%s, it plans with %v, want %d summaries", suffix, got, want)
		}
	}
}
