package driver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

// someSites stands in for a mesh.
type someSites map[piece.Site]siteState

func (s someSites) Sites() []piece.Site                        { return []piece.Site{"a", "b", "c"} }
func (s someSites) SiteStanding(site piece.Site) mesh.Standing { return s[site].standing }
func (s someSites) Reachable(site piece.Site) bool             { return s[site].reachable }

func daysAgo(days int) string { return time.Now().UTC().AddDate(0, 0, -days).Format(time.DateOnly) }

// A diary has the table logs, by day and hour.
type diary struct {
	night
	files int
}

func (d *diary) begin(site piece.Site, partition string) (tabledb.Loading, error) {
	d.files++
	return d.books[site].Log.BeginLoad(d.Context(), "logs", piece.Node(site+"/0"), tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(d.files), Partition: partition}}})
}

// commit also publishes the load.
func (d *diary) commit(begun tabledb.Loading, rows int64) error {
	defer d.flush(begun.Site, "logs")
	return d.confirm(begun, rows)
}

func (d *diary) confirm(begun tabledb.Loading, rows int64) error {
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(begun.ID)), Size: 1}, Rows: rows, Partition: begun.Sources[0].Partition}
	columns := []piece.Column{{Name: "day", Type: "DATE"}, {Name: "hour", Type: "INTEGER"}, {Name: "v", Type: "INTEGER"}}
	_, err := d.books[begun.Site].Log.CommitLoad(d.Context(), begun, columns, []piece.Split{split}[:rows])
	return err
}

func (d *diary) add(site piece.Site, back, hour int) {
	sure(0, d.commit(sure(d.begin(site, fmt.Sprintf("day=%s/hour=%02d", daysAgo(back), hour))), 1))
}

// newDiary has three days at each site, and site c is late with yesterday.
func newDiary(t *testing.T) *diary {
	d := &diary{night: newNight(t, "b/0", "c/0")}
	for back := 4; back > 1; back-- {
		d.add("a", back-1, 0)
		d.add("b", back-1, 0)
		d.add("c", back, 0)
	}
	return d
}

func (d *diary) table() tabledb.Table { return sure(d.Ledger.Table(d.Context(), "logs")) }

// unshared copies a table without its index, and so has every load judged, and no outline used again.
func unshared(t tabledb.Table) tabledb.Table {
	return tabledb.Table{
		Name: t.Name, Columns: t.Columns, Declaration: t.Declaration, Loads: slices.Clone(t.Loads), Grants: t.Grants, Seals: t.Seals,
		LastDropped: t.LastDropped, Losers: t.Losers, Replaced: t.Replaced, Attachments: t.Attachments, Retention: t.Retention, FailedLoads: t.FailedLoads,
	}
}

// A randomDiary changes its table and its sites at random. Refusals are steps too.
type randomDiary struct {
	*diary
	*rand.Rand
	sites   someSites
	open    []tabledb.Loading
	restore func() *clientv3.Client
}

func (d *randomDiary) step() {
	ctx, site, day := d.Context(), d.sites.Sites()[d.IntN(3)], "day="+daysAgo(d.IntN(5))
	switch kind := d.IntN(32); {
	case kind < 10 || kind < 22 && len(d.open) == 0:
		if begun, err := d.begin(site, fmt.Sprintf("%s/hour=%02d", day, 6*d.IntN(2))); err == nil {
			d.open = append(d.open, begun)
		}
	case kind < 22:
		if kind == 10 || d.commit(d.open[0], int64(min(1, d.IntN(8)))) != nil {
			_ = d.books[d.open[0].Site].Log.InterruptLoad(ctx, d.open[0].ID)
		}
		d.open = d.open[1:]
	case kind == 22:
		_ = d.books[site].Log.SealDespiteFailure(ctx, "logs", day)
	case kind == 23:
		_, _ = d.Ledger.DropAsOf(ctx, "logs", tabledb.Selection{Partition: day, Site: site}, 0)
	case kind == 24:
		_ = d.books[site].Log.Forgo(ctx, "logs", tabledb.Waiver{Partitions: []string{day}})
	case kind == 25:
		_ = d.Ledger.Declare(ctx, "logs", tabledb.Declaration{Sites: d.sites.Sites()[d.IntN(2):], SealBy: []string{"day"}[:d.IntN(2)]})
	case kind == 26:
		_ = d.Ledger.Retain(ctx, "logs", 2*d.IntN(3), true)
		sure(d.Ledger.Expire(ctx, time.Now()))
	case kind == 27:
		_ = d.Ledger.DropColumn(ctx, "logs", "v", 0)
	default:
		d.sites[site] = siteState{standing: mesh.Standing(max(0, d.IntN(8)-5)), reachable: d.IntN(3) > 0}
	}
}

func TestAKeptVerdictAndASleepingJobAgreeWithAFreshJudgement(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, seed := range []uint64{1, 13264450119313536148, rand.Uint64()} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d := &randomDiary{diary: newDiary(t), Rand: rand.New(rand.NewPCG(seed, 0)), sites: someSites{}}
			filters := []string{"day = '" + daysAgo(1) + "'", "day >= '" + daysAgo(3) + "' AND hour = 6", "true"}
			gates, last, slept := make([]*gate, len(filters)), make([]string, len(filters)), 0
			for step := range 150 {
				switch step % 75 {
				case 40:
					d.restore = ledgertest.Backup(t, d.etcd)
				case 60:
					member := d.restore()
					d.etcd.KV, d.etcd.Maintenance = member.KV, member.Maintenance
				default:
					d.publishing(d.step)
					for site := range d.books {
						d.flush(site, "logs")
					}
				}
				for i, filter := range filters {
					if step%20 == 0 || step%75 == 60 { // a new job
						gates[i] = d.gate(step, "SELECT * FROM logs WHERE "+filter)
						gates[i].members = d.sites
					}
					g, table := gates[i], d.table()
					if g.sight != nil && len(outdated(t.Context(), d.term, viewOf(d.sites), []*sight{g.sight})) == 0 {
						slept++
					} else {
						last[i] = spelled(sure(g.judge(t.Context(), []tabledb.Table{table})))
						g.see([]tabledb.Table{table})
					}
					whole := []tabledb.Table{unshared(table)}
					fresh := sure(new(judgement).renew(t.Context(), g.inspection, whole))
					if last[i] != spelled(fresh) {
						t.Fatalf("step %d, %s: the job goes by\n%s\nand should by\n%s", step, filter, last[i], spelled(fresh))
					}
				}
			}
			if t.Log("looks that were slept through:", slept); slept == 0 {
				t.Error("no job has slept through a change")
			}
		})
	}
}

func spelled(v MissingInput) string { return fmt.Sprint(v.delays, v.Warnings, v.advice, v.retirement) }

// gate submits a job that has yet to be pinned.
func (d *diary) gate(number int, sql string) *gate {
	spec := ledger.Spec{RequestID: fmt.Sprint(number, sql), SQL: sql, Tables: []string{"logs"}, Now: time.Now()}
	j := sure(d.Ledger.Submit(d.Context(), spec, "a", []tabledb.Table{d.table()}, false))
	return &gate{attempt: &attempt{term: d.term, ctx: d.Context(), record: j}, listed: listings{}}
}

func TestLoadsIntoTodayCostAJobThatWaitsForYesterdayNothing(t *testing.T) {
	t.Parallel()
	d := newDiary(t)
	d.add("b", 0, 0)
	for range await.ManyDeliveries { // up to here a batch may change the verdict, since it shows that the hour comes piece by piece
		d.add("b", 0, 1)
	}
	g := d.gate(0, "SELECT sum(v) FROM logs WHERE day = '"+daysAgo(1)+"'")
	g.members = someSites{}
	looks := 0
	lookIfWoken := func() string {
		if g.sight == nil || len(outdated(t.Context(), d.term, viewOf(g.members), []*sight{g.sight})) > 0 {
			_, _, err := g.look(t.Context(), d.Ledger)
			looks = sure(looks+1, err)
		}
		return fmt.Sprintf("%d looks, %d verdicts, %d plans", looks, g.judgement.made, g.judgement.planned)
	}
	lookIfWoken()
	for range 10 {
		begun := sure(d.begin("b", "day="+daysAgo(0)+"/hour=01"))
		lookIfWoken()
		sure(0, d.commit(begun, 1))
		if got := lookIfWoken(); got != "1 looks, 1 verdicts, 1 plans" {
			t.Fatalf("after more batches of one hour: %s", got)
		}
	}
	d.add("b", 0, 2)
	if got := lookIfWoken(); got != "2 looks, 2 verdicts, 1 plans" {
		t.Errorf("after the first batch of the next hour: %s", got)
	}
}

func TestASleepingJobWakesForItsInputItsDeadlineAndTheEndOfAnother(t *testing.T) {
	t.Parallel()
	d := newDiary(t)
	d.cases = map[tabledb.JobID]*entry{"other": {}}
	for _, c := range []struct {
		sight  *sight
		change func()
	}{
		{sightOf([]tabledb.Table{d.table()}), func() { d.add("c", 1, 0) }},
		{&sight{until: time.Now().Add(lookEvery)}, func() {}},
		{&sight{unfinished: "other"}, func() { d.mu.Lock(); defer d.mu.Unlock(); clear(d.cases) }},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), longestSleep/2)
		d.work.Go(c.change)
		if d.watcher.sleep(ctx, d.term, c.sight); ctx.Err() != nil {
			t.Errorf("a job slept on that had seen %+v", c.sight)
		}
		cancel()
	}
}

// Under the race detector this shows that jobs only read what they share: a table's arrays, its outline and its calendar.
func TestJobsThatShareATableWaitThroughItsLoadsAndAreReleasedByASeal(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	d := newDiary(t)
	var jobs sync.WaitGroup
	var sealing atomic.Bool
	for i := range 2 * looksAtOnce {
		g := d.gate(i, "SELECT sum(v) FROM logs WHERE day = '"+daysAgo(1)+"'")
		jobs.Go(func() {
			if tables, err := g.pinned(t.Context()); err != nil || !sealing.Load() || len(tables[0].Seals) != 1 {
				t.Errorf("job %d did not wait for the seal: %v", i, err)
			}
		})
	}
	for i := 0; i < 8 || d.watcher.rounds.Load() < 2 && !t.Failed(); i++ {
		d.add("b", 0, i%4)
		time.Sleep(lookEvery / 10)
	}
	sealing.Store(true)
	sure(0, d.books["c"].Log.Seal(t.Context(), "logs", "day="+daysAgo(1)))
	d.flush("c", "logs")
	jobs.Wait()
}
