package voter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"braid/internal/base/piece"
	"braid/internal/mesh/meshtest"
)

// parse reads members such as "a/0* b/0 b/1? c/0-": * leads, ? is a learner, - is
// dead, ! has been dead for long, ~ is catching up, and > is leaving.
func parse(text string) (sites []piece.Site, members []health) {
	for i, word := range strings.Fields(text) {
		is := func(mark string) bool { return strings.Contains(word, mark) }
		h := health{Standing: Standing{Member{MemberID(i + 1), piece.Node(word[:3]), is("?")}, Serving}, Leader: is("*"), Leaving: is(">")}
		switch {
		case is("-"):
			h.Phase, h.For = Silent, deadAfter
		case is("!"):
			h.Phase, h.For = Silent, lostAfter
		case is("~"):
			h.Phase = Learning
		}
		if members = append(members, h); !slices.Contains(sites, h.Node.Site()) {
			sites = append(sites, h.Node.Site())
		}
	}
	return sites, members
}

func TestSeating(t *testing.T) {
	for members, want := range map[string]string{
		"a/0* b/0 c/0 d/0 e/0":        "[]",
		"a/0* b/0 c/0 d/0 e/0 f/0?":   "[]",
		"a/0* b/0 c/0 d/0 e/0-":       "[e]",
		"a/0* b/0 c/0 d/0 e/0- e/1?~": "[]",
		"a/0* b/0 c/0 d/0 e/0- e/1?":  "remove e/0 []",
		"a/0* b/0 c/0 d/0 e/1?":       "promote e/1 []",
		"a/0* b/0 c/0 d/0 e/0 e/1?":   "remove e/1 []",
		"a/0* b/0 c/0 d/0 e/0 e/1?~":  "remove e/1 []",
		"a/0* b/0 c/0 d/0 e/0~ e/1?~": "[]",
		"a/0* a/1 b/0 b/1- c/0 c/1?~": "[]",
		"a/0* b/0 c/0 d/0 e/0- f/0?":  "[e]",
		"a/0* b/0 c/0 d/0 e/0! f/0?":  "remove e/0 [e]",
		"a/0* a/1? a/2?":              "promote a/1 [a]",
		"a/0* b/0 c/0":                "[a b c]",
		"a/0* a/1? b/0 c/0":           "[b c]",
		"a/0* a/1? b/0 b/1? c/0":      "promote a/1 []",
		"a/0* a/1 b/0 b/1- c/0":       "[b c]",
		"a/0* a/1 b/0 b/1- c/0 c/1?":  "promote c/1 []",
		"a/0* a/1 b/0 b/1- c/0 c/1":   "remove b/1 []",
		"a/0* a/1 b/0 c/0?":           "promote c/0 [b c]",
		"a/0* a/1 b/0 c/0":            "remove a/1 [b c]",
		"a/0* a/1 b/0 c/0-":           "remove a/1 [c b]",
		"a/0* a/1 b/0 b/1> c/0 c/1-":  "[c b]",
		"a/0* a/1 a/2 b/0 b/1 c/0":    "remove a/2 []",
		"a/0*> a/1? b/0 c/0":          "promote a/1 [a b c]",
		"a/0*> a/1 b/0 c/0":           "hand over a/1 [a b c]",
		"a/0> a/1* b/0 c/0":           "remove a/0 [a b c]",
		"a/0> a/1?~ b/0* c/0":         "[a b c]",
		"a/0* b/0 b/1? c/0- c/0?":     "remove c/0 [a c]",
		"a/0* b/0 b/1 c/0- c/0":       "remove c/0 [a c]",
		"a/0* a/1? b/0! c/0":          "[b c]",
		"a/0 a/1? b/0! c/0*":          "[b c]",
		"a/0* a/1? b/0 c/0> c/1?~":    "[b c]",
		"a/0> a/1 b/0* b/1?~ c/0":     "remove a/0 [a c]",
		"a/0*>":                       "[a]",
		"a/0* b/0?> b/1?~":            "[a b]",
		"a/0* b/0?> b/1?":             "remove b/0 [a b]",
	} {
		step, short := seating(parse(members))
		if got := strings.TrimSpace(fmt.Sprintf("%v %s %v", step.Act, step.Member.Node, short)); got != want {
			t.Errorf("%s: got %q, want %q", members, got, want)
		}
	}
}

// Sites a and b stay, and site c is being drained.
func TestALeavingSitesMemberStaysUntilTwoOtherSitesServe(t *testing.T) {
	for text, want := range map[string]string{
		"a/0* b/0- c/0>":          "",
		"a/0* b/0! c/0>":          "",
		"a/0* a/1 b/0! c/0> c/1>": "",
		"a/0* c/0>":               "",
		"a/0* b/0?! c/0>":         "",
		"a/0* b/0?~ c/0?>":        "",
		"a/0* b/0? c/0?>":         "remove c/0",
		"a/0* b/0? c/0>":          "remove c/0",
		"a/0* b/0?! a/1?> c/0?>":  "remove a/1",
	} {
		_, members := parse(text)
		step, _ := seating([]piece.Site{"a", "b"}, members)
		if got := strings.TrimSpace(fmt.Sprint(step.Act, " ", step.Member.Node)); got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

// Between two steps the voters are two, and a removal by force locks the leaving one out at once.
func TestALeavingVoterGoesBeforeOneThatStays(t *testing.T) {
	for _, text := range []string{"a/0* b/0 c/0>", "a/0* c/0> b/0", "b/0 c/0> a/0*"} {
		_, members := parse(text)
		if step, _ := seating([]piece.Site{"a", "b"}, members); step.Act != remove || step.Member.Node != "c/0" {
			t.Errorf("%s: the first step is to %v %s", text, step.Act, step.Member.Node)
		}
	}
}

func TestNoLeavingMemberTakesTheSecondSitesCopyWithIt(t *testing.T) {
	served := func(members []health) int {
		sites := map[piece.Site]bool{}
		for _, h := range members {
			if h.Phase == Serving {
				sites[h.Node.Site()] = true
			}
		}
		return len(sites)
	}
	rapid.Check(t, func(t *rapid.T) {
		word := rapid.StringMatching(`[ab]/[0-2]\??[-!~]?>?|[cd]/[0-2]\??[-!~]?>`)
		text := rapid.SampledFrom([]string{"a/3* ", "c/3*> "}).Draw(t, "the leader") + strings.Join(rapid.SliceOfN(word, 0, 7).Draw(t, "members"), " ")
		_, members := parse(text)
		for steps := 0; quorate(members); steps++ {
			step, _ := seating([]piece.Site{"a", "b"}, members)
			if step.Act == 0 {
				return
			}
			before, leaves := served(members), slices.ContainsFunc(members, func(h health) bool { return h.Member == step.Member && h.Leaving })
			if members = take(step, members); !quorate(members) || steps > 30 || leaves && served(members) < min(2, before) {
				t.Fatalf("%s: after %d steps, the last %v: %v", text, steps, step, members)
			}
		}
	})
}

func TestFounders(t *testing.T) {
	for nodes, want := range map[string]string{
		"a/0 a/1":                             "[a/0]",
		"a/0 a/1 a/2 b/0":                     "[a/0 b/0 a/2]",
		"a/0 a/1 a/2 a/3 b/0 c/0":             "[a/0 b/0 c/0]",
		"a/0 a/1 a/2 b/0 b/1 b/2 c/0 c/1 c/2": "[a/0 b/0 c/0 c/2 b/2]",
		"a/0 a/1 b/0 c/0 d/0 e/0 f/0":         "[a/0 b/0 c/0 d/0 e/0]",
	} {
		var names []piece.Node
		for name := range strings.FieldsSeq(nodes) {
			names = append(names, piece.Node(name))
		}
		if got := fmt.Sprint(Founders(names)); got != want {
			t.Errorf("%s: got %s, want %s", nodes, got, want)
		}
	}
}

func quorate(members []health) bool {
	margin := 0
	for _, h := range members {
		if !h.Learner {
			margin += 1 - 2*rank(h.Phase == Serving)
		}
	}
	return margin > 0
}

// take gives the members after a step.
func take(step Step, members []health) []health {
	i := slices.IndexFunc(members, func(h health) bool { return h.Member == step.Member })
	switch step.Act {
	case promote:
		members[i].Learner = false
	case remove:
		members = slices.Delete(members, i, i+1)
	case handOver:
		for j := range members {
			members[j].Leader = i == j
		}
	}
	return members
}

func TestNoStepLosesTheQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		word := rapid.StringMatching(`[a-h]/[0-2]\??[-!~]?>?`)
		sites, members := parse("a/3* " + strings.Join(rapid.SliceOfN(word, 0, 10).Draw(t, "members"), " "))
		members[0].Leaving = rapid.Bool().Draw(t, "the leader leaves")
		for i := range members {
			members[i].For += time.Second
		}
		for steps := 0; quorate(members); steps++ {
			step, _ := seating(sites, members)
			if step.Act == 0 {
				return
			}
			members = take(step, members)
			if !quorate(members) || steps > 30 {
				t.Fatalf("after %d steps, the last %v: %v", steps, step, members)
			}
		}
	})
}

func TestNoStepGivesOneOfThreeSitesMostVotes(t *testing.T) {
	excess := func(members []health) int {
		return excess(slices.DeleteFunc(slices.Clone(members), func(h health) bool { return h.Learner }))
	}
	rapid.Check(t, func(t *rapid.T) {
		text := "a/0*" + rapid.SampledFrom([]string{"", ">"}).Draw(t, "the leader")
		for node := range strings.FieldsSeq(rapid.SampledFrom([]string{"b/0 c/0", "a/1 b/0 b/1 c/0", "b/0 b/1 c/0 c/1", "b/0 b/1 c/0 d/0"}).Draw(t, "voters")) {
			text += " " + node + rapid.SampledFrom([]string{"", "", "", "-", "!", ">", "!>"}).Draw(t, node)
		}
		learners := rapid.SliceOfN(rapid.StringMatching(`[a-c]/[0-3]\?[-~]?`), 0, 4).Draw(t, "learners")
		sites, members := parse(text + " " + strings.Join(learners, " "))
		for range 30 {
			if !quorate(members) {
				return // the ledger takes no step
			}
			step, _ := seating(sites, members)
			if members = take(step, members); excess(members) > 0 || excess(members) == 0 && step.Act == 0 {
				t.Fatalf("%s %v: after the step %v, the members are %v", text, learners, step, members)
			}
		}
	})
}

func FuzzMarks(f *testing.F) {
	f.Add(marks{1: 2, 3: 4}.encode())
	f.Fuzz(func(t *testing.T, file []byte) {
		once := decodeMarks(file)
		if twice := decodeMarks(once.encode()); fmt.Sprint(once) != fmt.Sprint(twice) {
			t.Fatalf("%v became %v", once, twice)
		}
	})
}

func TestALearnerIsGivenUpOnlyWhenItsCopyStalls(t *testing.T) {
	nodes := meshtest.New(t, "a/0", "b/0")
	learner := Member{Seat: 2, Node: "b/0", Learner: true}
	s := &steward{tenure: &tenure{Voter: &Voter{mesh: nodes.Restart("a/0")}, seat: 1}}
	for copied, stuck := range map[int64]bool{100: true, 101: false} {
		s.since = map[MemberID]phaseStart{learner.Seat: {Learning, time.Now().Add(-stuckAfter), 100}}
		members := s.assess(MemberList{Members: []Member{learner}}, map[MemberID]answer{learner.Seat: {Seat: learner.Seat, Phase: Learning, Copied: copied}})
		if members[0].gone() != stuck {
			t.Errorf("at %d bytes after 100, given up is %v", copied, !stuck)
		}
	}
}
