package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

// startChain has the data at a and b, whose only quick way to each other is through c and then d.
func startChain(t *testing.T, events ...string) *labtest.Cluster {
	sites := labtest.Sites(4, 1)
	links := scenario.FullMesh(sites, 2, 10)
	for i, l := range links {
		if slices.Contains([][2]piece.Site{{"a", "c"}, {"c", "d"}, {"b", "d"}}, l.Between) {
			links[i].Mbps = 8
		}
	}
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Links: links})
	for _, site := range []piece.Site{"a", "b"} {
		c.Load(site, "t", fmt.Sprintf("SELECT hash(range) AS k, hash('%s' || range) AS v FROM range(500000)", site))
	}
	for _, event := range events {
		c.Fault(event)
	}
	return c
}

// chainRollup needs several seconds of the chain's links.
const chainRollup = "SELECT k, bit_xor(v) AS digest FROM t GROUP BY k"

// These are what an analyst's script would take from explain --json.
type (
	shownStage struct {
		Groups []shownGroup
		Market shownMarket
	}
	shownGroup struct {
		Reducer string
		Via     []string
		Moves   []shownMove
		Done    bool
	}
	shownMove   struct{ From string }
	shownMarket struct {
		Bids []struct {
			Kind, Reducer int
			Wishes        []int
			Claims        []float64
		}
		Seats []struct {
			BySite []int `json:"by_site"`
		}
	}
)

func lastStage(c *labtest.Cluster, job *api.Job) (stage shownStage) {
	var e struct{ Run struct{ Stages []shownStage } }
	c.Must(json.Unmarshal([]byte(c.Do("a", "explain", "--json", job.Id)), &e))
	if n := len(e.Run.Stages); n > 0 {
		stage = e.Run.Stages[n-1]
	}
	return stage
}

func TestAJobOutlivesARelayThatDies(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	relaying := c.Hold(crash.PieceUnsent, "c", "d") // which have no rows of their own
	job := c.Submit("a", chainRollup)
	relay := string(relaying.Await().Name.Site())
	c.Fault("kill: " + relay)
	relaying.Release()
	stranded := func(g shownGroup) bool { return !g.Done && slices.Contains(g.Via, relay) }
	if !slices.ContainsFunc(lastStage(c, job).Groups, stranded) {
		t.Errorf("%s was relaying nothing when it died", relay)
	}
	c.Check(job)
}

func TestGroupsMoveWhileTheirReducerIsDark(t *testing.T) {
	t.Parallel()
	// With a and b slow to reach, the middle is the place to reduce.
	c := startChain(t, "link: [c, a], mbps: 1, one_way: true", "link: [d, b], mbps: 1, one_way: true")
	reducing := c.Hold(crash.TaskBegun("reduce"), "c", "d")
	job := c.Submit("a", chainRollup)
	dark := string(reducing.Await().Name.Site())
	c.Fault("cut: " + dark)
	reducing.Release()
	c.Check(job)
	stage := lastStage(c, job)
	left := func(m shownMove) bool { return m.From == dark }
	if !slices.ContainsFunc(stage.Groups, func(g shownGroup) bool { return slices.ContainsFunc(g.Moves, left) }) {
		t.Errorf("no group moved from %s", dark)
	}
	checkStable(t, stage.Market, len(stage.Groups))
}

// checkStable goes by the market's description in braid.proto alone.
func checkStable(t *testing.T, market shownMarket, groups int) {
	if len(market.Bids) != groups {
		t.Fatalf("the market has %d bids for %d groups", len(market.Bids), groups)
	}
	seated := func(kind, site int, claim float64) (count int) {
		for _, rival := range market.Bids {
			if rival.Kind == kind && rival.Reducer == site && rival.Claims[site] >= claim {
				count++
			}
		}
		return count
	}
	var turnedAway int
	for g, bid := range market.Bids {
		seats, got := market.Seats[bid.Kind].BySite, slices.Index(bid.Wishes, bid.Reducer)
		if got < 0 || seated(bid.Kind, bid.Reducer, 0) > seats[bid.Reducer] {
			t.Fatalf("group %d has no seat at site %d", g, bid.Reducer)
		}
		for _, site := range bid.Wishes[:got] {
			if turnedAway++; seated(bid.Kind, site, bid.Claims[site]) < seats[site] {
				t.Errorf("group %d and site %d would both rather have each other", g, site)
			}
		}
	}
	if turnedAway == 0 {
		t.Error("every group got its first wish, so stability was not tested")
	}
}
