package tabledb

// This file lets the writes that every night makes go side by side: beginning a load, committing one that
// only adds rows, and sealing.
//
// They do not guard the table's version, which each of them moves. They guard the head, which every other
// change writes: a drop, a replacement, a new column. That leaves two things to rule out.
//
// A seal must not cross a load of its own site. So a load writes its site's key under begun/ as it begins,
// which a seal guards, and a seal writes the one under sealed/, which a beginning and a commit guard.
//
// And two loads that bring the same file must not both be committed, each having missed the other.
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

// rivalsOf lists the rivals of an open load with these sources. A list that lies at
// another site is not fetched: its load is a rival, which costs a retry at most.
func (l *Ledger) rivalsOf(ctx context.Context, h History, load Load, sources []Source) (rivals []piece.Owner) {
	ctx, cancel := context.WithTimeout(ctx, rivalsWithin)
	defer cancel()
	var compared []piece.Owner
	var files []*loadedFile
	for _, other := range h.Latest().Loading {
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
	offer := Offer{Sources: sources, Intent: load.Pending.Intent, types: h.types()}
	offer.respell(files)
	c := compare(offer, load.Site, files)
	if fresh, _, _ := c.fresh(); len(fresh) != len(sources) || len(c.beginnings(sources)) > 0 {
		return append(rivals, compared...)
	}
	return rivals
}

// commute guards what such a write depends on: the head, and some keys as they are now.
func (t *Txn) commute(h History, keys ...string) error {
	kvs, err := t.Peek(keys...)
	if err != nil {
		return err
	}
	for i, key := range keys {
		t.Guard(key, kvs[i].GetModRevision())
	}
	t.Commutes = true
	t.Guard(TablePrefix+h.Id, h.headRevision)
	t.touch(h.Head)
	return nil
}

func (h Head) begunKey(site piece.Site) string  { return begunPrefix + h.Id + "/" + string(site) }
func (h Head) sealedKey(site piece.Site) string { return sealedPrefix + h.Id + "/" + string(site) }

// commuteCommit is commute for the commit of an open load.
func (t *Txn) commuteCommit(h History, open Load, rivals []piece.Owner) error {
	t.Guard(open.key, open.written)
	for _, id := range rivals {
		if rival, found := h.Load(id); found && rival.Since == 0 {
			t.Guard(rival.key, rival.written)
			t.Put(rivalPrefix+string(id), true)
		}
	}
	return t.commute(h, h.sealedKey(open.Site), rivalPrefix+string(open.ID))
}
