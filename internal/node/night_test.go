package node_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// These are stories of many jobs at once.

var burst = flag.Int("burst", 200, "how many jobs TestABurstQueues submits at once")

// logged counts the lines of all nodes' logs that have the text.
func logged(c *labtest.Cluster, text string) (lines int) {
	for _, n := range c.Nodes("") {
		log, err := os.ReadFile(n.Log())
		c.Must(err)
		lines += strings.Count(string(log), text)
	}
	return lines
}

func TestJobsShareTheMapsOfSplitsThatTheirFiltersPassWhole(t *testing.T) {
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(2, 2), Env: []string{"BRAID_LOG=debug"}})
	// Each load is a batch of its own, with ten hours. The last has some that are NULL.
	for i, hour := range []string{"range % 10", "10 + range % 10", "20 + range % 10", "nullif(30 + range % 10, 33)"} {
		c.Load("a", "t", fmt.Sprintf("SELECT %s AS hour, range %% 7 AS k, range * %d AS v FROM range(300000)", hour, i+1))
	}
	reused := 0
	ask := func(selected, filter string, shared int) {
		t.Helper()
		c.Check(c.Submit("b", fmt.Sprintf("SELECT k, %s AS x FROM t WHERE %s GROUP BY k", selected, filter)))
		was := reused
		if reused = logged(c, "op=reuse"); reused-was != shared {
			t.Errorf("%s where %s shared %d maps, want %d", selected, filter, reused-was, shared)
		}
	}
	ask("sum(v)", "hour >= 5 AND hour < 40", 0)
	ask("sum(v)", "hour >= 7 AND hour < 50", 2)
	ask("sum(v)", "hour >= 5 AND hour < 25", 2)
	ask("max(v)", "hour >= 5 AND hour < 25", 0)
	ask("sum(v)", "hour >= 5 AND hour < 25 AND v % 2 = 0", 0)
	c.Load("a", "t", "SELECT 12 AS hour, range % 7 AS k, range AS v FROM range(300000)")
	ask("sum(v)", "hour >= 5 AND hour < 25", 3)

	// The same SQL is other work in another time zone.
	c.Load("a", "z", "SELECT TIMESTAMPTZ '2027-01-04 20:00+00' AS seen FROM range(300000)")
	for _, in := range [][2]string{{"", "2027-01-04"}, {"Asia/Tokyo", "2027-01-05"}, {"", "2027-01-04"}} {
		got := c.Do("b", "sql", "--time-zone", in[0], "SELECT seen::DATE AS day, count(*) AS n FROM z GROUP BY 1")
		if !strings.Contains(got, in[1]+",300000") {
			t.Errorf("in the time zone %q: %s", in[0], got)
		}
	}
}

func TestABurstQueues(t *testing.T) {
	sites := labtest.Sites(3, 2)
	c := labtest.Start(t, sites)
	loadRows(c, "t", "a", "b", "c")
	users := []*client.Client{c.At("a"), c.At("b")}
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Patience+time.Duration(*burst)*time.Second)
	defer cancel()
	jobs := make([]*api.Job, *burst)
	var all errgroup.Group
	for i := range jobs {
		all.Go(func() (err error) {
			sql := fmt.Sprintf("SELECT k %% %d AS r, sum(v) AS total, max(note) AS note FROM t GROUP BY r", 2+i*i%40000)
			if jobs[i], err = users[i%2].Submit(ctx, &api.SubmitRequest{Sql: sql}); err == nil {
				jobs[i], err = users[i%2].Wait(ctx, jobs[i].Id, nil)
			}
			if err == nil && jobs[i].State != api.State_FINISHED {
				err = fmt.Errorf("job %d is %s: %s", i, jobs[i].State.Word(), jobs[i].Reason)
			}
			return err
		})
	}
	ended := make(chan error)
	go func() { ended <- all.Wait() }()
	var peak int64
	for running := true; running; {
		select {
		case err := <-ended:
			c.Must(err)
			running = false
		case <-time.After(time.Second):
			for _, u := range c.Usage() {
				peak = max(peak, u.PSS)
			}
		}
	}
	t.Logf("no node, with its children, took more than %d MB", peak>>20)
	if failed := logged(c, "task failed"); failed > 0 {
		t.Errorf("%d tasks failed", failed)
	}
	for i := 0; i < len(jobs); i += len(jobs)/10 + 1 {
		c.Check(jobs[i])
	}
}
