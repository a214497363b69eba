package node_test

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"braid/api"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// Each mistake is made with the ordinary command, on disks of 400 MB, beside a good job.
func TestRunawaysEndWithAReasonAndHarmNobody(t *testing.T) {
	t.Parallel()
	sites := labtest.SmallDisks(t, labtest.Sites(2, 2), 400)
	for i := range sites {
		sites[i].Cores, sites[i].MemoryMB = 2, 512
	}
	c := labtest.StartWith(t, cluster.Config{Sites: sites, Programs: true})
	for i, site := range sites {
		c.Load(site.Name, "t", fmt.Sprintf("SELECT range * 2 + %d AS id, range %% 4 AS k, md5(range || '%[1]d') AS note FROM range(100000)", i))
	}
	c.Load("a", "few", "SELECT range AS n FROM range(10)")
	leastFree := watchDisks(t, c)
	// This one takes a while to be noticed, so it sleeps through all the others.
	c.Do("b", "submit", "few", "--name", "sleeper", "--mapper", "sleep 100000", "--reducer", "cat")

	mapper := func(command string, flags ...string) []string {
		return append([]string{"few", "--mapper", command, "--reducer", "cat"}, flags...)
	}
	const (
		exploding = "SELECT x.id, y.id AS other, md5(x.note || y.note) AS both FROM t x JOIN t y USING (k)"
		endless   = "WITH RECURSIVE r(n) AS (SELECT max(n) FROM few UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r"
		bySpill   = `spill limit of \d+ MB: a \w+ of ".*" on [ab]/[01] had written \d+ MB from .* of input\. That is the default, .* --max-spill`
		byTime    = `time limit of 1s: it has run for .*, and a \w+ of ".*" on [ab]/[01] had not ended\. The job set that itself; .* --max-time`
	)
	for _, bad := range []struct {
		name   string
		args   []string
		reason string
	}{
		{"an exploding join", []string{exploding}, bySpill},
		{"a sort that spills", []string{"SELECT count(DISTINCT x.note || y.note) FROM t x JOIN t y USING (k)", "--max-spill", "30MB"}, `spill limit of 30 MB`},
		{"an endless recursion", []string{"-- max-time: 1s\n" + endless}, byTime},
		{"a mapper that loops", mapper("while :; do :; done", "--max-time", "1s"), byTime},
		{"a mapper that sleeps", mapper("sleep 100000", "--max-time", "1s"), byTime},
		{"a mapper that floods its output", mapper("base64 /dev/urandom"), bySpill},
		{"a mapper that floods its errors", mapper("yes >&2"), `wrote more than 256 MiB .*--max-spill`},
		{"a mapper that floods its folder", mapper("while :; do cat /dev/zero >> log; done 2> /dev/null"), `filled its folder, which holds 128 MiB`},
		{"too much output", []string{"FROM t", "--max-output", "1MB"}, `output limit of 1.0 MB: \d+ of the \d+ parts of ".*" come to .* MB`},
		{"too much scratch", []string{"FROM t", "--max-scratch", "1MB"}, `scratch limit of 1.0 MB: its intermediate files take .* MB at site [ab]`},
	} {
		good := c.Submit("b", "SELECT k, count(*) AS n, max(note) AS note FROM t GROUP BY k")
		_, err := c.Braid(c.Context(), "a", append([]string{"submit", "--wait", "--name", "bad"}, append(bad.args[1:], "--", bad.args[0])...)...)
		if err == nil || !regexp.MustCompile(bad.reason).MatchString(err.Error()) {
			t.Errorf("%s: got %.600v\nwant %s", bad.name, err, bad.reason)
		}
		c.Check(good)
		if free := leastFree(); free < 0.2 {
			t.Errorf("%s left only %.0f%% of a disk free", bad.name, 100*free)
		}
	}
	checkTheSleeperAndThePolicy(t, c)
}

func checkTheSleeperAndThePolicy(t *testing.T, c *labtest.Cluster) {
	labtest.Eventually(t, func() error {
		findings, _ := c.Braid(c.Context(), "a", "doctor")
		if status := c.Do("a", "status", "sleeper"); !strings.Contains(status, "slots at a without progress") || !strings.Contains(findings, "job sleeper of user admin has stalled") {
			return fmt.Errorf("the sleeper is not named:\n%s\n%s", status, findings)
		}
		return nil
	})
	// The policy applies to a job that is running, and no flag may exceed it.
	c.Do("a", "policy", "--max-time", "9s")
	if job := c.Wait(&api.Job{Id: "sleeper"}); !strings.Contains(job.Reason, "time limit of 9s") || !strings.Contains(job.Reason, "braid policy --max-time") {
		t.Errorf("under the policy, the sleeper is %s: %s", job.State.Word(), job.Reason)
	}
	if _, err := c.Braid(c.Context(), "b", "sql", "--max-time", "1h", "FROM few"); err == nil || !strings.Contains(err.Error(), "more than the 9s that the cluster's policy allows") {
		t.Errorf("a flag above the policy gave %v", err)
	}
	if policy := c.Do("b", "policy", "--max-time", "default", "--max-output", "2GB"); !regexp.MustCompile(`max-output +2.0 GB .*\nmax-time +default`).MatchString(policy) {
		t.Errorf("the policy is now:\n%s", policy)
	}
	c.Do("b", "sql", "--max-time", "1h", "FROM few")
}

// watchDisks returns a function that gives the least share of any disk that was free since its last call.
func watchDisks(t *testing.T, c *labtest.Cluster) (leastFree func() float64) {
	var mu sync.Mutex
	var watching sync.WaitGroup
	least := 1.0
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() { stop(); watching.Wait() })
	watching.Go(func() {
		for cluster.Sleep(ctx, 10*time.Millisecond) {
			mu.Lock()
			for _, n := range c.Nodes("") {
				if disk := new(syscall.Statfs_t); syscall.Statfs(n.Data, disk) == nil {
					least = min(least, float64(disk.Bavail)/float64(disk.Blocks))
				}
			}
			mu.Unlock()
		}
	})
	return func() (was float64) {
		mu.Lock()
		defer mu.Unlock()
		was, least = least, 1
		return was
	}
}
