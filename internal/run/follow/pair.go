package follow

// This file decides which of a file's bytes have been taken before.
//
// A rotation renames a file, copies and truncates it, or compresses it. A file continues a stream if it begins with
// all of that, and is either the stream's own file or has taken the place of one that has just gone. Each stream is
// continued by one file at most, so equal files all count. A file of which that cannot be told yet waits, and one of
// which it cannot be told at all is owed.

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"braid/internal/base/fileformat"
)

const doubtRemedy = "; if it corrects that file, load its partition with --replace; " +
	"if all its rows are new, load it with --append; or else move it away"

// A pairing matches one round's changed files with streams.
type pairing struct {
	*round
	// The streams that no file has claimed by its id, by their places: the large ones by their Heads, the small ones that
	// have just gone, and all by their paths.
	large  map[uint64][]int
	small  []int
	byPath map[string][]int
	// counted has the files whose rows are taken, by their stems and by their paths without compression.
	counted map[string][]*file
}

// pair finds the streams of some files, and gives those that may be read. The file that a stream was last in has the
// first claim to it, unless that has been deleted: a compressed file or a new version may have taken its place.
func (r *round) pair(ctx context.Context, changed []*file) (ready []*file, err error) {
	p := pairing{round: r, large: map[uint64][]int{}, byPath: map[string][]int{}, counted: map[string][]*file{}}
	byFile := map[uint64][]int{}
	for place, s := range r.next.Streams {
		byFile[s.File] = append(byFile[s.File], place)
	}
	sift := func(step func(*file) (goesOn bool, _ error)) {
		if err == nil {
			changed, err = r.each(ctx, changed, step)
		}
	}
	sift(func(f *file) (bool, error) {
		if err := f.inspect(r.now(), r.Text); err != nil || f.isDeleted() {
			return true, err
		}
		return true, p.claimAmong(f, byFile[f.id])
	})
	p.indexUnclaimed(changed)
	sift(p.claimGone)
	sift(func(f *file) (bool, error) { return p.settleDeleted(f, byFile[f.id]) })
	for _, f := range r.claimed {
		p.count(f)
	}
	// A log comes before its copies, and a plain file before its compressed one.
	slices.SortStableFunc(changed, func(a, b *file) int { return cmp.Compare(len(a.Path), len(b.Path)) })
	sift(p.admit)
	slices.SortStableFunc(changed, oldestFirst)
	return changed, err
}

func oldestFirst(a, b *file) int { return a.Info.ModTime().Compare(b.Info.ModTime()) }

func (p *pairing) indexUnclaimed(changed []*file) {
	oldest := p.now()
	for _, f := range changed {
		if f.place < 0 && f.born.Before(oldest) {
			oldest = f.born
		}
	}
	for place, s := range slices.Backward(p.next.Streams) {
		if p.claimed[place] != nil {
			continue
		}
		if p.byPath[s.Path] = append(p.byPath[s.Path], place); s.Size >= window {
			p.large[s.Head] = append(p.large[s.Head], place)
		} else if s.Missing.IsZero() || !oldest.After(s.Missing) {
			p.small = append(p.small, place)
		}
	}
}

// count notes a file whose rows are taken, so that a copy of it can be told.
func (p *pairing) count(f *file) {
	for _, key := range []string{stemOf(f.Path), fileformat.UncompressedName(f.Path)} {
		p.counted[key] = append(p.counted[key], f)
	}
}

// claimAmong gives a file that has no stream yet the longest of some that it continues.
func (p *pairing) claimAmong(f *file, places []int) error {
	if f.place >= 0 || !f.isReadable() {
		return nil
	}
	best := -1
	for _, place := range places {
		s := p.next.Streams[place]
		if p.claimed[place] != nil || best >= 0 && s.Size <= p.next.Streams[best].Size {
			continue
		}
		if continues, err := f.continues(s); err != nil {
			return err
		} else if continues {
			best = place
		}
	}
	if best >= 0 {
		p.claim(f, best)
	}
	return nil
}

// claimGone lets a new file continue a stream whose own file has gone. It notes a doubt if only its bytes speak for
// that.
func (p *pairing) claimGone(f *file) (bool, error) {
	if !f.isReadable() {
		p.wait(f, "")
		return false, nil
	} else if f.place >= 0 || f.isDeleted() {
		return true, nil
	} else if err := f.readHead(); err != nil {
		return false, err
	}
	var heirTo, like []int
	for _, place := range slices.Concat(p.byPath[f.Real], p.large[xxh3.Hash(f.head)], p.small) {
		if s := p.next.Streams[place]; p.mayInherit(f, s) {
			heirTo = append(heirTo, place)
		} else if s.Size >= window && s.Path != "" && s.Partition == f.Partition {
			like = append(like, place)
		}
	}
	if err := p.claimAmong(f, heirTo); err != nil || f.place >= 0 || p.Text.SkipDuplicates {
		return true, err
	}
	for _, place := range like {
		s := p.next.Streams[place]
		if continues, err := f.continues(s); err != nil {
			return false, err
		} else if continues && p.claimed[place] == nil {
			p.doubt(f, "it begins with all of "+s.Path+", which was loaded and has gone")
		}
	}
	return true, nil
}

// mayInherit reports whether a file that begins with a stream's bytes is taken for that stream's file. A rotation
// makes the new file before it removes the old, in the same partition. A daily export, too, may begin as yesterday's
// did.
func (p *pairing) mayInherit(f *file, s stream) bool {
	hasJustGone := s.Missing.IsZero() || !f.born.After(s.Missing)
	if s.Path == "" { // the release that wrote it kept no partition, but it was in no folder that is newer
		_, folderBorn := identify(unix.AT_FDCWD, filepath.Dir(f.Path))
		isElsewhere := f.Partition != "" && folderBorn.After(p.lastSaved)
		return !isElsewhere && (s.Size >= window || hasJustGone && slices.Contains(stemsBehind(f.Path), s.Stem))
	}
	isBeside, isNamed := s.Partition == f.Partition, isNamedAfter(f.Real, s.Path)
	switch {
	case isBeside && f.Real == s.Path:
		return true
	case !hasJustGone || !isBeside && !s.Live:
		return false
	case s.Live || s.Grown: // it is a log
		return isNamed || s.Size >= window || f.compressed
	}
	return isNamed || s.Size >= window && (f.compressed || f.size() == s.Size)
}

// settleDeleted goes on with a deleted file only if no other has, or is about to have, its rows.
func (p *pairing) settleDeleted(f *file, own []int) (bool, error) {
	if !f.isDeleted() {
		return true, nil
	}
	if slices.ContainsFunc(own, func(place int) bool { return p.claimed[place] != nil }) {
		p.done = append(p.done, f)
		return false, nil
	}
	if err := p.claimAmong(f, own); err != nil {
		return false, err
	}
	for _, other := range p.related(stemOf(f.Path)) {
		if !areOfOneLog(other.Real, f.Real) {
			continue
		} else if p.isUnsettled(other) && !other.isReadable() {
			p.wait(f, "")
			return false, nil
		} else if f.place >= 0 || other.id == 0 && other.inspect(p.now(), p.Text) != nil {
			continue
		}
		if isCopied, _ := f.isStartOf(other); isCopied { // an error is the other file's
			p.done = append(p.done, f)
			return false, nil
		}
	}
	if f.place < 0 {
		gone := slices.Concat(p.byPath[f.Real], p.small, p.largeLike(f))
		return true, p.claimAmong(f, slices.DeleteFunc(gone, func(place int) bool {
			return !p.mayInherit(f, p.next.Streams[place])
		}))
	}
	return true, nil
}

func (p *pairing) largeLike(f *file) []int {
	_ = f.readHead() // the error comes again when it is compared
	return p.large[xxh3.Hash(f.head)]
}

// admit lets a file that continues no stream begin one, unless it may be a copy or another version of a known file.
func (p *pairing) admit(f *file) (bool, error) {
	if f.place >= 0 {
		return true, nil
	}
	if err := f.readFirstRow(p.Text); err != nil {
		return false, err
	}
	if isCopy, err := p.mayBeCopy(f); isCopy || err != nil || !p.admitRewritten(f) {
		return false, err
	}
	p.count(f)
	return true, nil
}

// mayBeCopy reports whether another file begins with all of a new one: its uncompressed twin or, if the new one has
// just been written, a file that it is named after. That other file must not be read further than the copy has.
func (p *pairing) mayBeCopy(f *file) (bool, error) {
	others, quiet := p.counted[fileformat.UncompressedName(f.Path)], p.now().Sub(f.changed())
	if err := f.readHead(); err != nil {
		return false, err
	}
	hasRows := f.firstRow != 0 || !f.Format.IsText() || p.lacksHeader(f)
	if quiet < settleFor || quiet < copyWithin && hasRows {
		for _, stem := range stemsBehind(f.Path) {
			others = slices.Concat(others, p.counted[stem])
		}
	}
	for _, other := range others {
		isTwin := fileformat.UncompressedName(f.Path) == fileformat.UncompressedName(other.Path)
		// A new log takes the name of the old one, which no copy does.
		isNextLog := other.Path == f.Path || isNamedAfter(other.Real, f.Real) && !isNamedAfter(f.Real, other.Real)
		if other.Info.Size() == 0 || other.isDeleted() || isNextLog || f.size() == 0 && !areOfOneLog(other.Real, f.Real) {
			continue
		} else if other.id == 0 && other.inspect(p.now(), p.Text) != nil || other.Partition != f.Partition && other.finished {
			continue
		}
		if isCopy, err := f.isStartOf(other); err != nil {
			return false, err
		} else if isCopy {
			if p.beingCopied[other] = true; !isTwin || quiet < copyWithin {
				p.wait(f, "it may be a copy of "+other.Path+"; if so, move it away")
			}
			return true, nil
		}
	}
	return false, nil
}

// admitRewritten looks at a file in the place of one that it does not continue. It may be the same bytes on their way
// again, as scp writes them, or a correction.
func (p *pairing) admitRewritten(f *file) bool {
	for _, place := range p.byPath[f.Real] {
		s, holder := p.next.Streams[place], p.claimed[place]
		if holder != nil && !holder.isDeleted() || s.Partition != f.Partition {
			continue
		}
		isLarge := s.Size >= window && len(f.head) == window
		isAlike := isLarge && s.Head == xxh3.Hash(f.head) || !isLarge && f.firstRow != 0 && f.firstRow == s.FirstRow
		mayGrow := !f.finished || s.Size >= window && p.now().Sub(f.changed()) < copyWithin
		switch {
		case isAlike && !f.compressed && f.size() < s.Size && mayGrow && (isLarge || s.File == f.id || !s.Live && !s.Grown):
			p.wait(f, "it is shorter than the file that was loaded from its path, and begins like it"+doubtRemedy)
			return false
		case isAlike && isLarge:
			p.doubt(f, "it begins like the file that was loaded from its path, but differs from it")
		case isLarge && !s.Live:
			p.overwritten[f] = true
		}
	}
	return true
}

// waitedFor gives how long a file has been passed over.
func (r *round) waitedFor(f *file) time.Duration {
	if since, waits := r.waits[f.inode()]; waits {
		return r.now().Sub(since)
	}
	return 0
}
