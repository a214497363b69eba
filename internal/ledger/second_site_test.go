package ledger_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
)

// lopsided is a ledger whose second site has no write until the channel is closed.
type lopsided struct {
	client   *clientv3.Client
	caughtUp chan struct{}
}

func (l lopsided) Pick(context.Context) (*clientv3.Client, error) { return l.client, nil }
func (lopsided) Urge()                                            {}
func (lopsided) GraceLeft() time.Duration                         { return 0 }
func (lopsided) FromOwnCopy() bool                                { return false }
func (lopsided) Era() uint64                                      { return 0 }
func (lopsided) OriginID() piece.ID                               { return piece.ID{} }
func (lopsided) Lopsided() bool                                   { return true }

func (l lopsided) AwaitSecondSite(ctx context.Context, _ int64) error {
	select {
	case <-l.caughtUp:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAJobIsReportedFinishedOnlyOnceASecondSiteHasItsRecord(t *testing.T) {
	t.Parallel()
	client, identity := ledgertest.Client(t), ok(ok(pki.NewAuthority()).Issue("a/0"))
	open := func() (fixture, lopsided) {
		voters := lopsided{client, make(chan struct{})}
		return fixture{Ledger: ledger.New(voters, identity, new(ledgertest.Disks).At("a"), func() int { return 2 }), t: t, ctx: t.Context()}, voters
	}
	f, voters := open()
	j := ok(f.publish(f.submit("first", "")))
	f.same(ok(f.Job(f.ctx, j.ID)).Reported().State, ledger.Running)
	brief, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	f.is(errOf(f.WaitJob(brief, j.ID)), core.ErrUnavailable)

	close(voters.caughtUp)
	f.same(ok(f.WaitJob(f.ctx, j.ID)).Reported().State, ledger.Finished)

	// After a restart, and with the second site gone, it is still finished.
	restarted, _ := open()
	f.same(ok(restarted.WaitJob(f.ctx, j.ID)).Reported().State, ledger.Finished)
}
