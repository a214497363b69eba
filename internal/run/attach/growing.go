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
	"time"

	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

// copyPatience is how long a file in a folder must keep growing before it is taken for a log. One that is being copied
// in under its final name looks the same, and is better read whole. A store shows no half-written object.
const copyPatience = 10 * time.Second

// growingFiles is what successive listings know of the files that changed before they could be read, by name.
type growingFiles map[string]growth

type growth struct {
	seen  piece.File // its first bytes
	since time.Time
}

// A sighting is what a node found in a file that no longer had the listed version.
type sighting struct {
	Seen piece.File
	// Appended says that it began with the bytes that were seen before the listing.
	Appended bool
}

func (g growingFiles) note(sightings map[string]sighting) {
	for name, s := range sightings {
		if s.Appended {
			g[name] = growth{s.Seen, g[name].since}
		} else {
			g[name] = growth{s.Seen, time.Now()}
		}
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

// describe tells a file's reader what is known of it.
func (g growingFiles) describe(f file) file {
	if known, found := g[f.Name]; found {
		f.Began, f.IsLog = known.seen, origin.InStore(f.Name) || time.Since(known.since) >= copyPatience
	}
	return f
}

// recordLengthsRead gives each log the size of the bytes that its fingerprint stands for. Only then is it known again once it is rotated.
func (l *lister) recordLengthsRead(a *audit) {
	sizes := map[piece.ID]int64{}
	for i, f := range a.listed {
		if log, found := l.logs[f.Name]; found && l.contents[f.source().ID].Content != (piece.ID{}) {
			a.listed[i].Size, sizes[f.source().ID] = log.seen.Size, log.seen.Size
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
	if !fileformat.Stated(f.Name, r.Text.Format).IsText() || fileformat.UncompressedName(f.Name) != f.Name {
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
	case err == nil && !(s.Appended && f.IsLog):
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
