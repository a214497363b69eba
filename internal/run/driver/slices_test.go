package driver_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/waves"
	"braid/internal/kernel"
	"braid/internal/kernel/duck"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/node"
	"braid/internal/plan"
	"braid/internal/run/driver"
	"braid/internal/run/site"
	"braid/internal/storage/lists"
	"braid/internal/storage/store"
)

// A sliced cluster has five sites, of which d and e hold none of the jobs' input. The test runs in the place of the node e/1, to begin slices by hand.
type sliced struct {
	*labtest.Cluster
	t    *testing.T
	book *ledger.Ledger
	pool *kernel.Pool
}

func startSliced(t *testing.T) sliced {
	sites := labtest.Sites(5, 1)
	sites[4] = labtest.Sites(5, 2)[4]
	return joinVoters(t, labtest.Start(t, sites))
}

func joinVoters(t *testing.T, c *labtest.Cluster) sliced {
	labtest.Eventually(t, func() error { // until then two sites may have most of the ledger's votes
		if nodes := c.Do("a", "nodes"); strings.Count(nodes, "voter") < 5 {
			return fmt.Errorf("too few voters:\n%s", nodes)
		}
		return nil
	})
	c.Do("a", "policy", "--slice-bytes-per-day", "1B") // so braid begins none by itself
	c.Load("e", "other", "SELECT 1 AS n")
	c.Fault("kill: e/1")
	c.Check(c.Submit("a", "FROM other")) // so e/0 leads its site, and a knows
	c.Data = nil
	return joinAs(t, c, "e/1")
}

func joinAs(t *testing.T, c *labtest.Cluster, name string) sliced {
	config, err := node.ReadConfig(c.Nodes(name)[0].Config())
	c.Must(err)
	member := func(p node.Peer) mesh.Member {
		return mesh.Member{Node: p.Name, Addr: p.Address, WideAddr: p.Address, Voter: p.Voter}
	}
	own := mesh.Config{Self: member(config.Peer), DuckDB: duck.Version(), Log: slog.New(slog.DiscardHandler)}
	for _, peer := range config.Peers {
		own.Peers = append(own.Peers, member(peer))
	}
	own.Identity, err = pki.LoadIdentity(config.Identity)
	c.Must(err)
	at := piece.Node(name).Site()
	c.Must(c.Within(at, func() (err error) {
		own.Listener, err = net.Listen("tcp", config.Address)
		return err
	}))
	own.DialTCP = func(ctx context.Context, address string) (net.Conn, error) { return c.Dialer(at)(ctx, "tcp", address) }
	m, err := mesh.Start(own)
	c.Must(err)
	t.Cleanup(func() { m.Close() })
	disk, err := store.Open(t.TempDir())
	c.Must(err)
	seat, err := voter.Start(m, voter.Config{Dir: t.TempDir(), Files: lists.New(m, disk, site.Locate)})
	c.Must(err)
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	t.Cleanup(func() { pool.Close(); seat.Close() })
	return sliced{c, t, seat.Ledger(), pool}
}

func (c sliced) run(name string, test func(sliced)) {
	c.t.Run(name, func(t *testing.T) { test(sliced{c.For(t), t, c.book, c.pool}) })
}

func scans(seed int) string {
	return fmt.Sprintf(`SELECT (hash(range, %[1]d) %% 30000)::BIGINT AS parcel, (hash(%[1]d, range) %% 1000)::INTEGER AS kg,
		md5(range || '-%[1]d') AS note FROM range(20000)`, seed)
}

func (c sliced) loadDays(table string, days ...int) {
	for _, day := range days {
		for _, at := range []piece.Site{"a", "b", "c"} {
			c.Load(at, fmt.Sprintf("%s/day=2027-01-%02d", table, day), scans(len(c.Data)))
		}
	}
}

// ranInJanuary is a history for which a series keeps its slices of January 2027.
func ranInJanuary() waves.History {
	const day = 24 * 60 * 60
	first := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	return waves.History{Demands: []waves.Demand{{
		Name: "monthly", Window: waves.Span{From: first, To: first + 31*day}, Step: 31 * day, Slides: true,
		Recurs: true, Ended: time.Now().Unix(), Interval: 31 * day,
	}}}
}

// begin begins, for each side of a query that has a recipe, a slice of one day with its homes at d and e.
func (c sliced) begin(sql string, day int, forgo ...piece.Saving) (begun []ledger.Slice) {
	ctx, book := c.Context(), ledger.SlicesOf(c.book)
	tables, err := c.book.Tables(ctx)
	c.Must(err)
	query := driver.Query(ledger.Spec{SQL: sql}, tables)
	query.Forgo = forgo
	p, err := plan.Make(ctx, c.pool, query)
	c.Must(err)
	notes, err := codec.Canonical.Marshal(ranInJanuary())
	c.Must(err)
	finder := driver.FindSlices(ctx, c.book, c.pool, tables)
	for i, stage := range p.Stages {
		for number := range stage.Sides {
			side, err := finder.Side(ctx, &p.Stages[i], number)
			if c.Must(err); side.WhyNot != "" {
				continue
			}
			stored, err := driver.SeriesPlan(side.Recipe)
			c.Must(err)
			series, err := book.Register(ctx, ledger.Series{Recipe: side.Recipe.ID, Table: side.Recipe.Table, Plan: stored, Notes: notes})
			c.Must(err)
			if side.Recipe.Table != homeless {
				c.Must(book.SetHomes(ctx, series.Family, piece.Homes{Sites: [][]piece.Site{{"d", "e"}}, Rows: 1 << 40, Among: 5}))
			}
			var units []piece.Unit
			for unit := range side.Pinned {
				if unit.Partition == fmt.Sprintf("day=2027-01-%02d", day) {
					units = append(units, unit)
				}
			}
			slice, err := book.Begin(ctx, side.Recipe.ID, units, "a")
			c.Must(err)
			begun = append(begun, slice)
		}
	}
	return begun
}

func (c sliced) await(slices []ledger.Slice, state ledger.State) {
	c.t.Helper()
	for _, slice := range slices {
		labtest.Eventually(c.t, func() error {
			now, err := ledger.SlicesOf(c.book).Get(c.Context(), slice.Attempt)
			if err == nil && now.Job.State != state {
				return fmt.Errorf("the slice's job is %s: %s", now.Job.State, now.Job.Reason)
			}
			return err
		})
	}
}

func (c sliced) slice(sql string, days ...int) (all []ledger.Slice) {
	for _, day := range days {
		all = append(all, c.begin(sql, day)...)
	}
	c.await(all, ledger.Finished)
	// A job lists slices at its nearest voter, which may be behind this one. A read by the leader has b's voter catch up.
	c.Do("b", "policy")
	return all
}

// check demands the right rows of a job, and that it read so many slices for them.
func (c sliced) check(job *api.Job, slices int32) {
	c.t.Helper()
	c.Check(job)
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	if read := slicesRead(status); read != slices {
		c.t.Errorf("it read %d slices, not %d:\n%s", read, slices, c.Do("b", "explain", job.Id))
	}
}

func slicesRead(status *api.JobStatus) (n int32) {
	for _, stage := range status.Stages {
		for _, side := range stage.Reuse {
			n += side.Slices
		}
	}
	return n
}

func (c sliced) says(words string, args ...string) {
	c.t.Helper()
	if text := c.Do("a", args...); !strings.Contains(text, words) {
		c.t.Errorf("braid %s does not say %q:\n%s", args[0], words, text)
	}
}

const rollup = `SELECT parcel, count(*) AS n, sum(kg) AS kg, avg(kg) AS mean, max(note) AS note
	FROM scans WHERE day >= '2027-01-01' AND day <= '2027-01-03' GROUP BY parcel`

func TestJobsReadTheSlicesThatFitTheirPins(t *testing.T) {
	t.Parallel()
	c := startSliced(t)
	c.loadDays("scans", 1, 2, 3)
	c.loadDays("bookings", 1, 2, 3)
	for name, query := range map[string]struct {
		sql    string
		slices int32
	}{
		"an aggregate": {rollup, 2},
		"a window":     {"SELECT parcel, note, lag(kg) OVER (PARTITION BY parcel ORDER BY note) AS before FROM scans", 2},
		"a join":       {"SELECT parcel, s.note, b.note AS booked FROM scans s FULL JOIN bookings b USING (parcel)", 4},
		"two stages":   {"SELECT n, count(*) AS parcels FROM (SELECT count(DISTINCT kg) AS n FROM scans GROUP BY parcel) GROUP BY n", 2},
	} {
		c.run(name, func(c sliced) {
			c.slice(query.sql, 1, 2)
			c.check(c.Submit("b", query.sql), query.slices)
		})
	}
	c.run("explain and status say so", func(c sliced) {
		job := c.Wait(c.Submit("a", rollup))
		c.says("reuses 2 slices of scans", "explain", rollup)
		c.says("reuses 2 slices of scans", "explain", job.Id)
		c.says("those loads are new", "status", job.Id)
	})
	c.run("a later window of days", func(c sliced) { c.check(c.Submit("a", strings.Replace(rollup, "01-01", "01-02", 1)), 1) })
	c.run("edited SQL", func(c sliced) { c.check(c.Submit("a", strings.Replace(rollup, "max(", "min(", 1)), 0) })
	c.run("no-slices", func(c sliced) {
		job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: rollup, Placement: "priced,no-slices"})
		c.Must(err)
		c.check(job, 0)
	})
	c.run("nothing left to scan", func(c sliced) {
		c.slice(rollup, 3)
		c.check(c.Submit("a", rollup), 3)
	})
	c.loadDays("scans", 1)
	c.run("a late load", func(c sliced) { c.check(c.Submit("a", rollup), 3) })
	c.run("a replaced load", func(c sliced) {
		replaced := c.Data[3] // the second day at a
		c.Must(os.Remove(replaced.Files[0]))
		c.Must(oracle.Write(replaced.Files[0], scans(99)))
		c.Do(replaced.Site, "load", "--replace", "scans", filepath.Clean(replaced.Dir))
		c.check(c.Submit("a", rollup), 2)
	})
}
