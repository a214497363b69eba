package ledger

// This file lets a running job learn of loads that its pin lacks because their notices were delayed, and start
// again for them without losing what it had pinned. See driver/owed.go.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"braid/internal/period"
	"braid/internal/piece"
)

// delaysKept bounds a site's record of a table. Beyond it, two delays become one that more jobs take notice of.
const delaysKept = 16

// A delay stands for one or more commands whose notices a site kept from the ledger for a while.
type delay struct {
	// Began is the earliest of their beginnings, by the site's time, and After is a version that the table had before any of those.
	Began time.Time
	After int64
	// Told is a version that has all those notices.
	Told int64
	// Owed has the oldest partitions that they had new files for, if the table's rows expire. Nothing else remembers those once they have.
	Owed []string `cbor:",omitempty"`
}

// owedKept bounds a delay's Owed.
const owedKept = 32

func oldestOf(partitions []string) []string {
	dateOf := func(name string) time.Time { p, _ := period.Parse(name); return p.Start }
	slices.SortFunc(partitions, func(a, b string) int { return cmp.Or(dateOf(a).Compare(dateOf(b)), cmp.Compare(a, b)) })
	partitions = slices.Compact(partitions)
	return partitions[:min(len(partitions), owedKept)]
}

func (d delay) plus(other delay) delay {
	if other.Began.Before(d.Began) {
		d.Began = other.Began
	}
	return delay{d.Began, min(d.After, other.After), max(d.Told, other.Told), oldestOf(slices.Concat(d.Owed, other.Owed))}
}

func (d delay) covers(other delay) bool {
	return !d.Began.After(other.Began) && d.After <= other.After && d.Told >= other.Told &&
		!slices.ContainsFunc(other.Owed, func(name string) bool { return !slices.Contains(d.Owed, name) })
}

// spans reports whether one of the commands may have begun by a version that lacks its notice.
func (d delay) spans(version int64) bool { return d.After <= version && version < d.Told }

// withDelay adds to a list that is sorted by Began. The two that began closest together make room, so that yesterday's stay apart from today's.
func withDelay(delays []delay, d delay) []delay {
	delays = append(slices.DeleteFunc(delays, d.covers), d)
	slices.SortFunc(delays, func(a, b delay) int { return a.Began.Compare(b.Began) })
	if len(delays) <= delaysKept {
		return delays
	}
	closest, gap := 0, func(i int) time.Duration { return delays[i+1].Began.Sub(delays[i].Began) }
	for i := range len(delays) - 1 {
		if gap(i) < gap(closest) {
			closest = i
		}
	}
	return slices.Replace(delays, closest, closest+2, delays[closest].plus(delays[closest+1]))
}

func delayedKey(table string, site piece.Site) string {
	return delayedPrefix + table + "/" + string(site)
}

// noteDelay follows the recording of a delayed notice, even of one that said nothing new: its command, or a repeat of that, may have
// overtaken it, and have brought rows that a job should have waited for. It neither writes nor guards the table, or
// a backlog of notices and the table's loaders would keep undoing each other's writes.
func (l *Ledger) noteDelay(ctx context.Context, n Notice) error {
	id := tableID(n.Table)
	version, err := l.versionOf(ctx, id)
	if err != nil || version == 0 {
		return err
	}
	owed, err := l.mayExpire(ctx, n)
	if err != nil {
		return err
	}
	d, key := delay{n.Began, versionIn(n.Announcement), version, owed}, delayedKey(id, n.Loader.Site())
	return l.update(ctx, func(t *txn) error {
		var delays []delay
		_, err := t.get(key, &delays)
		if err == nil && !slices.ContainsFunc(delays, func(known delay) bool { return known.covers(d) }) {
			t.put(key, withDelay(delays, d))
		}
		return err
	})
}

// mayExpire gives a delay's Owed. It also goes by the rows that have left the table and are still kept for some job. Dates that
// no job can have are passed over, since a loader that is given a whole folder finds all of those every night.
func (l *Ledger) mayExpire(ctx context.Context, n Notice) ([]string, error) {
	h, err := view(ctx, l.Local(), func(t *txn) (history, error) { return t.peekHistory(tableID(n.Table)) })
	if err != nil || h.Retention.Days == 0 || n.Stage == Searching {
		return nil, err
	}
	held, dates := Table{Loads: slices.DeleteFunc(slices.Clone(h.loads), func(load Load) bool { return load.Since == 0 })}, map[string]bool{}
	dateOf := func(name string) string { p, _ := period.Parse(name); return p.Name }
	for _, name := range namesIn(held.Loads...) {
		dates[dateOf(name)] = true
	}
	n.Found = slices.DeleteFunc(slices.Clone(n.Found), func(f Finding) bool { return !dates[dateOf(f.Partition)] })
	owed, _, err := l.lacking(ctx, held, n)
	return oldestOf(partitionNames(partitionsOf(owed, nil))), err
}

// Lapsed gives, as failures, what some sites' late commands owed to dates that a job has pinned and that have expired since.
func (l *Ledger) Lapsed(ctx context.Context, pinned, now Table, sites []piece.Site) ([]Setback, error) {
	if len(sites) == 0 || len(now.Retention.Expired) == 0 {
		return nil, nil
	}
	expired, had := now.OwedInVain(), namesIn(pinned.Loads...)
	isMoot := func(name string) bool {
		date, _ := period.Parse(name)
		return !expired(name) || !slices.ContainsFunc(had, func(other string) bool { return selects(date.Name, other) })
	}
	return view(ctx, l, func(t *txn) (lapsed []Setback, _ error) {
		for _, site := range sites {
			var delays []delay
			if _, err := t.get(delayedKey(tableID(pinned.Name), site), &delays); err != nil {
				return nil, err
			}
			for _, d := range delays {
				if owed := slices.DeleteFunc(d.Owed, isMoot); d.spans(pinned.Seen()) && len(owed) > 0 {
					lapsed = append(lapsed, Setback{Site: site, Partitions: owed})
				}
			}
		}
		return lapsed, nil
	})
}

// DelayedPast reads the latest version of a pinned table, and finds which of some sites have told it late of a command that may have
// begun before the pin. For each it gives the earliest such beginning, by that site's time.
func (l *Ledger) DelayedPast(ctx context.Context, pinned Table, sites []piece.Site) (now Table, began map[piece.Site]time.Time, err error) {
	now, err = view(ctx, l, func(t *txn) (Table, error) {
		began = map[piece.Site]time.Time{}
		h, err := t.peekHistory(tableID(pinned.Name))
		if err != nil {
			return Table{}, err
		}
		for _, site := range sites {
			var delays []delay
			if _, err := t.get(delayedKey(h.id, site), &delays); err != nil {
				return Table{}, err
			}
			if i := slices.IndexFunc(delays, func(d delay) bool { return d.spans(pinned.Seen()) }); i >= 0 {
				began[site] = delays[i].Began
			}
			if h.Delayed[site] > pinned.Seen() {
				began[site] = time.Time{}
			}
		}
		return h.latest(), nil
	})
	return now, began, err
}

// MayPrecede reports whether an open load's command may have begun while the table had some version, or sooner.
func (l Load) MayPrecede(version int64) bool {
	return l.Announcement != "" && versionIn(l.Announcement) <= version
}

// WasDelayed reports whether an open load's command may be one of those that its site has told of late.
func (l *Ledger) WasDelayed(ctx context.Context, table string, open Load) (bool, error) {
	after := versionIn(open.Announcement)
	return view(ctx, l, func(t *txn) (bool, error) {
		var delays []delay
		_, err := t.get(delayedKey(tableID(table), open.Site), &delays)
		return slices.ContainsFunc(delays, func(d delay) bool { return d.spans(after) }), err
	})
}

// Overlooked gives the loads of some sites that an earlier version lacks: those that have failed, and those that are open or have been committed since.
func (t Table) Overlooked(pinned int64, sites []piece.Site) (failed []Setback, loads []Load) {
	failed = slices.DeleteFunc(t.OpenSetbacks(), func(s Setback) bool { return s.Dropped || !slices.Contains(sites, s.Site) })
	return failed, slices.DeleteFunc(slices.Concat(t.Loading, t.Loads), func(l Load) bool {
		return !slices.Contains(sites, l.Site) || l.Healed || l.isAttached() || l.notesRevert() || l.Since != 0 && l.first() <= pinned
	})
}

// NoteClocks sets a running attempt's Clocks, unless an earlier driver has.
func (l *Ledger) NoteClocks(ctx context.Context, attempt piece.Owner, epoch int64, clocks map[piece.Site]time.Time) error {
	_, err := l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) {
		err := j.drivenBy(attempt, epoch)
		if err == nil && j.State == Running && len(j.Clocks) == 0 {
			j.Clocks = clocks
		}
		return j, err
	})
	return err
}

// StartOver is a driver's own Retry, with a warning for the user. Outdated names tables whose pinned splits it cannot read. Until the job is pinned
// again, it holds on to the loaded tables as it had pinned them. It gives ErrFenced, so it never revives a job that was cancelled.
func (l *Ledger) StartOver(ctx context.Context, attempt piece.Owner, epoch int64, warning string, outdated ...string) (Job, error) {
	return l.startOver(ctx, attempt, epoch, warning, outdated, nil)
}

// StartOverFor is StartOver for late loads into some partitions, which are listed by table.
func (l *Ledger) StartOverFor(ctx context.Context, attempt piece.Owner, epoch int64, warning string, owed map[string][]string) (Job, error) {
	return l.startOver(ctx, attempt, epoch, warning, nil, owed)
}

func (l *Ledger) startOver(ctx context.Context, attempt piece.Owner, epoch int64, warning string, outdated []string, owed map[string][]string) (Job, error) {
	return l.changeOnce(ctx, attempt, func(j Job) (Job, error) {
		if err := j.drivenBy(attempt, epoch); err != nil {
			return j, err
		}
		next, err := j.Retry(j.Driver, nonce(), l.Now())
		next.Warnings, next.Outdated = append(slices.Clip(j.Warnings), warning), outdated
		next.Added, next.Owed = j.Added, owed
		next.Kept = slices.DeleteFunc(slices.Clone(j.Pin), func(p Pin) bool { return p.Reading != nil })
		return next, err
	})
}

// Lost lists the partitions in which the table no longer has all that an earlier version had, wherever the rows lie by now.
// Those that have lost rows are under "", and those that have lost only a column's values are under its name.
func (t Table) Lost(earlier Table) map[string][]string {
	holders, lost := t.holders(), map[string][]string{}
	isListedAnew := func(load Load) bool { // each attempt reads attached files as they are then
		return load.isAttached() && slices.ContainsFunc(t.Attachments, func(a Attachment) bool { return a.Since == load.Attached })
	}
	for _, load := range earlier.Loads {
		for _, p := range load.Partitions {
			switch holder := holders[LoadPartition{load.ID, p.Name}]; {
			case p.Rows == 0:
			case holder != nil:
				for _, column := range holder.hidden[min(len(load.hidden), len(holder.hidden)):] {
					lost[column] = append(lost[column], p.Name)
				}
			case !isListedAnew(load):
				lost[""] = append(lost[""], p.Name)
			}
		}
	}
	return lost
}

// holders finds the load that has each partition's rows, under every id that those have had.
func (t Table) holders() map[LoadPartition]*Load {
	holders := map[LoadPartition]*Load{}
	for i, load := range t.Loads {
		for _, id := range load.lineOfIDs() {
			for _, p := range load.Partitions {
				holders[LoadPartition{id, p.Name}] = &t.Loads[i]
			}
		}
	}
	return holders
}
