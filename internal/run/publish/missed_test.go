package publish_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// withoutB has site a's changes go on as they do while b is cut off.
func (c cluster) withoutB() {
	c.a.InReach = func(site piece.Site) bool { return site == "a" }
	c.answering(c.a)
}

// M5004.
func TestADarkSitesSealDoesNotOutliveADropThatWouldHaveRemovedIt(t *testing.T) {
	for name, tc := range map[string]struct {
		drop  tabledb.Selection
		stays bool
	}{
		"its day":                {tabledb.Selection{Partition: "day=1"}, false},
		"its site":               {tabledb.Selection{Site: "b"}, false},
		"one of its loads":       {tabledb.Selection{Load: "b's first"}, false},
		"another day":            {tabledb.Selection{Partition: "day=2"}, true},
		"its day at another one": {tabledb.Selection{Partition: "day=1", Site: "a"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.withoutB()
			if tc.drop.Load != "" {
				tc.drop.Load = c.table().Loads[1].ID
			}
			c.load(c.a, "x", "day=2")
			ok(0, c.a.Declare(c.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: []string{"day"}}))
			ok(0, c.b.Log.Seal(c.ctx, "t", "day=1"))
			ok(c.drop(tc.drop))
			_, shutOut := c.try(c.ctx, c.b, row{file: "again", partition: "day=1", n: "1", columns: numbers})
			ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
			c.same([]bool{len(c.table().Seals) == 1, shutOut != nil}, []bool{tc.stays, tc.stays})

			ok(0, c.b.Log.Seal(c.ctx, "t", "day=1"))
			ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
			c.same(c.table().Seals, "[{b day=1}]")
		})
	}
}

// M5503.
func TestADropThatFindsNothingNamesTheSitesThatMayHaveIt(t *testing.T) {
	c := newCluster(t)
	c.withoutB()
	late := c.load(c.b, "late", "day=2")
	for _, s := range []tabledb.Selection{{Load: late.ID}, {Partition: "day=2"}, {Partition: "day=2", Site: "b"}} {
		c.refused(errOf(c.drop(s)), "sites [b] are out of reach")
	}
	c.same(errors.Is(errOf(c.drop(tabledb.Selection{Partition: "day=2", Site: "a"})), core.ErrNotFound), true)
}

// replaceAtA takes a's first file out of the table, and gives the load that did.
func (c cluster) replaceAtA() piece.Owner {
	intent := tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}
	return ok(c.try(c.ctx, c.a, row{file: "fix", partition: "day=1", n: "1", columns: numbers, intent: intent})).ID
}

// M5011.
func TestARevertSeesOtherSitesUnpublishedLoads(t *testing.T) {
	c := newCluster(t)
	c.answering(c.a, c.b)
	fix := c.replaceAtA()
	stray := c.load(c.b, "first at a", "day=1")
	c.refused(errOf(c.a.Revert(c.ctx, "t", fix, "a/0", true)), string(stray.ID))
}

// attachAt lists a folder of one file.
func (c cluster) attachAt(site piece.Site, file string) error {
	book := c.a
	if site == "b" {
		book = c.b
	}
	sources := []tabledb.Source{{ID: piece.Name(file), Partition: "day=2"}}
	return errOf(book.CommitListing(c.ctx, tabledb.Listing{
		Attachment: tabledb.Attachment{Site: site, Location: "/exports"}, Columns: numbers,
		Load: ok(book.BeginEmpty(c.ctx, "t", book.Self.Node())), Sources: sources, New: sources,
	}))
}

// M5010.
func TestAnAttachSeesUnpublishedLoads(t *testing.T) {
	for _, site := range []piece.Site{"a", "b"} {
		t.Run(string(site), func(t *testing.T) {
			c := newCluster(t)
			c.answering(c.a, c.b)
			loaded := c.load(c.b, "export", "day=2")
			c.refused(c.attachAt(site, "export"), string(loaded.ID))
		})
	}
}

// M5009. The client's second request finds the pause that its first has asked for.
func TestAChangeLiftsAPauseThatItDidNotAskFor(t *testing.T) {
	for name, change := range map[string]func(context.Context, cluster) error{
		"a column's drop": func(ctx context.Context, c cluster) error { return c.a.DropColumn(ctx, "t", "note", 0) },
		"a drop of rows": func(ctx context.Context, c cluster) error {
			return errOf(c.a.DropAsOf(ctx, "t", tabledb.Selection{Site: "a"}, 0))
		},
		"a refused drop": func(ctx context.Context, c cluster) error {
			_, err := c.a.DropAsOf(ctx, "t", tabledb.Selection{Partition: "day=9"}, 0)
			c.same(errors.Is(err, core.ErrNotFound), true)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			for _, g := range c.table().Grants {
				g.State = tabledb.GrantPaused
				ok(c.member.Txn(c.ctx).Then(kv.Putting(tabledb.GrantKey(id, g.Site), g), kv.Putting(tabledb.VersionPrefix+id, true)).Commit())
			}
			ok(0, change(c.ctx, c))
			for _, g := range c.table().Grants {
				c.same(g.State, tabledb.GrantOpen)
			}
		})
	}
}

// M5006. A batch of the first and the last load must not take all those between them into its write either.
func TestATailOfLargeRecordsIsPublishedInParts(t *testing.T) {
	const loads = 20
	c := newCluster(t)
	wide := func(n int) {
		r := row{file: fmt.Sprint("wide", n), partition: "day=1", n: "1", columns: numbers}
		noise := make([]byte, kv.MostBytes/loads*5/4) // which stands for thousands of columns' bounds
		ok(rand.Read(noise))
		r.intent.Options = base64.StdEncoding.EncodeToString(noise)
		ok(c.try(c.ctx, c.b, r))
	}
	c.load(c.b, "before", "day=1")
	for n := range loads {
		wide(n)
	}
	c.load(c.b, "after", "day=1")
	s := ok(c.b.Log.Publishing.Read(c.ctx, id))
	ok(0, c.b.Log.Batches().Make(c.ctx, keepSplits, s.Table, tabledb.Alike(s.Table, s.Unpublished())[0]))
	ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
	c.same(c.published(), loads+4)
}

// M7055.
func TestARevertIsNotRefusedBecauseItsOwnSiteIsSlow(t *testing.T) {
	tier.Slow(t)
	c := newCluster(t)
	c.answering(c.b)
	fix := c.replaceAtA()
	c.same(errors.Is(errOf(c.a.Revert(c.ctx, "t", fix, "a/0", true)), core.ErrUnavailable), true)
	c.answering(c.a)
	ok(c.a.Revert(c.ctx, "t", fix, "a/0", true))
}
