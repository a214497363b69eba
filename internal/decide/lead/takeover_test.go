package lead_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/decide/lead/explain"
	"braid/internal/decide/lead/schedule"
	"braid/internal/decide/order"
	"braid/internal/decide/replica"
	"braid/internal/mesh"
)

// An archive is a site's stored files after some nights. Where each lies is worked out and not
// stored, so the heap is the lead's alone. Its nodes answer as an Inventory does.
type archive struct {
	nodes, nights int
	loads, splits int // each night's loads, and each load's splits
	jobs, parts   int // likewise
}

// hamburg is the reference night's largest site, with splits of 256 MB.
func hamburg(nights int) archive {
	return archive{nodes: 400, nights: nights, loads: 200, splits: 110, jobs: 200, parts: 70}
}

func nodeName(i int) piece.Node { return piece.Node(fmt.Sprintf("a/%03d", i)) }

// Owners are numbered in order of name: first all jobs, and then all loads.
func (a archive) owners() int { return a.nights * (a.jobs + a.loads) }

func (a archive) owner(i int) (name piece.Owner, files, copies int) {
	if i < a.nights*a.jobs {
		return piece.Owner(fmt.Sprintf("job-%012d-1-abcdefghij", i)), a.parts, 2
	}
	return piece.Owner(fmt.Sprintf("load-%016d-abcdefghij", i)), a.splits, 3
}

func numberOf(owner piece.Owner) int { return number(strings.Split(string(owner), "-")[1]) }

func storedFile(owner, i int) piece.File {
	return piece.File{Hash: sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(owner)<<32|uint64(i))), Size: 256 << 20}
}

// filesOn deals an owner's copies round the nodes.
func (a archive) filesOn(node, owner int) (files []piece.File) {
	_, count, copies := a.owner(owner)
	for at := (node + owner*151) % a.nodes; at < count*copies; at += a.nodes {
		files = append(files, storedFile(owner, at/copies))
	}
	return files
}

func (a archive) answer(node int, q replica.Question) replica.Answer {
	var held replica.Inventory
	add := func(owner int) int {
		name, _, _ := a.owner(owner)
		files := a.filesOn(node, owner)
		for _, f := range files {
			held.Add(name, f)
		}
		return len(files)
	}
	for _, owner := range q.Owners {
		if owner != "tonight" {
			add(numberOf(owner))
		}
	}
	if q.After != nil {
		owner := 0
		if *q.After != "" {
			owner = numberOf(*q.After) + 1
		}
		for files, beyond := 0, false; owner < a.owners() && !beyond; owner++ { // one more than the answer has room for
			full := files >= q.Limit
			added := add(owner)
			files, beyond = files+added, full && added > 0
		}
	}
	return held.Answer(q)
}

// A takeOver is a new lead of an archive. Its clock runs while the lead works or waits, and not while nodes do.
type takeOver struct {
	archive
	lead *lead.Lead
	now  time.Duration
	work time.Duration // of the lead, with the decoding of messages

	heard, largest int // bytes: of all news, and of the most between two decisions
	longest        time.Duration
	maps, copies   int
	walked, idle   bool
}

func (t *takeOver) timed(do func()) {
	began := time.Now()
	do()
	t.now, t.work, t.longest = t.now+time.Since(began), t.work+time.Since(began), max(t.longest, time.Since(began))
}

func (t *takeOver) hear(node int, news lead.News) {
	wire, _ := mesh.Codec{}.Marshal(news)
	t.heard += len(wire)
	t.timed(func() {
		var heard lead.News
		if err := (mesh.Codec{}).Unmarshal(wire, &heard); err != nil {
			panic(err)
		}
		t.lead.Heard(nodeName(node), heard)
	})
}

// newTakeOver connects all nodes but the first few, and orders a job that reads the last night's loads.
func newTakeOver(a archive, absent int) *takeOver {
	copies := func(owner piece.Owner) int {
		return map[bool]int{true: 3, false: 2}[strings.HasPrefix(string(owner), "load")]
	}
	t := &takeOver{archive: a, lead: lead.New(lead.Config{Site: "a", Copies: copies, Scheduler: schedule.New(), Stalls: explain.Stalls})}
	var roster []piece.Node
	for i := range a.nodes {
		roster = append(roster, nodeName(i))
	}
	t.lead.Members(roster, nil, nil)
	for i := absent; i < a.nodes; i++ {
		t.hear(i, lead.News{Slots: 4, Disk: &lead.Disk{Free: 1 << 42, Size: 1 << 43}})
	}
	var tonight []piece.Split
	for owner := a.owners() - a.loads; owner < a.owners(); owner++ {
		name, count, _ := a.owner(owner)
		for i := range count {
			tonight = append(tonight, piece.Split{File: storedFile(owner, i), Rows: 1e6, Owner: name})
		}
	}
	t.timed(func() {
		t.lead.Ordered("a", order.Orders{Attempt: "tonight", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
		t.lead.Resolved(lead.Resolve{Attempt: "tonight", Feed: feed}, [][]piece.Split{tonight}, nil)
	})
	return t
}

func (t *takeOver) step() {
	var decisions lead.Decisions
	t.timed(func() { decisions = t.lead.Decide(t.now) })
	t.walked, t.idle = t.walked || decisions.Found.WalkEnded, decisions.Idle
	before := t.heard
	for _, d := range decisions.Directives {
		var news lead.News
		for _, q := range d.Questions {
			news.Answers = append(news.Answers, t.answer(number(string(d.Node[2:])), q))
		}
		for _, task := range d.Start {
			if task.Op == lead.Map {
				t.maps++
			} else if task.Op == lead.Copy && strings.HasPrefix(string(task.Owner), "load") {
				t.copies++
			}
		}
		for _, task := range d.Cancel {
			news.Outcomes = append(news.Outcomes, lead.Outcome{Task: task, Fault: lead.Lost})
		}
		if !news.Empty() {
			t.hear(number(string(d.Node[2:])), news)
		}
	}
	if t.largest = max(t.largest, t.heard-before); t.heard == before {
		t.now += lead.Tick
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A bill is what a take-over cost.
type bill struct {
	firstMap, walk, work, longest time.Duration
	heardByFirstMap, largest      int // bytes
	heap                          int // the most that was live at a few moments
	copies                        int // of splits
}

func costOfTakingOver(a archive, absent int) (b bill) {
	before := liveHeap()
	t := newTakeOver(a, absent)
	for t.maps == 0 {
		t.step()
	}
	b.firstMap, b.heardByFirstMap, t.largest = t.now, t.heard, 0
	for steps := 0; !t.walked; steps++ {
		if t.step(); steps%64 == 0 || t.walked {
			b.heap = max(b.heap, liveHeap()-before)
		}
	}
	b.walk, b.work, b.longest = t.now, t.work, t.longest
	for t.now < b.walk+10*time.Second {
		t.step()
	}
	b.largest, b.copies = t.largest, t.copies
	return b
}

func TestALeadsMemoryAndMessagesDoNotGrowWithFilesThatNoJobReads(t *testing.T) {
	site := func(nights int) archive {
		return archive{nodes: 20, nights: nights, loads: 10, splits: 300, jobs: 10, parts: 100}
	}
	young, old := costOfTakingOver(site(8), 0), costOfTakingOver(site(40), 0)
	t.Logf("after 8 nights %+v, after 40 %+v", young, old)
	if old.heardByFirstMap > young.heardByFirstMap {
		t.Errorf("before its first task the lead heard %d bytes, and with a fifth of the history %d", old.heardByFirstMap, young.heardByFirstMap)
	}
	if old.largest > young.largest*11/10 {
		t.Errorf("the audit's largest page has %d bytes, and with a fifth of the history %d", old.largest, young.largest)
	}
	// One page may be in the heap or not. The 350,000 more copies would take 14 MB even as they are on the wire.
	if old.heap > young.heap+2*young.largest {
		t.Errorf("the lead holds %d bytes, and with a fifth of the history %d", old.heap, young.heap)
	}
	if copies := slices.Max([]int{young.copies, old.copies, costOfTakingOver(site(2), 1).copies}); copies > 0 {
		t.Errorf("%d splits were copied, though at most one node was away, and only for seconds", copies)
	}
}

// Each split is a batch. What a lead keeps for a batch it must, but a task's record is three times that.
func TestAJobOverAllNightsHasNoRecordForEachOfItsTasks(t *testing.T) {
	const batches, mostEach = 200_000, 450
	site := newTakeOver(archive{nodes: 20, nights: 1, loads: 1, splits: 100}, 0)
	for site.maps == 0 {
		site.step()
	}
	before := liveHeap()
	owner, files, _ := site.owner(0)
	splits := make([]piece.Split, batches)
	for i := range splits {
		splits[i] = piece.Split{File: storedFile(0, i%files), Rows: 16e6, Owner: owner}
	}
	site.lead.Ended("tonight")
	feed := new(*feed)
	feed.Limits = feed.Limited()
	feed.Limits.Batches = batches
	site.lead.Ordered("a", order.Orders{Attempt: "tonight", Fresh: true, Memo: order.Memo{Feeds: []*order.Feed{feed}}})
	site.lead.Resolved(lead.Resolve{Attempt: "tonight", Feed: feed}, [][]piece.Split{splits}, nil)
	for until := site.now + 3*time.Second; site.now < until; {
		site.step()
	}
	if each := (liveHeap() - before) / batches; each > mostEach || each < 50 {
		t.Errorf("the lead holds %d bytes for each batch, and may hold %d", each, mostEach)
	}
	runtime.KeepAlive(site)
}

func TestALeadIsIdleOnlyWithNoJobNoAuditAndNoShortFile(t *testing.T) {
	for absent, wantIdle := range []bool{true, false} {
		site := newTakeOver(archive{nodes: 5, nights: 2, loads: 1, splits: 3, jobs: 1, parts: 2}, absent)
		for site.now < time.Minute {
			if site.step(); site.idle {
				t.Fatalf("with %d nodes absent and a job running, the lead is idle after %v", absent, site.now)
			}
		}
		site.lead.Ended("tonight")
		site.lead.Replicas.Recheck()
		for site.walked = false; site.now < 2*time.Minute; {
			if site.step(); site.idle && !site.walked {
				t.Fatalf("with %d nodes absent, the lead is idle before its audit has ended", absent)
			}
		}
		if site.idle != wantIdle {
			t.Errorf("with %d nodes absent and no job, idle is %v", absent, site.idle)
		}
	}
}

// BenchmarkTakeOver has a new lead take over 400 nodes, one of which was the old lead and is gone.
//
//	go test ./internal/decide/lead -run - -bench TakeOver -benchtime 1x
func BenchmarkTakeOver(b *testing.B) {
	smallSplits := hamburg(90)
	smallSplits.splits *= 32
	for _, c := range []struct {
		name string
		archive
	}{{"1 night", hamburg(1)}, {"7 nights", hamburg(7)}, {"90 nights", hamburg(90)}, {"90 nights of 8 MB splits", smallSplits}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				cost := costOfTakingOver(c.archive, 1)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(cost.firstMap.Seconds(), "s-to-first-map")
				b.ReportMetric(float64(cost.heardByFirstMap)/1e6, "MB-heard-by-then")
				b.ReportMetric(float64(cost.heap)/1e6, "MB-of-heap")
				b.ReportMetric(cost.walk.Seconds(), "s-to-audit-all")
				b.ReportMetric(cost.work.Seconds(), "s-of-work")
				b.ReportMetric(cost.longest.Seconds(), "s-longest-step")
				b.ReportMetric(float64(cost.copies), "splits-copied")
			}
		})
	}
}
