package job_test

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// loadBeside returns the load of a large job on a and b, once site c has posted these loads of other jobs.
func loadBeside(t *testing.T, others ...order.Load) order.Load {
	c := newConversation()
	bulletin := c.bulletin("c")
	bulletin.Loads = others
	c.atlas.Heard("c", bulletin, 0)
	for _, line := range [][]string{{"drive"}, {"mapped", "a", "1", "large"}, {"mapped", "b", "2", "large"}} {
		c.tell(t, line[0], line[1:])
		c.decide()
	}
	load, large := c.driver.Load()
	if !large {
		t.Fatalf("the job posts no load: %+v", load)
	}
	return load
}

func TestAJobSparesTheLinksThatHoldALargerOneBack(t *testing.T) {
	fromB := func(load order.Load) int64 { return load.KiB[1][0] + load.KiB[1][2] }
	alone := loadBeside(t)
	if alone.Delays == nil || alone.Delays[1][0] < 10*alone.Delays[0][2] {
		t.Fatalf("a job that is alone should post its delays, and b's slow links should have the longest: %v", alone.Delays)
	}

	// This one goes last on the links, so it is no backlog. Each byte into b delays it by as long as the byte takes.
	larger := order.Load{
		Attempt: "larger", Rank: piece.Rank{Work: 40}, Sites: sites,
		KiB: [][]int64{{0, 1 << 20, 0}, {0, 0, 0}, {0, 1 << 20, 0}}, Delays: [][]float32{{0, 5e-7, 0}, {0, 0, 0}, {0, 5e-7, 0}},
	}
	intoB := func(load order.Load) int64 { return load.KiB[0][1] + load.KiB[2][1] }
	if paying := loadBeside(t, larger); intoB(alone) == 0 || intoB(paying) > 0 || paying.Delays != nil {
		t.Errorf("alone it sends %d KiB into b, and beside a larger job %d and posts %v; want some, none and nothing", intoB(alone), intoB(paying), paying.Delays)
	}

	background, smaller := larger, larger
	background.Rank.Priority, smaller.KiB = -1, [][]int64{{0, 0, 0}, {0, 0, 0}, {0, 0, 0}}
	for name, other := range map[string]order.Load{"of a lower priority": background, "with less to send": smaller} {
		if load := loadBeside(t, other); intoB(load) != intoB(alone) || fromB(load) != fromB(alone) || load.Delays == nil {
			t.Errorf("beside a job %s its load is %+v, and alone %+v", name, load, alone)
		}
	}
}

func TestAJobThatOthersWaitForShunsABusySiteOnlyForTheJobsThatGoFirst(t *testing.T) {
	urgent := order.Load{Attempt: "urgent", Rank: piece.Rank{Priority: 1}, Sites: sevenSites[:1], KiB: [][]int64{{1 << 30}}}
	reducedAtA := func(chain int, queue time.Duration, others ...order.Load) (groups int) {
		n := startNight(t, 1, nil, func(site piece.Site, b *order.Bulletin) {
			if site == "a" {
				b.Queue, b.Loads = queue, others
			}
		})
		n.Rank.Chain = chain
		for _, site := range n.play(100e6, nil, combining).reducers {
			if site == "a" {
				groups++
			}
		}
		return groups
	}
	idle := reducedAtA(0, 0)
	if got := reducedAtA(0, time.Hour); got >= idle/2 {
		t.Errorf("a job that nothing waits for reduces %d groups at the busy site, and %d if that is idle", got, idle)
	}
	if got := reducedAtA(1, time.Hour); got != idle {
		t.Errorf("the head of a chain reduces %d groups at the busy site, and %d if that is idle", got, idle)
	}
	if got := reducedAtA(1, time.Hour, urgent); got >= idle/2 {
		t.Errorf("behind an urgent job it reduces %d groups there, and %d if the site is idle", got, idle)
	}
}
