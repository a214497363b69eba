package attach

// A busy log has always grown again by the time it is read, so the version that was listed can never be fetched. But if the log is
// only appended to, it still begins with that version. To know that it is, a node notes what it finds in a file that has changed, and the
// location is listed again. If the file then still begins with those bytes, it was neither rotated nor replaced around that listing.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

// growingFiles has the first bytes of the files that changed before they could be read, by name.
type growingFiles map[string]piece.File

// A sighting is what a node found in a file that no longer had the listed version.
type sighting struct {
	Seen piece.File
	// Appended says that it began with the bytes that were seen before the listing.
	Appended bool
}

func (g growingFiles) note(sightings map[string]sighting) {
	for name, s := range sightings {
		g[name] = s.Seen
	}
}

// forgetRested is given files that have been read.
func (g growingFiles) forgetRested(files []file, sightings map[string]sighting) {
	for _, f := range files {
		if _, grew := sightings[f.Name]; !grew {
			delete(g, f.Name)
		}
	}
}

// describe tells a file's reader what is known of it. Only an object can be taken for a log, since a store
// shows none half written. In a folder, a file that is still being copied in looks the same.
func (g growingFiles) describe(f file) file {
	f.Began, f.IsLog = g[f.Name], origin.InStore(f.Name)
	return f
}

// recordLengthsRead gives each log the size of the bytes that its fingerprint stands for. Only then is it known again once it is rotated.
func (l *lister) recordLengthsRead(a *audit) {
	sizes := map[piece.ID]int64{}
	for i, f := range a.listed {
		if log, found := l.logs[f.Name]; found && l.contents[f.source().ID].Content != (piece.ID{}) {
			a.listed[i].Size, sizes[f.source().ID] = log.Size, log.Size
		}
	}
	for i, s := range l.Sources {
		l.Sources[i].Fingerprint.Size = cmp.Or(sizes[s.ID], s.Fingerprint.Size)
	}
}

var errGrowing = errors.New("it is read once it rests, or proves to be a log that only grows")

// fetchLog is for a file that has changed since it was listed. If it has only grown, the copy has the lines that had been begun by then.
// Otherwise the error is the given one, and also errGrowing if there is a sighting for the next listing.
func (r *reader) fetchLog(ctx context.Context, f file, to string, changed error) (sighting, error) {
	if !f.IsLog || !fileformat.Stated(f.Name, r.Text.Format).IsText() || fileformat.UncompressedName(f.Name) != f.Name {
		return sighting{}, changed
	}
	whole, err := r.Places.FetchGrowing(ctx, f.Name, to)
	if err != nil {
		return sighting{}, err
	}
	if format, _ := fileformat.Of(to, r.Text.Format); !format.IsText() || whole.Size <= f.Size {
		return sighting{}, changed
	}
	s, err := cutToListed(to, whole, f)
	switch {
	case errors.Is(err, errNoLog):
		return sighting{}, changed
	case err == nil && !s.Appended:
		return s, fmt.Errorf("%w; %w", changed, errGrowing)
	}
	return s, err
}

var errNoLog = errors.New("the listed bytes are no whole lines of text")

// cutToListed ends a log's local copy with the line that has the last listed byte, since a writer's buffer may end within a row.
func cutToListed(local string, whole piece.File, f file) (s sighting, err error) {
	stored, err := os.Open(local)
	if err != nil {
		return s, err
	}
	defer stored.Close()
	text, compressed, _ := fileformat.Decompress(f.Name, stored)
	if compressed {
		return s, errNoLog
	}
	lines, sum := bufio.NewReader(text), sha256.New()
	var size, ended int64
	sofar := func() piece.File { return piece.File{Hash: piece.Hash(sum.Sum(nil)), Size: size} }
	for err == nil || errors.Is(err, bufio.ErrBufferFull) {
		var line []byte
		line, err = lines.ReadSlice('\n')
		sum.Write(line)
		if size += int64(len(line)); s.Seen.Size > 0 || !bytes.HasSuffix(line, []byte("\n")) {
			continue
		}
		// A first line proves nothing, since the log's successor has the same header.
		if ended++; ended > 1 && size == f.Began.Size {
			s.Appended = sofar() == f.Began
		}
		if ended > 1 && size >= f.Size {
			s.Seen = sofar()
		}
	}
	switch {
	case err != io.EOF:
		return sighting{}, err
	case sofar() != whole:
		return sighting{}, fmt.Errorf("this node's disk has spoilt its copy of %s", f.Name)
	case s.Seen.Size == 0:
		return sighting{}, errNoLog
	}
	return s, os.Truncate(local, s.Seen.Size)
}
