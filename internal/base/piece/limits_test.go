package piece_test

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
)

func TestAFailureSaysWhoCanRaiseTheLimit(t *testing.T) {
	for _, c := range []struct {
		own, policy, limit int64
		refused            bool
		remedy             string
	}{
		{0, 0, 0, false, "That is the default, a lot;"},
		{5, 0, 5, false, "The job set that itself"},
		{5, 9, 5, false, "The job set that itself"},
		{0, 9, 9, false, "`braid policy --max-output`"},
		{9, 9, 9, false, "`braid policy --max-output`"},
		{12, 9, 9, true, "`braid policy --max-output`"}, // the policy was lowered after it was submitted
	} {
		a := piece.Allowance{Own: piece.Limits{piece.Output: c.own}, Policy: piece.Limits{piece.Output: c.policy}}
		why := a.Exceeded(piece.Output, c.limit, "it used more", "a lot")
		if a.Limit(piece.Output) != c.limit || (a.Check() != nil) != c.refused || !strings.Contains(why, c.remedy) {
			t.Errorf("%+v: the limit is %d, the check gives %v, and the reason is %q", c, a.Limit(piece.Output), a.Check(), why)
		}
	}
}

func TestALimitIsAboveZero(t *testing.T) {
	for _, r := range piece.Resources {
		for _, text := range []string{"", "0", "0s", "-1h", "-5GB", "lots", "15EB"} {
			if amount, err := r.Parse(text); err == nil {
				t.Errorf("--%s %q is taken as %d", r.Flag(), text, amount)
			}
		}
	}
}
