package lead_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
)

// A twinScene is site a, which has no share, and the group of keys from "m" on. Site b reads two slices.
type twinScene struct {
	*scene
	resolve lead.Resolve
}

func keptPart(id byte, from, before string, sites ...piece.Site) piece.Part {
	keys := piece.Range{From: piece.Key(from), Before: piece.Key(before)}
	return piece.Part{File: piece.File{Hash: piece.Hash{id}, Size: 1}, Range: keys, Rows: 1, Sites: sites}
}

// newTwinScene gives a/0 the listed parts. Part 10 is outside the group, and b lacks part 20.
func newTwinScene(held ...byte) twinScene { return newSceneReadBy("b", held...) }

func newSceneReadBy(reader piece.Site, held ...byte) twinScene {
	f := new(*feed)
	f.Sites, f.Slices = []piece.Site{reader, "c"}, []order.SliceRead{{Attempt: "noon", Readers: []byte{0, 0, 0}}, {Attempt: "dusk", Readers: []byte{1}}}
	s := twinScene{newScene(), lead.Resolve{Attempt: "job", Feed: f, Parts: [][]piece.Part{
		{keptPart(10, "", "m", "a", "b"), keptPart(11, "m", "t", "a", "b"), keptPart(12, "t", "", "a", "b")},
		{keptPart(20, "", "", "a", "c")},
	}}}
	news := lead.News{Slots: 1}
	for _, id := range held {
		news.Gained = append(news.Gained, lead.Hold{Owner: f.Slices[id/20].Attempt, File: keptPart(id, "", "").File, Durable: true})
	}
	s.Heard("a/0", news)
	s.layout = layOut([]string{"bands"})
	s.Ordered("b", order.Orders{Attempt: s.job, Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{f}, Layouts: []*order.Layout{s.layout}}})
	return s
}

func (s twinScene) lookUp() { s.Resolved(s.resolve, nil, nil) }

func (s twinScene) has(kind lead.Kind, cover piece.Cover, run piece.Fingerprint, set lead.PartSet) {
	news := s.made(kind == lead.Part, 0, lead.Label{Attempt: s.job, Kind: kind, Of: s.layout.ID, Group: 1, Cover: cover, Run: run})
	if kind == lead.Packed {
		news.Products[0].Recipe, news.Products[0].Slices = []piece.File{{Hash: piece.Hash{99}, Size: 1}}, set
	}
	s.Heard("a/0", news)
}

func (s twinScene) order(steps order.Steps) string {
	steps.Stage, steps.Group = stage.ID, 1
	s.Ordered("b", order.Orders{Attempt: s.job, Steps: []order.Steps{steps}})
	return s.decide()
}

// against names the parts of slices that the task of that sort was given, and its PartSet.
func (s twinScene) against(op lead.Op) string {
	for _, task := range s.tasks {
		if _, bySide := lead.Apart(task.Sliced, task.Inputs); task.Op == op {
			var ids []byte
			for _, in := range slices.Concat(bySide...) {
				ids = append(ids, in.File.Hash[0])
			}
			return fmt.Sprintf("%v %03b, recipe of %d", ids, task.Sliced.Set(), len(task.RecipeOf(0)))
		}
	}
	return "no task"
}

func TestAPartIsPackedAgainstTheSlicesAtBothSites(t *testing.T) {
	for name, c := range map[string]struct {
		held  []byte
		to    piece.Site
		bases []piece.Cover
		want  string
	}{
		"all":             {[]byte{10, 11, 12, 20}, "b", nil, "[11 12] [011], recipe of 1"},
		"another site":    {[]byte{10, 11, 12, 20}, "c", nil, "[20] [100], recipe of 1"},
		"one is lost":     {[]byte{10, 12, 20}, "b", nil, "[12] [010], recipe of 1"},
		"all are lost":    {nil, "b", nil, "[] [], recipe of 1"},
		"beside a piece":  {[]byte{11, 12}, "b", []piece.Cover{2}, "[11 12] [011], recipe of 2"},
		"already a piece": {[]byte{11, 12}, "b", []piece.Cover{1}, "[] [], recipe of 2"},
	} {
		s := newTwinScene(c.held...)
		s.lookUp()
		s.decide()
		s.has(lead.Piece, 1, 2, nil)
		s.has(lead.Piece, 2, 9, nil)
		s.has(lead.Part, 0, 11, nil)
		if s.order(order.Steps{PartTo: []piece.Site{c.to}, Pack: true, Bases: c.bases}); s.against(lead.Pack) != c.want {
			t.Errorf("%s: packed against %s, want %s", name, s.against(lead.Pack), c.want)
		}
	}
}

func TestUnpackingWaitsForTheSlicesToBeLookedUp(t *testing.T) {
	for name, c := range map[string]struct {
		held   []byte
		unread []piece.Owner
		want   string
	}{
		"found":     {[]byte{11, 12, 20}, nil, "[12 20] [110], recipe of 0"},
		"lost part": {[]byte{11, 20}, nil, "no task"},
		"no record": {[]byte{11, 12, 20}, []piece.Owner{"noon"}, "no task"},
	} {
		s := newTwinScene(c.held...)
		s.has(lead.Packed, 0, 11, lead.PartSet{0b110})
		if said := s.order(order.Steps{Unpack: true}); strings.Contains(said, "cannot pack") || len(s.tasks) > 0 {
			t.Errorf("%s: before the lookup, the lead said:\n%s", name, said)
		}
		s.resolve.Unread = c.unread
		s.lookUp()
		if said := s.decide(); s.against(lead.Unpack) != c.want || strings.Contains(said, "cannot pack") != (c.want == "no task") {
			t.Errorf("%s: unpacked against %s, want %s; the lead said:\n%s", name, s.against(lead.Unpack), c.want, said)
		}
	}
}

func TestARelayedPartIsPackedForItsTwinAndPassedOnUnread(t *testing.T) {
	sent := func(s twinScene) (to []piece.Site) {
		for _, task := range s.tasks {
			if task.Op == lead.Send && task.Product.Label.Kind == lead.Packed {
				to = append(to, task.To)
			}
		}
		return to
	}
	sender, steps := newTwinScene(10, 11, 12, 20), order.Steps{PartTo: []piece.Site{"b"}, Pack: true, Via: "c"}
	sender.lookUp()
	sender.has(lead.Part, 0, 11, nil)
	if sender.order(steps); sender.against(lead.Pack) != "[11 12] [011], recipe of 1" {
		t.Errorf("it was packed against %s", sender.against(lead.Pack))
	}

	relay := newTwinScene(10, 11, 12, 20)
	relay.lookUp()
	relay.has(lead.Packed, 0, 11, lead.PartSet{0b011})
	if relay.order(order.Steps{PassTo: "b"}); !slices.Equal(sent(relay), []piece.Site{"b"}) || relay.against(lead.Unpack) != "no task" {
		t.Errorf("the relay has the tasks %+v", relay.tasks)
	}
}

// newHomeScene is a twinScene in which site a reads the first slice, and has made its own piece.
func newHomeScene(tight int64, isBase bool, held ...byte) (twinScene, piece.File) {
	s := newSceneReadBy("a", held...)
	s.Resolved(s.resolve, [][]piece.Split{nil}, nil)
	news := s.made(false, 0, lead.Label{Attempt: s.job, Kind: lead.Piece, Of: s.layout.ID, Group: 1, Cover: 1, Run: 2})
	news.Products[0].Tight, news.Products[0].IsBase, news.Slots = tight, isBase, 0
	s.Heard("a/0", news)
	return s, news.Products[0].File
}

func TestAPieceStandsOnlyForJustTheSlicesThatTheTwinWillRead(t *testing.T) {
	for name, c := range map[string]struct {
		isBase bool
		held   []byte
		to     piece.Site
		want   string
	}{
		"all its own":     {true, []byte{11, 12, 20}, "b", "[0] [011], recipe of 1"},
		"it is no base":   {false, []byte{11, 12, 20}, "b", "[11 12] [011], recipe of 1"},
		"one is lost":     {true, []byte{12, 20}, "b", "[12] [010], recipe of 1"},
		"another's parts": {true, []byte{11, 12, 20}, "c", "[20] [100], recipe of 1"},
	} {
		s, _ := newHomeScene(0, c.isBase, c.held...)
		s.has(lead.Part, 0, 11, nil)
		if s.order(order.Steps{PartTo: []piece.Site{c.to}, Pack: true}); s.against(lead.Pack) != c.want {
			t.Errorf("%s: packed against %s, want %s", name, s.against(lead.Pack), c.want)
		}
	}
}

func TestAPieceThatWasCodedToStayIsCodedAgainBeforeItIsSent(t *testing.T) {
	s, loose := newHomeScene(1, true, 11, 12)
	reading := func(op lead.Op) (files []piece.File) {
		for _, task := range s.tasks {
			if task.Op == op && task.Excerpt == nil {
				files = append(files, task.Inputs[0].File)
			}
		}
		return files
	}
	said := s.order(order.Steps{Sends: []order.Send{{Cover: 1, To: "b"}}})
	if reading(lead.Send) != nil || !slices.Equal(reading(lead.Combine), []piece.File{loose}) {
		t.Fatalf("the lead said:\n%s", said)
	}
	s.has(lead.Piece, 1, 2, nil)
	if said := s.decide(); len(reading(lead.Send)) != 1 || reading(lead.Send)[0] == loose {
		t.Errorf("once it was coded again, the lead said:\n%s", said)
	}
}
