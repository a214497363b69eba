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
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/readsum"
	"braid/internal/textfile"
)

// identify reads the source, and names it. Header says whether a CSV file's first line is no row.
func (s *source) identify(ctx context.Context, pool *kernel.Pool, header bool) error {
	hash, f, err := fingerprint(ctx, pool, s.path, header)
	if err == nil {
		s.name(hash, f)
	}
	return err
}

// name gives the source its id and its fingerprint, from what its bytes gave.
func (s *source) name(hash []byte, f *api.Fingerprint) {
	f.Path, f.Name, f.Folder = PathHash(s.real), s.nameInPartition(), s.overwrittenFolder()
	s.hash, s.id, s.fingerprint = hash, piece.Name([]byte(s.real), hash), f
}

// undecodable marks a file that could be opened, but not read or decompressed to its end.
type undecodable struct{ error }

func (u undecodable) Unwrap() error { return u.error }

// fingerprint gives a file's SHA-256, and as much of its fingerprint as comes from its bytes.
func fingerprint(ctx context.Context, pool *kernel.Pool, path string, header bool) (hash []byte, f *api.Fingerprint, err error) {
	file, err := readsum.From(ctx).Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	plain := UncompressedName(path)
	stored, content := sha256.New(), sha256.New()
	rows := &rowSampler{skip: header && slices.Contains([]string{".csv", ".tsv"}, strings.ToLower(filepath.Ext(plain)))}
	var sink io.Writer = rows
	if isParquet(plain) {
		sink = io.Discard
	}
	if plain == path {
		content = stored
		_, err = io.Copy(io.MultiWriter(stored, sink), file)
	} else {
		err = decompress(io.MultiWriter(content, sink), io.TeeReader(file, stored))
	}
	if err != nil {
		return nil, nil, undecodable{fmt.Errorf("read %s: %w; correct the file or leave it out, and load again", path, err)}
	}
	rows.endLine()
	f = &api.Fingerprint{Content: content.Sum(nil)[:len(piece.ID{})], Empty: len(rows.lowest) == 0, FirstRow: rows.first, Sample: rows.lowest, Narrower: rows.narrower, Repeats: rows.repeats}
	if isParquet(plain) {
		err = sampleParquet(ctx, pool, path, f)
	}
	return stored.Sum(nil), f, err
}

// Describe gives the fingerprint of an attached file, from a local copy and its true name. It has no path, since a new version takes the place of the old.
func Describe(ctx context.Context, pool *kernel.Pool, local kernel.Source, name string, text textfile.Options) (ledger.Fingerprint, error) {
	_, f, err := fingerprint(ctx, pool, local.Path, !text.Headerless())
	if err != nil {
		return ledger.Fingerprint{}, err
	}
	named := source{path: name, partition: local.Partition}
	return ledger.Fingerprint{Content: piece.ID(f.Content), Name: named.nameInPartition(), FirstRow: f.FirstRow, Sample: f.Sample, Outline: f.Outline}, nil
}

// PathHash is how a fingerprint has a file's real path.
func PathHash(real string) uint64 { return xxh3.HashString(UncompressedName(real)) }

// UncompressedName takes any .gz or .zst off a path.
func UncompressedName(path string) string {
	if ext := filepath.Ext(path); strings.EqualFold(ext, ".gz") || strings.EqualFold(ext, ".zst") {
		return strings.TrimSuffix(path, ext)
	}
	return path
}

// decompress copies all of a stream, decoded if it begins as gzip or zstd does.
func decompress(to io.Writer, from io.Reader) error {
	buffered := bufio.NewReader(from)
	var plain io.Reader = buffered
	switch magic, _ := buffered.Peek(4); { // an error comes again at the next read
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		decoder, err := gzip.NewReader(buffered)
		if err != nil {
			return err
		}
		plain = decoder
	case string(magic) == "\x28\xb5\x2f\xfd", bytes.HasSuffix(magic, []byte("\x2a\x4d\x18")): // the second is a skippable frame, as pzstd writes
		decoder, err := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer decoder.Close()
		plain = decoder
	}
	_, err := io.Copy(to, plain)
	return err
}

// nameInPartition hashes what a corrected copy in another folder, or another format, would still be called.
func (s *source) nameInPartition() uint64 {
	folders, name := strings.Split(filepath.Dir(s.path), string(filepath.Separator)), UncompressedName(filepath.Base(s.path))
	name = strings.TrimSuffix(name, filepath.Ext(name))
	for i := len(folders) - 1; s.partition != "" && i >= 0 && !IsPartition(folders[i]); i-- {
		name = folders[i] + "/" + name
	}
	return xxh3.HashString(name)
}

// overwrittenFolder hashes the file's folder if it is Spark's or Hadoop's output, or Parquet in a partition's folder. A job that is
// run again fills such a folder with files of new names, in any order. Any other may be a spool, which loaded files always leave;
// and text that is written again is known by its rows, all of which are sampled.
func (s *source) overwrittenFolder() uint64 {
	if !strings.HasPrefix(filepath.Base(s.path), "part-") && !(isParquet(s.path) && IsPartition(filepath.Base(filepath.Dir(s.path)))) {
		return 0
	}
	return xxh3.HashString(filepath.Dir(s.real))
}

// presentBeside hashes the paths of all that is in the sources' overwritten folders.
func presentBeside(sources []*source) (present []uint64, err error) {
	listed := map[uint64]bool{0: true}
	for _, s := range sources {
		if listed[s.fingerprint.Folder] {
			continue
		}
		listed[s.fingerprint.Folder] = true
		entries, err := os.ReadDir(filepath.Dir(s.real))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			present = append(present, PathHash(filepath.Join(filepath.Dir(s.real), entry.Name())))
		}
	}
	return present, nil
}

// A rowSampler is written a text file, and keeps the hash of its first row and the lowest hashes of
// all. It takes each line for a row, however lines end, and passes over those that are blank.
type rowSampler struct {
	skip     bool // the next row, which is the header
	first    uint64
	lowest   []uint64 // rising
	repeats  bool     // a row came again while it was among the lowest
	narrower []uint64 // of the first row
	line     []byte   // the start of one that the last write did not end
}

// longestLine bounds the memory for a file without line ends. The rest of a longer line is not hashed.
const longestLine = 64 << 10

func (r *rowSampler) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		line, after, ended := bytes.Cut(rest, []byte{'\n'})
		for {
			part, more, returned := bytes.Cut(line, []byte{'\r'})
			if r.line, line = append(r.line, part[:min(len(part), longestLine-len(r.line))]...), more; !returned {
				break
			}
			r.endLine()
		}
		if rest = after; ended {
			r.endLine()
		}
	}
	return len(p), nil
}

func (r *rowSampler) endLine() {
	row := bytes.Trim(r.line, "\x00") // UTF-16 has one beside each line end
	if r.line = r.line[:0]; len(row) == 0 {
		return
	}
	if r.skip {
		r.skip = false
		return
	}
	r.add(row)
}

// plainByte spells a row the same way whatever its quotes, spaces and delimiter. A zero is left out.
var plainByte = func() (table [256]byte) {
	for b := range table {
		table[b] = byte(b)
	}
	table['"'], table[' '], table[';'], table['\t'], table['|'] = 0, 0, ',', ',', ','
	return table
}()

// add overwrites the row.
func (r *rowSampler) add(row []byte) {
	n := 0
	for _, b := range row {
		if row[n] = plainByte[b]; row[n] != 0 {
			n++
		}
	}
	hash := xxh3.Hash(row[:n])
	if len(r.lowest) == 0 {
		r.first, r.narrower = hash, narrowerRows(row[:n])
	} else if len(r.lowest) == ledger.SampleRows && hash > r.lowest[ledger.SampleRows-1] {
		return
	}
	if i, found := slices.BinarySearch(r.lowest, hash); found {
		r.repeats = true
	} else {
		r.lowest = slices.Insert(r.lowest, i, hash)
		r.lowest = r.lowest[:min(len(r.lowest), ledger.SampleRows)]
	}
}

// columnsLeftOut bounds a file's narrowerRows to some 300 bytes of the request.
const columnsLeftOut = 32

// narrowerRows hashes what a row was before it was exported again with one more column, or with a few more at its end.
func narrowerRows(row []byte) (hashes []uint64) {
	const addedAtEnd = 8
	comma := []byte{','}
	fields := bytes.Split(row, comma)
	for kept := len(fields) - 1; kept >= max(1, len(fields)-addedAtEnd); kept-- {
		hashes = append(hashes, xxh3.Hash(bytes.Join(fields[:kept], comma)))
	}
	for i := range min(len(fields)-1, columnsLeftOut) {
		hashes = append(hashes, xxh3.Hash(bytes.Join(slices.Concat(fields[:i], fields[i+1:]), comma)))
	}
	return hashes
}

// sampleParquet samples only a file's first rows, since decoding all would cost half as much as loading them.
// A file that has been written again, corrected or extended, nearly always begins as it did.
func sampleParquet(ctx context.Context, pool *kernel.Pool, path string, f *api.Fingerprint) error {
	lines, outline, err := pool.FirstRows(ctx, path)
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
	f.Empty, f.FirstRow, f.Sample, f.Repeats = err == nil && len(lines) == 0, rows.first, rows.lowest, rows.repeats
	return nil
}

// refuseTwins stops a load of both a file and its compressed copy, as `gzip --keep` leaves them.
func refuseTwins(sources []*source) error {
	seen := map[string]*source{}
	for _, s := range sources {
		key := UncompressedName(s.real) + "\x00" + string(s.fingerprint.Content)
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
	sampleOf := func(s *source) ledger.Fingerprint {
		return ledger.Fingerprint{FirstRow: s.fingerprint.FirstRow, Sample: s.fingerprint.Sample}
	}
	stems := map[string]*source{}
	for _, s := range sources {
		plain := UncompressedName(s.path)
		stem := strings.TrimSuffix(plain, filepath.Ext(plain))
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
