package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/kernel/lane"
	"braid/internal/mesh"
)

// A combine reads one range of keys from every map's sorted file. It asks each holder once, for all of that
// holder's files, so the requests grow with the nodes and not with the maps.
//
// An excerpt has no hash of its own, and rule 3 holds for it link by link. The holder takes a checksum of each
// block while the file is known to match its hash, and sends no block that differs from it. TLS guards the
// way. The reader takes a checksum of what arrives, and compares its disk with that after it has been read.

const (
	excerptsPath = "/store/v1/excerpts"
	// excerptPatience is how long a holder may be silent. The task has a slot meanwhile, which the
	// holder's maps will need if it is gone, so this is about the time in which a lead notices that.
	excerptPatience = 4 * time.Second
	// holdersAtOnce bounds one task's requests.
	holdersAtOnce = 8
	// mostAsked bounds a request, at about half a million files.
	mostAsked = 64 << 20
)

// A Sorted is a map's file, and the nodes of this site that hold it.
type Sorted struct {
	Hash piece.Hash
	From []piece.Node
}

type excerptRequest struct {
	Keys  piece.Range
	Files []placedFile
}

// A placedFile's excerpt is labelled with its place among the reader's files. The reader can then take them in an
// order that does not depend on where they lay, so that a rerun adds floats alike.
type placedFile struct {
	Hash  piece.Hash
	Place uint32
}

func (f placedFile) label() []byte { return ExcerptLabel(int(f.Place)) }

// ExcerptLabel is the label of the excerpt from one of the files that FetchExcerpts was given. Labels sort as those places do.
func ExcerptLabel(place int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(place)) }

// Excerpts are what one holder gave, as a file outside the store.
type Excerpts struct {
	// Path is not checked: call Check before trusting what was made from it.
	Path string
	Size int64
	// Fetched says that they came from another node.
	Fetched bool

	store *Store
	sum   xxh3.Uint128
}

// Check proves that the file is as it arrived, and shows its bytes to got, which may be nil.
func (x Excerpts) Check(got *readsum.Check) error {
	sum := xxh3.New()
	x.store.count.checked.Add(x.Size)
	if err := readInto(io.MultiWriter(sum, io.NewOffsetWriter(got, 0)), x.Path); err != nil {
		return err
	} else if sum.Sum128() != x.sum {
		return fmt.Errorf("%s: %w", x.Path, ErrCorrupt)
	}
	return nil
}

// FetchExcerpts writes, into a folder from TempDir, each file's blocks that may have some keys. If a
// holder fails, so does the call, and the next one turns to another holder where there is any.
func (s *Store) FetchExcerpts(ctx context.Context, m *mesh.Mesh, files []Sorted, keys piece.Range, dir string) ([]Excerpts, error) {
	byHolder := map[piece.Node][]placedFile{}
	for i, f := range files {
		holder := m.Self()
		if s.find(f.Hash) == nil {
			others := slices.DeleteFunc(s.fetches.inOrder(f.From), func(n piece.Node) bool { return n == m.Self() })
			if len(others) == 0 {
				return nil, fmt.Errorf("fetch %v: %w", f.Hash, ErrMissing)
			}
			holder = others[0]
		}
		byHolder[holder] = append(byHolder[holder], placedFile{f.Hash, uint32(i)})
	}
	excerpts := make([]Excerpts, len(byHolder))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(holdersAtOnce)
	// A map's order is random, so a site's tasks do not all begin with the same holder.
	for i, holder := range slices.Collect(maps.Keys(byHolder)) {
		all.Go(func() error {
			x, asked := &excerpts[i], excerptRequest{keys, byHolder[holder]}
			*x = Excerpts{Path: filepath.Join(dir, fmt.Sprint(i, ".excerpts")), Fetched: holder != m.Self(), store: s}
			if !x.Fetched {
				return x.copyOwn(asked)
			}
			err := x.fetch(ctx, m, holder, asked)
			if err != nil && ctx.Err() == nil && !errors.Is(err, ErrFull) {
				s.fetches.shun(holder)
				return fmt.Errorf("fetch rows from %s: %w", holder, err)
			}
			return err
		})
	}
	return excerpts, all.Wait()
}

func (x *Excerpts) copyOwn(asked excerptRequest) error {
	size, send, err := x.store.findExcerpts(asked)
	if err != nil {
		return err
	}
	return x.write(size, send)
}

func (x *Excerpts) fetch(ctx context.Context, m *mesh.Mesh, holder piece.Node, asked excerptRequest) error {
	body, _ := json.Marshal(asked) // bytes and numbers cannot fail
	d := &download{patience: excerptPatience}
	err := d.open(ctx, m, http.MethodPost, m.URL(holder)+excerptsPath, bytes.NewReader(body), excerptPatience)
	if err != nil {
		return err
	}
	defer d.Close()
	return x.write(d.size, func(w io.Writer) error {
		n, err := copyBytes(w, d)
		x.store.count.fetched.Add(n)
		return err
	})
}

func (x *Excerpts) write(size int64, send func(io.Writer) error) error {
	if size > x.store.Free() {
		return fmt.Errorf("store %d bytes of rows: %w", size, ErrFull)
	}
	f, err := os.OpenFile(x.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return classify(err)
	}
	sum := xxh3.New()
	err = buffered(io.MultiWriter(f, sum), size, send)
	written, _ := f.Seek(0, io.SeekCurrent) // a failure shows as the wrong size
	x.store.count.written.Add(written)
	if err = errors.Join(err, f.Close()); err == nil && written != size {
		err = fmt.Errorf("%d bytes of rows came, not %d", written, size)
	}
	x.Size, x.sum = size, sum.Sum128()
	return classify(err)
}

// buffered makes few writes of a sender's many, which add up to a size.
func buffered(to io.Writer, size int64, send func(io.Writer) error) error {
	w := bufio.NewWriterSize(to, int(min(size, 64<<10)))
	if err := send(w); err != nil {
		return err
	}
	return w.Flush()
}

func serveExcerpts(m *mesh.Mesh, s *Store) {
	m.Handle("POST "+excerptsPath, handler(func(w http.ResponseWriter, r *http.Request) error {
		if caller := mesh.Caller(r.Context()); caller.Site() != m.Self().Site() {
			return fmt.Errorf("%s may read maps' rows only inside its own site", caller)
		}
		var asked excerptRequest
		if err := json.NewDecoder(io.LimitReader(r.Body, mostAsked)).Decode(&asked); err != nil {
			return err
		}
		size, send, err := s.findExcerpts(asked)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
		// If this fails the body falls short of its length, which the reader notices.
		_ = buffered(w, size, send)
		return nil
	}))
}

// findExcerpts gives the size of the answer to a request, and a function that writes it.
func (s *Store) findExcerpts(asked excerptRequest) (size int64, send func(io.Writer) error, err error) {
	excerpts := make([]lane.Excerpt, len(asked.Files))
	for i, f := range asked.Files {
		index, err := s.Index(f.Hash)
		if err != nil {
			return 0, nil, err
		}
		excerpts[i] = index.Excerpt(asked.Keys.From, asked.Keys.Before, f.label())
		size += excerpts[i].Size()
	}
	return size, func(w io.Writer) error {
		for i, f := range asked.Files {
			if err := s.copyExcerpt(w, f.Hash, excerpts[i]); err != nil {
				return fmt.Errorf("read rows of %v: %w", f.Hash, err)
			}
		}
		return nil
	}, nil
}

func (s *Store) copyExcerpt(w io.Writer, hash piece.Hash, excerpt lane.Excerpt) error {
	f, err := os.Open(s.path(hash))
	if err == nil {
		defer f.Close()
		err = excerpt.Copy(w, f)
		s.count.checked.Add(excerpt.Size())
	}
	if errors.Is(err, lane.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, s.Verify(hash)) // which drops the file, so that it is made again
	}
	return err
}

// Index gives a sorted file's index, which stays for as long as the copy does. The first call reads
// the whole file, so make it while the file is fresh in the system's cache, and no reader is waiting.
func (s *Store) Index(hash piece.Hash) (*lane.Index, error) {
	loan, here := s.Borrow(hash)
	if !here {
		return nil, fmt.Errorf("index %v: %w", hash, ErrMissing)
	}
	// After a restart, all of a site's combines ask for the same files at once, and ask again when they tire of waiting.
	loan.entry.indexing.Lock()
	defer loan.entry.indexing.Unlock()
	if index := loan.entry.index; index != nil {
		return index, nil
	}
	writes := WatchWrites(loan.Path)
	defer writes.Close()
	var index *lane.Index
	reads := readsum.NewLog(loan.Path)
	f, err := reads.Open(loan.Path)
	if err == nil {
		defer f.Close()
		index, err = lane.ReadIndex(f, loan.entry.Size)
	}
	// The check comes after the read, and so vouches for the checksums that were taken.
	got := reads.Check(loan.Path, loan.Size())
	if err = errors.Join(cmp.Or(loan.Check(got), writes.Check(), got.Err()), err); err != nil {
		return nil, fmt.Errorf("index %v: %w", hash, err)
	}
	loan.entry.index = index
	return index, nil
}
