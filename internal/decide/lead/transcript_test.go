package lead_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/lead/schedule"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
)

// The files in testdata are conversations with the lead of site a, which has
// share 0 of a stage: two splits, each on every node. Site b has share 1. Each
// command is answered with what the lead decides. Run with -rewrite to accept
// new answers.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScene()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var words []string
			for _, arg := range d.CmdArgs {
				words = append(words, arg.Key)
			}
			s.tell(t, d.Cmd, words...)
			return s.decide()
		})
	})
}

// A transcript cannot show this, which needs two things to happen between decisions.
func TestAFailedPackSaysNothingOfTheNextLayout(t *testing.T) {
	s := newScene()
	for _, line := range []string{"join a/0", "feed", "end 1", "end 2", "lay", "end 3", "arrives 2", "reduce packed", "end 4"} {
		words := strings.Fields(line)
		s.tell(t, words[0], words[1:]...)
		s.decide()
	}
	next := new(*layout)
	next.ID = piece.Name("next")
	s.Ordered("b", order.Orders{Attempt: s.job, Memo: order.Memo{Layouts: []*order.Layout{next}}})
	s.tell(t, "fail", "5", "crashed")
	if said := s.decide(); s.tasks[5].Op != lead.Pack || strings.Contains(said, "cannot pack") {
		t.Errorf("after the failure of a %v, the lead said:\n%s", s.tasks[5].Op, said)
	}
}

var (
	splits = []piece.Split{{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Rows: 1e6, Owner: "load"}, {File: piece.File{Hash: piece.Hash{2}, Size: 1}, Rows: 1e6, Owner: "load"}}
	stage  = &piece.Stage{ID: piece.Name("rollup"), Title: "rollup", Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}, Map: "FROM input"}}}
	feed   = &order.Feed{ID: piece.Name("feed"), Stage: stage, Sites: []piece.Site{"a", "b"}, Publish: true}
	layout = &order.Layout{ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Runs: []piece.Fingerprint{2, 9}, Bands: [][]int{nil, nil}}
)

type scene struct {
	*lead.Lead
	now    time.Duration
	job    piece.Owner
	layout *order.Layout
	tasks  map[uint64]started
	files  byte
	out    strings.Builder
}

type started struct {
	lead.Task
	node piece.Node
}

// newLead leads site a, which keeps so many copies of a synced file.
func newLead(copies int) *lead.Lead {
	return lead.New(lead.Config{Site: "a", Copies: func(piece.Owner) int { return copies }, Scheduler: schedule.New(), Stalls: explain.Stalls})
}

func newScene() *scene {
	s := &scene{Lead: newLead(2), job: "job", layout: layout, tasks: map[uint64]started{}}
	s.Members(nil, []piece.Node{"a/0", "a/1"}, []piece.Site{"a", "b"})
	return s
}

func (s *scene) tell(t *testing.T, command string, words ...string) {
	if !s.fromNodes(command, words) && !s.fromDriver(command, words) && !s.fromShell(command, words) {
		t.Fatalf("unknown command %q", command)
	}
}

func number(word string) int {
	n, _ := strconv.Atoi(word)
	return n
}

func (s *scene) fromNodes(command string, words []string) (known bool) {
	switch command {
	case "join":
		for _, name := range words {
			holds := []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}, {Owner: "load", File: splits[1].File, Durable: true}}
			s.Heard(piece.Node(name), lead.News{Slots: 1, Gained: holds})
		}
	case "drain":
		s.Drain([]piece.Node{piece.Node(words[0])})
	case "lose":
		s.Left(piece.Node(words[0]))
	case "arrives": // COVER, as a number [RUN, if not the one named]
		cover := piece.Cover(number(words[0]))
		run := cmp.Or(piece.Fingerprint(number(append(words, "0")[1])), layout.Run(cover))
		s.Heard("a/0", s.made(false, 0, lead.Label{Attempt: s.job, Kind: lead.Piece, Of: s.layout.ID, Cover: cover, Run: run}))
	case "end": // TASK [FINGERPRINT]
		task := s.tasks[uint64(number(words[0]))]
		news := s.made(task.Durable, piece.Fingerprint(number(append(words, "1")[1])), task.Outputs...)
		switch task.Op {
		case lead.Copy:
			news.Gained = []lead.Hold{{Owner: task.Owner, File: task.Inputs[0].File, Durable: true}}
		case lead.Pack:
			news.Products[0].Recipe = []piece.File{task.Inputs[0].File}
		}
		news.Outcomes = []lead.Outcome{{Task: task.ID, Remembered: task.Recipe != nil}}
		s.Heard(task.node, news)
	case "fail": // TASK lost|crashed|refused
		task := s.tasks[uint64(number(words[0]))]
		fault := map[string]lead.Fault{"lost": lead.Lost, "crashed": lead.Crashed, "refused": lead.Refused}[words[1]]
		s.Heard(task.node, lead.News{Outcomes: []lead.Outcome{{Task: task.ID, Fault: fault, Error: "it was " + words[1]}}})
	default:
		return false
	}
	return true
}

func (s *scene) made(durable bool, sum piece.Fingerprint, labels ...lead.Label) (news lead.News) {
	for _, label := range labels {
		s.files++
		file := piece.File{Hash: piece.Hash{0, s.files}, Size: 1}
		news.Gained = append(news.Gained, lead.Hold{Owner: label.Attempt, File: file, Durable: durable})
		news.Products = append(news.Products, lead.Product{Label: label, File: file, Rows: 1, Sum: sum})
	}
	return news
}

func (s *scene) fromDriver(command string, words []string) (known bool) {
	o := order.Orders{Attempt: s.job}
	switch command {
	case "feed": // [unresolved]
		if !slices.Contains(words, "unresolved") {
			defer s.Resolved(lead.Resolve{Attempt: s.job, Feed: feed}, [][]piece.Split{splits}, nil)
		}
		o.Fresh, o.Feeds = true, []*order.Feed{feed}
	case "recall":
		o.Fresh, o.Recall = true, true
	case "lay":
		s.layout = layOut(words)
		o.Layouts = []*order.Layout{s.layout}
	case "reduce": // [packed]
		o.Steps = []order.Steps{{Stage: stage.ID, Reduce: true, PartTo: []piece.Site{"b"}, Pack: len(words) > 0}}
	case "spent": // GROUP
		o.Steps = []order.Steps{{Stage: stage.ID, Group: number(words[0]), Standing: order.Spent}}
	case "confirm": // the latest file
		o.Confirm = &order.Confirm{Files: []piece.File{{Hash: piece.Hash{0, s.files}, Size: 1}}}
	default:
		return false
	}
	s.Ordered("b", o)
	return true
}

// layOut gives a layout of the run in which each batch's fingerprint is 1. It has one
// group, or two in "bands" of their own. If it is "open", it does not name the run of share 0.
func layOut(words []string) *order.Layout {
	l := new(*layout)
	switch strings.Join(words, " ") {
	case "open":
		l.Open, l.Runs = piece.Share(0), []piece.Fingerprint{0, 9}
	case "bands":
		l.Bounds, l.Bands = piece.Bounds{piece.Key("m")}, [][]int{{1}, {1}}
	}
	return l
}

func (s *scene) fromShell(command string, words []string) (known bool) {
	switch command {
	case "wait":
		d, _ := time.ParseDuration(words[0])
		s.now += d
	case "refuse": // the splits
		s.Resolved(lead.Resolve{Attempt: s.job, Feed: feed}, nil, errors.New("a load is forged"))
	case "release": // the job, which keeps nothing, and go on to the next
		s.Release(s.job, func(piece.Hash) bool { return false })
		s.job += "+"
	case "ship": // a split [just as NODE is lost]
		for _, name := range words {
			s.Left(piece.Node(name))
		}
		s.Ship("load", splits[0].File, "b", true, func(o lead.Outcome) { s.say("shipped: %v", o.Fault == lead.None) })
	default:
		return false
	}
	return true
}

func (s *scene) say(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *scene) decide() string {
	defer s.out.Reset()
	decisions := decideWithAnswers(s.Lead, s.now)
	for _, d := range decisions.Directives {
		s.describeDirective(d)
	}
	for _, r := range decisions.Reports {
		s.describeReport(r.Report)
	}
	return s.out.String()
}

// decideWithAnswers decides again if nodes are asked to look files up. They have told of all that they hold already.
func decideWithAnswers(l *lead.Lead, now time.Duration) lead.Decisions {
	first, asked := l.Decide(now), false
	for _, d := range first.Directives {
		for _, q := range d.Questions {
			if q.Purpose == replica.Lookup {
				l.Heard(d.Node, lead.News{Answers: []replica.Answer{{Purpose: q.Purpose, Seq: q.Seq}}})
				asked = true
			}
		}
	}
	if asked {
		second := l.Decide(now)
		first.Directives, first.Reports = append(first.Directives, second.Directives...), append(first.Reports, second.Reports...)
	}
	return first
}

// describeDirective also has the node drop what it is told to.
func (s *scene) describeDirective(d lead.Directive) {
	for _, id := range d.Cancel {
		s.say("%s: stop %d", d.Node, id)
	}
	for _, task := range d.Start {
		s.tasks[task.ID] = started{task, d.Node}
		batch := ""
		if task.Op == lead.Map || task.Op == lead.Reuse {
			batch = fmt.Sprint(", batch ", task.Outputs[0].Batch)
		}
		s.say("%s: task %d, %v of %d files%s", d.Node, task.ID, task.Op, len(task.Inputs), batch)
	}
	dropped := d.Discard
	for _, r := range d.Release {
		dropped = append(dropped, r.Holds...)
	}
	if len(dropped) > 0 {
		s.say("%s: delete %d files", d.Node, len(dropped))
		s.Heard(d.Node, lead.News{Dropped: dropped})
	}
}

func (s *scene) describeReport(r order.Report) {
	if m := r.Recalled; m != nil {
		s.say("report: recalls %d feeds and %d layouts", len(m.Feeds), len(m.Layouts))
	}
	for _, p := range r.Progress {
		if p.Sample != nil {
			s.say("report: mapped, run %d", p.Run)
		}
	}
	for _, h := range r.Holdings {
		words := []string{"report: holds"}
		for _, p := range h.Pieces {
			words = append(words, p.Cover.String())
		}
		for _, p := range h.Parts {
			words = append(words, fmt.Sprintf("part (kept: %v)", p.Kept))
		}
		if h.Packed > 0 {
			words = append(words, "packed")
		}
		if h.Plain {
			words = append(words, "and cannot pack it")
		}
		if s.layout.Groups() > 1 {
			words = append(words, fmt.Sprint("of group ", h.Group))
		}
		s.say("%s", strings.Join(words, " "))
	}
	if r.Confirmed != nil {
		s.say("report: confirmed: %v, by %v", r.Confirmed.All, r.Confirmed.Witnesses)
	}
	if r.Failure != "" {
		s.say("report: failure: %s", r.Failure)
	}
}
