package driver

import (
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

// stockOf has one part for each of the holders, such as "aB": a site in capitals has its copy. Site d does not answer.
func stockOf(holders ...string) stock {
	s := stock{sites: []piece.Site{"a", "b", "c", "d"}, has: map[piece.Site]map[piece.Hash][]piece.Node{"a": {}, "b": {}, "c": {}}}
	s.complete = map[piece.Site]bool{"a": true, "b": true, "c": true}
	for i, letters := range holders {
		part := piece.Part{File: piece.File{Hash: piece.Hash{byte(i)}}}
		for _, letter := range strings.Split(letters, "") {
			at := piece.Site(strings.ToLower(letter))
			if part.Sites = append(part.Sites, at); string(at) != letter {
				s.has[at][part.Hash] = []piece.Node{piece.Node(at + "/0")}
			}
		}
		s.parts = append(s.parts, part)
	}
	return s
}

func TestEachPartIsReadAtASiteThatHasItAndIfPossibleStays(t *testing.T) {
	for _, c := range []struct {
		holders       []string
		leaving, want string
	}{
		{[]string{"AB", "BA"}, "", "ab"},
		{[]string{"aB", "aC", "dC"}, "", "bcc"},
		{[]string{"aB", "Ab", "AC"}, "", "bac"},
		{[]string{"AB", "Ad", "cA"}, "a", "baa"},
		{[]string{"AB", "ad"}, "", ""},
	} {
		s, got := stockOf(c.holders...), ""
		if avoid, except, found := s.choose(func(at piece.Site) bool { return string(at) == c.leaving }); found {
			for _, part := range s.parts {
				at := tabledb.FirstChoice(part.Sites, avoid)
				if i := slices.IndexFunc(except, func(e tabledb.PartAt) bool { return e.Part == part.Hash }); i >= 0 {
					at = except[i].Site
				}
				got += string(at)
			}
		}
		if got != c.want {
			t.Errorf("parts at %v, with %q leaving, are read at %q; want %q", c.holders, c.leaving, got, c.want)
		}
	}
}

func TestAPartIsGoneOnlyIfEverySiteIsKnownToLackIt(t *testing.T) {
	s := stockOf("ab", "aB", "ad", "ac")
	s.complete["c"] = false
	for i, want := range []bool{true, false, false, false} {
		if got := s.isGone(piece.Hash{byte(i)}); got != want {
			t.Errorf("part %d is gone: %v", i, got)
		}
	}
}

func TestAnOutputIsNotReadAtASiteThatCannotDialOut(t *testing.T) {
	c := meshtest.Start(t, "a/0", "b/0", "c/0")
	office := &term{Supervisor: &Supervisor{Config: Config{Mesh: c.Mesh("a/0")}}, self: "a", atlas: job.NewAtlas(), began: time.Now()}
	meshtest.Eventually(t, "a reaches the others", func() bool { return office.Mesh.Reachable("b") && office.Mesh.Reachable("c") })
	hear := func(site piece.Site, shutIn bool) {
		office.atlas.Heard(site, order.Bulletin{Links: map[piece.Site]order.Link{"a": {Down: shutIn}}}, office.now())
	}
	for _, site := range []piece.Site{"b", "c"} {
		office.atlas.Add(site, 0)
		office.atlas.Connected(site)
		hear(site, site == "b")
	}
	office.began = office.began.Add(-time.Minute)
	copies := []piece.Site{"b", "c"}
	choice := func() piece.Site {
		return tabledb.FirstChoice(copies, toAvoid(copies, office.isLeaving, office.isDarkNow))
	}
	if at := choice(); at != "c" {
		t.Errorf("a new job reads at %s", at)
	}
	reader := &attempt{term: office, heldUp: true, rereading: rereading{readAt: copies[:1]}, driver: job.New(job.Config{Atlas: office.atlas}, 0)}
	if why := reader.trouble().why; !strings.Contains(why, "other sites than b") {
		t.Errorf("a job that reads at b has the trouble %q", why)
	}
	if hear("b", false); choice() != "b" {
		t.Error("b is still avoided once it can dial out")
	}
}
