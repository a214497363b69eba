package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/period"
	"braid/internal/piece"
)

// setbackPartitions bounds what a table's head, which every load rewrites, keeps for each site.
const setbackPartitions = 16

// A Setback is the last time that a site had rows for some partitions which the table
// lacks: its load failed, or its rows were dropped there alone. The table is valid as it
// is, so no job waits for them, but a job that reads those partitions is warned.
type Setback struct {
	At         time.Time
	Dropped    bool `cbor:",omitempty"` // or else a load failed
	Partitions []string
	// Command is that of the failed load. At is when that began.
	Command
}

// A Command has hashes by which a later try at a failed load is known: the lowest few of
// the paths that the loader was given, and of the names of the files that it found there.
type Command struct {
	Roots []uint32 `cbor:",omitempty"`
	Names []uint32 `cbor:",omitempty"`
}

// lowest bounds one of a Command's lists.
func lowest(hashes []uint32) []uint32 {
	const most = 8
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	return slices.Clone(hashes[:min(len(hashes), most)])
}

func namesOf(sources []Source) (names []uint32) {
	for _, s := range sources {
		names = append(names, uint32(s.Fingerprint.Name))
	}
	return lowest(names)
}

// isRepeatedBy reports whether another command, of which all paths and names are given, has searched
// the same paths or has loaded files of all the same names. Loading only the good files is neither.
func (c Command) isRepeatedBy(later Command) bool {
	within := func(some, all []uint32) bool {
		return len(some) > 0 && !slices.ContainsFunc(some, func(hash uint32) bool { return !slices.Contains(all, hash) })
	}
	return within(c.Roots, later.Roots) || within(c.Names, later.Names) || len(c.Roots)+len(c.Names) == 0
}

// noteRefusal records a setback for the partitions in which a refused load had files that the table lacks.
// If the table has them all, an earlier try that lost a race for them has left nothing undone.
func (l *Ledger) noteRefusal(ctx context.Context, table string, c *comparison) {
	if !slices.ContainsFunc(c.Sources, func(s Source) bool { return c.byContent[s.content()] == nil }) {
		_ = l.Settle(ctx, table, c.site, Command{c.Roots, namesOf(c.Sources)}, time.Now()) // the refusal is the error to tell
		return
	}
	lacking := slices.DeleteFunc(slices.Clone(c.Sources), func(s Source) bool {
		_, dated := period.Parse(s.Partition)
		return !dated || s.Fingerprint.Empty || c.byContent[s.content()] != nil || c.tombstones[tombstoneID(s)] != nil
	})
	setback := Setback{At: time.Now().UTC(), Command: Command{lowest(c.Roots), namesOf(lacking)}}
	for _, s := range lacking {
		setback.Partitions = append(setback.Partitions, s.Partition)
	}
	if len(lacking) == 0 {
		return
	}
	_ = l.update(ctx, func(t *txn) error { // the refusal is the error to tell
		h, err := t.history(tableID(table))
		if err == nil && h.latest().exists() {
			t.extend(h.withSetback(c.site, setback))
		}
		return err
	})
}

// Settle is told of a command that has loaded all the files that it found, with every path that it searched. If it repeats
// one that failed, it ends the site's setback; and it ends the announcements of such commands that began earlier, which may have been killed.
func (l *Ledger) Settle(ctx context.Context, table string, site piece.Site, done Command, began time.Time) error {
	return l.updateIfDue(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		for _, open := range h.latest().Loading {
			if open.Site == site && open.Announces && open.Began.Before(began) && open.isRepeatedBy(done) {
				t.bury(h, open.ID)
			}
		}
		if setback, found := h.Setbacks[site]; found && !setback.Dropped && setback.isRepeatedBy(done) {
			h.Setbacks = maps.Clone(h.Setbacks)
			delete(h.Setbacks, site)
		} else if len(t.writes) == 0 {
			return err
		}
		t.extend(h.head)
		return nil
	})
}

// withSetback notes a site's setback in place of its last one.
func (h head) withSetback(site piece.Site, s Setback) head {
	if len(s.Partitions) == 0 {
		return h
	}
	partitions := slices.Compact(slices.Sorted(slices.Values(s.Partitions)))
	s.Partitions = partitions[max(0, len(partitions)-setbackPartitions):]
	h.Setbacks = maps.Collect(maps.All(h.Setbacks)) // a copy, even of none
	h.Setbacks[site] = s
	return h
}

// OpenSetbacks gives each site's setback, with only the partitions that it has not made good since, and that have not expired. Dropped
// rows are made good by any load. A failed load is by a seal, or by a repeat: the next hour's files say nothing of those that failed.
func (t Table) OpenSetbacks() map[piece.Site]Setback {
	open := map[piece.Site]Setback{}
	for site, setback := range t.setbacks {
		setback.Partitions = slices.DeleteFunc(slices.Clone(setback.Partitions), func(partition string) bool {
			return t.Retention.HasExpired(partition) || !setback.Dropped && t.SealedAt(site)(partition) || slices.ContainsFunc(t.Loads, func(l Load) bool {
				return l.Site == site && l.Committed.After(setback.At) && l.has(partition) && setback.isRepeatedBy(l.Command)
			})
		})
		if len(setback.Partitions) > 0 {
			open[site] = setback
		}
	}
	return open
}
