package core

// This file keeps a user from being told of a write that one site's loss could take.
//
// A write is committed once most voters have it. In a cluster of two sites, one has most voters, so it
// commits alone, even while the other is cut off. If it is then lost, an output's parts are at the second
// site, but no manifest names them.
//
// So a job that finishes in such a ledger is marked Unsettled, and is reported as still running. The mark
// is taken off once a member at another site has the write. It is in the record because a site must also know, after
// a restart and with the other site gone for good, which of its outputs it may report.

import (
	"context"
	"time"
)

// UnmarkWithin outlasts a write over a slow link. After that, the site with most voters is taken to be down.
const UnmarkWithin = 5 * time.Second

// AwaitSecondSite returns once every write that ended before the call would outlive any one site.
func (l *Ledger) AwaitSecondSite(ctx context.Context) error {
	if !l.Voters.Lopsided() {
		return nil
	}
	revision, err := view(ctx, l.current(), func(t *Txn) (int64, error) {
		_, err := t.Peek(UnsettledPrefix) // any key tells the revision
		return t.Revision, err
	})
	if err != nil {
		return err
	}
	return l.AwaitSecondSiteAt(ctx, revision)
}

func (l *Ledger) AwaitSecondSiteAt(ctx context.Context, revision int64) error {
	if err := l.Voters.AwaitSecondSite(ctx, revision); err != nil {
		return unsettledError{err}
	}
	return nil
}

// unsettledError is an ErrUnavailable that says what has happened so far.
type unsettledError struct{ cause error }

func (e unsettledError) Error() string {
	return "the change has been made, but only one site has the record of it, and would take that with it if it were lost; " +
		"bring the other site back, or remove it, and run the command again"
}

func (e unsettledError) Unwrap() []error { return []error{ErrUnavailable, e.cause} }
