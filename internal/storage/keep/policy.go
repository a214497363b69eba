package keep

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"braid/internal/decide/replica"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// A Policy says how long things are kept. There is one for the whole cluster.
type Policy struct {
	// Outputs is for those with a name, and Unnamed for the rest, from the job's end.
	Outputs time.Duration `cbor:"Outputs"`
	Unnamed time.Duration `cbor:"Unnamed"`
	// Replaced lets downloads of an output end after a newer one took its name.
	Replaced time.Duration `cbor:"Replaced"`
	// History is for the record of a job that has no output, from the job's end.
	History time.Duration `cbor:"History"`
	// DarkSite is how long a site may be out of reach before its copies are made again.
	DarkSite time.Duration `cbor:"DarkSite"`
	// AbsentNode is the same for a node.
	AbsentNode time.Duration `cbor:"AbsentNode"`
	// IdleLoad is how long a load stays open without word from its loader.
	IdleLoad time.Duration `cbor:"IdleLoad"`
	// InterruptedLoad is how long the splits of a load that was given up are kept, for a rerun to reuse.
	InterruptedLoad time.Duration `cbor:"InterruptedLoad"`
	// LedgerQuota is the size of the ledger, in bytes, above which it takes no new work.
	LedgerQuota int64 `cbor:"LedgerQuota"`
	// Slices is "on" or "off".
	Slices string `cbor:"1,keyasint,omitempty"`
	// SliceBytesPerDay caps what slices' jobs may put on all links in a day. Zero is no cap.
	SliceBytesPerDay int64 `cbor:"2,keyasint,omitempty"`
	// SliceDisk caps the bytes that slices take at each site. Zero stands for a fifth of that site's disks.
	SliceDisk int64 `cbor:"3,keyasint,omitempty"`
	// Backups is how long the newest backup holds the files that it names, from when it was taken.
	Backups time.Duration `cbor:"4,keyasint,omitempty"`
	// Copies is "auto" or "declared". Auto takes a night's bytes to a fraction even for new jobs. It is off by default because a copy
	// sends raw rows that no job might have sent, and adds to the day's traffic. Turn it on once `braid doctor` names a copy that
	// is worth that. See journal/copies-making.md.
	Copies string `cbor:"5,keyasint,omitempty"`
}

// ChoosesCopies reports whether braid may copy tables by keys that nobody has declared.
func (p Policy) ChoosesCopies() bool { return p.Copies == "auto" }

// SlicesOff reports whether no series may be registered. The keeper then removes those that there are.
func (p Policy) SlicesOff() bool { return p.Slices == "off" }

const day = 24 * time.Hour

// defaults wait for a node as long as a reboot takes, and for a site as long as a cut cable or a
// power cut usually lasts. Copying a large site's outputs takes days of the links.
var defaults = Policy{
	Outputs: 30 * day, Unnamed: day, Replaced: time.Minute, History: 30 * day,
	DarkSite: 4 * time.Hour, AbsentNode: replica.DefaultGrace, IdleLoad: time.Minute,
	InterruptedLoad: 12 * time.Hour, // a load that fails at night is run again in the morning
	LedgerQuota:     defaultLedgerQuota,
	Slices:          "on",
	Copies:          "declared",
	Backups:         8 * day, // a weekly backup, and a day to spare
}

const policyKey = "cluster"

// over fills a policy's zero fields from another.
func (p Policy) over(q Policy) Policy {
	return Policy{
		cmp.Or(p.Outputs, q.Outputs), cmp.Or(p.Unnamed, q.Unnamed), cmp.Or(p.Replaced, q.Replaced),
		cmp.Or(p.History, q.History), cmp.Or(p.DarkSite, q.DarkSite), cmp.Or(p.AbsentNode, q.AbsentNode), cmp.Or(p.IdleLoad, q.IdleLoad),
		cmp.Or(p.InterruptedLoad, q.InterruptedLoad), cmp.Or(p.LedgerQuota, q.LedgerQuota),
		cmp.Or(p.Slices, q.Slices), cmp.Or(p.SliceBytesPerDay, q.SliceBytesPerDay), cmp.Or(p.SliceDisk, q.SliceDisk),
		cmp.Or(p.Backups, q.Backups), cmp.Or(p.Copies, q.Copies),
	}
}

func policies(l *ledger.Ledger) core.Collection[Policy] {
	return core.NewCollection[Policy](&l.Core, "keep")
}

// ReadPolicy returns the policy in force.
func ReadPolicy(ctx context.Context, l *ledger.Ledger) (Policy, error) {
	all, err := policies(l).All(ctx)
	return all[policyKey].over(defaults), err
}

// FollowPolicy calls back with the policy in force, at once and after each change, until the context ends.
func FollowPolicy(ctx context.Context, l *ledger.Ledger, each func(Policy)) {
	policies(l).Follow(ctx, func(all map[string]Policy) { each(all[policyKey].over(defaults)) })
}

// ChangePolicy sets the fields that are not zero. A negative cap on slices goes back to its default.
func ChangePolicy(ctx context.Context, l *ledger.Ledger, change Policy) error {
	p := change.over(defaults)
	if min(p.Outputs, p.Unnamed, p.Replaced, p.History, p.DarkSite, p.AbsentNode, p.InterruptedLoad, p.Backups) < time.Second || p.IdleLoad < SilentAfter {
		return fmt.Errorf("%w: each time must be at least 1s, and that for an idle load %v", core.ErrInvalid, SilentAfter)
	}
	if p.LedgerQuota < leastLedgerQuota {
		return fmt.Errorf("%w: the ledger's quota must be at least 1MiB; write it like 8GiB", core.ErrInvalid)
	}
	if p.Slices != "on" && !p.SlicesOff() {
		return fmt.Errorf("%w: slices can be on or off, but not %q", core.ErrInvalid, p.Slices)
	}
	if p.Copies != "declared" && !p.ChoosesCopies() {
		return fmt.Errorf("%w: copies can be auto or declared, but not %q", core.ErrInvalid, p.Copies)
	}
	return policies(l).Update(ctx, policyKey, func(old *Policy) (*Policy, error) {
		p := change.over(*cmp.Or(old, &Policy{}))
		p.SliceBytesPerDay, p.SliceDisk = max(0, p.SliceBytesPerDay), max(0, p.SliceDisk)
		return &p, nil
	})
}
