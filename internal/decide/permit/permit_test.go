package permit

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
)

func TestTheStrictestRuleDecides(t *testing.T) {
	cardsStayOutOfLima := func(data Data, site piece.Site, _ Use) Verdict {
		if site == "lima" && slices.Contains(data.Tables, "cards") {
			return No
		}
		return Yes
	}
	rules := Rules{cardsStayOutOfLima, Membership([]piece.Site{"lima"}, []piece.Site{"pune"})}
	for _, c := range []struct {
		table string
		site  piece.Site
		want  [4]Verdict // for Transit, Work, Output and Input
	}{
		{"cards", "oslo", [4]Verdict{Yes, Yes, Yes, Yes}},
		{"scans", "lima", [4]Verdict{Yes, LastResort, LastResort, No}},
		{"cards", "lima", [4]Verdict{No, No, No, No}},
		{"scans", "pune", [4]Verdict{No, No, No, No}},
	} {
		for use, want := range c.want {
			if got := rules.Ask(Data{Tables: []string{c.table}}, c.site, Use(use)); got != want {
				t.Errorf("%s at %s for use %d: got %d, want %d", c.table, c.site, use, got, want)
			}
		}
	}
}
