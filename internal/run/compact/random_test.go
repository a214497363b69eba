package compact_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
)

var (
	seed   = flag.Uint64("seed", 1, "of the random changes")
	rounds = flag.Int("rounds", 4, "of random changes, each with a killed node")
)

// randomChange is a statement that reads and writes only one day. It changes from a few rows to half of them.
func randomChange(dice *rand.Rand, day string) string {
	salt, oneIn := dice.IntN(1e6), []int{2, 9, 40, 5000}[dice.IntN(4)]
	some := func(id string) string { return fmt.Sprintf("hash(%s, %d) %% %d = 0", id, salt, oneIn) }
	source := fmt.Sprintf("(SELECT DATE '%s' AS day, range AS id, md5(range || '%d') AS note FROM range(40000) WHERE %s) s", day, salt, some("range"))
	merge := fmt.Sprintf("MERGE INTO daily d USING %s ON d.id = s.id AND d.day = '%s' ", source, day)
	return []string{
		fmt.Sprintf("UPDATE daily SET note = md5(note) WHERE day = '%s' AND %s", day, some("note")),
		fmt.Sprintf("DELETE FROM daily WHERE day = '%s' AND %s", day, some("id")),
		fmt.Sprintf("DELETE FROM daily d USING %s WHERE d.id = s.id AND d.day = '%s'", source, day),
		fmt.Sprintf("UPDATE daily d SET note = d.note[:8] || s.note[:8] FROM %s WHERE d.id = s.id AND d.day = '%s'", source, day),
		"INSERT INTO daily FROM " + source,
		merge + "WHEN MATCHED THEN UPDATE SET note = s.note WHEN NOT MATCHED THEN INSERT *",
		merge + "WHEN MATCHED AND d.note < s.note THEN DELETE WHEN MATCHED THEN UPDATE SET note = md5(d.note) WHEN NOT MATCHED THEN INSERT * " +
			fmt.Sprintf("WHEN NOT MATCHED BY SOURCE AND d.day = '%s' AND %s THEN DELETE", day, some("d.note")),
	}[dice.IntN(7)]
}

// Three writers change the same files at once, each in a day of its own, so none may fail. Compactions run whenever they are due.
func TestRandomChangesEqualDuckDBsThroughCompactionsAndKills(t *testing.T) {
	c, dice := start(t, 3), rand.New(rand.NewPCG(*seed, 0))
	c.both("a", "CREATE TABLE daily PARTITIONED BY (day) AS SELECT DATE '2027-02-01' + (range % 3)::INTEGER AS day, range // 3 AS id, md5(range::VARCHAR) AS note FROM range(90000)")
	sites, days := []piece.Site{"a", "b", "c"}, []string{"2027-02-01", "2027-02-02", "2027-02-03"}
	for round := range *rounds {
		c.Do("a", "policy", "--replaced", "1s")
		victim, killed := dice.IntN(3), make(chan struct{}, 6)
		var writers sync.WaitGroup
		for i, day := range days {
			statements := []string{randomChange(dice, day), randomChange(dice, day)}
			c.Must(c.db.Exec(strings.Join(statements, ";")))
			writers.Go(func() {
				for _, sql := range statements {
					job, err := c.At(sites[(victim+1+i%2)%3]).Run(c.Context(), &api.SubmitRequest{Sql: sql}, nil)
					if killed <- struct{}{}; err != nil || job.State != api.State_FINISHED {
						t.Errorf("-seed %d: %s: %v %s", *seed, sql, err, job.GetReason())
					}
				}
			})
		}
		<-killed // so the others are under way
		node := c.Nodes(string(sites[victim]))[0]
		c.Must(node.Kill())
		c.Must(node.Restart())
		writers.Wait()
		c.check(sites[round%3], "daily")
		if round == *rounds/2 {
			c.both("b", "DELETE FROM daily WHERE hash(id) % 6 = 0") // which makes one due for sure
			c.compactions(1)
		}
	}
}
