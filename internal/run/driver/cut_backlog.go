package driver

// This file lets a site's merges go before its jobs, and tells a job's driver why the site cannot answer yet.
//
// A cut of unmerged loads costs the lead a list and a split for each. If every job took such a cut of a backlog, the
// lead would have no time left to merge it, and the next jobs' cuts would be longer still.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// A backlogError says that a job waits for its site to merge or publish a table's loads.
type backlogError struct{ table string }

func (e backlogError) Error() string {
	return "is catching up with a backlog of loads of table " + e.table
}

// patience is how long the site waits before it answers why. A driver that knows already need not be told so soon.
func (c *cutting) patience(why string) time.Duration {
	if strings.Contains(c.Told, why) {
		return lastWord
	}
	return firstWord
}

// yieldToMerges holds a job until most of the loads from before its submission have been merged. Later loads do not
// count, so a site that stays overloaded still answers.
func (c *cutting) yieldToMerges(ctx context.Context) error {
	p, behind := c.book.Log.Publishing, backlogError{c.pin.Table}
	if !p.IsBacklog(c.tail.After(c.pin.Published[c.site])) {
		return nil
	}
	for began := time.Now(); ; {
		unmerged, err := p.NextUnmerged(ctx, c.tail.ID)
		if err != nil {
			return err
		}
		earlier, _ := slices.BinarySearchFunc(unmerged, c.Spec.Now, func(l tabledb.Load, at time.Time) int {
			return l.Committed.Compare(at)
		})
		if !p.IsBacklog(unmerged[:earlier]) {
			return nil
		} else if time.Since(began) >= c.patience(behind.Error()) {
			return behind
		}
	}
}

// asPublished gives a backlog as the ledger is to have it, with batches in the place of their members.
func (c *cutting) asPublished(ctx context.Context, loads []tabledb.Load) ([]tabledb.Load, error) {
	if !c.book.Log.Publishing.IsBacklog(loads) {
		return loads, nil
	}
	batches, err := c.book.Log.Batches().List(ctx, c.tail.ID)
	loads, _ = tabledb.WithBatches(loads, batches, math.MaxInt)
	return loads, err
}

// flush publishes the tail, for a job that must start again. It gives up before the driver does.
func (c *cutting) flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, cutWithin-answerPatience)
	defer cancel()
	err := c.book.Log.Publisher.Flush(ctx, c.tail.ID)
	if errors.Is(err, sitelog.ErrBehind) {
		return backlogError{c.pin.Table}
	}
	return err
}

// explain turns an error into an answer, if the driver would otherwise take the site for one that is out of reach.
func (c cutter) explain(err error) (*cutAnswer, error) {
	site := c.book.Log.Site()
	if behind, is := errors.AsType[backlogError](err); is {
		return &cutAnswer{
			Why:    fmt.Sprintf("site %s %v", site, behind),
			Remedy: "it does so by itself, and `braid doctor` shows how many are left",
			Causes: []piece.Cause{{Kind: piece.ForMap, Site: site}},
		}, nil
	} else if tabledb.IsUnreadList(err) {
		return &cutAnswer{
			Why:    fmt.Sprintf("site %s cannot tell whether another site has loaded the same files: %v", site, err),
			Remedy: "see `braid doctor`", Causes: []piece.Cause{{Kind: piece.ForDark, Site: site}},
		}, nil
	}
	return nil, err
}
