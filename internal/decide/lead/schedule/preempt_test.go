package schedule_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/dustin/go-humanize"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/lab/tier"
)

// A contest plays the files in testdata/slots, in which jobs compete for a site's slots.
//
//	site slots=(2,2) [evicting]   a new site, with these nodes; evicting ones end every task that is paused
//	submit NAME task=1s [maps=200] [user=U] [priority=0] [deadline=0] [small] [copies=1]
//	input SIZE on=NODE            later jobs read a split that only this node has; until then all have a tiny one
//	cancel NAME
//	full NODE                     the node says that its disk is full
//	watch 5s [only=NAME]          lists all that the nodes do in that time
//	run 1m                        sums up that time by job; copies of a job count as one
type contest struct {
	*race
	submitted int64
}

// Run with -rewrite to accept new answers.
func TestContests(t *testing.T) {
	tier.Slow(t)
	datadriven.Walk(t, "testdata/slots", func(t *testing.T, path string) { datadriven.RunTest(t, path, new(contest).tell) })
}

func (c *contest) tell(t *testing.T, d *datadriven.TestData) string {
	duration := func(text string) time.Duration {
		parsed, err := time.ParseDuration(text)
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	switch first := d.CmdArgs[0].Key; d.Cmd {
	case "site":
		var slots []int
		d.ScanArgs(t, "slots", &slots)
		c.race = newRace(slots...)
		c.evicting = d.HasArg("evicting")
	case "submit":
		var task string
		d.ScanArgs(t, "task", &task)
		c.submit(t, d, first, duration(task))
	case "input":
		var node string
		d.ScanArgs(t, "on", &node)
		size, err := humanize.ParseBytes(first)
		if err != nil {
			t.Fatal(err)
		}
		c.split.File = piece.File{Hash: piece.Hash{2}, Size: int64(size)}
		c.Heard(piece.Node(node), lead.News{Gained: []lead.Hold{{Owner: c.split.Owner, File: c.split.File, Durable: true}}})
	case "cancel":
		c.Ended(piece.Owner(first))
	case "full":
		c.Heard(piece.Node(first), lead.News{Full: true})
	case "watch":
		var only string
		d.MaybeScanArgs(t, "only", &only)
		c.run(duration(first))
		return strings.Join(slices.DeleteFunc(c.events, func(event string) bool { return !strings.Contains(event, only) }), "\n")
	case "run":
		c.run(duration(first))
		return c.summary(duration(first))
	default:
		t.Fatalf("unknown command %q", d.Cmd)
	}
	return ""
}

func (c *contest) submit(t *testing.T, d *datadriven.TestData, name string, task time.Duration) {
	rank, maps, copies := piece.Rank{Work: 30}, 200, 1
	if d.HasArg("small") {
		rank.Work = 22
	}
	d.MaybeScanArgs(t, "user", &rank.User)
	d.MaybeScanArgs(t, "priority", &rank.Priority)
	d.MaybeScanArgs(t, "deadline", &rank.Deadline)
	d.MaybeScanArgs(t, "maps", &maps)
	d.MaybeScanArgs(t, "copies", &copies)
	for i := range copies {
		job := name
		if i > 0 {
			job = fmt.Sprint(name, "#", i)
		}
		c.submitted++
		rank.Seq = c.submitted
		c.enterWith(piece.Owner(job), rank, task, maps)
	}
}

func (c *contest) summary(over time.Duration) string {
	used, finished := map[string]time.Duration{}, map[string]int{}
	for job := range c.took {
		name, _, _ := strings.Cut(string(job), "#")
		used[name] += c.used[job]
		finished[name] += c.finished[job]
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(used)) {
		lines = append(lines, fmt.Sprintf("%s: %.2f slots, %d tasks finished", name, used[name].Seconds()/over.Seconds(), finished[name]))
	}
	return strings.Join(append(lines, slices.DeleteFunc(c.events, func(event string) bool { return !strings.Contains(event, " fails: ") })...), "\n")
}

// Between the urgent jobs the long one is alone, and has the slot without needing any quota.
func TestALongTaskFinishesThoughBriefUrgentJobsKeepEvictingIt(t *testing.T) {
	r := newRace(1)
	r.evicting = true
	r.enterWith("long", piece.Rank{Work: 30, Seq: 1}, 30*time.Second, 1)
	for i := range int64(200) {
		if r.run(5 * time.Second); r.finished["long"] > 0 {
			return
		}
		urgent := piece.Owner(fmt.Sprint("urgent", i))
		r.enterWith(urgent, piece.Rank{Priority: 1, Work: 30, Seq: 2 + i}, time.Second, 1)
		if r.run(2500 * time.Millisecond); r.finished["long"] > 0 {
			return
		}
		r.Ended(urgent)
	}
	t.Error("it never finished")
}
