package main

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"braid/api"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
	"braid/internal/piece"
)

// startChain has the data at a and b, whose only quick way to each other is through c and then d.
// Its rollup needs several seconds of those links, so a fault finds most groups unfinished.
func startChain(t *testing.T) (*labtest.Cluster, *api.Job) {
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
	return c, c.Submit("a", "SELECT k, bit_xor(v) AS digest FROM t GROUP BY k")
}

// explained is the job's last stage, as an analyst gets it.
func explained(c *labtest.Cluster, job *api.Job) *api.StageStatus {
	var e api.Explanation
	c.Must(protojson.Unmarshal([]byte(c.Do("a", "explain", "--json", job.Id)), &e))
	if stages := e.GetRun().GetStages(); len(stages) > 0 {
		return stages[len(stages)-1]
	}
	return &api.StageStatus{}
}

// unfinished waits for a group that is under way, and for which pick names c or d.
func unfinished(t *testing.T, c *labtest.Cluster, job *api.Job, pick func(*api.Group) []string) (site string) {
	labtest.Eventually(t, func() error {
		stage := explained(c, job)
		if stage.GroupCount > 0 && stage.GroupsDone == stage.GroupCount {
			t.Fatal("the job ended before the fault could be aimed")
		}
		for _, g := range stage.Groups {
			for _, site = range pick(g) {
				if !g.Done && site >= "c" {
					return nil
				}
			}
		}
		return errors.New("there is no such group")
	})
	return site
}

func TestAJobOutlivesARelayThatDies(t *testing.T) {
	t.Parallel()
	c, job := startChain(t)
	relay := unfinished(t, c, job, func(g *api.Group) []string { return g.Via })
	c.Fault("kill: " + relay)
	stranded := func(g *api.Group) bool { return !g.Done && slices.Contains(g.Via, relay) }
	if !slices.ContainsFunc(explained(c, job).Groups, stranded) {
		t.Errorf("%s was relaying nothing when it died", relay)
	}
	c.Check(job)
}

func TestGroupsMoveWhileTheirReducerIsDark(t *testing.T) {
	t.Parallel()
	c, job := startChain(t)
	dark := unfinished(t, c, job, func(g *api.Group) []string { return []string{g.Reducer} })
	c.Fault("cut: " + dark)
	c.Check(job)
	stage := explained(c, job)
	left := func(m *api.Move) bool { return m.From == dark }
	if !slices.ContainsFunc(stage.Groups, func(g *api.Group) bool { return slices.ContainsFunc(g.Moves, left) }) {
		t.Errorf("no group moved from %s", dark)
	}
	checkStable(t, stage.Market, int(stage.GroupCount))
}

// checkStable goes by the market's description in braid.proto alone.
func checkStable(t *testing.T, market *api.Market, groups int) {
	if len(market.GetBids()) != groups {
		t.Fatalf("the market has %d bids for %d groups", len(market.GetBids()), groups)
	}
	seated := func(kind, site int32, claim float64) (count int32) {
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
