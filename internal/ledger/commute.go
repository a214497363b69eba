package ledger

// This file lets loads that only add rows be committed side by side.
//
// Such a commit does not guard the table's version, which every other load moves. It guards the head, which
// every drop, replacement, seal and change of columns writes, and its own record. That leaves one thing to
// rule out: two loads that bring the same file, and whose commits each miss the other's.
//
// Of any two loads, the one that began later sees the other's record, with its files, and is responsible. If it
// would be refused once the earlier one was in the table, or cannot tell, that one is its rival. It then guards
// the rival's record, so it fails if the rival is committed first. And it writes the rival's key under rival/,
// which every commit guards for itself, so the rival fails if it comes second. Whichever fails reads the table
// again, and finds the other among the committed loads. If the earlier one is no rival, both may be committed in
// either order, and the table is as if the earlier had come first.

import (
	"context"
	"time"

	"braid/internal/piece"
)

const (
	// sinceItsWrite is stored as the Since of a load whose commit cannot know the table's next
	// version. The revision of the record stands for it, until the record is written again.
	sinceItsWrite = -1
	// rivalsWithin bounds the search for rivals, since a list may not have been stored yet.
	rivalsWithin = 2 * time.Second
)

// writtenAt notes the revision of a load's record.
func (l *Load) writtenAt(revision int64) {
	switch l.Since {
	case 0:
		l.written = revision
	case sinceItsWrite:
		l.Since = revision
	}
}

// onlyAdds reports whether a load is open, and will neither replace nor heal.
func (l Load) onlyAdds() bool {
	return l.Pending != nil && len(l.Pending.Heals)+len(l.Pending.Replace) == 0
}

// rivalsOf lists the rivals of an open load with these sources. A list that lies at
// another site is not fetched: its load is a rival, which costs a retry at most.
func (l *Ledger) rivalsOf(ctx context.Context, h history, load Load, sources []Source) (rivals []piece.Owner) {
	ctx, cancel := context.WithTimeout(ctx, rivalsWithin)
	defer cancel()
	var compared []piece.Owner
	var files []*loadedFile
	for _, other := range h.latest().Loading {
		if !load.onlyAdds() || !other.onlyAdds() || other.created >= load.created {
			continue
		}
		if _, isFile := other.Sources.File(); isFile && other.Site != load.Site || len(files)+other.Sum().Files > searchedFiles {
			rivals = append(rivals, other.ID)
			continue
		}
		theirs, err := l.readSources(ctx, other)
		if err != nil {
			rivals = append(rivals, other.ID)
			continue
		}
		other.Options, compared = other.Pending.Options, append(compared, other.ID)
		for _, s := range theirs {
			files = append(files, &loadedFile{Source: s, load: &other})
		}
	}
	if len(files) == 0 {
		return rivals
	}
	if fresh, _, _ := compare(Offer{Sources: sources, Intent: load.Pending.Intent}, load.Site, files).fresh(); len(fresh) != len(sources) {
		return append(rivals, compared...)
	}
	return rivals
}

// guardBeside guards what a commit that only adds rows depends on.
func (t *txn) guardBeside(h history, open Load, rivals []piece.Owner) error {
	marks, err := t.peek(rivalPrefix + string(open.ID))
	if err != nil {
		return err
	}
	t.commutes = true
	t.guard(tablePrefix+h.id, h.headRevision)
	t.guard(open.key, open.written)
	t.guard(rivalPrefix+string(open.ID), marks[0].GetModRevision())
	for _, id := range rivals {
		if rival, found := h.load(id); found && rival.Since == 0 {
			t.guard(rival.key, rival.written)
			t.put(rivalPrefix+string(id), true)
		}
	}
	return nil
}
