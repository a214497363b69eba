package lead_test

import (
	"testing"

	"braid/internal/decide/lead"
)

func TestALeadNamesTheJobInWhosePlanItPanicked(t *testing.T) {
	s := newScene()
	s.tell(t, "join", "a/0")
	s.tell(t, "feed")
	s.decide()
	if attempt, _ := lead.BusyWith(s.Lead); attempt != "" {
		t.Fatalf("after a sound decision, a later panic would be blamed on %s", attempt)
	}
	s.SpoilPlan(s.job)
	defer func() {
		if attempt, _ := lead.BusyWith(s.Lead); recover() == nil || attempt != s.job {
			t.Errorf("it did not panic, or blames %q", attempt)
		}
	}()
	s.decide()
}
