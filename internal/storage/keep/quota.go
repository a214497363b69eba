package keep

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// The ledger's quota is braid's own, and etcd's is turned off. Over its quota, etcd
// refuses every write that is not a plain deletion. But cancelling a job and dropping
// a partition are writes too, so a ledger that etcd calls full can never be emptied.
//
// Braid's quota refuses only new work: a job, a load or an attachment. What has been
// accepted may end, and all that frees space or administers the cluster goes on. So the
// ledger can pass its quota only by what the jobs and loads under way still write.

const (
	// defaultLedgerQuota is the largest database that etcd's authors advise, in bytes.
	defaultLedgerQuota = 8 << 30
	// leastLedgerQuota, in bytes, catches a size that was written without its unit.
	leastLedgerQuota = 1 << 20
	// nearlyFull is the share of the quota at which the doctor warns. At the 204 MB that a
	// night of 60 TB adds, it leaves an operator ten nights.
	nearlyFull = 0.75
	// compactAfter is how old a revision must be before it is compacted to free space. A
	// read that takes longer begins again.
	compactAfter = 10 * time.Second
)

// ErrLedgerFull refuses new work.
var ErrLedgerFull = errors.New("the ledger is full")

// LedgerRemedy says how to make room in the ledger.
const LedgerRemedy = "`braid drop` old partitions, shorten `braid policy --outputs` and `--history`, or raise `braid policy --ledger-quota`; freed space can be used within a minute"

// LedgerUsage sets the ledger's size beside its quota, in bytes.
type LedgerUsage struct {
	InUse int64 `json:"in_use"`
	File  int64 `json:"file"`
	Quota int64 `json:"quota"`
}

// Full reports whether new work is refused.
func (u LedgerUsage) Full() bool { return u.InUse > u.Quota }

// NearlyFull reports whether it is time for an operator to make room.
func (u LedgerUsage) NearlyFull() bool { return float64(u.InUse) > nearlyFull*float64(u.Quota) }

func (u LedgerUsage) String() string {
	return fmt.Sprintf("%s of its quota of %s", humanize.IBytes(uint64(u.InUse)), humanize.IBytes(uint64(u.Quota)))
}

// ReadLedgerUsage asks only the nearest member.
func ReadLedgerUsage(ctx context.Context, l *ledger.Ledger) (LedgerUsage, error) {
	policy, err := ReadPolicy(ctx, l.Local())
	if err != nil {
		return LedgerUsage{}, err
	}
	space, err := l.Space(ctx)
	return LedgerUsage{InUse: space.InUse, File: space.File, Quota: policy.LedgerQuota}, err
}

// CheckLedgerQuota gives ErrLedgerFull if new work must be refused.
func CheckLedgerQuota(ctx context.Context, l *ledger.Ledger) error {
	usage, err := ReadLedgerUsage(ctx, l)
	if err != nil || !usage.Full() {
		return err
	}
	// The nearest member may not have heard that the quota was raised.
	policy, err := ReadPolicy(ctx, l)
	if usage.Quota = policy.LedgerQuota; err != nil || !usage.Full() {
		return err
	}
	return fmt.Errorf("%w: it holds %v, and takes no new job or load; an administrator can %s", ErrLedgerFull, usage, LedgerRemedy)
}

// A checkpoint is a revision of the ledger, and when it was the latest.
type checkpoint struct {
	revision int64
	at       time.Time
}

// reclaim frees space at once while the ledger is nearly full. Left to itself, etcd
// compacts only after thousands of further writes, and a ledger that refuses new work
// would never see them.
func (t *leadership) reclaim(ctx context.Context, policy Policy) error {
	if !t.InCharge() {
		return nil
	}
	space, err := t.Ledger.Space(ctx)
	if err != nil || !(LedgerUsage{InUse: space.InUse, Quota: policy.LedgerQuota}).NearlyFull() {
		return err
	}
	// A member counts freed pages as free only a few commits later, so there must be some.
	err = core.NewCollection[int64](&t.Ledger.Core, "reclaim").Put(ctx, "revision", space.Revision)
	if err != nil || time.Since(t.toCompact.at) < compactAfter {
		return err
	}
	if t.toCompact.revision != 0 {
		if err := t.Ledger.Compact(ctx, t.toCompact.revision); err != nil {
			return err
		}
	}
	if _, err := t.Ledger.Tidy(ctx); err != nil {
		return err
	}
	space, err = t.Ledger.Space(ctx)
	t.toCompact = checkpoint{space.Revision, time.Now()}
	return err
}
