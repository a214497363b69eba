package tabledb

// This file lets a site's loaders write to its log side by side.
//
// To announce a command, to begin a load and to commit one do not guard the table's version there, which each of them moves. They
// guard the head, which a seal, a failure and the gate write. A seal and a failure guard the version.
//
// That leaves one thing to rule out: two loads that bring the same file must not both be committed, each having missed the other.
// Of any two loads, the one that began later sees the other's record, with its files, and is responsible. If it
// would be refused once the earlier one was in the table, or cannot tell, that one is its rival. It then guards
// the rival's record, so it fails if the rival is committed first. And it writes the rival's key under rival/,
// which every commit guards for itself, so the rival fails if it comes second. Whichever fails reads the table
// again, and finds the other among the committed loads. If the earlier one is no rival, both may be committed in
// either order, and the table is as if the earlier had come first.

import (
	"context"
	"time"

	"braid/internal/base/piece"
)

const (
	// SinceItsWrite is stored as the Since of a load whose commit cannot know the table's next
	// version. The revision of the record stands for it, until the record is written again.
	SinceItsWrite = -1
	// rivalsWithin bounds the search for rivals, since a list may not have been stored yet.
	rivalsWithin = 2 * time.Second
)

// writtenAt notes the revision of a load's record.
func (l *Load) writtenAt(revision int64) {
	switch l.Since {
	case 0:
		l.written = revision
	case SinceItsWrite:
		l.Since = revision
	}
}

// onlyAdds reports whether a load is open, and will neither replace nor heal.
func (l Load) onlyAdds() bool {
	return l.Pending != nil && len(l.Pending.Heals)+len(l.Pending.Replace) == 0
}

// rivalsOf lists the rivals of an open load with these sources. One whose list cannot be read is a rival, which costs a retry at most.
func rivalsOf(ctx context.Context, l *Ledger, h History, load Load, sources []Source) (rivals []piece.Owner) {
	ctx, cancel := context.WithTimeout(ctx, rivalsWithin)
	defer cancel()
	var compared []piece.Owner
	var files []*loadedFile
	for _, other := range h.open {
		if !load.onlyAdds() || !other.onlyAdds() || other.created >= load.created {
			continue
		}
		if len(files)+other.Sum().Files > searchedFiles {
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
	offer := Offer{Sources: sources, Intent: load.Pending.Intent, types: h.types()}
	offer.respell(files)
	c := compare(offer, load.Site, files)
	if fresh, _, _ := c.fresh(); len(fresh) != len(sources) || len(c.beginnings(sources)) > 0 {
		return append(rivals, compared...)
	}
	return rivals
}

// commute completes such a write.
func (t *LogTxn) commute() {
	if t.Commutes = true; t.log.Name == "" {
		t.PutHead(t.errand.table, t.log.Log)
		return
	}
	t.GuardHead()
	t.touch(t.log.Head)
}

// commuteCommit is commute for the commit of an open load.
func (t *LogTxn) commuteCommit(open Load, rivals []piece.Owner) error {
	t.Guard(open.key, open.written)
	for _, id := range rivals {
		if rival, found := t.log.Load(id); found && rival.Since == 0 {
			t.Guard(rival.key, rival.written)
			t.Put(rivalPrefix+string(id), true)
		}
	}
	challenged, err := t.Get(rivalPrefix+string(open.ID), new(bool))
	if challenged {
		t.Delete(rivalPrefix + string(open.ID))
	}
	t.commute()
	return err
}
