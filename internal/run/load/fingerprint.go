package load

// This file reads each input once, to describe it to the site. Package ledger compares the
// descriptions. They are stored there, so what they are made from must never change.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
)

// identify reads the source, and names it.
func (s *source) identify(ctx context.Context, pool *kernel.Pool, text textfile.Options) error {
	hash, f, err := fingerprint(ctx, pool, s.path, text)
	if err == nil {
		s.name(hash, f)
	}
	return err
}

// name gives the source its id and its fingerprint, from what its bytes gave.
func (s *source) name(hash []byte, f *api.Fingerprint) {
	f.Path, f.Stamp, f.Name, f.Folder = PathHash(s.real), s.metadata(), s.nameInPartition(), s.overwrittenFolder()
	f.RealFolder, f.Inode, f.Part = uint32(s.realFolder()), s.inode(), s.original.Part
	s.hash, s.id, s.fingerprint = hash, piece.Name([]byte(s.real), hash), f
}

// undecodable marks a file that could be opened, but not read or decompressed to its end.
type undecodable struct{ error }

func (u undecodable) Unwrap() error { return u.error }

// fingerprint gives a file's SHA-256, and as much of its fingerprint as comes from its bytes.
func fingerprint(ctx context.Context, pool *kernel.Pool, path string, text textfile.Options) (hash []byte, f *api.Fingerprint, err error) {
	file, err := readsum.From(ctx).Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	format, err := fileformat.Of(path, text.Format)
	if err != nil {
		return nil, nil, undecodable{err}
	}
	stored, rows := sha256.New(), newRowSampler(format, text)
	content := stored
	if from := bufio.NewReaderSize(io.TeeReader(file, stored), longestLine); !format.IsText() || isEmpty(from) { // conversion refuses an empty a.csv.gz
		_, err = io.Copy(io.Discard, from)
	} else {
		content, err = rows.sampleText(path, from, stored)
	}
	if err != nil {
		return nil, nil, undecodable{fmt.Errorf("read %s: %w; correct the file or leave it out, and load again", path, err)}
	}
	lastLine := tabledb.Ended
	if len(bytes.Trim(rows.line, "\x00")) > 0 { // a line break of UTF-16 may end with a zero
		lastLine = tabledb.Unended
	}
	rows.endLine()
	f = &api.Fingerprint{Content: content.Sum(nil)[:len(piece.ID{})], Empty: len(rows.lowest) == 0, FirstRow: rows.first, Sample: rows.lowest, Narrower: rows.narrower, Size: rows.size}
	if !format.IsText() {
		err = sampleTyped(ctx, pool, path, format, f)
	} else if format == fileformat.CSV && !f.Empty {
		f.LastLine = uint32(lastLine)
	}
	return stored.Sum(nil), f, err
}

func isEmpty(file *bufio.Reader) bool {
	_, err := file.Peek(1) // any other error comes again at the next read
	return err == io.EOF
}

// Describe gives the fingerprint of an attached file, from a local copy and its true name. It has no path, since a new version takes the place of the old.
func Describe(ctx context.Context, pool *kernel.Pool, local kernel.Source, name string, text textfile.Options) (tabledb.Fingerprint, error) {
	_, f, err := fingerprint(ctx, pool, local.Path, text)
	if err != nil {
		return tabledb.Fingerprint{}, err
	}
	named := source{path: name, partition: local.Partition}
	return tabledb.Fingerprint{Content: piece.ID(f.Content), Name: named.nameInPartition(), FirstRow: f.FirstRow, Sample: f.Sample, Outline: f.Outline,
		LastLine: tabledb.LastLines(f.LastLine)}, nil
}

// ContentOfFirst is the Content that a file would have if it ended after so many bytes, once decompressed.
// It reads to the end, where a store reports that the file has changed.
func ContentOfFirst(size int64, name string, file io.Reader) (piece.ID, error) {
	first := &prefixWriter{Hash: sha256.New(), left: size}
	plain, _, err := fileformat.Decompress(name, file)
	if err == nil {
		_, err = io.Copy(first, plain)
	}
	return piece.ID(first.Sum(nil)), err
}

// A prefixWriter hashes the first bytes that are written to it, and drops the rest.
type prefixWriter struct {
	hash.Hash
	left int64
}

func (w *prefixWriter) Write(p []byte) (int, error) {
	n, err := w.Hash.Write(p[:min(int64(len(p)), w.left)])
	w.left -= int64(n)
	return len(p), err
}

// PathHash is how a fingerprint has a file's real path.
func PathHash(real string) uint64 { return xxh3.HashString(fileformat.UncompressedName(real)) }

// nameInPartition hashes what a corrected copy in another folder, or another format, would still be called.
func (s *source) nameInPartition() uint64 {
	folders, name := strings.Split(filepath.Dir(s.path), string(filepath.Separator)), fileformat.Stem(filepath.Base(s.path))
	for i := len(folders) - 1; s.partition != "" && i >= 0 && !IsPartition(folders[i]); i-- {
		name = folders[i] + "/" + name
	}
	return xxh3.HashString(name)
}

// overwrittenFolder hashes the file's folder if it is Spark's or Hadoop's output, or Parquet in a partition's folder. A job that is
// run again fills such a folder with files of new names, in any order. Any other may be a spool, which loaded files always leave;
// and text that is written again is known by its rows, all of which are sampled.
func (s *source) overwrittenFolder() uint64 {
	if !strings.HasPrefix(filepath.Base(s.path), "part-") && !(!s.format.IsText() && IsPartition(filepath.Base(filepath.Dir(s.path)))) {
		return 0
	}
	return s.realFolder()
}

func (s *source) realFolder() uint64 { return xxh3.HashString(filepath.Dir(s.real)) }

// presentBeside hashes the paths of all that is in the sources' overwritten folders. Where files are appended, a loaded
// one may have been renamed in any folder, so then it takes all that can be listed.
func presentBeside(sources []*source, appends bool) (present []uint64, err error) {
	listed := map[uint64]bool{}
	for _, s := range sources {
		isOverwritten := s.fingerprint.Folder != 0
		if listed[s.realFolder()] || !isOverwritten && !appends {
			continue
		}
		entries, err := os.ReadDir(filepath.Dir(s.real))
		if listed[s.realFolder()] = err == nil; err != nil && isOverwritten {
			return nil, err
		}
		for _, entry := range entries {
			present = append(present, PathHash(filepath.Join(filepath.Dir(s.real), entry.Name())))
		}
	}
	return present, nil
}

// sampleTyped samples only a file's first rows, since decoding all would cost half as much as loading them.
// A file that has been written again, corrected or extended, nearly always begins as it did.
func sampleTyped(ctx context.Context, pool *kernel.Pool, path string, format fileformat.Format, f *api.Fingerprint) error {
	lines, outline, err := pool.FirstRows(ctx, path, format)
	if class := kernel.ClassOf(err); err != nil && class != kernel.Query && class != kernel.Input {
		return err
	}
	var rows rowSampler
	for _, line := range lines {
		rows.add([]byte(line))
	}
	if f.Narrower = rows.narrower; outline != "" {
		f.Outline = xxh3.HashString(outline)
	}
	// If the file is at fault, conversion will say how.
	f.Empty, f.FirstRow, f.Sample = err == nil && len(lines) == 0, rows.first, rows.lowest
	return nil
}

// refuseTwins stops a load of both a file and its compressed copy, as `gzip --keep` leaves them.
func refuseTwins(sources []*source) error {
	seen := map[string]*source{}
	for _, s := range sources {
		key := fileformat.UncompressedName(s.real) + "\x00" + string(s.fingerprint.Content)
		if twin := seen[key]; twin != nil && !s.fingerprint.Empty {
			return misfit("%s and %s are one file, and its rows would count twice; move one of them away, or rename it if both should count", twin.path, s.path)
		}
		seen[key] = s
	}
	return nil
}

// likenesses has a sentence if some of a load's files are equal or share rows. They all count, but that may be a backup beside its original.
func likenesses(sources []*source) []string {
	type clue struct {
		partition string
		row       uint64
	}
	first, alike, example := map[clue]*source{}, 0, ""
	sampleOf := func(s *source) tabledb.Fingerprint {
		return tabledb.Fingerprint{FirstRow: s.fingerprint.FirstRow, Sample: s.fingerprint.Sample}
	}
	stems := map[string]*source{}
	for _, s := range sources {
		stem := fileformat.Stem(s.path)
		other := stems[stem] // in another format, whose rows are spelled otherwise
		stems[stem] = s
		for _, row := range append([]uint64{s.fingerprint.FirstRow}, s.fingerprint.Sample...) {
			if earlier := first[clue{s.partition, row}]; earlier == nil {
				first[clue{s.partition, row}] = s
			} else if earlier != s && sampleOf(s).SharesRows(sampleOf(earlier)) {
				other = earlier
			}
		}
		if other != nil {
			alike, example = alike+1, cmp.Or(example, s.path+" and "+other.path)
		}
	}
	if alike == 0 {
		return nil
	}
	return []string{fmt.Sprintf("all files of a load count, though %d of these had the rows of another, or most of them, or its name in another format, such as %s", alike, example)}
}
