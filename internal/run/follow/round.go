package follow

// This file makes one batch of what a search finds.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"braid/internal/run/load"
)

const (
	// A batch takes no further file once it has so many, or so many bytes.
	batchFiles, batchBytes = 1000, 1 << 30
	// copyWithin is how long after its last write a copy or a compressed file may still lie beside its original.
	copyWithin = time.Minute
	// longestWait is how long a file's rows may be passed over before jobs wait for them.
	longestWait = 2 * copyWithin
	// rememberFor is how long a stream may be missing, as on a volume that is not mounted, and still be known again.
	rememberFor = 7 * 24 * time.Hour
)

// A round makes one batch.
type round struct {
	*follower
	next   state
	folder string
	// copies are the batch's, by their paths, and bytes is their size.
	copies map[string]original
	bytes  int64

	// listed has all the files that the search has found, and byStem has them by their stemsBehind once that is needed.
	listed []*file
	byStem map[string][]*file
	// claimed has, by its place, the file that continues a stream.
	claimed map[int]*file
	// newStems are those of files that came during the search, and beingCopied has the files of which a copy was found.
	newStems    map[string]bool
	beingCopied map[*file]bool
	// overwritten has the files at the paths of finished ones, and doubts those that may have rows which the table has.
	overwritten map[*file]bool
	doubts      map[*file]string
	// done has the departed files that need not be kept open.
	done []*file

	troubles troubles
	// waiting and strays are for the next round. unsettled has the partitions of the files that have not waited long.
	waiting   map[inode]time.Time
	strays    map[string]bool
	unsettled map[string]bool
}

func (f *follower) newRound() *round {
	return &round{
		follower: f, next: f.state.clone(), folder: f.batchFolder(f.state.Batch + 1), copies: map[string]original{},
		claimed: map[int]*file{}, newStems: map[string]bool{}, beingCopied: map[*file]bool{},
		overwritten: map[*file]bool{}, doubts: map[*file]string{}, troubles: troubles{},
		waiting: map[inode]time.Time{}, strays: map[string]bool{}, unsettled: map[string]bool{},
	}
}

// checkFolders refuses a state that would be followed, and makes the folders' paths absolute.
func (f *follower) checkFolders() (err error) {
	f.Paths = slices.Clone(f.Paths)
	for i := range f.Paths {
		if f.Paths[i], err = filepath.Abs(f.Paths[i]); err != nil {
			return err
		}
		below, isWithin := strings.CutPrefix(f.State+"/", f.Paths[i]+"/")
		isPassedOver := func(name string) bool { return load.IsHidden(name) || f.Text.Excludes(name) }
		if isWithin && !slices.ContainsFunc(strings.Split(below, "/"), isPassedOver) {
			return fmt.Errorf("%s lies in a folder that is followed; name another with --state", f.State)
		}
	}
	return nil
}

// makeBatch changes the state only once the batch is on disk.
func (f *follower) makeBatch(ctx context.Context) (*round, error) {
	r := f.newRound()
	if err := os.RemoveAll(r.folder); err != nil { // what a crash has left
		return nil, err
	}
	ready, err := r.pair(ctx, r.search())
	if err == nil {
		err = r.takeAll(ctx, ready)
	}
	if err != nil {
		return nil, err
	}
	r.noteMissing()
	if r.next.CaughtUp = r.next.CaughtUp || !r.isFull(); len(r.copies) > 0 {
		r.next.Batch++
		if err := saveOriginals(r.folder, r.copies); err != nil {
			return nil, err
		}
	}
	if err := f.save(r.next); err != nil {
		return nil, err
	}
	for _, file := range r.done {
		f.opened.close(file.inode())
	}
	f.waits, f.strays = r.waiting, r.strays
	return r, nil
}

func (r *round) isFull() bool { return len(r.copies) >= batchFiles || r.bytes >= batchBytes }

// search lists the files that may have changed, the oldest first.
//
// A copy that a rotation makes must have all that is taken from its original, or it would pass for a new file. So
// files are read only to the sizes that a first search has found, and a second shows that no copy had been begun by
// then.
func (r *round) search() (changed []*file) {
	found, _ := load.Search(r.Paths, r.Text, unrotated)
	seen := map[inode]bool{}
	for _, each := range found {
		// A file may be found under its old name and its new one, and a link may lead to the follower's own.
		if f := (&file{Found: each, place: -1}); !seen[f.inode()] && !strings.HasPrefix(f.Real, r.State+"/") {
			seen[f.inode()], r.listed = true, append(r.listed, f)
		}
	}
	r.opened.keep(r.listed)
	departed := r.opened.departed(seen)
	found, strays := load.Search(r.Paths, r.Text, unrotated)
	for _, each := range found {
		if f := (&file{Found: each}); !seen[f.inode()] {
			for _, stem := range stemsBehind(f.Path) {
				r.newStems[stem] = true
			}
		}
	}
	r.noteStrays(strays)
	byStamp := map[uint64]int{}
	for i, s := range r.next.Streams {
		byStamp[s.Stamp] = i
	}
	for _, f := range r.listed {
		place, isSame := byStamp[f.stamp()]
		if isSame {
			r.claim(f, place)
		}
		if !isSame || r.next.Streams[place].Live || len(r.next.Streams[place].Resend) > 0 {
			changed = append(changed, f)
		}
	}
	changed = append(changed, departed...)
	slices.SortStableFunc(changed, oldestFirst)
	return changed
}

// noteStrays owes what two rounds in a row could not search or load. In one, it may be a file that is being renamed.
func (r *round) noteStrays(strays []load.Trouble) {
	for _, t := range strays {
		if r.strays[t.Path] = true; r.follower.strays[t.Path] {
			r.troubles.add(t.Path, trouble{t.Partition, t.Path, strings.TrimPrefix(t.Err.Error(), t.Path+": ")})
		} else {
			r.unsettled[t.Partition] = true
		}
	}
}

func (r *round) claim(f *file, place int) {
	s := &r.next.Streams[place]
	f.formerPath, s.Origin = s.Path, cmp.Or(s.Origin, s.File)
	f.place, r.claimed[place] = place, f
	s.Path, s.Partition, s.Format, s.Stem, s.File = f.Real, f.Partition, f.Format, stemOf(f.Path), cmp.Or(f.id, s.File)
}

// related lists the files that may be rotations of one with this stem.
func (r *round) related(stem string) []*file {
	if r.byStem == nil {
		r.byStem = map[string][]*file{}
		for _, f := range r.listed {
			for _, stem := range stemsBehind(f.Path) {
				r.byStem[stem] = append(r.byStem[stem], f)
			}
		}
	}
	return r.byStem[stem]
}

// each keeps the files with which a step goes on. One that cannot be read is owed, and stops no other.
func (r *round) each(ctx context.Context, files []*file, step func(*file) (bool, error)) (kept []*file, _ error) {
	for _, f := range files {
		switch goesOn, err := step(f); {
		case ctx.Err() != nil || errors.Is(err, errMoved):
			return nil, cmp.Or(ctx.Err(), err)
		case err != nil:
			r.owe(f, "it cannot be read: "+err.Error())
		case goesOn:
			kept = append(kept, f)
		}
	}
	return kept, nil
}

// owe makes jobs wait for a file. If it is new and has been moved away, that is its user's answer.
func (r *round) owe(f *file, words string) {
	if f.hasDeparted && f.place < 0 {
		r.done = append(r.done, f)
	} else {
		r.troubles.add(f.Path, trouble{f.Partition, f.Path, words})
	}
}

// wait passes a file over in this round. If that lasts, and there are words for it, the file is owed.
func (r *round) wait(f *file, words string) {
	waited := r.waitedFor(f)
	if r.waiting[f.inode()] = r.now().Add(-waited); waited < longestWait {
		r.unsettled[f.Partition] = true
	} else if words != "" {
		r.owe(f, words)
	}
}

func (r *round) isUnsettled(f *file) bool {
	_, waits := r.waiting[f.inode()]
	return waits && r.waitedFor(f) < longestWait
}

// doubt notes that a file may have rows which the table has, unless the follower's user has said that such files are
// new.
func (r *round) doubt(f *file, words string) {
	if !r.Append {
		r.doubts[f] = words + doubtRemedy
	}
}

// noteMissing forgets the streams that have long had no file, and owes those whose rows the table may lack.
func (r *round) noteMissing() {
	var kept []stream
	headers, listed := map[uint64]bool{}, map[string]*file{}
	for _, f := range r.listed {
		listed[f.Real] = f
	}
	for i, s := range r.next.Streams {
		if f := r.claimed[i]; f != nil && f.isDeleted() && !f.hasWriter && s.Stamp == f.stamp() { // it can get no more
			s.Missing = cmp.Or(s.Missing, r.now().UTC())
		} else if f != nil {
			s.Missing = time.Time{}
		} else if s.Missing.IsZero() {
			// Some writers close their log after each line. If it was rotated while nobody had it open, it may have had more.
			heir := listed[s.Path]
			wasRotated := r.waits == nil && s.Grown && heir != nil && heir.id != s.File && r.doubts[heir] == ""
			s.Missing, s.Live = r.now().UTC(), s.Live || wasRotated && !r.overwritten[heir] && !r.isUnsettled(heir)
		}
		words := s.Flaw
		switch isGone := r.claimed[i] == nil; {
		case isGone && slices.ContainsFunc(s.Resend, func(part span) bool { return !part.heals() }):
			words = "the site has forgotten some of its rows, and it has gone; put it back"
		case isGone && s.Live && (!r.unsettled[s.Partition] || r.now().Sub(s.Missing) >= longestWait):
			words = "it went while it was being written, so its last lines may be missing; " +
				"put it back, or follow the folder that has it too"
		}
		if words != "" {
			r.troubles.add(fmt.Sprint(s.ID, s.Origin, s.Flaw), trouble{s.Partition, s.Path, words})
		}
		if s.Size > 0 && (r.claimed[i] != nil || words != "" || s.Live || r.now().Sub(s.Missing) < rememberFor) {
			kept, headers[s.Header] = append(kept, s), true
		}
	}
	r.next.Streams = kept
	maps.DeleteFunc(r.next.Headers, func(key uint64, _ []byte) bool { return !headers[key] })
}
