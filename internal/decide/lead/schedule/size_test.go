package schedule_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A largeShare is a site whose maps end at once, and whose combines never do.
type largeShare struct {
	*race
	maps     map[piece.Node]int
	combines map[uint64]piece.Node // under way
	named    int                   // the most inputs of one decision
}

// settle decides until nothing more has started for a second.
func (s *largeShare) settle() {
	for quiet := 0; quiet < 20; quiet, s.now = quiet+1, s.now+lead.Tick {
		named := 0
		for _, d := range s.Decide(s.now).Directives {
			for _, id := range d.Cancel {
				delete(s.combines, id)
			}
			for _, task := range d.Start {
				if quiet, named = 0, named+len(task.Inputs); task.Op == lead.Combine {
					s.combines[task.ID] = d.Node
				} else {
					s.endMap(d.Node, task)
				}
			}
		}
		s.named = max(s.named, named)
	}
}

func (s *largeShare) endMap(node piece.Node, task lead.Task) {
	s.maps[node]++
	file := piece.File{Hash: piece.Hash{2}, Size: 1}
	binary.BigEndian.PutUint64(file.Hash[1:], uint64(task.Outputs[0].Batch))
	s.Heard(node, lead.News{
		Gained: []lead.Hold{{Owner: task.Owner, File: file}}, Outcomes: []lead.Outcome{{Task: task.ID}},
		Products: []lead.Product{{Label: task.Outputs[0], File: file, Rows: 1, Sum: 1}},
	})
}

func TestAVeryLargeShareIsCombinedInBoundedStepsAndADeathCostsOnlyItsNodesMaps(t *testing.T) {
	const splits, batches, bands = 65536, 16384, 40
	s := &largeShare{race: newRace(slices.Repeat([]int{64}, 8)...), maps: map[piece.Node]int{}, combines: map[uint64]piece.Node{}}
	s.split.Rows = 16e6
	s.enterWith("job", piece.Rank{}, 0, splits)
	s.settle()
	held := s.maps["a/3"]
	if all := sum(s.maps); all != batches {
		t.Fatalf("%d splits of the largest size made %d maps, want %d", splits, all, batches)
	}

	layout := &order.Layout{ID: piece.Name("layout"), Stage: stage.ID, Feed: feed.ID, Runs: []piece.Fingerprint{batches, 0}, Bands: make([][]int, 2)}
	for g := 1; g < bands; g++ {
		layout.Bounds, layout.Bands[0] = append(layout.Bounds, piece.Key{byte(g)}), append(layout.Bands[0], g)
	}
	s.Ordered("b", order.Orders{Attempt: "job", Memo: order.Memo{Layouts: []*order.Layout{layout}}})
	if s.settle(); len(s.combines) != bands || s.named > 10*batches {
		t.Fatalf("%d of %d combines started, and one decision named %d inputs", len(s.combines), bands, s.named)
	}

	s.Left("a/3")
	clear(s.maps)
	s.settle()
	lost := 0
	for _, node := range s.combines {
		if node == "a/3" {
			lost++
		}
	}
	if again := sum(s.maps); again != held || lost == 0 || len(s.combines) != bands+lost {
		t.Errorf("a node died with %d maps' files and %d combines; %d maps and %d combines ran again", held, lost, again, len(s.combines)-bands)
	}
}

func sum(counts map[piece.Node]int) (all int) {
	for _, n := range counts {
		all += n
	}
	return all
}
