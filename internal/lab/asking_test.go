package lab_test

import (
	"fmt"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/lab/cluster"
	"braid/internal/lab/labtest"
)

// Four sites have every key, so three of each key's four maximums lose.
func TestAskingFirstSendsFewerBytesAndTheSameRows(t *testing.T) {
	t.Parallel()
	sites := labtest.Sites(4, 1)
	sites[1].Nodes = 2
	c := labtest.StartShaped(t, sites, 1, 10)
	for _, site := range c.Sites {
		c.Load(site.Name, "t", fmt.Sprintf(`SELECT range AS k, hash(md5(range || '%s')) AS noise, md5('%[1]s note' || range) AS note,
			if(noise %% 9 < 4, NULL, md5('%[1]s' || range)) AS tag, if(range %% 7 = 0, 0, hash('%[1]s', range)) AS tied,
			coalesce(['nan', '-0.0', '0.0', '-inf'][1 + (noise %% 10)::INT]::DOUBLE, -(noise / 3)) AS odd FROM range(50000)`, site.Name))
	}
	const sql = "SELECT k, count(*) AS n, max(tag) AS tag, min(tied) AS least, max(odd) AS odd, arg_max(note, noise) AS note FROM t GROUP BY k"
	whole := requestBytes(t, c, "a", &api.SubmitRequest{Sql: sql, Placement: "priced,no-asking"})
	asked := jobBytes(t, c, "a", sql)
	if asked > 0.8*whole {
		t.Errorf("%.0f bytes crossed, and %.0f without asking", asked, whole)
	}

	// Faults strike when the first group has its verdict, and when the first has its values. Others are then at every earlier step.
	var mend func()
	job := strikeWhileAsking(c, sql, func() { c.Fault("kill: b/0")() }, func() { mend = c.Fault("cut: c") })
	time.Sleep(6 * time.Second) // a site is dark after four, and its groups move
	mend()
	c.Check(job)

	c.Check(strikeWhileAsking(c, sql, func() { c.Fault("link: [a, d], mbps: 0, one_way: true") }, func() {
		c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Kill))
		c.Must(cluster.Each(c.Nodes(""), (*cluster.Node).Restart))
	}))
}

// strikeWhileAsking submits a job. One fault comes before any verdict is answered, and one before a, c or d has used any answer.
func strikeWhileAsking(c *labtest.Cluster, sql string, atVerdict, atValues func()) *api.Job {
	delivering, rebuilding := c.Hold(crash.TaskBegun("deliver")), c.Hold(crash.TaskBegun("rebuild"), "a", "c", "d")
	job := c.Submit("a", sql)
	delivering.Await()
	atVerdict()
	delivering.Release()
	rebuilding.Await()
	atValues()
	rebuilding.Release()
	return job
}
