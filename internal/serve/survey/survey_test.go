package survey

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

func sound() Picture {
	p := Picture{Node: "a/0", Now: time.Date(2027, 1, 4, 3, 0, 0, 0, time.UTC), Links: []Link{{From: "a", To: "b"}}, Jobs: []Job{{Name: "rollup", State: ledger.Running}}}
	for _, name := range []piece.Site{"a", "b", "c"} {
		lead := piece.Node(name + "/0")
		p.Sites = append(p.Sites, Site{Name: name, Census: Census{Lead: lead, Up: 2}, Checkup: Checkup{Room: 0.5, Expiring: lead, Expires: p.Now.AddDate(0, 9, 0)}})
		p.Sites[len(p.Sites)-1].Checkup.Log = []voter.Standing{{Member: voter.Member{Node: lead}, Phase: voter.Serving}}
		p.Seats = append(p.Seats, Seat{Node: lead, Votes: true, Serving: true})
	}
	return p
}

// The draining one of two sites keeps a learner until it is removed.
func TestALearnerThatIsLeavingIsNotDueToVote(t *testing.T) {
	p := sound()
	p.Seats[1].Votes, p.Seats[2].Votes, p.Seats[2].Leaving, p.Sites[2].Leaving = false, false, true, true
	p.checkQuorum(func(_ Level, _, format string, args ...any) { t.Errorf(format, args...) })
}

func TestANodeThatHasAnsweredIsNoMismatchWhateverOthersRemember(t *testing.T) {
	p := sound()
	remembered := []mesh.Mismatch{{Node: "b/0", Theirs: "9"}, {Node: "b/1", Theirs: "9"}, {Node: "b/2", Theirs: "9"}}
	p.Sites[2].Checkup.add("c/1", Vitals{Node: "c/1", Mismatched: remembered})
	p.Sites[1].Checkup.add("b/0", Vitals{Node: "b/0"})
	p.Sites[1].Checkup.add("b/1", Vitals{})
	if p.addMismatches(remembered); !slices.Equal(p.Mismatched, []piece.Node{"b/1", "b/2"}) {
		t.Errorf("only b/0 has answered, and it names %v", p.Mismatched)
	}
}

func TestEachHarmIsFoundOnceAndHasAdvice(t *testing.T) {
	for want, harm := range map[string]func(p *Picture, b *Site){
		"":                              func(*Picture, *Site) {},
		"reach failure: site b is dark": func(p *Picture, b *Site) { b.Dark, b.Short, p.Links[0].Down = true, 3, true },
		"reach warning: 1 node is down at b: b/1": func(_ *Picture, b *Site) { b.Absent = []piece.Node{"b/1"} },
		"reach failure: site a seems to be cut":   func(p *Picture, b *Site) { b.Dark, p.Sites[2].Dark = true, true },
		"reach warning: 2 nodes are down at b": func(_ *Picture, b *Site) {
			b.Absent, b.Checkup.Silent = []piece.Node{"b/1", "b/2"}, []piece.Node{"b/1"}
		},
		"reach warning: 1 link is down: a to b":   func(p *Picture, _ *Site) { p.Links[0].Down = true },
		"reach warning: the nodes of b could not": func(_ *Picture, b *Site) { b.Checkup = Checkup{Failure: "no lead"} },
		"reach warning: b/1 stands aside, since its disk refuses writes": func(_ *Picture, b *Site) {
			b.Absent, b.Checkup.Aside = []piece.Node{"b/1"}, map[piece.Node]string{"b/1": "its disk refuses writes"}
		},
		"reach warning: b/1 is a gateway, but there is no connection between it and a/0, c/0": func(p *Picture, b *Site) {
			b.Checkup.Walls, p.Sites[0].Checkup.Walls = map[piece.Node][]piece.Node{"b/1": {"c/0"}}, map[piece.Node][]piece.Node{"a/0": {"b/1"}}
		},
		"reach failure: version mismatch: 2 nodes run another release of braid than a/0, and cannot work with it: b/0, c/1; theirs is wire version 9, and a/0 has wire version 10 with DuckDB v2.0.1": func(p *Picture, b *Site) {
			b.Dark, p.Sites[2].Absent = true, []piece.Node{"c/1"}
			p.Sites[2].Checkup.Mismatched = []mesh.Mismatch{{Node: "b/0", Ours: "10+v2.0.1"}, {Node: "c/1", Theirs: "9", Ours: "10+v2.0.1"}}
			p.addMismatches([]mesh.Mismatch{{Node: "b/0", Theirs: "9", Ours: "10+v2.0.1"}})
		},
		"quorum warning: the ledger can lose 0":                       func(p *Picture, _ *Site) { p.Seats[1].Serving = false },
		"quorum failure: the ledger has no quorum":                    func(p *Picture, _ *Site) { p.Seats[1].Serving, p.Seats[2].Votes = false, false },
		"quorum warning: the ledger is changing its voters: it has 1": func(p *Picture, _ *Site) { p.Seats[1].Votes, p.Seats[2].Votes = false, false },
		"quorum warning: the ledger is changing":                      func(p *Picture, _ *Site) { p.Seats[1].Votes = false },
		"quorum warning: the ledger would stop without site a,":       func(p *Picture, _ *Site) { p.Seats = p.Seats[:1] },
		"quorum warning: the ledger would stop without site c,":       func(p *Picture, _ *Site) { p.Seats[1].Node = "c/1" },
		"quorum warning: the ledger has only one member":              func(p *Picture, b *Site) { p.Seats, b.Leaving = p.Seats[:1], true },
		"quorum failure: a/0 cannot read":                             func(p *Picture, _ *Site) { p.Unread = "timeout" },
		"ledger warning: the ledger is nearly full":                   func(p *Picture, _ *Site) { p.Ledger.InUse, p.Ledger.Quota = 76, 100 },
		"ledger failure: the ledger is full":                          func(p *Picture, _ *Site) { p.Ledger.InUse, p.Ledger.Quota = 101, 100 },
		"copies warning: 1 output is short":                           func(p *Picture, _ *Site) { p.Thin.Outputs, p.Thin.Single = 1, 2 },
		"copies warning: b is still counting":                         func(_ *Picture, b *Site) { b.Checkup.Auditing = true },
		"copies warning: too few nodes have 3":                        func(_ *Picture, b *Site) { b.Short = 3 },
		"copies warning: b lacks 1 part":                              func(_ *Picture, b *Site) { b.Checkup.Lacks = 1 },
		"copies failure: no live node has 4 splits":                   func(_ *Picture, b *Site) { b.Checkup.Lost = map[string]int{"t": 4} },
		"disks failure: the disk is full at b/1":                      func(_ *Picture, b *Site) { b.Full = []piece.Node{"b/1"} },
		"disks warning: under 5%": func(_ *Picture, b *Site) {
			b.Checkup.add("b/1", Vitals{Node: "b/1", Free: 4, Size: 100, Expires: b.Checkup.Expires})
		},
		"jobs warning: job rollup of user ann has stalled; it holds": func(p *Picture, _ *Site) {
			p.Jobs[0].User, p.Jobs[0].Stalled, p.Jobs[0].Note = "ann", true, "it holds"
		},
		"jobs warning: 1 job waits for disk: rollup; for rollup, it needs": func(p *Picture, _ *Site) {
			p.Jobs[0].Held, p.Jobs[0].ForDisk, p.Jobs[0].Note = true, true, "it needs"
		},
		"jobs warning: 1 job waits for slots that a stalled job holds: rollup": func(p *Picture, _ *Site) { p.Jobs[0].Blocked = true },
		"clocks warning: the clock of b/0 is 1m0s behind":                      func(_ *Picture, b *Site) { b.Checkup.Ahead = -time.Minute },
		"clocks warning: clocks differ from that of b/0":                       func(_ *Picture, b *Site) { b.Checkup.Clocks = map[piece.Node]time.Duration{"b/1": time.Hour} },
		"certificates warning: the certificate of b/0":                         func(p *Picture, b *Site) { b.Checkup.Expires = p.Now.AddDate(0, 0, 9) },
		"jobs warning: 1 job is held up: rollup":                               func(p *Picture, _ *Site) { p.Jobs[0].Held = true },
		"jobs warning: 1 job is expected to miss":                              func(p *Picture, _ *Site) { p.Jobs[0].Late = 60 },
	} {
		p := sound()
		harm(&p, &p.Sites[1])
		var wrong []string
		for _, f := range p.Findings() {
			if (f.Level == OK) != (f.Advice == "") {
				t.Errorf("%+v: only what is wrong should have advice", f)
			}
			if f.Level != OK {
				wrong = append(wrong, fmt.Sprintf("%s %s: %s", f.Check, f.Level, f.Text))
			}
		}
		if len(wrong) != min(1, len(want)) || !strings.HasPrefix(strings.Join(wrong, ""), want) {
			t.Errorf("found %q, want %q", wrong, want)
		}
	}
}

func TestASlowAnswerIsNotAWrongClock(t *testing.T) {
	asked := time.Unix(100, 0)
	for read, want := range map[int64]time.Duration{100: 0, 109: 0, 113: 3 * time.Second, 96: -4 * time.Second} {
		if got := offset(asked, time.Unix(read, 0), asked.Add(10*time.Second)); got != want {
			t.Errorf("a clock read at %d is off by %v, want %v", read, got, want)
		}
	}
}

func TestOnlookersShareOneQuestionAndKeepTheLastAnswer(t *testing.T) {
	var m memo[int]
	var asked atomic.Int32
	var onlookers sync.WaitGroup
	for range 50 {
		onlookers.Go(func() {
			if got, _ := m.get(t.Context(), time.Hour, func(context.Context, int) (int, error) { return int(asked.Add(1)), nil }); got != 1 {
				t.Errorf("got the answer to question %d", got)
			}
		})
	}
	onlookers.Wait()
	dark := errors.New("dark")
	if got, err := m.get(t.Context(), 0, func(context.Context, int) (int, error) { return 0, dark }); got != 1 || err != dark {
		t.Errorf("after a failure: %d, %v", got, err)
	}
}

func TestAHugeStageIsSummedUpInAFewKilobytes(t *testing.T) {
	sites := []piece.Site{"a", "b"}
	status := job.StageStatus{Total: 100_000, Sites: make([]job.SiteProgress, 2), Market: &job.Market{Reducers: make([]int, 100_000)}}
	for g := range status.Total {
		group := job.GroupStatus{Held: []int64{10, 10}, Reducer: sites[g%2], Why: "it is cheap"}
		if g%2 == 1 {
			group.Rematched = time.Duration(g) * time.Second
		}
		status.Groups = append(status.Groups, group)
	}
	status.Groups[54_321].Held[0] = 990
	st := stageOf(status, sites)
	if st.Median != 20 || st.Largest != 1000 || !slices.ContainsFunc(st.Bars, func(b Bar) bool { return b.Bytes == 1000 }) {
		t.Errorf("the one large group does not show: median %d, largest %d", st.Median, st.Largest)
	}
	if st.Moved != 50_000 || st.Moves[0].After != 99_999 || st.Shares[1].Reduces != 50_000*20+980 || st.Whys[0].Groups != 100_000 {
		t.Errorf("the sums are not of all groups: %d moved, the last %+v, %+v, %+v", st.Moved, st.Moves[0], st.Shares, st.Whys)
	}
	if sent, _ := cbor.Marshal(st); len(sent) > 8<<10 {
		t.Errorf("it takes %d bytes", len(sent))
	}
}

func TestKeysReadBackAsDuckDBWroteThem(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Slots: 1, Dir: t.TempDir()})
	defer pool.Close()
	for _, term := range []piece.KeyTerm{{}, {Descending: true}, {NullsFirst: true}, {Descending: true, NullsFirst: true}} {
		order := map[bool]string{false: "ASC", true: "DESC"}[term.Descending] + map[bool]string{false: " NULLS LAST", true: " NULLS FIRST"}[term.NullsFirst]
		var terms []job.KeyTerm
		var args []string
		for _, value := range [][2]string{
			{"'-7'", "SMALLINT"}, {"NULL", "BIGINT"}, {"'lägos'", "VARCHAR"}, {"'4000000000'", "UINTEGER"}, {"'2027-01-04'", "DATE"},
			{"'2027-01-04 03:00:00'", "TIMESTAMP"}, {"'1.5'", "DOUBLE"},
		} {
			terms, args = append(terms, job.KeyTerm{KeyTerm: term, Type: value[1]}), append(args, fmt.Sprintf("%s::%s, '%s'", value[0], value[1], order))
		}
		var key piece.Key
		err := pool.Session(t.Context(), func(s *kernel.Session) error {
			rows, err := s.Query(t.Context(), "SELECT hex(create_sort_key("+strings.Join(args, ", ")+"))")
			if err == nil {
				_, err = fmt.Sscanf(rows[0][0], "%X", &key)
			}
			return err
		})
		const want = `-7, NULL, "lägos", 4000000000, 2027-01-04, 2027-01-04 03:00:00, 0x`
		if got := keyText(key, terms); err != nil || !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %s, %v", order, got, err)
		}
		for cut := range key {
			keyText(key[:cut], terms) // samples shorten long keys
		}
	}
}

func TestTheDoctorNamesRowsAtARemovedSite(t *testing.T) {
	p := Picture{Stranded: Stranded{"d": {"scans"}}}
	if !slices.ContainsFunc(p.Findings(), func(f Finding) bool {
		return f.Level == Failure && strings.Contains(f.Text, "scans") && strings.Contains(f.Advice, "braid remove d --force")
	}) {
		t.Errorf("it finds only %v", p.Findings())
	}
}

func TestTheDoctorTellsOfASitesLog(t *testing.T) {
	member := func(node piece.Node, phase voter.Phase, learner bool) voter.Standing {
		return voter.Standing{Member: voter.Member{Node: node, Learner: learner}, Phase: phase}
	}
	for want, log := range map[string][]voter.Standing{
		"warning: the log of site b is changing its voters":               {member("b/0", voter.Serving, false)},
		"warning: site b has no log yet":                                  nil,
		"failure: the log of site b has no quorum":                        {member("b/0", voter.Serving, false), member("b/1", voter.Silent, false)},
		"warning: the log of site b is short of members: b/1 is catching": {member("b/0", voter.Serving, false), member("b/1", voter.Learning, true)},
	} {
		p := sound()
		p.Sites[1].Checkup.Log, p.Sites[1].Checkup.LogGrows = log, len(log) == 1
		wrong := slices.DeleteFunc(p.Findings(), func(f Finding) bool { return f.Level == OK })
		if len(wrong) != 1 || !strings.HasPrefix(string(wrong[0].Level)+": "+wrong[0].Text, want) || wrong[0].Advice == "" {
			t.Errorf("want just %q, got %v", want, wrong)
		}
	}
}
