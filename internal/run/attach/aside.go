package attach

// This file leaves two kinds of file out of a listing. One that is refused holds its partition, so that jobs on the others go on.
// One that has the bytes of another in its partition holds nothing, under --duplicates skip. The ledger knows neither, so each
// listing judges them anew: a refused file counts once it is mended, and a copy once its original has gone. See journal/rejected-lines.md.

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"braid/internal/base/partition"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
)

const (
	// Each refused file costs another try at the listing. After so many, the rest of a partition's new files are not tried.
	mostRefusedInPartition = 3
	// mostTries gives the listing up. The next one goes on from there.
	mostTries = 64
)

// setAside is what a node remembers of such files, by their sources' IDs, so that it need not read them for every job.
type setAside struct {
	// basis stands for the flags and the columns by which the files were refused.
	basis   piece.ID
	refused map[piece.ID]error
	// order has those in the order in which they were found, since a later refusal may only follow from an earlier one.
	order  []piece.ID
	copies map[piece.ID]piece.ID // their contents
}

// An unreadable is a refusal for a file's own bytes. Any other may end when some other file goes.
type unreadable struct{ error }

func (u unreadable) Unwrap() error { return u.error }

// renew comes before a listing's first try.
func (s *setAside) renew(table tabledb.Table, at tabledb.Attachment) {
	if basis := piece.Name(at.Since, at.Text, table.Columns); basis != s.basis {
		*s = setAside{basis: basis, refused: map[piece.ID]error{}, copies: map[piece.ID]piece.ID{}}
	}
	maps.DeleteFunc(s.refused, func(_ piece.ID, why error) bool { return !errors.As(why, new(unreadable)) })
	s.order = slices.DeleteFunc(s.order, func(id piece.ID) bool { return s.refused[id] == nil })
}

func (s *setAside) refuse(f file, why error) {
	id := f.source().ID
	s.refused[id], s.order = why, append(s.order, id)
}

// blame notes the file for which a try has failed, and reports whether another try may do without it.
// A user's listing does without none, since its success says that jobs can read the whole location.
func (l *lister) blame(err error) bool {
	if !isRefusal(err) || l.byUser || len(l.unread) == 0 {
		return false
	}
	var names []string
	for _, f := range l.unread {
		names = append(names, f.Name)
	}
	if i := load.Blamed(err, names); i >= 0 {
		l.aside.refuse(l.unread[i], err)
		return true
	} else if slices.ContainsFunc(l.unread, func(f file) bool { return f.Partition != l.unread[0].Partition }) {
		return false
	}
	for _, f := range l.unread {
		l.aside.refuse(f, refusal{errors.New(err.Error())}) // which of them it is, is not known
	}
	return true
}

// withoutSetAside takes out the files that have been refused, and the known copies of files that are still there.
func (l *lister) withoutSetAside(files []file, records []record) []file {
	if len(l.aside.refused)+len(l.aside.copies) == 0 {
		return files
	}
	contents, present, listed, refusals := contentsOf(records), map[copyKey]bool{}, map[piece.ID]*file{}, map[string]int{}
	for _, f := range files {
		id := f.source().ID
		if known, ok := contents[id]; ok && l.aside.refused[id] == nil {
			present[keyOf(f, known.Content)] = true
		}
		listed[id] = &f
	}
	for _, id := range l.aside.order {
		if f, why := listed[id], l.aside.refused[id]; f != nil && why != nil {
			l.refused[f.Partition] = cmp.Or(l.refused[f.Partition], why)
			refusals[f.Partition]++
		}
	}
	maps.DeleteFunc(l.aside.refused, func(id piece.ID, _ error) bool { return listed[id] == nil && l.skipped == nil })
	maps.DeleteFunc(l.aside.copies, func(id, _ piece.ID) bool { return listed[id] == nil && l.skipped == nil })
	return slices.DeleteFunc(slices.Clone(files), func(f file) bool {
		id := f.source().ID
		_, isKnown := contents[id]
		content, isCopy := l.aside.copies[id]
		return l.aside.refused[id] != nil || !isKnown && (refusals[f.Partition] >= mostRefusedInPartition || isCopy && present[keyOf(f, content)])
	})
}

type copyKey struct {
	partition string
	content   piece.ID
}

func keyOf(f file, content piece.ID) copyKey {
	return copyKey{partition.Guess(f.Partition).Key(), content}
}

func contentsOf(records []record) map[piece.ID]tabledb.Fingerprint {
	contents := map[piece.ID]tabledb.Fingerprint{}
	for _, r := range records {
		for _, s := range r.sources {
			contents[s.ID] = s.Fingerprint
		}
	}
	return contents
}

// leaveOutCopies is called once the new files have been read. Of equal ones, it keeps one that the last listing had, or else the first.
func (l *lister) leaveOutCopies(a *audit, listed []file, records []record) []file {
	if !l.Text.SkipDuplicates {
		return listed
	}
	known, seen, out := contentsOf(records), map[copyKey]bool{}, map[piece.ID]bool{}
	places := knownPlaces(records, nil)
	isOld := func(f file) bool { _, ok := known[f.source().ID]; return ok || places[f.place] }
	for _, f := range slices.Concat(tabledb.Except(listed, func(f file) bool { return !isOld(f) }), tabledb.Except(listed, isOld)) {
		id := f.source().ID
		read, isRead := l.contents[id]
		if !isRead {
			read = known[id]
		}
		if key := keyOf(f, read.Content); read.Empty || read.Content == (piece.ID{}) || !seen[key] || isOld(f) {
			seen[key] = true
		} else {
			out[id], l.aside.copies[id] = true, read.Content
		}
	}
	l.Splits = slices.DeleteFunc(l.Splits, func(s piece.Split) bool { return out[sourceOf(s)] })
	return l.leaveOut(a, listed, out)
}

// refusals says why each of some partitions is held, as far as that may be told to a job.
func (l *lister) refusals(q Question) map[string]string {
	reasons := map[string]string{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(l.refused))) {
		if len(reasons) < mostNames {
			reasons[name] = l.failure(q, l.refused[name]).Why
		}
	}
	return reasons
}
