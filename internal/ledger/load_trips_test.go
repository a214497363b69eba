package ledger_test

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// commitLast commits a load of one file as its command's last.
func (c command) commitLast(begun tabledb.Loading) error {
	s := begun.Sources[0]
	split := piece.Split{File: piece.File{Hash: hash(s.ID.String()), Size: 100}, Rows: 1, Partition: s.Partition}
	listed := ok(c.Lists().Write(c.ctx, begun.ID, numbers, nil, []piece.Split{split}))
	listed.EndsRun = true
	return errOf(c.Log.CommitListed(c.ctx, begun, listed))
}

// writes counts those to the sites' logs, and the rounds of the ledger.
func (f fixture) writes() [2]int64 { return [2]int64{f.kv.logged.Load(), f.kv.rounds.Load()} }

func (c command) announceAndBegin(partition string) tabledb.Loading {
	c.tell(tabledb.Searching, partition)
	return c.begin(partition)
}

func TestACommandTakesFourWritesToItsSitesLogAndNoRoundOfTheLedger(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c, before := f.command(1), f.writes()
	f.is(c.commitLast(c.announceAndBegin("day=2")), nil)
	f.same(len(f.tail("a").Open), 0)
	f.same(ok(f.Log.Announce(f.ctx, c.noticeOf(tabledb.Loaded, "day=2"))), tabledb.Balance{})
	f.same(f.writes(), [2]int64{before[0] + 4, before[1]})

	for _, late := range []tabledb.Stage{tabledb.Searching, tabledb.Found, tabledb.GaveUp} {
		c.tell(late, "day=3")
	}
	f.same(len(f.loading())+len(f.owed("a")), 0)
}

func TestACommitWhoseAnswerIsLostEndsItsCommandOnce(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	c := f.command(1)
	begun := c.announceAndBegin("day=2")
	f.loseNextAnswer(func() {})
	f.is(c.commitLast(begun), nil)
	f.same([]int{len(f.tail("a").Loads), len(f.loading())}, []int{1, 0})
	ok(0, f.Log.Publisher.Flush(f.ctx, tabledb.TableID("t")))
	f.same(f.rows("t"), int64(2))
}

// Only the notice of success says which folders were searched.
func TestACommandThatItsCommitHasEndedStillPays(t *testing.T) {
	for name, expires := range map[string]bool{"a debt": true, "a command that was killed": false} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", "day=1"})
			if f.command(1).tell(tabledb.Searching, "day=2"); expires {
				f.expire()
			}
			c := f.command(1)
			f.is(c.commitLast(c.announceAndBegin("day=2")), nil)
			c.tell(tabledb.Loaded, "day=2")
			f.same(len(f.loading())+len(f.owed("a")), 0)
		})
	}
}

func TestOtherLoadersCostACommandNoRoundOfConsensus(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	for i := range 6 {
		other := f.command(uint64(10 + i))
		if other.notice.LoaderName = fmt.Sprint("dock", i); i == 0 {
			other.tell(tabledb.GaveUp, "day=2")
		} else if begun := other.announceAndBegin("day=2"); i%2 == 0 {
			ok(other.commit(begun, numbers)) // its notice of success is on its way
		}
	}
	c, open, before := f.command(1), len(f.loading()), f.writes()
	f.is(c.commitLast(c.announceAndBegin("day=2")), nil)
	f.same(len(ok(f.Log.Announce(f.ctx, c.noticeOf(tabledb.Loaded, "day=2"))).Owing), 1)
	f.same(f.writes(), [2]int64{before[0] + 4, before[1]})
	f.same(len(f.loading()), open)
}

func TestAKilledCommandEndsWhenAnotherLoaderHasLoadedItsFiles(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	killed := f.command(1)
	killed.tell(tabledb.Found, "day=2")
	c := f.command(1)
	c.notice.LoaderName, c.bytes = "another", killed.bytes
	f.is(c.commitLast(c.announceAndBegin("day=2")), nil)
	c.tell(tabledb.Loaded, "day=2")
	f.same(len(f.loading())+len(f.owed("a")), 0)
}

// A laggard answers local reads at an old revision, until it is asked for anything that goes by the leader.
type laggard struct {
	clientv3.KV
	revision int64
}

type laggingTxn struct {
	clientv3.Txn
	*laggard
}

func (l *laggard) Txn(ctx context.Context) clientv3.Txn { return laggingTxn{l.KV.Txn(ctx), l} }

func (t laggingTxn) If(cs ...clientv3.Cmp) clientv3.Txn {
	t.revision = 0
	return t.Txn.If(cs...)
}

func (t laggingTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	for i, op := range ops {
		if !op.IsSerializable() {
			t.revision = 0
		} else if op.Rev() == 0 {
			clientv3.WithRev(t.revision)(&ops[i])
		}
	}
	return laggingTxn{t.Txn.Then(ops...), t.laggard}
}

func (t laggingTxn) Commit() (*clientv3.TxnResponse, error) {
	resp, err := t.Txn.Commit()
	if err == nil && t.revision != 0 {
		resp.Header.Revision = t.revision
	}
	return resp, err
}

// fallBehind stops the fixture's voter at the present revision.
func (f fixture) fallBehind() { f.kv.KV = &laggard{f.kv.KV, ok(f.Space(f.ctx)).Revision} }

func TestAVoterThatIsBehindNeitherDoublesAFileNorPassesOverOne(t *testing.T) {
	offer := func(c command) tabledb.Loading {
		return ok(c.BeginLoad(c.ctx, "t", "a/0", tabledb.Offer{Run: c.notice.Run, Sources: []tabledb.Source{c.source("day=2")}}))
	}
	for name, play := range map[string]func(late, other command){
		"it lacks the announcement": func(late, other command) {
			late.fallBehind()
			other.succeed("day=2")
			late.same(len(offer(late).Sources), 0)
		},
		"it lacks a load of the same file": func(late, other command) {
			late.tell(tabledb.Searching, "day=3")
			late.fallBehind()
			other.succeed("day=2")
			late.same(len(offer(late).Sources), 0)
		},
		"it lacks a rival's commit": func(late, other command) {
			rival, begun := other.announceAndBegin("day=2"), late.announceAndBegin("day=2")
			late.fallBehind()
			other.is(other.commitLast(rival), nil)
			late.is(late.commitLast(begun), core.ErrChanged)
		},
		"it lacks a drop of the file": func(late, other command) {
			other.succeed("day=2")
			late.tell(tabledb.Searching, "day=2")
			late.fallBehind()
			ok(other.DropAsOf(other.ctx, "t", tabledb.Selection{Partition: "day=2"}, other.table().Version))
			late.is(late.commitLast(offer(late)), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"x", "day=1"})
			late, other := f.near().command(1), f.command(1)
			late.bytes = other.bytes
			play(late, other)
			ok(0, f.Log.Publisher.Flush(f.ctx, tabledb.TableID("t")))
			f.same(f.rows("t"), int64(2))
		})
	}
}
