package lead_test

import (
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// comeBack has a node of three return from a restart, with one of the job's files.
func comeBack(l *lead.Lead, name piece.Node, memos ...lead.SavedMemo) {
	file := piece.File{Hash: piece.Hash{9}, Size: 1}
	l.Members([]piece.Node{"a/0", "a/1", "a/2"}, nil, []piece.Site{"a", "b"})
	l.Heard(name, lead.News{
		Slots: 1, Restarted: true, Memos: memos, Gained: []lead.Hold{{Owner: "job", File: file}},
		Products: []lead.Product{{Label: lead.Label{Attempt: "job", Kind: lead.Mapped, Of: feed.ID}, File: file}},
	})
}

func TestARestartedSiteWaitsForItsNodesButNotForGood(t *testing.T) {
	for name, c := range map[string]struct {
		returns map[time.Duration]piece.Node
		goesOn  time.Duration
	}{
		"all come back": {map[time.Duration]piece.Node{3 * time.Second: "a/1", 7 * time.Second: "a/2"}, 7 * time.Second},
		"one is dead":   {map[time.Duration]piece.Node{3 * time.Second: "a/1"}, 8 * time.Second},
		"one keeps crashing": {map[time.Duration]piece.Node{
			4 * time.Second: "a/1", 8 * time.Second: "a/1", 12 * time.Second: "a/1", 16 * time.Second: "a/1",
			20 * time.Second: "a/1", 24 * time.Second: "a/1", 28 * time.Second: "a/1", 32 * time.Second: "a/1",
		}, 30 * time.Second},
	} {
		l, now := newLead(2), time.Duration(0)
		comeBack(l, "a/0")
		l.Ordered("b", order.Orders{Attempt: "job", Fresh: true})
		for ; len(l.Decide(now).Reports) == 0 && now < time.Minute; now += time.Second {
			if node, returns := c.returns[now]; returns {
				comeBack(l, node)
			}
		}
		if now < c.goesOn || now > c.goesOn+time.Second {
			t.Errorf("%s: the job went on after %v, want %v", name, now, c.goesOn)
		}
	}
}

func TestANewDriverGetsTheNewestMemoOnTheDisks(t *testing.T) {
	l := newLead(2)
	comeBack(l, "a/0", lead.SavedMemo{Attempt: "job", Epoch: 1, Version: 9})
	l.Ordered("b", order.Orders{Attempt: "job", Epoch: 3, Fresh: true, Recall: true})
	l.Decide(0) // the driver asks before the other nodes are back
	comeBack(l, "a/1", lead.SavedMemo{Attempt: "job", Epoch: 2, Version: 2, Memo: order.Memo{Feeds: []*order.Feed{feed}, Layouts: []*order.Layout{layout}}})
	comeBack(l, "a/2", lead.SavedMemo{Attempt: "job", Epoch: 2, Version: 1, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
	if reports := l.Decide(time.Second).Reports; len(reports) != 1 || !slices.Equal(reports[0].Recalled.Layouts, []*order.Layout{layout}) {
		t.Errorf("the lead reported %+v", reports)
	}
	if directives := l.Decide(time.Minute).Directives; slices.ContainsFunc(directives, func(d lead.Directive) bool { return d.Save != nil }) {
		t.Errorf("the lead overwrote the memo before it had another: %+v", directives)
	}
}

func TestFoundScratchThatNoDriverAsksForGoes(t *testing.T) {
	l := newLead(2)
	comeBack(l, "a/0")
	for _, now := range []time.Duration{time.Hour, 3 * time.Hour} {
		gone := slices.ContainsFunc(l.Decide(now).Directives, func(d lead.Directive) bool { return len(d.Discard) == 1 && len(d.Release) == 1 })
		if gone != (now > time.Hour) {
			t.Errorf("after %v, it is %v that the file and its label go", now, gone)
		}
	}
}

func TestALoneSitesNewLeadKnowsForHowLongAJobHasRun(t *testing.T) {
	var memos []lead.SavedMemo
	var ran time.Duration
	for _, term := range []time.Duration{time.Minute, 2 * time.Second} {
		s := newScene()
		s.Members(nil, nil, []piece.Site{"a"})
		s.Heard("a/0", lead.News{Slots: 2, Memos: memos, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}, {Owner: "load", File: splits[1].File, Durable: true}}})
		s.tell(t, "feed")
		for ran = 0; s.now <= term; s.now += lead.Tick {
			decisions := decideWithAnswers(s.Lead, s.now)
			for _, d := range decisions.Directives {
				memos = append(memos, d.Save...)
			}
			for _, r := range decisions.Reports {
				ran = max(ran, r.Ran)
			}
		}
	}
	if ran < 50*time.Second || ran > 62*time.Second {
		t.Errorf("after a minute under one lead, the next says that the job has run for %v", ran)
	}
}
