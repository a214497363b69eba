package web_test

import (
	"flag"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/internal/lab/labtest"
)

var nodesEach = flag.Int("nodes", 10, "nodes at each of the benchmark's seven sites")

// BenchmarkLooking measures what an open page costs the links while 200 jobs are
// open, and how long it waits. The jobs wait for a seal, so that nothing else flows.
func BenchmarkLooking(b *testing.B) {
	c := labtest.StartShaped(b, labtest.Sites(7, *nodesEach), 1, 200)
	c.Do("a", "declare", "t", "--sites", "a,b", "--seal-by", "day")
	c.Load("a", "t/day=1", "SELECT 1 AS n")
	var submitting errgroup.Group
	for i := range 200 {
		own, ctx := c.At(c.Sites[i%7].Name), c.Context()
		submitting.Go(func() error {
			_, err := own.Submit(ctx, &api.SubmitRequest{Sql: "SELECT sum(n) FROM t WHERE day = 1"})
			return err
		})
	}
	c.Must(submitting.Wait())
	address, err := c.At("a").ShowDashboard(b.Context(), "127.0.0.1:0")
	c.Must(err)
	var waits []time.Duration
	look := func() {
		began := time.Now()
		response, err := http.Get(address + "night.json")
		c.Must(err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		c.Must(err)
		waits = append(waits, time.Since(began))
	}
	for b.Loop() {
		b.ReportMetric(busiestLink(c, func() {}), "kbit/s-unwatched")
		look()
		b.ReportMetric(waits[len(waits)-1].Seconds(), "s/first-look")
		b.ReportMetric(busiestLink(c, look), "kbit/s-watched")
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds(), "s/look")
}

// busiestLink does something as often as the page would, and gives the most kbit/s on any link meanwhile.
func busiestLink(c *labtest.Cluster, do func()) (most float64) {
	before, err := c.Network.Bytes()
	c.Must(err)
	began := time.Now()
	for range 12 {
		do()
		time.Sleep(1500 * time.Millisecond)
	}
	after, err := c.Network.Bytes()
	c.Must(err)
	for link, bytes := range after {
		most = max(most, float64(bytes-before[link])*8/1000/time.Since(began).Seconds())
	}
	return most
}
