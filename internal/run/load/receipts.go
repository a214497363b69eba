package load

// This file remembers, on the loader's disk, which splits the site has stored for which files, so that
// the same command can go on from there (journal/spread-loads.md).
//
// A receipt only ever saves work. Which files are new is still decided by the site, for each run. A receipt is then used if
// every file that it names is new, with the same path, bytes and partition; no other receipt has taken one of them; the columns
// and options are the same; and the site has read its splits back. So one that is lost, stale or another run's does no harm.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"braid/api"
	"braid/client"
	"braid/internal/base/codec"
	"braid/internal/base/fileformat"
	"braid/internal/base/piece"
)

// receiptsLast is far longer than a site keeps an interrupted load's splits, by default.
const receiptsLast = 7 * 24 * time.Hour

// receiptVersion is that of a receipt's format (docs/formats.md). A newer receipt is passed over, as a damaged one is.
const receiptVersion = 1

// A receipt says that a load has stored all the rows of some files.
type receipt struct {
	// Recipe names the columns and options with which they were converted.
	Recipe piece.ID `cbor:"Recipe"`
	// Sources has each file's receiptKey.
	Sources []piece.ID   `cbor:"Sources"`
	Splits  []*api.Split `cbor:"Splits"`
	// Whole says that the first rows of the load's files did not show all their types.
	Whole bool `cbor:"Whole"`

	load string
}

func (s *source) receiptKey() piece.ID {
	return piece.Name(s.id, s.partition, fileformat.Suffix(s.path))
}

// A receiptBook has the receipts of one command. Each load has a file, named COMMAND.LOAD, which its loader keeps locked.
// The zero book remembers nothing.
type receiptBook struct {
	prefix string // of the files' paths

	mu   sync.Mutex
	file *os.File // the open load's
	path string   // of that file
	used bool     // it has a receipt
}

// openReceipts also deletes those of commands that nobody ran again. A loader without a usable folder cannot resume, but can load.
func openReceipts(spec Spec, site string) *receiptBook {
	if spec.Receipts == "" || os.MkdirAll(spec.Receipts, 0o700) != nil || unix.Access(spec.Receipts, unix.W_OK) != nil {
		return new(receiptBook)
	}
	entries, _ := os.ReadDir(spec.Receipts)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > receiptsLast {
			os.Remove(filepath.Join(spec.Receipts, entry.Name()))
		}
	}
	// The paths count only by their folders, since a shell's dir/* gives others once a file has come or gone.
	var folders []string
	for _, path := range spec.Paths {
		path, _ = filepath.Abs(path)
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			path = filepath.Dir(path)
		}
		folders = append(folders, path)
	}
	slices.Sort(folders)
	command := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", site, strings.ToLower(spec.Table), slices.Compact(folders)))
	return &receiptBook{prefix: filepath.Join(spec.Receipts, fmt.Sprintf("%x.", command[:12]))}
}

func (b *receiptBook) resumable() bool { return b.prefix != "" }

// loads lists those that have a file.
func (b *receiptBook) loads() (ids []string) {
	if !b.resumable() {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Dir(b.prefix))
	for _, entry := range entries {
		if id, ok := strings.CutPrefix(entry.Name(), filepath.Base(b.prefix)); ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// Each receipt follows its length and its checksum.
const receiptHeader = 8

// read gives the receipts of all the command's loads, the newest load's first. A file counts up to its first damaged receipt.
func (b *receiptBook) read() (all []receipt) {
	for _, id := range slices.Backward(b.loads()) {
		rest, _ := os.ReadFile(b.prefix + id)
		for len(rest) > receiptHeader {
			size, sum := int(binary.BigEndian.Uint32(rest)), binary.BigEndian.Uint32(rest[4:])
			r := receipt{load: id}
			rest = rest[receiptHeader:]
			if size > len(rest) || crc32.ChecksumIEEE(rest[:size]) != sum ||
				codec.Canonical.UnmarshalStored("a receipt", receiptVersion, rest[:size], &r) != nil {
				break
			}
			all, rest = append(all, r), rest[size:]
		}
	}
	return all
}

// begin starts the file of a load that has begun. That gets its name only once it is locked, or another command's
// settle could take the load for abandoned.
func (b *receiptBook) begin(load string) {
	if b.used = false; !b.resumable() || load != filepath.Base(load) {
		return
	}
	draft, err := os.CreateTemp(filepath.Dir(b.prefix), "draft")
	if err != nil {
		return
	}
	b.file, b.path = draft, draft.Name()
	if unix.Flock(int(draft.Fd()), unix.LOCK_EX) != nil || os.Rename(b.path, b.prefix+load) != nil {
		b.end(false)
		return
	}
	b.path = b.prefix + load
}

// add does not sync, and passes over errors: a receipt that is lost costs one conversion.
func (b *receiptBook) add(r receipt) {
	body, err := codec.Canonical.Marshal(r)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil && b.file != nil {
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), crc32.ChecksumIEEE(body))
		_, err = b.file.Write(append(header, body...))
		b.used = b.used || err == nil
	}
}

// end closes the open load's file, and deletes it unless it is to be kept.
func (b *receiptBook) end(keep bool) {
	if b.file != nil {
		if !keep {
			os.Remove(b.path)
		}
		b.file.Close()
		b.file = nil
	}
}

// settle frees the splits of the command's earlier loads, once nothing is left to load. It leaves
// alone a load whose loader is still running, and what it cannot free expires.
func (b *receiptBook) settle(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, abortLimit)
	defer cancel()
	for _, id := range b.loads() {
		file, err := os.OpenFile(b.prefix+id, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
			if err := c.AbortLoad(ctx, id); !client.IsUnavailable(err) && !errors.Is(err, context.DeadlineExceeded) {
				os.Remove(file.Name())
			}
		}
		file.Close()
	}
}

// reuse takes over what earlier loads of the command stored, and gives the sources that are left.
func (l *loader) reuse(ctx context.Context, sources []*source) (reused []*batch, left []*source, err error) {
	unstored := map[piece.ID]*source{}
	for _, s := range sources {
		unstored[s.receiptKey()] = s
	}
	// Receipts may overlap. If the site has lost the splits of one, the next round tries those that it kept out.
	for candidates := l.receipts.read(); len(candidates) > 0; {
		var round []*batch
		round, candidates = l.claim(candidates, unstored)
		if err := inParallel(ctx, max(l.crew.slots(), int(l.open.Nodes)), round, func(ctx context.Context, b *batch) (err error) {
			if b.stored, err = l.open.Reuse(ctx, b.from, b.splits); b.stored {
				l.record(b, func(p *Progress) { p.ResumedFiles += len(b.sources) })
			}
			return err
		}); err != nil {
			return nil, nil, fmt.Errorf("resume an earlier load: %w", err)
		}
		for _, b := range round {
			for _, s := range b.sources {
				if b.stored {
					delete(unstored, s.receiptKey())
				}
			}
			if b.stored {
				reused = append(reused, b)
			}
		}
	}
	return reused, slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return unstored[s.receiptKey()] == nil }), nil
}

// claim makes a batch of each usable receipt that shares no file with one before it, and returns those that do.
func (l *loader) claim(receipts []receipt, unstored map[piece.ID]*source) (batches []*batch, later []receipt) {
	claimed, recipe := map[piece.ID]bool{}, l.recipe()
	for _, r := range receipts {
		switch {
		case r.Recipe != recipe || len(r.Sources) == 0 || slices.ContainsFunc(r.Sources, func(key piece.ID) bool { return unstored[key] == nil }):
		case slices.ContainsFunc(r.Sources, func(key piece.ID) bool { return claimed[key] }):
			later = append(later, r)
		default:
			b := &batch{from: r.load, splits: r.Splits}
			for _, key := range r.Sources {
				claimed[key], b.sources = true, append(b.sources, unstored[key])
			}
			batches = append(batches, b)
		}
	}
	return batches, later
}

func (l *loader) recipe() piece.ID {
	return piece.Name(l.chosen.Columns, l.chosen.Declared, l.Text.OfEachFile().String())
}
