package follow

// This file decides, for each file that a search finds, which of its bytes have been taken before.
//
// A rotation renames a file, copies and truncates it, or compresses it. So a file is known by its bytes: it continues a stream
// if it begins with all of that. Each stream is continued by one file at most, so equal files all count.

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"braid/internal/base/fileformat"
	"braid/internal/run/load"
)

const (
	// A batch takes no further file once it has so many, or so many bytes.
	batchFiles, batchBytes = 1000, 1 << 30
	// copyWithin is how long after its last write a copy or a compressed file may still lie beside its original.
	copyWithin = time.Minute
	// rememberFor is how long a stream may be missing, as on a volume that is not mounted, and still be known again.
	rememberFor = 7 * 24 * time.Hour
	// searches is how often a search is tried, since one fails if a file is renamed under it.
	searches = 3
)

// A round makes one batch.
type round struct {
	*follower
	next   state
	folder string
	// files and bytes count what the batch has.
	files     int
	bytes     int64
	originals map[string]load.Original

	// claimed has the places of the streams that a file continues.
	claimed map[int]bool
	// counted has those files and the new ones, by their stems and by their paths without compression.
	counted map[string][]*file
	// copying has the stems of files that may be in the middle of a rotation.
	copying map[string]bool
}

func (r *round) isFull() bool { return r.files >= batchFiles || r.bytes >= batchBytes }

func (r *round) run(ctx context.Context) error {
	changed, err := r.search()
	if err != nil {
		return err
	}
	if changed, err = r.pair(ctx, changed); err != nil {
		return err
	}
	for _, f := range changed {
		if err := cmp.Or(ctx.Err(), r.take(f)); err != nil {
			return err
		}
	}
	var kept []stream
	for i, s := range r.next.Streams {
		if r.claimed[i] {
			s.Missing = time.Time{}
		} else if s.Missing.IsZero() {
			s.Missing = r.now().UTC()
		}
		if r.claimed[i] || r.now().Sub(s.Missing) < rememberFor {
			kept = append(kept, s)
		}
	}
	r.next.Streams = kept
	return nil
}

// search lists the files that may have changed, the oldest first.
//
// A copy that a rotation makes must have all that is taken from its original, or it would pass for a new file. So files are read only to
// the sizes that a first search has found, and a second shows that no copy had been begun by then.
func (r *round) search() (changed []*file, err error) {
	var found [2][]load.Found
	for i := range found {
		for try := 0; try == 0 || err != nil && try < searches; try++ {
			found[i], err = load.Search(r.Paths, r.Text, unrotated)
		}
		if err != nil {
			return nil, err
		}
	}
	r.claimed, r.counted, r.copying = map[int]bool{}, map[string][]*file{}, map[string]bool{}
	byStamp, seen := map[uint64]int{}, map[[2]uint64]bool{}
	for i, s := range r.next.Streams {
		byStamp[s.Stamp] = i
	}
	for _, each := range found[0] {
		f := &file{Found: each, place: -1}
		if seen[f.inode()] { // under its old name and its new one
			continue
		} else if r.isOwn(f.Path) {
			return nil, fmt.Errorf("%s lies in a folder that is followed; name another with --state", r.State)
		}
		seen[f.inode()] = true
		if place, same := byStamp[f.stamp()]; same {
			r.claim(f, place)
		} else {
			changed = append(changed, f)
		}
	}
	for _, each := range found[1] {
		if f := (&file{Found: each}); !seen[f.inode()] {
			r.copying[f.stem()] = true
		}
	}
	slices.SortStableFunc(changed, func(a, b *file) int { return a.Info.ModTime().Compare(b.Info.ModTime()) })
	return changed, nil
}

func (r *round) isOwn(path string) bool { return strings.HasPrefix(path, r.State+"/") }

func (r *round) claim(f *file, place int) {
	f.place, r.claimed[place] = place, true
	r.count(f)
}

// count notes a file whose rows are taken, so that a copy of it can be told.
func (r *round) count(f *file) {
	for _, key := range []string{f.stem(), fileformat.UncompressedName(f.Path)} {
		r.counted[key] = append(r.counted[key], f)
	}
}

// pair finds the streams of some files, and gives those that may be read. The file that a stream was last in has the first claim to it.
func (r *round) pair(ctx context.Context, changed []*file) (ready []*file, _ error) {
	byFile, missing := map[uint64][]int{}, []int(nil)
	for place, s := range r.next.Streams {
		byFile[s.File] = append(byFile[s.File], place)
	}
	for _, f := range changed {
		if err := cmp.Or(ctx.Err(), f.inspect(r.now())); err != nil {
			return nil, err
		}
		if err := r.claimAmong(f, byFile[f.id]); err != nil {
			return nil, err
		}
	}
	for place := range slices.Backward(r.next.Streams) {
		if !r.claimed[place] {
			missing = append(missing, place)
		}
	}
	for _, f := range changed {
		if err := cmp.Or(ctx.Err(), r.claimAmong(f, missing)); err != nil {
			return nil, err
		}
		if !f.isReadable() {
			continue
		} else if f.place < 0 {
			if isCopy, err := r.mayBeCopy(f); err != nil {
				return nil, err
			} else if isCopy {
				r.copying[f.stem()] = true
				continue
			}
			r.count(f)
		}
		ready = append(ready, f)
	}
	return ready, nil
}

// claimAmong gives a file that has no stream yet the longest of some that it continues. A few bytes may be equal by chance,
// so those count only for the same file, or for one that is named as its rotation would be.
func (r *round) claimAmong(f *file, places []int) error {
	if f.place >= 0 || !f.isReadable() {
		return nil
	}
	best := -1
	for _, place := range places {
		s := r.next.Streams[place]
		if r.claimed[place] || best >= 0 && s.Size <= r.next.Streams[best].Size || s.File != f.id && s.Stem != f.stem() && s.Size < window {
			continue
		}
		if continues, err := f.continues(s); err != nil {
			return err
		} else if continues {
			best = place
		}
	}
	if best >= 0 {
		r.claim(f, best)
	}
	return nil
}

// mayBeCopy reports whether a new file begins as another does: one of its stem if it has just been written, and else its uncompressed twin.
func (r *round) mayBeCopy(f *file) (bool, error) {
	others := r.counted[fileformat.UncompressedName(f.Path)]
	if r.now().Sub(f.changed()) < copyWithin {
		others = r.counted[f.stem()]
	}
	for _, other := range others {
		if other.Info.Size() == 0 {
			continue
		}
		if alike, err := f.beginsLike(other); alike || err != nil {
			return alike, err
		}
	}
	return false, nil
}

// take copies a file's new rows into the batch.
func (r *round) take(f *file) error {
	if r.isFull() || !f.finished && r.copying[f.stem()] {
		return nil
	}
	s, kind := stream{}, newFolder
	if f.place >= 0 {
		s = r.next.Streams[f.place]
	} else if !r.next.CaughtUp || f.Info.ModTime().Before(r.next.Created) {
		kind = foundFolder
	}
	path := filepath.Join(r.folder, kind, f.Partition, fmt.Sprintf("%d-%d-%s", r.next.Batch+1, r.files+1, f.plainName()))
	next, copied, err := f.copyRest(s, r.Text, path)
	if err != nil {
		return err
	}
	if copied {
		r.files, r.bytes = r.files+1, r.bytes+next.Size-s.Size
		r.originals[path] = load.Original{Path: f.Path, LinesBefore: f.linesBefore}
	}
	if next.Stamp == 0 && f.Info.Size() > 0 && f.isDoubtful && r.now().Sub(f.changed()) >= copyWithin {
		r.warnOnce(fmt.Sprintf("the last line of %s has no end, and its writer may not be done; it is loaded once it has one, or the file is renamed", f.Path))
	}
	if next.File, next.Stem = f.id, f.stem(); f.place >= 0 {
		r.next.Streams[f.place] = next
	} else if next.Size > 0 {
		r.claimed[len(r.next.Streams)], r.next.Streams = true, append(r.next.Streams, next)
	}
	return nil
}
