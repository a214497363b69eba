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

// unlike gives the test of whether a load in the site's log surely has no file that resembles an offered one. A node reads each
// one's list once for that. Hundreds may be open or have just been committed, and each commit must be compared with them all.
func (e *errand) unlike(ctx context.Context, offer Offer) func(Load) bool {
	known := &e.Log.MirrorOf(e.id).contents
	return func(load Load) bool {
		if isInLog := load.Since == 0 || load.Since > unpublished; !isInLog || offer.sieve == nil {
			return false
		}
		marks, found := known.marksOf(load.ID, true)
		if !found {
			sources, err := e.Ledger.readSources(ctx, load)
			if err != nil {
				return false
			}
			marks = known.noteMarks(load.ID, sources, true)
		}
		return !offer.sieve.meets(marks)
	}
}

// rivalsOf lists the rivals of an open load that only adds the files of an offer. One whose list cannot be read is a rival, which costs a retry at most.
func (e *errand) rivalsOf(ctx context.Context, h History, load Load, offer Offer) (rivals []piece.Owner) {
	ctx, cancel := context.WithTimeout(ctx, rivalsWithin)
	defer cancel()
	var compared []piece.Owner
	var files []*loadedFile
	isUnlike := e.unlike(ctx, offer)
	for i := range h.open {
		if open := &h.open[i]; open.Pending == nil || open.created >= load.created || !open.onlyAdds() || isUnlike(*open) {
			continue
		}
		other := h.open[i]
		if len(files)+other.Sum().Files > searchedFiles {
			rivals = append(rivals, other.ID)
			continue
		}
		theirs, err := e.Ledger.readSources(ctx, other)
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
	offer.respell(files)
	c := compare(offer, load.Site, files)
	if fresh, _, _ := c.fresh(); len(fresh) != len(offer.Sources) || len(c.beginnings(offer.Sources)) > 0 {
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
