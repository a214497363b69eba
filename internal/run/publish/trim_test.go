package publish_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/publish"
)

// M5601. The job stays open, as one does that waits for another site.
func TestAJobKeepsOnlyItsOwnCutInTheLog(t *testing.T) {
	for _, later := range []int{3, 12} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			c := newCluster(t)
			log, cuts := c.b.Log, sitelog.CutsOf(c.b.Log)
			read := func() sitelog.Standing { return ok(log.Publishing.Read(c.ctx, id)) }
			trim := func(uncutFor time.Duration) int {
				ok(0, log.Publisher.Flush(c.ctx, id))
				ok(0, publish.TrimLater(c.ctx, c.b, read(), uncutFor))
				return len(read().Tail.Loads)
			}
			spec := ledger.Spec{RequestID: "waits", Tables: []string{"t"}, Now: time.Now()}
			j := ok(c.a.Submit(c.ctx, spec, "a", []tabledb.Table{c.table()}, true))
			for i := range 3 {
				c.load(c.b, fmt.Sprint("in the cut ", i), "day=1")
			}
			s, key := read(), sitelog.CutKey{TableID: id, Name: j.Pin[0].CutName}
			ok(0, log.Batches().Make(c.ctx, keepSplits, s.Table, s.Tail.Loads[:2]))
			c.same(trim(0), 3)

			cut := sitelog.Cut{Made: true, After: j.Pin[0].Published["b"], End: s.Tail.Loads[2].Positions.Last, Loads: 3}
			ok(0, cuts.Make(c.ctx, key, cut))
			for i := range later {
				c.load(c.b, fmt.Sprint(i), "day=1")
			}
			c.same(trim(time.Hour), 3)
			loads := ok(cuts.Loads(c.ctx, key))
			c.same([]int{len(loads), loads[0].Members}, []int{2, 2})
			for _, load := range loads {
				c.same(ok(c.b.Fate(c.ctx, load.ID)).Keeps(load.Splits.Index.Hash), true)
			}
			c.same(c.load(c.b, "0", "day=1").ID, "")

			ok(0, cuts.Delete(c.ctx, []sitelog.CutKey{key}))
			c.same([]int{trim(0), trim(time.Hour)}, []int{3, 0})
			c.same([]any{len(ok(log.Batches().List(c.ctx, id))), read().Tail.Gate.Trimmed > cut.End}, []any{0, true})
		})
	}
}
