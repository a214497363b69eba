package schedule_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
)

// A tightSite has one job, whose tasks end at once unless their node's disk is too full for their file.
type tightSite struct {
	*lead.Lead
	now      time.Duration
	nodes    []*tightNode
	eachMap  int64
	combined bool
	// crashes says whether a map crashes at a node.
	crashes func(*tightNode) bool
	// keepsSurplus says that every deletion of a surplus copy fails.
	keepsSurplus bool
	maps         int
	told         []order.ShortageState
}

type tightNode struct {
	name      piece.Node
	free      int64
	kept      replica.Inventory
	discarded bool
}

const tightSize, tightBatches = 1000 * mb, 10

func newTightSite(nodes int, eachMap int64) *tightSite {
	s := &tightSite{Lead: newRace().Lead, now: time.Second, eachMap: eachMap, crashes: func(*tightNode) bool { return false }}
	for i := range nodes {
		s.nodes = append(s.nodes, &tightNode{name: piece.Node(fmt.Sprint("a/", i)), free: tightSize})
	}
	return s
}

func (s *tightSite) tell(n *tightNode, news lead.News) {
	news.Disk = &lead.Disk{Free: n.free, Size: tightSize, Synced: n.kept.Bytes()}
	s.Heard(n.name, news)
}

func (s *tightSite) join(n *tightNode) {
	s.tell(n, lead.News{Slots: 1, Gained: []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}}})
}

// submit gives the site all of a stage with one reducer.
func (s *tightSite) submit() *order.Feed {
	own := &order.Feed{ID: piece.Name("own"), Stage: new(*stage), Sites: []piece.Site{"a"}}
	own.Stage.Single = true
	s.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{own}}})
	s.Resolved(lead.Resolve{Attempt: "job", Feed: own}, [][]piece.Split{slices.Repeat(splits[:1], tightBatches)}, nil)
	return own
}

func (s *tightSite) run(duration time.Duration) {
	for end := s.now + duration; s.now < end && !s.combined; s.now += lead.Tick {
		if s.now%time.Second == 0 {
			s.Ordered("b", order.Orders{Attempt: "job"})
		}
		decisions := s.Decide(s.now)
		for _, d := range decisions.Directives {
			s.obey(s.nodes[slices.IndexFunc(s.nodes, func(n *tightNode) bool { return n.name == d.Node })], d)
		}
		for _, r := range decisions.Reports {
			if r.Shortage != nil {
				s.told = append(s.told, r.Shortage.State)
			}
		}
	}
}

func (s *tightSite) obey(n *tightNode, d lead.Directive) {
	news := lead.News{Dropped: d.Discard}
	for _, h := range d.Discard {
		n.free, n.discarded = n.free+h.File.Size, true
	}
	for _, q := range d.Questions {
		news.Answers = append(news.Answers, n.kept.Answer(q))
	}
	for _, task := range d.Start {
		news.Outcomes = append(news.Outcomes, lead.Outcome{Task: task.ID, Fault: s.do(n, task, &news)})
	}
	s.tell(n, news)
}

func (s *tightSite) do(n *tightNode, task lead.Task, news *lead.News) lead.Fault {
	switch {
	case task.Op == lead.Combine && n.free >= tightBatches*s.eachMap:
		s.combined = true
	case task.Op == lead.Combine, task.Op == lead.Map && n.free < s.eachMap:
		return lead.Full
	case task.Op == lead.Map && s.crashes(n), task.Op == lead.Trim && s.keepsSurplus:
		return lead.Crashed
	case task.Op == lead.Map:
		file := piece.File{Hash: piece.Hash{9, byte(task.Outputs[0].Batch)}, Size: s.eachMap}
		n.free, s.maps = n.free-file.Size, s.maps+1
		news.Gained = append(news.Gained, lead.Hold{Owner: task.Owner, File: file})
		news.Products = append(news.Products, lead.Product{Label: task.Outputs[0], File: file, Rows: 1, Sum: 1, Tight: file.Size})
	case task.Op == lead.Trim:
		file := task.Inputs[0].File
		n.free += file.Size
		n.kept.Remove(task.Owner, file.Hash)
		news.Dropped = append(news.Dropped, lead.Hold{Owner: task.Owner, File: file, Durable: true})
	}
	return lead.None
}

func TestAJobsOtherStagesKeepOffTheClearedNodeToo(t *testing.T) {
	s := newTightSite(2, 70*mb)
	for _, n := range s.nodes {
		s.join(n)
	}
	own := s.submit()
	s.run(5 * time.Second)
	layout := &order.Layout{ID: piece.Name("layout"), Stage: stage.ID, Feed: own.ID, Runs: []piece.Fingerprint{tightBatches}, Bands: make([][]int, 1)}
	s.Ordered("b", order.Orders{Attempt: "job", Memo: order.Memo{Layouts: []*order.Layout{layout}}})
	s.run(10 * time.Minute)
	other := &order.Feed{ID: piece.Name("other"), Stage: new(*stage), Sites: []piece.Site{"a"}}
	other.Stage.ID = piece.Name("another stage")
	s.Ordered("b", order.Orders{Attempt: "job", Memo: order.Memo{Feeds: []*order.Feed{other}}})
	s.Resolved(lead.Resolve{Attempt: "job", Feed: other}, [][]piece.Split{slices.Repeat(splits[:1], 4)}, nil)
	cleared := slices.MaxFunc(s.nodes, func(a, b *tightNode) int { return int(a.free - b.free) })
	free, maps := cleared.free, s.maps
	for range 40 {
		s.combined = false
		s.run(lead.Tick)
	}
	if s.maps < maps+4 || cleared.free != free {
		t.Errorf("%d maps of the other stage ran, and took %d bytes of the cleared node", s.maps-maps, free-cleared.free)
	}
}

// The maps write 700 MB, so the combine fits only on a node that has at most four of their ten files.
func TestAMapThatCrashesOnEveryOtherNodeMayUseTheClearedOne(t *testing.T) {
	for crashes := range 2 {
		s, left := newTightSite(2, 70*mb), crashes
		s.crashes = func(n *tightNode) bool {
			crash := n.discarded && left > 0
			if crash {
				left--
			}
			return crash
		}
		for _, n := range s.nodes {
			s.join(n)
		}
		own := s.submit()
		s.run(5 * time.Second)
		layout := &order.Layout{ID: piece.Name("layout"), Stage: stage.ID, Feed: own.ID, Runs: []piece.Fingerprint{tightBatches}, Bands: make([][]int, 1)}
		s.Ordered("b", order.Orders{Attempt: "job", Memo: order.Memo{Layouts: []*order.Layout{layout}}})
		if s.run(10 * time.Minute); !s.combined || !s.nodes[0].discarded || left > 0 {
			t.Errorf("with %d crashes, of which %d are to come: cleared=%t, combined=%t, and the driver was told %v", crashes, left, s.nodes[0].discarded, s.combined, s.told)
		}
	}
}

// The third node was away for so long that the others have copies of its 840 MB. Without them jobs have 1,500 MB.
// Those are deleted slowly, since a job runs.
func TestAJobThatWaitedForANodeAlsoWaitsForItsSurplusCopiesToGo(t *testing.T) {
	for _, c := range []struct {
		eachMap int64
		fails   bool
	}{{100 * mb, false}, {160 * mb, true}} {
		s := newTightSite(3, c.eachMap)
		s.keepRows()
		s.join(s.nodes[0])
		s.join(s.nodes[1])
		s.submit()
		s.run(time.Minute)
		s.join(s.nodes[2])
		s.run(5 * time.Minute)
		if failed := slices.Contains(s.told, order.TooLarge) || slices.Contains(s.told, order.Exhausted); failed != c.fails {
			t.Errorf("with maps of %d MB the driver was told %v", c.eachMap/mb, s.told)
		}
	}
}

// keepRows puts 75 files on the first two nodes, and a second copy of 42 of them on the third.
func (s *tightSite) keepRows() {
	for i := range 75 {
		holders := s.nodes[i%2 : i%2+1]
		if i%3 == 0 || i%3 == 1 && i < 50 {
			holders = []*tightNode{holders[0], s.nodes[2]}
		}
		for _, n := range holders {
			n.kept.Add("rows", piece.File{Hash: piece.Hash{7, byte(i)}, Size: 20 * mb})
			n.free -= 20 * mb
		}
	}
	s.Members([]piece.Node{"a/0", "a/1", "a/2"}, nil, nil)
}

func TestAJobDoesNotWaitForEverForSurplusCopiesThatCannotBeDeleted(t *testing.T) {
	s := newTightSite(3, 160*mb)
	s.keepRows()
	s.keepsSurplus = true
	for _, n := range s.nodes {
		s.join(n)
	}
	s.submit()
	if s.run(5 * time.Minute); slices.Contains(s.told, order.TooLarge) || !slices.Contains(s.told, order.Blocked) {
		t.Fatalf("while the copies might still have gone, the driver was told %v", s.told)
	}
	if s.run(10 * time.Minute); !slices.Contains(s.told, order.TooLarge) {
		t.Errorf("after a quarter of an hour the driver was told only %v", s.told)
	}
}

// Each deletion may make room for one more map, and the job is rightly not blocked while it runs that.
func TestAJobThatWaitsForSurplusCopiesIsUnblockedOnlyToWork(t *testing.T) {
	for _, eachMap := range []int64{100 * mb, 160 * mb} {
		s := newTightSite(3, eachMap)
		s.keepRows()
		for _, n := range s.nodes {
			s.join(n)
		}
		s.submit()
		blocks, mapsThen := 0, -1
		for s.now < time.Minute && !s.combined {
			s.told = nil
			if s.run(lead.Tick); slices.Contains(s.told, order.Blocked) {
				if s.maps == mapsThen {
					t.Errorf("at %v, a job with maps of %d MB is blocked anew, and has mapped nothing since it last was", s.now, eachMap/mb)
				}
				blocks, mapsThen = blocks+1, s.maps
			}
		}
		if blocks < 2 {
			t.Errorf("a job with maps of %d MB was blocked %d times, so nothing was tested", eachMap/mb, blocks)
		}
	}
}
