// Package egress_test tries the counting, pricing and limiting of jobs' traffic on a real cluster.
package egress_test

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

// sorted sends every row at least once, and its rows hardly compress.
const sorted = "FROM noise ORDER BY n"

func status(c *labtest.Cluster, job *api.Job) *api.JobStatus {
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	return status
}

func run(c *labtest.Cluster, req *api.SubmitRequest) *api.JobStatus {
	job, err := c.At("a").Run(c.Context(), req, nil)
	c.Must(err)
	return status(c, job)
}

func TestEgress(t *testing.T) {
	c := labtest.Start(t, labtest.Sites(3, 1))
	for _, site := range c.Sites {
		c.Load(site.Name, "noise", fmt.Sprintf("SELECT hash(range, '%s') AS n FROM range(300000)", site.Name))
	}
	for _, price := range []string{"d=1", "a=-1", "a=NaN", "a=cheap"} {
		if _, err := c.Braid(c.Context(), "a", "policy", "--egress-price", "b=7,"+price); err == nil {
			t.Errorf("the price %s is taken", price)
		}
	}
	if policy := c.Do("a", "policy", "--egress-price", "a=100,c=900"); strings.Count(policy, "egress-price") != 2 {
		t.Errorf("the policy has not just those two prices:\n%s", policy)
	}
	t.Run("a finished job has its cost", func(t *testing.T) { testCost(t, c.For(t)) })
	t.Run("the cheapest routes cost less", func(t *testing.T) { testCheapest(t, c.For(t)) })
	t.Run("a limit ends a job", func(t *testing.T) { testLimit(t, c.For(t)) })
	t.Run("a cancelled job keeps its count", func(t *testing.T) { testCancelled(t, c.For(t)) })
}

func testCost(t *testing.T, c *labtest.Cluster) {
	got := run(c, &api.SubmitRequest{Sql: sorted, Name: "sorted", Placement: "priced,no-packing"})
	var bytes, cost float64
	for _, link := range got.Links {
		bytes, cost = bytes+float64(link.Bytes), cost+map[string]float64{"a": 100, "c": 900}[link.From]*float64(link.Bytes)/1e9
	}
	if got.LinkBytes != int64(bytes) || got.LinkBytes < got.Job.Bytes || cost == 0 || math.Abs(got.EgressCost-cost) > 1e-9 {
		t.Errorf("an output of %d bytes has sent %d at a cost of %v, over %v", got.Job.Bytes, got.LinkBytes, got.EgressCost, got.Links)
	}
	if most := 900 * float64(got.Job.ProbeBytes) / 1e9; got.Job.ProbeCost > most+1e-9 {
		t.Errorf("its probes have sent %d bytes, at a cost of %v", got.Job.ProbeBytes, got.Job.ProbeCost)
	}
	probeCost := strconv.FormatFloat(got.Job.ProbeCost, 'f', -1, 64) // as JSON has it, without an exponent
	for by, key := range map[string]string{"user": "admin", "name": "sorted", "job": got.Job.Id} {
		want := fmt.Sprintf(`{"key":%q,"jobs":1,"link_bytes":%d,"egress_cost":%v,"probe_bytes":%d,"probe_cost":%v}`+"\n",
			key, got.LinkBytes, got.EgressCost, got.Job.ProbeBytes, probeCost)
		if listed := c.Do("c", "cost", "--json", "--by", by); listed != want {
			t.Errorf("got %s, want %s", listed, want)
		}
	}
}

// The keys must all meet and little comes out, so it is cheapest to reduce them all at the dearest site.
func testCheapest(t *testing.T, c *labtest.Cluster) {
	const sql = "SELECT count(DISTINCT n) AS keys FROM noise"
	dealt, cheapest := run(c, &api.SubmitRequest{Sql: sql, Placement: "hash"}), run(c, &api.SubmitRequest{Sql: sql, Placement: "cheapest"})
	c.Check(cheapest.Job)
	for _, link := range cheapest.Links {
		if link.From == "c" && link.Bytes > 1e4 || cheapest.EgressCost > dealt.EgressCost {
			t.Errorf("it costs %v, against %v by hash, and sends %v", cheapest.EgressCost, dealt.EgressCost, link)
		}
	}
}

func testLimit(t *testing.T, c *labtest.Cluster) {
	own := run(c, &api.SubmitRequest{Sql: sorted, Limits: &api.Limits{Egress: new(int64(1e6))}})
	if !strings.Contains(own.Job.Reason, "its egress limit of 1.0 MB") || own.LinkBytes <= 1e6 {
		t.Errorf("the job has sent %d bytes, and is %v: %s", own.LinkBytes, own.Job.State, own.Job.Reason)
	}
	_, err := c.At("a").Retry(c.Context(), own.Job.Id)
	c.Must(err)
	if again := status(c, c.Wait(own.Job)); again.Job.State != api.State_FAILED || again.LinkBytes <= own.LinkBytes+1e6 {
		t.Errorf("two attempts have sent %d bytes, and the first alone %d", again.LinkBytes, own.LinkBytes)
	}
	c.Do("a", "policy", "--max-egress", "1GB")
	if _, err := c.Braid(c.Context(), "a", "submit", "--max-egress", "2GB", sorted); err == nil {
		t.Error("a limit above the policy's is taken")
	}
	c.Check(c.Submit("a", sorted))
}

// The job exchanges its keys, and then computes for hours. Its first driver dies meanwhile.
func testCancelled(t *testing.T, c *labtest.Cluster) {
	job := c.Submit("a", "SELECT max(hash(keys, range)) FROM (SELECT count(DISTINCT n) AS keys FROM noise), range(10000000000000)")
	await := func(bytes func(*api.JobStatus) int64) {
		labtest.Eventually(t, func() error {
			if now := status(c, job); bytes(now) < 1e5 {
				return fmt.Errorf("too few bytes are counted: %v", now)
			}
			return nil
		})
	}
	await((*api.JobStatus).GetLinkBytes)
	c.Fault("kill: a")()
	await((*api.JobStatus).GetLinkBytes)
	c.Do("b", "cancel", job.Id)
	await(func(now *api.JobStatus) int64 { return now.Job.LinkBytes })
}
