package follow

// This file puts into a batch the rows of each file that the site lacks.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
	"braid/internal/ledger/tabledb"
)

const flawRemedy = "load its partition with --replace, and run `braid forgo`"

// A taking is one file's turn in a round.
type taking struct {
	*round
	f *file
	s stream
	// header is what a copy of the file's later rows must begin with.
	header []byte
	// at is when the site said what it has.
	at *api.SiteMoment
}

// takeAll asks the site about a batch's worth of files at a time.
func (r *round) takeAll(ctx context.Context, ready []*file) error {
	ready = slices.DeleteFunc(ready, r.noteUnchanged)
	// A file that lacks its header comes after those that may have it.
	last := tabledb.Except(ready, func(f *file) bool { return !r.lacksHeader(f) })
	ready = append(slices.DeleteFunc(ready, r.lacksHeader), last...)
	for files := range slices.Chunk(ready, batchFiles) {
		if r.isFull() {
			break
		}
		known, err := r.askAboutFiles(ctx, files)
		if err != nil {
			return err
		}
		if _, err := r.each(ctx, files, func(f *file) (bool, error) { return true, r.take(f, known) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) lacksHeader(f *file) bool {
	return f.place < 0 && f.Format == fileformat.CSV &&
		textfile.BeginningOf(f.head, nil, f.plainName(), r.Text) == textfile.ARow
}

// noteUnchanged reports whether a file has nothing to take, and then only notes whether it has a writer.
func (r *round) noteUnchanged(f *file) bool {
	if f.place >= 0 {
		s := &r.next.Streams[f.place]
		if s.Stamp != f.stamp() || len(s.Resend) > 0 {
			return false
		}
		s.Live = f.hasWriter
	} else if f.size() > 0 || f.compressed {
		return false
	}
	r.release(f)
	return true
}

// release lets go of a file that has left the folders, once it has been read to its end.
func (r *round) release(f *file) {
	if f.hasDeparted && f.finished {
		r.done = append(r.done, f)
	}
}

// take changes the round only if it succeeds.
func (r *round) take(f *file, known *knowledge) error {
	if r.isFull() {
		return nil
	} else if !f.finished && (r.beingCopied[f] || r.newStems[stemOf(f.Path)]) {
		r.wait(f, "a copy of it is being made")
		return nil
	}
	t := &taking{round: r, f: f, at: known.at}
	if f.place >= 0 && !r.next.Streams[f.place].Duplicate {
		t.s = r.next.Streams[f.place]
	} else {
		if err := f.readFirstRow(r.Text); err != nil {
			return err
		}
		t.s = stream{Origin: f.id, FirstRow: f.firstRow}
		t.s.Found = r.overwritten[f] || !r.next.CaughtUp || f.Info.ModTime().Before(r.next.Created)
	}
	before, bytes := len(r.copies), r.bytes
	if err := t.run(known); err != nil {
		r.bytes = bytes
		return cmp.Or(r.discardCopies(before), err)
	}
	s := t.s
	s.Live, r.next.Clock = f.hasWriter, max(r.next.Clock, s.Sent)
	if f.place >= 0 {
		r.next.Streams[f.place] = s
	} else if s.Size > 0 {
		f.place, r.next.Streams = len(r.next.Streams), append(r.next.Streams, s)
	}
	if f.place >= 0 {
		r.claim(f, f.place)
	}
	return nil
}

func (t *taking) run(known *knowledge) (err error) {
	f := t.f
	if t.s.FirstRow == 0 && t.s.Size > 0 { // it is from before disk format 16
		err = f.readFirstRow(t.Text)
		t.s.FirstRow = f.firstRow
	}
	if t.s.Lines == 0 && t.s.Size > 0 && err == nil { // or from before format 14
		var counted stream
		counted, err = f.advance(stream{}, t.s.Size, io.Discard)
		t.s.Lines = counted.Lines
	}
	if err == nil {
		t.s, err = known.caughtUp(f, t.s)
	}
	if err != nil {
		return err
	}
	if doubt := t.doubts[f]; doubt != "" && t.s.Size == 0 {
		t.owe(f, doubt)
		return nil
	}
	if t.s.Size == 0 && t.Text.SkipDuplicates {
		if isDecided, err := t.passOverDuplicate(); isDecided || err != nil {
			return err
		}
	}
	if isKnown, err := t.findHeader(); !isKnown || err != nil {
		return err
	}
	if err := t.resend(); err != nil {
		return err
	}
	return t.takeRest()
}

// findHeader takes the file's own or, if it was truncated under its writer and begins with a row, the one that it had
// before. That may be in a copy which cannot be read yet.
func (t *taking) findHeader() (isKnown bool, err error) {
	if t.s.Borrowed {
		t.header = t.next.Headers[t.s.Header]
		return true, nil
	}
	if t.header, err = t.f.header(t.Text); err != nil || t.f.Format != fileformat.CSV || len(t.header) == 0 {
		return true, err
	}
	if isNew := t.s.Size == 0 || t.s.Header == 0 && t.s.ID != 0; isNew && t.next.Headers[xxh3.Hash(t.header)] == nil {
		if lender, lends := t.lender(); lends {
			t.header, t.s.Borrowed = t.next.Headers[lender.Header], true
		} else if lender.Header == 0 && t.lacksHeader(t.f) && slices.ContainsFunc(t.kin(), t.isUnsettled) {
			t.wait(t.f, "")
			return false, nil
		}
	}
	if t.s.Header = xxh3.Hash(t.header); t.next.Headers == nil {
		t.next.Headers = map[uint64][]byte{}
	}
	t.next.Headers[t.s.Header] = t.header
	return true, nil
}

// kin lists the other files that may be of the same log.
func (t *taking) kin() (files []*file) {
	for _, stem := range stemsBehind(t.f.Path) {
		files = append(files, t.related(stem)...)
	}
	return slices.DeleteFunc(files, func(f *file) bool { return f == t.f || f.Partition != t.f.Partition })
}

// lender finds the stream that the file had before, or else the last of the same log, and says whether its header is
// wanted.
func (t *taking) lender() (stream, bool) {
	var lender stream
	for _, s := range t.next.Streams {
		if s.Header == 0 {
			continue
		}
		isKin := s.Partition == t.f.Partition && areOfOneLog(s.Path, t.f.Real)
		if s.Origin == t.f.id || isKin && lender.Origin != t.f.id {
			lender = s
		}
	}
	if lender.Header == 0 {
		return lender, false
	}
	beginning := textfile.BeginningOf(t.header, t.next.Headers[lender.Header], t.f.plainName(), t.Text)
	return lender, beginning == textfile.ARow || beginning == textfile.Words && lender.Origin == t.f.id && t.f.hasWriter
}

// takeRest copies the whole rows beyond the stream and, of a finished file, all else.
func (t *taking) takeRest() error {
	f := t.f
	if t.s.Closed {
		if goesOn, err := t.reopen(); !goesOn || err != nil {
			return err
		}
	}
	rest, err := f.restOf(t.s, t.header, t.Text)
	if err != nil {
		return err
	}
	end, fragment := rest.End, int64(0)
	if f.finished && rest.RestIsBroken && end > 0 {
		fragment = rest.size - end
	} else if f.finished {
		end = rest.size
	}
	if end > t.s.Size && !(rest.isBare && end == rest.size) || fragment > 0 && fragment != t.s.Fragment {
		if err := t.copyNext(end, fragment); err != nil {
			return err
		}
		t.s.Closed, t.s.Fragment = end > rest.End, fragment
	}
	t.s.DoublesQuotes, t.s.Stamp = t.s.DoublesQuotes || rest.DoublesQuotes, 0
	switch {
	case f.finished || end == rest.size:
		t.s.Stamp = f.stamp()
		t.release(f)
	case rest.IsStuck:
		t.wait(f, "its rows cannot be read while it is being written; "+
			"close its array or its quote, or have its writer begin another file")
	case f.isDoubtful && !f.hasWriter:
		t.warnOnce(fmt.Sprintf("the last line of %s has no end, and its writer may not be done; "+
			"it is loaded once it has one, or the file is renamed", f.Path))
	}
	return nil
}

// reopen looks at what follows a stream that was loaded as finished. Anything but a line break shows that its last
// row was not whole.
func (t *taking) reopen() (goesOn bool, err error) {
	first, err := t.f.bytesAt(t.s.Size, 2)
	switch text := string(first); {
	case err != nil || text == "" || text == "\r":
		t.s.Stamp = t.f.stamp()
		t.release(t.f)
		return false, err
	case !t.f.Format.IsText():
		t.owe(t.f, "it has grown since it was loaded; load its partition with --replace")
		return false, nil
	case text == "\r\n" || text == "\n\x00" || text == "\x00\n":
		t.s, err = t.f.skipTo(t.s, t.s.Size+2)
	case text[0] == '\n':
		t.s, err = t.f.skipTo(t.s, t.s.Size+1)
	case t.f.Format == fileformat.CSV:
		t.s.Flaw = fmt.Sprintf("line %d was loaded before its writer had ended it; correct it, ", t.s.Lines+1) + flawRemedy
	}
	t.s.Closed = false
	return true, err
}

// copyNext extends the stream by a copy of its next bytes. That may have a broken line too, which stays beyond the
// stream.
func (t *taking) copyNext(end, fragment int64) error {
	if t.s.ID == 0 {
		// Its low half tells a follower without a state that a few equal bytes are this very file's.
		t.s.ID, t.s.Base = tabledb.StreamID(rand.Uint64()<<32|uint64(uint32(t.f.id))|1<<63), t.s.Size
	}
	kind := newFolder
	if t.s.Size == 0 && t.s.Found {
		kind = foundFolder
	}
	next, _, err := t.copy(t.s, end, fragment, kind)
	if err != nil {
		return err
	}
	next.Grown = t.s.Size > 0
	t.s, err = t.f.described(next)
	return err
}

// resend copies again the parts that the site lacks.
func (t *taking) resend() (err error) {
	read := stream{ID: t.s.ID, FirstRow: t.s.FirstRow, Borrowed: t.s.Borrowed, DoublesQuotes: t.s.DoublesQuotes}
	byOffset := func(a, b span) int { return cmp.Compare(a.From, b.From) }
	for _, part := range slices.SortedFunc(slices.Values(t.s.Resend), byOffset) {
		if part.From < read.Size {
			continue
		} else if read, err = t.f.advance(read, part.From, io.Discard); err != nil {
			return err
		}
		kind := newFolder
		if part.heals() {
			kind = lostFolder
		} else if part.From == 0 && t.s.Found {
			kind = foundFolder
		}
		var path string
		if read, path, err = t.copy(read, part.To, 0, kind); err != nil {
			return err
		}
		if !part.heals() {
			continue
		} else if content, err := contentOf(path); err != nil || content != part.Heals { // someone had corrected that copy
			if err := cmp.Or(err, t.discardCopies(len(t.copies)-1)); err != nil {
				return err
			}
		}
	}
	t.s.Resend = nil
	return nil
}

// copy adds to the batch the bytes from a stream's end on, and gives the stream with them.
func (t *taking) copy(s stream, end, fragment int64, kind string) (next stream, path string, err error) {
	f, number := t.f, len(t.copies)+1
	path = filepath.Join(t.folder, kind, f.Partition, fmt.Sprintf("%d-%d-%s", t.next.Batch+1, number, f.plainName()))
	header := t.header
	if s.Size == 0 && !s.Borrowed {
		header = nil
	}
	if next, err = f.copyTo(path, header, s, end, fragment); err != nil {
		return s, "", err
	}
	t.bytes += end - s.Size
	t.copies[path] = original{
		Path: f.Path, LinesBefore: s.Lines - countLines(header), Real: f.Real, Partition: f.Partition,
		Stream: s.ID, From: s.Size, To: end, Content: next.content(), FirstRow: s.FirstRow,
		Version: t.at.Version, IsPartial: s.Size > 0 || !f.finished, DoublesQuotes: s.DoublesQuotes, number: number,
	}
	return next, path, nil
}

// discardCopies leaves the batch only its first few.
func (r *round) discardCopies(kept int) error {
	for path, c := range r.copies {
		if c.number <= kept {
			continue
		} else if err := os.Remove(path); err != nil {
			return fmt.Errorf("%w: %w", errMoved, err) // the batch must not be loaded with it
		}
		delete(r.copies, path)
	}
	return nil
}

// passOverDuplicate serves --duplicates skip, for text. The site cannot, since it sees the files in parts. A file
// that has another's bytes is passed over, and one that may yet get them waits.
func (t *taking) passOverDuplicate() (isDecided bool, err error) {
	f := t.f
	if err := f.readHead(); err != nil || t.s.FirstRow == 0 {
		return false, err
	}
	for place, s := range t.next.Streams {
		if s.FirstRow != t.s.FirstRow || s.Partition != f.Partition || s.Duplicate {
			continue
		}
		continues, err := f.continues(s)
		beyond, failed := f.bytesAt(s.Size-1, 2)
		if err := cmp.Or(err, failed); err != nil {
			return false, err
		}
		if continues && len(beyond) == 1 && (f.finished || !f.hasWriter && !f.isDoubtful) {
			t.s = stream{Size: s.Size, Sum: s.Sum, Head: s.Head, Tail: s.Tail, Lines: s.Lines, Stamp: f.stamp(), Duplicate: true}
			t.release(f)
			return true, nil
		}
		isLarge := s.Size >= window && len(f.head) == window
		isStart := len(beyond) == 0 && (!isLarge || s.Head == xxh3.Hash(f.head))
		if other := t.claimed[place]; isStart && other != nil && !isLarge {
			isStart, _ = f.isStartOf(other) // an error is the other file's
		}
		if (continues || isStart) && (isLarge || t.waitedFor(f) < copyWithin) {
			t.wait(f, "one of it and "+s.Path+" begins with all of the other"+doubtRemedy)
			return true, nil
		}
	}
	return false, nil
}
