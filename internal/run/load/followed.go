package load

// This file has what package follow needs of a loader.

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// An Original is the file of which a source is a copy, from some line on.
type Original struct {
	Path string
	// LinesBefore is what must be added to the number of a line of the copy. The next two are as in a kernel.Source.
	LinesBefore    int64
	RejectedBefore int64
	DoublesQuotes  bool
	// Part tells the site which of its bytes the copy has.
	Part *api.FilePart
}

func (s *source) trueName() string { return printable(cmp.Or(s.original.Path, s.path)) }

// A Found is a file that a load would take.
type Found struct {
	// Real is Path without symbolic links.
	Path, Real, Partition string
	Info                  fs.FileInfo
	Format                fileformat.Format
}

// A Trouble is a file or a folder that may hold rows of a partition, and for which a load would fail.
type Trouble struct {
	Path, Partition string
	Err             error
}

// Search finds files as a load does, but goes by another name for each one's format. It goes on after a trouble,
// and leaves out only the files that this concerns.
func Search(paths []string, text textfile.Options, nameOf func(path string) string) (found []Found, troubles []Trouble) {
	f := &finder{text: text, nameOf: nameOf}
	_, _ = f.find(paths) // it keeps its troubles
	spoilt, newest := map[string]bool{}, map[string][]string{}
	for _, t := range f.troubles {
		partitions, folder := partitionsOf(t.path, t.partitions), filepath.Dir(t.path)
		if IsHidden(filepath.Base(t.path)) { // it shows that the files beside it are unfinished
			spoilt[folder] = true
		} else if spoilt[t.path] = true; !isPresent(t.path) && !slices.Contains(paths, t.path) {
			if _, known := newest[folder]; !known {
				newest[folder] = newestBelow(folder, t.partitions, f.sources)
			}
			partitions = newest[folder]
		}
		troubles = append(troubles, Trouble{t.path, PartitionName(partitions), t.err})
	}
	for _, s := range f.sources {
		if !validPartition(s.partition) {
			err := errors.New("the name of its partition is too long, or is not UTF-8; rename its folder")
			troubles = append(troubles, Trouble{s.path, "", err})
		} else if !isBelowAny(s.path, spoilt) {
			found = append(found, Found{s.path, s.real, s.partition, s.info, s.format})
		}
	}
	return found, troubles
}

func isBelowAny(path string, folders map[string]bool) bool {
	for ; len(folders) > 0 && path != filepath.Dir(path); path = filepath.Dir(path) {
		if folders[path] {
			return true
		}
	}
	return false
}

// PartitionOf gives the partition that a folder's own name, and those just above it, give its files.
func PartitionOf(folder string) string {
	return PartitionName(partitionsOf(folder, partitionsAbove(folder)))
}

// Owing describes a path of a partition for a debt, under a key and with words for messages.
func Owing(partition, path string, key uint64, words string) *api.FoundPartition {
	owed := findings{}.in(partition, filepath.Dir(path))
	name := printable(path) + " (" + strings.ToValidUTF8(words, "?") + ")"
	owed.Unsearched = []*api.UnsearchedPath{{Within: []uint64{key}, Name: name, Present: true}}
	return owed
}

// IsOfFiles reports whether the loader itself has refused a load for what its files hold.
func IsOfFiles(err error) bool {
	return kernel.ClassOf(err) == kernel.Input || errors.As(err, new(undecodable)) || errors.As(err, new(Refusal))
}

// FirstRowBytes is how much of a text file FirstRow needs.
const FirstRowBytes = 2 * longestLine

// FirstRow gives the hash that a text file's fingerprint has of its first row, from the start of its text.
// It is zero if that has no row.
func FirstRow(start []byte, format fileformat.Format, text textfile.Options) uint64 {
	rows := newRowSampler(format, text)
	_, _ = rows.sampleText("", bytes.NewReader(start), nil) // the bytes are in memory
	rows.endLine()
	return rows.first
}
