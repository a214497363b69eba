package keep

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const (
	tidyEvery    = time.Minute
	writesAtOnce = 8
	// unclaimedFor is twice as long as a submission may take to store its program. One that was slower still would store it again.
	unclaimedFor = 10 * time.Minute
)

// InCharge picks one site for what concerns them all.
func (k *Keeper) InCharge() bool {
	sites := k.Mesh.Sites()
	i := slices.IndexFunc(sites, func(site piece.Site) bool { return site == k.site || k.Mesh.Reachable(site) })
	return i >= 0 && sites[i] == k.site
}

// expire applies the policy to outputs and to the history, and each table's own to its partitions.
func (t *leadership) expire(ctx context.Context, policy Policy) error {
	if !t.InCharge() {
		t.replaced, t.unclaimed = nil, nil
		return nil
	}
	// Looking goes through every record, which was measured at 40 ms with ninety nights kept. So while
	// nothing changes it is done once a minute, or as often as the policy's shortest time calls for.
	now, changes := time.Now(), t.changes.Load()
	tidy := now.Sub(t.tidied) >= min(tidyEvery, policy.Replaced, policy.Backups) // old rows go as promptly as old outputs
	due := tidy || now.Sub(t.expired.at) >= min(policy.Outputs, policy.Unnamed, policy.History) || changes != t.expired.changes || len(t.replaced) > 0
	if !due {
		return nil
	}
	// This node's own clock only measures spells. Without an agreed time, the zero one makes nothing old.
	agreed, err := Now(ctx, t.Mesh, t.Ledger)
	if err != nil && !errors.Is(err, ErrNoTime) {
		return err
	}
	if err := t.expireJobs(ctx, policy, agreed.At); err != nil {
		return err
	}
	if t.expired = (look{changes, now}); !tidy {
		return nil
	}
	t.tidied = now
	backups := ledger.BackupsOf(t.Ledger)
	return errors.Join(backups.CountRestored(ctx), backups.Expire(ctx, agreed.At, policy.Backups), t.tidy(ctx, agreed))
}

// expireJobs drops the outputs and the records that are too old at an agreed time, and the outputs that have been replaced.
func (t *leadership) expireJobs(ctx context.Context, policy Policy, agreed time.Time) error {
	if ledger.BackupsOf(t.Ledger).JustRestored() { // the operator gets that day to fetch them, and their files would stay anyway
		agreed = time.Time{}
	}
	local, now := t.Ledger.Local(), time.Now()
	kept, err := local.KeptJobs(ctx)
	if err != nil {
		return err
	}
	old, err := local.JobsWithoutOutput(ctx, agreed.Add(-policy.History))
	if err != nil {
		return err
	}
	names, err := local.Names(ctx) // last, so that it knows of all those jobs
	if err != nil {
		return err
	}
	defined, err := local.Definitions().List(ctx) // likewise
	if err != nil {
		return err
	}
	released, err := ledger.SegmentsOf(local).Released(ctx, kept)
	if err != nil {
		return err
	}
	lost, err := spareNeeded(ctx, t.Ledger.Local(), superseded(kept, names), kept, names)
	if err != nil {
		return err
	}
	t.replaced = t.replaced.see(now, slices.AppendSeq(lost, maps.Keys(released)))
	var writing errgroup.Group
	writing.SetLimit(writesAtOnce)
	for _, j := range kept {
		if compacted := released[j.ID]; compacted && t.replaced.length(now, j.ID) < policy.compactedFor() {
			continue
		}
		if reason := policy.expiry(j, agreed, t.replaced.length(now, j.ID)); reason != "" {
			drop := t.Ledger.DropOutput
			if j.TableID() == "" && t.replaced.length(now, j.ID) >= policy.Replaced {
				drop = t.Ledger.DropSuperseded
			}
			writing.Go(func() error {
				slog.Info("dropping an output", "job", j.ID, "why", reason)
				_, err := drop(ctx, j.ID, reason)
				if errors.Is(err, core.ErrInvalid) || errors.Is(err, core.ErrUndecodable) {
					return nil // a job still reads it or may do so, or the listing was wrong
				}
				return err
			})
		}
	}
	old = slices.DeleteFunc(old, func(j ledger.Job) bool {
		_, isTable := defined.Tables[j.ID]
		return isTable || !policy.forgets(j, agreed)
	})
	for _, jobs := range byName(old) {
		writing.Go(func() error { return forgetInTurn(ctx, t.Ledger, jobs) })
	}
	return writing.Wait()
}

// forgetInTurn forgets jobs of one name. It stops at one that an older job holds up, which may go on for weeks, without asking the leader.
func forgetInTurn(ctx context.Context, l *ledger.Ledger, oldestFirst []ledger.Job) error {
	for _, j := range oldestFirst {
		if held, err := ledger.FollowsAnother(ctx, l.Local(), j); held || err != nil {
			return err
		}
		if err := l.Forget(ctx, j.Attempt); err != nil {
			return err
		}
	}
	return nil
}

// tidy does the part of expiring that concerns loaded tables and dead owners' blobs, and sets the ledger's clock.
func (t *leadership) tidy(ctx context.Context, agreed Time) error {
	var unexpired error
	if !agreed.At.IsZero() {
		unexpired = errors.Join(t.Ledger.SetClock(ctx, agreed.Latest), t.Ledger.ReleaseReplaced(ctx, agreed.At.Add(-tabledb.RevertFor)))
		expired, err := t.Ledger.Expire(ctx, agreed.At)
		for table, sum := range expired {
			slog.Info("dropped the partitions that a table's retention policy no longer keeps", "table", table, "rows", sum.Rows, "bytes", sum.Bytes)
		}
		unexpired = errors.Join(unexpired, err)
	}
	_, untidy := t.Ledger.Tidy(ctx)
	return errors.Join(unexpired, untidy, ledger.SegmentsOf(t.Ledger).Tidy(ctx), t.dropUnclaimedPrograms(ctx))
}

// dropUnclaimedPrograms deletes the programs whose submissions have not recorded their jobs for a long time.
func (t *leadership) dropUnclaimedPrograms(ctx context.Context) error {
	ids, err := t.Ledger.UnclaimedPrograms(ctx)
	if err != nil {
		return err
	}
	now := time.Now()
	t.unclaimed = t.unclaimed.see(now, ids)
	for _, id := range ids {
		if t.unclaimed.length(now, id) >= unclaimedFor {
			err = errors.Join(err, t.Ledger.DropUnclaimedProgram(ctx, id))
		}
	}
	return err
}
