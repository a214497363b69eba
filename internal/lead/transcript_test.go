package lead_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
)

// The files in testdata are conversations with the lead of site a, which has
// share 0 of a stage: two splits, each on every node. Site b has share 1. Each
// command is answered with what the lead decides. Run with -rewrite to accept
// new answers.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scene{Lead: lead.New(lead.Config{Site: "a", Copies: func(piece.Owner) int { return 2 }}), tasks: map[uint64]started{}}
		s.Members(nil, []piece.Node{"a/0"}, []piece.Site{"a", "b"})
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var words []string
			for _, arg := range d.CmdArgs {
				words = append(words, arg.Key)
			}
			s.tell(t, d.Cmd, words)
			return s.decide()
		})
	})
}

var (
	splits = []piece.Split{{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Rows: 1e6}, {File: piece.File{Hash: piece.Hash{2}, Size: 1}, Rows: 1e6}}
	stage  = &piece.Stage{ID: piece.Name("rollup"), Title: "rollup", Sides: []piece.Side{{Scan: &piece.Scan{Table: "t"}}}}
	feed   = &order.Feed{ID: piece.Name("feed"), Stage: stage, Sites: []piece.Site{"a", "b"}, Publish: true}
	layout = &order.Layout{ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Runs: []piece.Fingerprint{2, 9}, Bands: [][]int{nil, nil}, First: [][]int{nil, nil}}
)

type scene struct {
	*lead.Lead
	now   time.Duration
	tasks map[uint64]started
	files byte
}

type started struct {
	lead.Task
	node piece.Node
}

func (s *scene) tell(t *testing.T, command string, words []string) {
	switch command {
	case "join":
		for _, name := range words {
			holds := []lead.Hold{{Owner: "load", File: splits[0].File, Durable: true}, {Owner: "load", File: splits[1].File, Durable: true}}
			s.Heard(piece.Node(name), lead.News{Slots: 1, Gained: holds})
		}
	case "lose":
		s.Left(piece.Node(words[0]))
	case "wait":
		d, _ := time.ParseDuration(words[0])
		s.now += d
	case "feed": // [early]
		feed := new(*feed)
		if len(words) > 0 {
			feed.Waves = []int{1, 1}
		}
		s.Ordered("b", order.Orders{Attempt: "job", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
		s.Resolved(lead.Resolve{Attempt: "job", Feed: feed}, [][]piece.Split{splits}, nil)
	case "lay": // [open|named] one group, of the run in which each batch's fingerprint is 1; with a word, the head is share 2
		layout := new(*layout)
		if len(words) > 0 {
			layout.Runs, layout.Heads = []piece.Fingerprint{2, 9, 1}, []order.Head{{Bands: []int{0}}}
		}
		if slices.Contains(words, "open") {
			layout.Open = piece.Share(0)
		}
		s.Ordered("b", order.Orders{Attempt: "job", Memo: order.Memo{Layouts: []*order.Layout{layout}}})
	case "reduce":
		s.Ordered("b", order.Orders{Attempt: "job", Steps: []order.Steps{{Stage: stage.ID, Reduce: true, PartTo: []piece.Site{"b"}}}})
	case "arrives": // COVER, as a number
		cover, _ := strconv.Atoi(words[0])
		s.Heard("a/0", s.made(false, 0, lead.Label{Attempt: "job", Kind: lead.Piece, Of: layout.ID, Cover: piece.Cover(cover)}))
	case "end": // TASK [FINGERPRINT]
		id, _ := strconv.ParseUint(words[0], 10, 64)
		sum, _ := strconv.Atoi(append(words, "1")[1])
		task := s.tasks[id]
		news := s.made(task.Durable, piece.Fingerprint(sum), task.Outputs...)
		if task.Op == lead.Copy {
			news.Gained = []lead.Hold{{Owner: task.Owner, File: task.Inputs[0].File, Durable: true}}
		}
		news.Outcomes = []lead.Outcome{{Task: id}}
		s.Heard(task.node, news)
	default:
		t.Fatalf("unknown command %q", command)
	}
}

func (s *scene) made(durable bool, sum piece.Fingerprint, labels ...lead.Label) (news lead.News) {
	for _, label := range labels {
		s.files++
		file := piece.File{Hash: piece.Hash{0, s.files}, Size: 1}
		news.Gained = append(news.Gained, lead.Hold{Owner: "job", File: file, Durable: durable})
		news.Products = append(news.Products, lead.Product{Label: label, File: file, Sum: sum})
	}
	return news
}

func (s *scene) decide() string {
	var out strings.Builder
	decisions := s.Decide(s.now)
	for _, d := range decisions.Directives {
		for _, id := range d.Cancel {
			fmt.Fprintf(&out, "%s: stop %d\n", d.Node, id)
		}
		for _, task := range d.Start {
			s.tasks[task.ID] = started{task, d.Node}
			fmt.Fprintf(&out, "%s: task %d, %v of %d files", d.Node, task.ID, task.Op, len(task.Inputs))
			if task.Op == lead.Map {
				fmt.Fprintf(&out, ", batch %d", task.Outputs[0].Batch)
			}
			out.WriteString("\n")
		}
	}
	for _, r := range decisions.Reports {
		for _, p := range slices.DeleteFunc(r.Progress, func(p order.Progress) bool { return p.Sample == nil }) {
			fmt.Fprintf(&out, "report: mapped, run %d\n", p.Run)
		}
		for _, h := range r.Holdings {
			out.WriteString("report: holds")
			for _, p := range h.Pieces {
				fmt.Fprintf(&out, " %v", p.Cover)
			}
			for _, p := range h.Parts {
				fmt.Fprintf(&out, " part (kept: %v)", p.Kept)
			}
			out.WriteString("\n")
		}
	}
	return out.String()
}
