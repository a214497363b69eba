package plan_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"braid/internal/lab/tier"
)

// A job also reads the loads that its sites have not published, of which the planner has no statistics. So they may only guide its choices.
// Here each site seems to have one value in each column and no NULL, and every third table seems empty.
func TestAPlanHoldsForRowsThatItsStatisticsDoNotShow(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	seed := *randomSeed + 4000
	w := randomWorld(t, rand.New(rand.NewPCG(seed, 0)))
	for i, table := range w.tables {
		for j := range table.Sites {
			site := &table.Sites[j]
			for k := range site.Stats {
				s := &site.Stats[k]
				s.Max, s.Second, s.Nulls, s.Distinct, s.Sketch = s.Min, "", 0, 1, nil
			}
			if i%3 == 2 {
				site.Rows, site.Bytes, site.Stats = 0, 0, nil
			}
		}
	}
	for i := range uint64(queriesPerWorld) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			g := &generator{Rand: rand.New(rand.NewPCG(seed, i+1))}
			query, ordered := g.job()
			r := w.newRun(t, seed<<16+i, one(g, int64(1), 1e3, 1e4, 1e5, 1e6, 1e8))
			r.forgiving = true
			r.verify(t, query, ordered)
		})
	}
}
