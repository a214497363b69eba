package ledger

// This file records what a job's sites have answered. Each adds the loads that it has confirmed and not yet published to the pinned version,
// up to a cut. Nobody is told that the job runs before they have, since a site may find that the pin is too old. See driver/inquiry.go.

import (
	"context"
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Cut is how far a job reads one site's log of a table.
type Cut struct {
	Table string     `cbor:"1,keyasint"`
	Site  piece.Site `cbor:"2,keyasint"`
	// End is the position of the last load that it reads there.
	End piece.Position `cbor:"3,keyasint"`
}

// Answers are those of some of a job's sites.
type Answers struct {
	Sites []piece.Site
	// Cuts leaves out those that add no load.
	Cuts []Cut
	// Without has the open and failed loads that a job with AllowPartial has not waited for.
	Without []tabledb.Shortfall
	// Warnings tell of rejected lines in the cuts.
	Warnings []string
}

// CutAt gives zero unless the job is known to read some of the site's unpublished loads.
func (j Job) CutAt(table string, site piece.Site) piece.Position {
	if i := slices.IndexFunc(j.Cuts, func(c Cut) bool { return c.Table == table && c.Site == site }); i >= 0 {
		return j.Cuts[i].End
	}
	return 0
}

// ReadInTail reports whether the job has read all of a load's rows from its site's log, before they were published.
func (j Job) ReadInTail(table string, load tabledb.Load) bool {
	isReverted := func(p tabledb.Partition) bool { return p.Since != 0 }
	return load.Positions.Last != 0 && load.Positions.Last <= j.CutAt(table, load.Origin()) && !slices.ContainsFunc(load.Partitions, isReverted)
}

// withCutsNamed is for a job that has just been pinned. A kept pin has its name already, and so keeps its cuts.
func (j Job) withCutsNamed() Job {
	j.Pin = slices.Clone(j.Pin)
	for i, pin := range j.Pin {
		if pin.Reading == nil && pin.CutName == "" {
			j.Pin[i].CutName = string(j.Attempt) + j.PinID
		}
	}
	return j
}

// asksSites reports whether a pin that is being made must wait for the answers of sites. Nothing can be loaded into an output.
// A job that keeps an earlier pin has been reported as running, and must never drop its input again.
func (j Job) asksSites() bool {
	return len(j.Kept) == 0 && !j.IsSlice() && slices.ContainsFunc(j.Pin, func(p tabledb.Pin) bool { return p.Reading == nil })
}

func (j Job) hearing(all ...Answers) Job {
	for _, a := range all {
		j.Heard = slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.Heard, a.Sites))))
		for _, cut := range a.Cuts {
			if !slices.Contains(j.Cuts, cut) {
				j.Cuts = append(slices.Clip(j.Cuts), cut)
			}
		}
		if j.Partial = withShortfalls(j.Partial, a.Without); len(a.Warnings) > 0 {
			j.Warnings = slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.Warnings, a.Warnings))))
		}
	}
	return j
}

// Hear records answers to a running attempt. All says that the job waits for no other site, so that it may be reported as running.
func (l *Ledger) Hear(ctx context.Context, attempt piece.Owner, epoch int64, answers Answers, all bool) error {
	_, err := l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		err := j.drivenBy(attempt, epoch)
		if err == nil && j.State == Running {
			j = j.hearing(answers)
			j.Asking = j.Asking && !all
		}
		return j, err
	})
	return err
}

// A Restart is a driver's reason to start a job again.
type Restart struct {
	// Warning is for the user. It is left out if a site's answer comes before the job is reported as running, which is no trouble.
	Warning string
	// Outdated names the tables whose pinned versions will not do.
	Outdated []string
	// Overtook is set if a site's answer is the reason. See Job.Overtook.
	Overtook map[piece.Site]piece.Position
	// Relists says that converted rows of attached files are lost.
	Relists bool
}

// StartOver is a driver's own Retry. A job that has been reported as running holds on to its loaded tables
// until it is pinned again. It gives ErrFenced, so it never revives a job that was cancelled.
func (l *Ledger) StartOver(ctx context.Context, attempt piece.Owner, epoch int64, why Restart) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		if err := j.drivenBy(attempt, epoch); err != nil {
			return j, err
		}
		next, err := j.Retry(j.Driver, tabledb.Nonce(), l.Now())
		if next.Relists, next.Overtook = j.Relists, j.Overtook; why.Relists {
			next.Relists++
		}
		if len(why.Overtook) > 0 {
			next.Overtook = map[piece.Site]piece.Position{}
			maps.Copy(next.Overtook, j.Overtook)
			maps.Copy(next.Overtook, why.Overtook)
		}
		if expected := j.Asking && len(why.Overtook) > 0; why.Warning != "" && !expected {
			next.Warnings = append(slices.Clip(j.Warnings), why.Warning)
		}
		if !j.Asking && !j.HasOldPin() {
			next.Kept, next.Outdated = slices.DeleteFunc(slices.Clone(j.Pin), func(p tabledb.Pin) bool { return p.Reading != nil }), why.Outdated
		}
		return next, err
	})
}

// OpenPins lists the pins of loaded tables that open jobs have or keep.
func OpenPins(ctx context.Context, l *Ledger) (pins []tabledb.Pin, _ error) {
	open, err := view(ctx, l, func(t *txn) ([]Job, error) { return t.openJobs(kv.PassOverNone) })
	for _, j := range open {
		pins = append(pins, slices.Concat(j.Pin, j.Kept)...)
	}
	return slices.DeleteFunc(pins, func(p tabledb.Pin) bool { return p.Reading != nil }), err
}

// TailsPinned gives, by the name of its cut, the position after which each open job may read a site's log of a table.
// A job that has yet to be recorded is not counted. If the log has lost its loads by then, it starts again.
func TailsPinned(ctx context.Context, l *Ledger, table string, site piece.Site) (map[string]piece.Position, error) {
	pins, err := OpenPins(ctx, l.Local())
	tails := map[string]piece.Position{}
	for _, pin := range pins {
		if after, granted := pin.Published[site]; granted && tabledb.TableID(pin.Table) == tabledb.TableID(table) {
			tails[pin.CutName] = after
		}
	}
	return tails, err
}

// HasOldPin reports whether an open job's pin depends on fields that are no longer written. Its driver must drop that pin.
func (j Job) HasOldPin() bool { return len(j.Added)+len(j.Owed)+len(j.Clocks) > 0 }

// An Addition names loads that a job read besides the version that it had pinned, as a later version had them. See Job.Added.
type Addition struct {
	Version int64         `cbor:"Version"`
	Loads   []piece.Owner `cbor:"Loads,omitempty"`
}

// Saw lists those of a replaced load's partitions that the job had in one of its pins.
func (j Job) Saw(load tabledb.Load, pin tabledb.Pin) []string {
	for _, addition := range j.Added[pin.Table] {
		if slices.ContainsFunc(addition.Loads, load.AnswersTo) {
			pin.Version = addition.Version
		}
	}
	if first := load.Positions.First; first != 0 && first <= j.CutAt(pin.Table, load.Origin()) {
		pin.Version = max(pin.Version, load.FirstVersion())
	}
	return load.SeenBy(pin)
}
