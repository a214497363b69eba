package driver_test

import (
	"fmt"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// From the client's request to its answer, a small job makes two writes to the ledger, and reads nothing from its leader.
// A node's upkeep can only add rounds, so the count is that of the best try. The simulator counts the trips of the job itself.
func TestASmallJobWaitsForTwoRoundsOfConsensus(t *testing.T) {
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{"BRAID_LOG=debug"}})
	for _, site := range c.Sites {
		c.Load(site.Name, "t", "SELECT range % 10 AS k, range AS v FROM range(1000)")
	}
	for _, site := range []piece.Site{"a", "b"} { // at most one of them leads the ledger
		client, made := c.At(site), ""
		for i, form := range []string{"", "CREATE TABLE %s AS ", "CREATE TABLE %s AS "} {
			try, from := 0, []string{"t", "t", made}[i]
			labtest.Eventually(t, func() error {
				try++
				made = fmt.Sprintf("%s_%d_%d", site, i, try)
				req := &api.SubmitRequest{Name: made, Sql: fmt.Sprintf("SELECT k, max(v) AS v FROM %s WHERE v > -%d GROUP BY k", from, try)}
				if form != "" {
					req.Name, req.Sql = "", fmt.Sprintf(form, made)+req.Sql
				}
				rounds := c.Rounds(site, func() {
					if job, err := client.Run(c.Context(), req, nil); err != nil || job.Rows != 10 {
						t.Fatalf("%s gave %v: %v", req.Sql, job, err)
					}
				})
				if len(rounds) != 2 {
					return fmt.Errorf("at %s, %s takes these rounds:\n%s", site, req.Sql, rounds)
				}
				return nil
			})
		}
	}
}

// A folder's statement is recorded when it is submitted. In its turn one write binds and pins it, and one publishes it.
func TestAStepOfAChainWaitsForTwoRoundsOfConsensus(t *testing.T) {
	c := labtest.StartWith(t, cluster.Config{Sites: labtest.Sites(3, 1), Env: []string{"BRAID_LOG=debug"}})
	c.Load("a", "t", "SELECT range % 10 AS k, range AS v FROM range(1000)")
	for _, site := range []piece.Site{"a", "b"} {
		client, try := c.At(site), 0
		run := func(req *api.SubmitRequest) string {
			job, err := client.Run(c.Context(), req, nil)
			if err != nil || job.State != api.State_FINISHED {
				t.Fatalf("%s gave %v: %v", req.Sql, job, err)
			}
			return job.Id
		}
		labtest.Eventually(t, func() error {
			try++
			name := fmt.Sprintf("%s_%d", site, try)
			made := run(&api.SubmitRequest{Sql: fmt.Sprintf("CREATE TABLE made_%s AS SELECT k, max(v) AS v FROM t GROUP BY k", name)})
			named := run(&api.SubmitRequest{Name: "named_" + name, Sql: "SELECT DISTINCT k FROM t"})
			rounds := c.Rounds(site, func() {
				run(&api.SubmitRequest{
					Sql:      fmt.Sprintf("CREATE TABLE next_%s AS FROM made_%[1]s JOIN named_%[1]s USING (k)", name),
					Inputs:   map[string]string{"named_" + name: named},
					Deferral: &api.Deferral{After: []string{made}, Reads: []string{"made_" + name}, Writes: []string{"next_" + name}},
				})
			})
			if len(rounds) != 3 {
				return fmt.Errorf("at %s, the statement takes these rounds with its submission:\n%s", site, rounds)
			}
			return nil
		})
	}
}
