package compact_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

// A user deletes bad rows so that a query works. DuckDB must not try the query's filter on them first.
func TestAQueryDoesNotFailOnDeletedRows(t *testing.T) {
	c := start(t, 1)
	c.both("a", "CREATE TABLE daily PARTITIONED BY (day) AS SELECT DATE '2027-01-01' + range::INTEGER % 2 AS day, range AS id, "+
		"if(range % 10 = 3 OR range % 10 = 4, 'bad', range::VARCHAR) AS note FROM range(10000)")
	c.both("a", "DELETE FROM daily WHERE id % 10 = 3")
	c.both("a", "UPDATE daily SET note = '0' WHERE note = 'bad'")
	for _, query := range []string{
		"SELECT count(*) FROM daily WHERE note::INTEGER > 9000",
		"SELECT count(*) FROM daily WHERE id > 5 AND (note::INTEGER = 9001 OR day IS NULL)",
		"SELECT id FROM daily WHERE note::INTEGER = 9001",
		"SELECT sum(note::INTEGER) FROM daily",
		"SELECT count(*) FROM daily a JOIN daily b ON a.note::INTEGER = b.id",
		"SELECT id FROM daily ORDER BY note::INTEGER DESC LIMIT 1",
	} {
		want, err := c.db.Texts(query)
		if c.Must(err); strings.Fields(c.Do("a", "sql", "SELECT x FROM ("+query+") q(x)"))[1] != want[0][0] {
			t.Errorf("%s does not give %s", query, want)
		}
	}
	c.both("a", "DELETE FROM daily WHERE note::INTEGER > 9000")
	c.check("a", "daily")
}

// compactions waits until the table has had so many, and needs no more.
func (c twin) compactions(count int) (finished []*api.Job) {
	c.t.Helper()
	c.Do("a", "policy", "--replaced", "1s")
	defer c.Do("a", "policy", "--replaced", "1h")
	labtest.Eventually(c.t, func() error {
		finished = nil
		for line := range strings.Lines(c.Do("a", "jobs", "--json", "--limit", "1000")) {
			var job struct {
				ID, State string
				Priority  int
			}
			if c.Must(json.Unmarshal([]byte(line), &job)); job.Priority < 0 && job.State == "finished" {
				finished = append(finished, c.Wait(&api.Job{Id: job.ID}))
			}
		}
		if len(finished) < count {
			return fmt.Errorf("%d compactions have finished", len(finished))
		}
		return nil
	})
	return finished
}

func (c twin) sendsAtMost(job *api.Job, bytes int64) {
	c.t.Helper()
	status, err := c.At("a").Status(c.Context(), job.Id)
	if c.Must(err); status.LinkBytes > bytes {
		c.t.Errorf("it sent %d bytes, and may send %d:\n%s", status.LinkBytes, bytes, c.Do("a", "explain", job.Id))
	}
}

func TestChangesAndCompactionsSendLittle(t *testing.T) {
	const rows, rowBytes = "SELECT DATE '2027-02-01' AS day, v AS id, md5(v::VARCHAR) AS note FROM seeds", 25
	for name, query := range map[string]string{"divided": "SELECT max(day) AS day, id, max(note) AS note FROM (" + rows + ") GROUP BY id", "plain": rows} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			c.Load("a", "seeds", "SELECT range AS v FROM range(100000)")
			c.Load("c", "seeds", "SELECT range AS v FROM range(100000, 200000)")
			c.Must(c.db.Exec("CREATE TABLE seeds AS SELECT range AS v FROM range(200000)"))
			made := c.both("a", "CREATE TABLE daily AS "+query)
			for night, changed := range []int{100, 2000, 2000} {
				c.both("b", fmt.Sprintf("CREATE OR REPLACE TABLE news AS SELECT DATE '2027-02-02' AS day, range * 101 + %d AS id, md5(range || 'n') AS note FROM range(%d)", night, changed))
				c.sendsAtMost(c.both("c", "MERGE INTO daily USING news USING (id) WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"), int64(3*changed*rowBytes+100_000))
			}
			c.check("b", "daily")
			c.sendsAtMost(c.both("a", "DELETE FROM daily WHERE hash(id) % 5 = 0"), 200_000)
			c.sendsAtMost(c.compactions(1)[0], made.Bytes/10)
			c.check("c", "daily")
			c.awaitFreed(made.Attempt)
			c.check("a", "daily")
		})
	}
}
