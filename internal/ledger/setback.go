package ledger

// This file remembers the loads that failed. The table is valid without their files, but it is not what its site meant it
// to be, so a job that needs one of their dates waits. A mark must therefore go only when the files have come or someone
// has said that they will not, and it must go then without more ado.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"braid/internal/period"
	"braid/internal/piece"
)

const (
	// setbackPartitions is how many partitions a setback names one by one. With more, it names their dates.
	setbackPartitions = 16
	// setbacksKept is more than a day of hourly loads that all fail. Beyond it, a site's oldest failures become one.
	setbacksKept = 32
)

// A Setback says that a site had rows for some partitions which the table lacks: its load
// failed, or its rows were dropped there alone. A drop may be meant, and only warns jobs.
type Setback struct {
	Site       piece.Site
	At         time.Time
	Dropped    bool `cbor:",omitempty"` // or else a load failed
	Partitions []string
	// Command is that of the failed load. At is when that began.
	Command
}

// A Command has hashes by which a later try at a failed load is known. A record has only the lowest few of each kind.
type Command struct {
	// Roots are of the paths that the loader was given.
	Roots []uint32 `cbor:",omitempty"`
	// Names has the NameMark of the files, and Count says how many there were.
	Names []uint32 `cbor:",omitempty"`
	Count int      `cbor:",omitempty"`
	// Contents are of their bytes, if those were read and no flag said that equal bytes are new rows.
	Contents []uint32 `cbor:",omitempty"`
}

// NameMark stands for a file's Fingerprint.Name in its partition. Tomorrow's file of that name makes up for nothing.
func NameMark(partition string, name uint64) uint32 {
	return uint32(xxh3.HashStringSeed(partition, name))
}

// lowest bounds one of a Command's lists.
func lowest(hashes []uint32) []uint32 {
	const most = 8
	hashes = slices.Compact(slices.Sorted(slices.Values(hashes)))
	return slices.Clone(hashes[:min(len(hashes), most)])
}

func namesOf(sources []Source) (names []uint32) {
	for _, s := range sources {
		if s.Fingerprint.Name == 0 {
			names = append(names, s.contentMark())
		} else {
			names = append(names, NameMark(s.Partition, s.Fingerprint.Name))
		}
	}
	return names
}

// command describes a try at loading some of an offer's files.
func (o Offer) command(sources []Source) Command {
	var contents []uint32
	for _, s := range sources {
		if !o.Append && !s.Fingerprint.Empty {
			contents = append(contents, s.contentMark())
		}
	}
	return Command{Roots: lowest(o.Roots), Names: lowest(namesOf(sources)), Count: len(sources), Contents: lowest(contents)}
}

func partitionNames(partitions []Partition) (names []string) {
	for _, p := range partitions {
		names = append(names, p.Name)
	}
	return names
}

// setback is what an open load leaves if it fails.
func (l Load) setback() Setback {
	return Setback{Site: l.Site, At: l.Began, Partitions: partitionNames(l.Partitions), Command: l.Command}
}

func isSubset(some, all []uint32) bool {
	return len(some) > 0 && !slices.ContainsFunc(some, func(hash uint32) bool { return !slices.Contains(all, hash) })
}

// dateOf reduces a partition to its date, if it has one.
func dateOf(partition string) string {
	if p, dated := period.Parse(partition); dated {
		return p.Name
	}
	return partition
}

// Touches reports whether a setback has a partition's date.
func (s Setback) Touches(partition string) bool {
	date := dateOf(partition)
	return slices.ContainsFunc(s.Partitions, func(own string) bool { return selects(date, own) && dateOf(own) == date })
}

// hasPathsIn reports whether a later command has searched the same paths. It must have found files of one of the
// same dates there, for a folder that is emptied every night is searched again too.
func (s Setback) hasPathsIn(later Command, partitions []string) bool {
	return (isSubset(s.Roots, later.Roots) || len(s.Roots)+len(s.Names) == 0) && slices.ContainsFunc(partitions, s.Touches)
}

// isRepeatedBy reports whether a later command has searched the same paths, or has loaded files of all the
// same names. Loading only the good files is neither: the names are a sample, but there would be too few.
func (s Setback) isRepeatedBy(later Command, partitions []string) bool {
	return s.hasPathsIn(later, partitions) || isSubset(s.Names, later.Names) && later.Count >= s.Count
}

// isMadeGoodBy reports whether a load has a failed one's files: by their names, or by their
// bytes wherever they went, since they may have failed for being at the wrong site or in the wrong date.
func (s Setback) isMadeGoodBy(l Load) bool {
	return l.Committed.After(s.At) && (l.Site == s.Site && isSubset(s.Names, l.Names) || isSubset(s.Contents, l.Marks)) && l.Sum().Files >= s.Count
}

// noteRefusal records a setback for the partitions in which a refused load had files that the table lacks.
// If the table has them all, an earlier try that lost a race for them has left nothing undone.
func (l *Ledger) noteRefusal(ctx context.Context, table string, c *comparison) {
	if !slices.ContainsFunc(c.Sources, func(s Source) bool { return c.byContent[s.content()] == nil }) {
		done := Command{Roots: c.Roots, Names: namesOf(c.Sources), Count: len(c.Sources)}
		_ = l.Settle(ctx, table, c.site, done, partitionNames(partitionsOf(c.Sources, nil)), time.Now()) // the refusal is the error to tell
		return
	}
	lacking := slices.DeleteFunc(slices.Clone(c.Sources), func(s Source) bool {
		_, dated := period.Parse(s.Partition)
		return !dated || s.Fingerprint.Empty || c.byContent[s.content()] != nil || c.tombstones[tombstoneID(s)] != nil
	})
	if len(lacking) == 0 {
		return
	}
	setback := Setback{Site: c.site, At: time.Now().UTC(), Partitions: partitionNames(partitionsOf(lacking, nil)), Command: c.command(lacking)}
	_ = l.update(ctx, func(t *txn) error { // the refusal is the error to tell
		h, err := t.history(tableID(table))
		if err == nil && h.latest().exists() {
			t.extend(h.withSetback(setback))
		}
		return err
	})
}

// Settle is told of a command that has loaded all the files that it found, with every path that it searched and the files' partitions.
// It ends the setbacks of the commands that it repeats, and the announcements of those that began earlier, which may have been killed.
func (l *Ledger) Settle(ctx context.Context, table string, site piece.Site, done Command, partitions []string, began time.Time) error {
	return l.updateIfDue(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		if err != nil {
			return err
		}
		now := h.latest()
		for _, open := range now.Loading {
			if open.Site == site && open.Announces && open.Began.Before(began) && open.setback().isRepeatedBy(done, partitions) {
				t.bury(h, open.ID)
			}
		}
		left := slices.DeleteFunc(now.OpenSetbacks(), func(s Setback) bool { return s.Site == site && !s.Dropped && s.isRepeatedBy(done, partitions) })
		if len(t.writes) > 0 || len(left) < len(h.Setbacks) {
			h.Setbacks = left
			t.extend(h.head)
		}
		return nil
	})
}

// Forgo says that a site will do without the files of its failed loads, in some partitions or, if none is given, in all.
func (l *Ledger) Forgo(ctx context.Context, table string, site piece.Site, partitions []string) error {
	return l.update(ctx, func(t *txn) error {
		h, err := t.history(tableID(table))
		if err != nil {
			return err
		}
		now := h.latest()
		if !now.exists() {
			return fmt.Errorf("table %s: %w; `braid tables` lists them", table, ErrNotFound)
		}
		named := func(own string) bool {
			return len(partitions) == 0 || slices.ContainsFunc(partitions, func(name string) bool { return selects(name, own) })
		}
		var others []string
		found, open := false, now.OpenSetbacks()
		for i, s := range open {
			if s.Site == site && !s.Dropped {
				found = found || slices.ContainsFunc(s.Partitions, named)
				open[i].Partitions = slices.DeleteFunc(s.Partitions, named)
				others = append(others, open[i].Partitions...)
			}
		}
		if found {
			h.Setbacks = open
			t.extend(h.head)
		} else if len(others) > 0 && !t.unsure {
			return fmt.Errorf("%w: no load into %s has failed at %s, but one has failed in %s; check the spelling", ErrInvalid, strings.Join(partitions, " or "), site, others[0])
		}
		return nil
	})
}

// withSetback adds a setback to those that are open. It takes over from the site's last drop, or from earlier tries at its paths.
func (h history) withSetback(s Setback) head {
	if len(s.Partitions) == 0 {
		return h.head
	}
	var own, others []Setback
	for _, old := range h.latest().OpenSetbacks() {
		switch {
		case old.Site != s.Site || old.Dropped != s.Dropped:
			others = append(others, old)
		case s.Dropped:
		case old.hasPathsIn(s.Command, s.Partitions):
			if s.Partitions = slices.Concat(old.Partitions, s.Partitions); old.At.After(s.At) { // a killed try is given up late
				s.At, s.Command = old.At, old.Command
			}
		default:
			own = append(own, old)
		}
	}
	if len(own) == setbacksKept {
		own = append([]Setback{joined(own[0], own[1])}, own[2:]...)
	}
	s.Partitions = brief(s.Partitions)
	h.Setbacks = slices.Concat(others, own, []Setback{s})
	return h.head
}

// joined is a failure that only one command for the files of both makes good.
func joined(a, b Setback) Setback {
	b.Partitions = brief(slices.Concat(a.Partitions, b.Partitions))
	b.Command = Command{Roots: lowest(slices.Concat(a.Roots, b.Roots)), Names: lowest(slices.Concat(a.Names, b.Names)), Count: a.Count + b.Count}
	return b
}

// brief keeps a table's head, which every job reads, small. It forgets no date, and only seals ask about other partitions.
func brief(partitions []string) []string {
	if partitions = slices.Compact(slices.Sorted(slices.Values(partitions))); len(partitions) <= setbackPartitions {
		return partitions
	}
	var dates, others []string
	for _, name := range partitions {
		if p, dated := period.Parse(name); dated {
			dates = append(dates, p.Name)
		} else {
			others = append(others, name)
		}
	}
	return append(slices.Compact(slices.Sorted(slices.Values(dates))), others[max(0, len(others)-setbackPartitions):]...)
}

// OpenSetbacks gives the setbacks with only the partitions that have not been made good since, and have not expired. Dropped
// rows are made good by any load. A failed load is by a seal, or by its files: the next hour's say nothing of those that failed.
func (t Table) OpenSetbacks() (open []Setback) {
	for _, s := range t.Setbacks {
		if !s.Dropped && slices.ContainsFunc(t.Loads, s.isMadeGoodBy) {
			continue
		}
		sealed := t.SealedAt(s.Site)
		s.Partitions = slices.DeleteFunc(slices.Clone(s.Partitions), func(partition string) bool {
			refills := func(l Load) bool {
				return l.Site == s.Site && l.Committed.After(s.At) && slices.ContainsFunc(l.Partitions, func(p Partition) bool { return selects(partition, p.Name) })
			}
			return t.Retention.HasExpired(partition) || !s.Dropped && sealed(partition) || s.Dropped && slices.ContainsFunc(t.Loads, refills)
		})
		if len(s.Partitions) > 0 {
			open = append(open, s)
		}
	}
	return open
}

// Failures gives a site's open setbacks that are failed loads.
func (t Table) Failures(site piece.Site) []Setback {
	t.Setbacks = slices.DeleteFunc(slices.Clone(t.Setbacks), func(s Setback) bool { return s.Site != site || s.Dropped })
	return t.OpenSetbacks()
}
