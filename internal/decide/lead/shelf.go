package lead

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
)

// A small table that is copied to every site is the same file for every job that
// reads it. So a finished job's copies stay on a shelf, and a later job's sender
// asks for the file by its hash before it sends a byte. A table that has changed
// gives another hash, so the shelf cannot be stale; and it is only a hint, which
// a new lead or a full disk empties.

// A shelf lists files that outlive their job, the least lately used first.
type shelf []shelved

type shelved struct {
	holdKey
	size int64
}

// shelve adds the files of the stages that an attempt read whole. Their pieces
// are among them, since a table at several sites is gathered first.
func (l *Lead) shelve(a *Job) {
	wholes := map[piece.ID]bool{}
	for _, st := range a.stages {
		for _, source := range st.feed.Sources {
			wholes[source.Layout] = wholes[source.Layout] || len(source.Homes) == 0
		}
	}
	var files []piece.File
	for label := range l.catalog.labels[a.owner].byPlace {
		if wholes[label.Of] && (label.Kind == Piece || label.Kind == Part) {
			files = append(files, filesOf(l.catalog.held(label))...)
		}
	}
	slices.SortFunc(files, func(a, b piece.File) int { return cmp.Or(cmp.Compare(b.Size, a.Size), compareHashes(a.Hash, b.Hash)) })
	for _, f := range files {
		if f.Size >= worthAsking {
			l.shelf.add(shelved{holdKey{a.owner, f.Hash}, f.Size})
		}
	}
}

// add leaves a file that is there already with its first owner.
func (s *shelf) add(file shelved) {
	if at := slices.IndexFunc(*s, func(f shelved) bool { return f.hash == file.hash }); at >= 0 {
		file = (*s)[at]
		*s = slices.Delete(*s, at, at+1)
	}
	*s = append(*s, file)
	var total int64
	for i, f := range slices.Backward(*s) {
		if total += f.size; total > shelfBytes || len(*s)-i > shelfFiles {
			*s = slices.Delete(*s, 0, i+1)
			return
		}
	}
}

// of gives an owner's files as a set, since a large job ends with millions of copies to test against it.
func (s shelf) of(owner piece.Owner) map[piece.Hash]bool {
	files := map[piece.Hash]bool{}
	for _, f := range s {
		if f.owner == owner {
			files[f.hash] = true
		}
	}
	return files
}

// familiar reports whether a task sends a file that another job has had here, and
// so has probably sent already.
func (l *Lead) familiar(t *Task) bool {
	if t.Op != Send || t.Durable || t.Product.File.Size < worthAsking {
		return false
	}
	return slices.ContainsFunc(l.catalog.files[t.Product.File.Hash], func(h holder) bool { return h.owner != t.Owner })
}
