package driver

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// M5601.
func TestAJobLetsItsSiteMergeTheLoadsFromBeforeItAndSaysSo(t *testing.T) {
	t.Parallel()
	n, ctx := newNight(t), t.Context()
	log := n.Ledger.Log
	log.Publishing.BatchLoads = 2
	bring := func(from, before int64) {
		for rows := from; rows < before; rows++ {
			n.bring("p=1", rows, plain)
		}
	}
	bring(10, 16)
	j, _ := n.run("FROM t, u")
	if answer := n.askSite("a", j); !strings.Contains(answer.Why, "site a is catching up with a backlog of loads of table t") {
		t.Fatalf("the site answers %+v", answer)
	}
	s := sure(log.Publishing.Read(ctx, tabledb.TableID("t")))
	sure(0, log.Batches().Make(ctx, func(_ context.Context, _ piece.Owner, _ []piece.Column, rows []tabledb.Stretch) (splits []piece.Split, _ error) {
		for _, stretch := range rows {
			splits = append(splits, stretch.Split)
		}
		return splits, nil
	}, s.Table, s.Unpublished()[:2]))
	bring(20, 26) // the site stays behind
	if answer := n.askSite("a", j); answer.Why != "" || n.rowsPinnedBy(j) != "212 and 2" {
		t.Errorf("the site answers %+v", answer)
	}
}

// leastOf gives the least by which a counter rises in several runs, since the process has other work.
func leastOf(counter func() int64, run func()) int64 {
	least := int64(math.MaxInt64)
	for range 7 {
		before := counter()
		run()
		least = min(least, counter()-before)
	}
	return least
}

// M5601. The test lengthens the tail that the site has read, which is quicker than to load so much.
func TestAWaitingJobsLookTakesNoMoreMemoryWithALongerTail(t *testing.T) {
	n := newNight(t)
	n.bring("p=1", 10, plain)
	n.begin("a", "t", "p=1", 20, plain)
	j, _ := n.run("FROM t, u")
	question := questionFor("a", j, sure(n.Ledger.Input(t.Context(), j)))
	c := cutting{cutter: cutter{n.Ledger, n.Pool, n.Mesh}, cutQuestion: &question, pin: question.Pins[0], site: "a"}
	sure(0, c.look(t.Context()))
	allocated := func() int64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.TotalAlloc)
	}
	bytesAt := func(loads int) int64 {
		for load := c.tail.Loads[len(c.tail.Loads)-1]; len(c.tail.Loads) < loads; c.tail.Loads = append(c.tail.Loads, load) {
			load.Since, load.Positions.Last, load.Files = load.Since+1, load.Positions.Last+1, piece.Name(len(c.tail.Loads))
		}
		return leastOf(allocated, func() { sure(0, c.findLacks(t.Context())) })
	}
	if short, long := bytesAt(100), bytesAt(10_000); long > 2*short || c.lacks.Why() == "" {
		t.Errorf("it takes %d bytes with 100 loads, and %d with 10,000, to wait for %q", short, long, c.lacks.Why())
	}
}

// M5601. With 16 times the loads, a comparison of each with each would take 256 times as long.
func TestTheWorkOfWaitingForOpenLoadsGrowsNoFasterThanTheirNumber(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux gives a thread's processor time")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cpuAt := func(loads int) int64 {
		table, awaited := tabledb.Table{Name: "t"}, []sitelog.AwaitedLoad{}
		for i := range loads {
			open := tabledb.Load{ID: piece.Owner(fmt.Sprint(i)), Site: "c", Files: piece.Name(i), Partitions: []tabledb.Partition{{Name: "p=1"}}}
			table.Loading, awaited = append(table.Loading, open), append(awaited, sitelog.AwaitedLoad{ID: open.ID, Files: open.Files})
			table.Loads = append(table.Loads, tabledb.Load{Site: "c", Files: piece.Name(-1 - i)})
		}
		return leastOf(func() int64 { return int64(thisThread().used()) }, func() {
			var v MissingInput
			if v.noteOpenLoads(table, table.Loads, "c", awaited, []string{"p=1"}); len(v.delays) != 1 {
				t.Fatalf("it waits for %v", v.delays)
			}
		})
	}
	if few, many := cpuAt(200), cpuAt(3200); many > 100*few {
		t.Errorf("it takes %v with 200 loads, and %v with 3,200", time.Duration(few), time.Duration(many))
	}
}
