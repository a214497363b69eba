// Package load adds a user's files to a table, from the user's own process.
//
// It names each file, asks the site which ones are new, converts those to
// Parquet splits, has the site store them, and commits them in one write. Until
// that write nothing is visible, and a load that is repeated adds only the files
// that are new. Files whose splits the site has lost are loaded first, in a write
// of their own that changes no row. Rows never leave the site.
package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/kernel"
	"braid/internal/textfile"
)

const (
	// A commit loses to another load only if that one succeeded, so few are lost.
	maxRounds = 5
	// An open load that is never aborted only holds disk, until it expires.
	abortLimit = 5 * time.Second
)

// A Spec says what to load.
type Spec struct {
	Table string
	// Paths are files, or folders to search. Folders named column=value are partitions.
	Paths []string
	// Types overrides the types that would be inferred, by column.
	Types map[string]string
	// Text says how CSV and JSON lines files are written.
	Text textfile.Options
	// Append says that files which resemble loaded ones hold new rows, and SkipLoaded that
	// files whose bytes the table has are those very files. Without them, such files are refused.
	Append, SkipLoaded bool
	// Replace swaps the site's rows of the partitions that the paths name for the files' rows.
	Replace bool
	// Progress, if set, is called as the load goes on, never twice at once.
	Progress func(Progress)
}

// Progress is how far a load has come, and in the end what it added.
type Progress struct {
	Files   int `json:"files"`   // that are new
	Skipped int `json:"skipped"` // files that the site had already
	// InputBytes is the size of the new files, and DoneBytes of those that are stored.
	InputBytes int64  `json:"input_bytes"`
	DoneBytes  int64  `json:"-"`
	Splits     int    `json:"splits"`
	Rows       int64  `json:"rows"`
	Bytes      int64  `json:"bytes"`          // of the splits
	Load       string `json:"load,omitempty"` // the id of the load that added them
	// Appended counts the new files that resemble loaded ones.
	Appended int64 `json:"appended,omitempty"`
	// HealedFiles were read to put HealedRows in place of lost ones. They are not among the new files.
	HealedFiles int   `json:"healed_files,omitempty"`
	HealedRows  int64 `json:"healed_rows,omitempty"`
	// ReplacedFiles and ReplacedRows were in the replaced partitions when the load began.
	ReplacedFiles int64 `json:"replaced_files,omitempty"`
	ReplacedRows  int64 `json:"replaced_rows,omitempty"`
	// UnmatchedFiles counts the replaced files that no new file resembles.
	UnmatchedFiles int64 `json:"unmatched_files,omitempty"`
	// Notes tell of columns that the table gains or widens, of those that a file lacks, and of hidden files.
	Notes []string `json:"notes,omitempty"`
}

// Files loads files at the client's site: all that are new, or none. It converts
// as many at once as the pool has slots. What it has healed is in the result even with an error.
func Files(ctx context.Context, c *client.Client, pool *kernel.Pool, spec Spec) (Progress, error) {
	var found finder
	sources, err := found.find(spec.Paths)
	if err != nil {
		return Progress{}, err
	}
	if spec.Replace {
		if err := refuseHalfReplacement(sources); err != nil {
			return Progress{}, err
		}
	}
	if err := inParallel(ctx, sources, func(ctx context.Context, s *source) error { return s.identify(ctx, pool, !spec.Text.Headerless()) }); err != nil {
		return Progress{}, err
	}
	if err := refuseTwins(sources); err != nil {
		return Progress{}, err
	}
	sofar := Progress{Skipped: len(sources), Notes: found.notes()}
	for lost, extent := 0, textfile.Sample; len(sources) > 0; {
		l := &loader{Spec: spec, pool: pool, extent: extent, progress: sofar}
		switch err := l.run(ctx, c, sources); {
		// Most nights, the first rows and the table show all the types, and each file is read once. If a later row needs a
		// wider type or has a new key, the load begins again with every row seen. A file that is wrong then fails again.
		case kernel.ClassOf(err) == kernel.Input && extent == textfile.Sample:
			extent = textfile.Whole
		case errors.As(err, new(overtaken)) && lost+1 < maxRounds:
			lost++
		case err != nil:
			return sofar, err
		case l.open == nil || !l.open.Heals:
			return l.progress, nil
		default:
			sofar = Progress{Notes: sofar.Notes, Skipped: l.progress.Skipped, HealedFiles: sofar.HealedFiles + l.progress.Files, HealedRows: sofar.HealedRows + l.progress.Rows}
			sources = pick(sources, l.open.Later)
			spec.Replace = false // only the repeat of a replacement heals, and what is left of it must not replace the rest
		}
	}
	return sofar, nil
}

// pick finds the sources that the site has named.
func pick(all []*source, named []*api.Source) (picked []*source) {
	byID := map[string]*source{}
	for _, s := range all {
		byID[string(s.id[:])] = s
	}
	for _, wanted := range named {
		picked = append(picked, byID[string(wanted.Id)])
	}
	return picked
}

// overtaken marks a commit that was refused because another load added the same
// files, or fixed a column's type, first. Beginning again takes that into account.
type overtaken struct{ error }

func (o overtaken) Unwrap() error { return o.error }

func inParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(4, runtime.GOMAXPROCS(0)))
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}

// A loader is one try at a load.
type loader struct {
	Spec
	pool   *kernel.Pool
	open   *client.Load
	extent textfile.Extent
	chosen Choice
	dealt  atomic.Int32 // splits that have been given a number

	mu       sync.Mutex
	progress Progress
}

func (l *loader) run(ctx context.Context, c *client.Client, all []*source) (err error) {
	offer := l.offer(all)
	if offer.Present, err = presentBeside(all); err != nil {
		return err
	}
	if l.open, err = c.BeginLoad(ctx, offer); connect.CodeOf(err) == connect.CodeInvalidArgument {
		return errors.Join(l.malformed(ctx, all), err)
	} else if err != nil || l.open == nil {
		return err
	}
	holding, release := context.WithCancel(ctx)
	defer release()
	go l.open.Hold(holding)
	fresh := pick(all, l.open.Sources)
	l.note(func(p *Progress) {
		p.Load, p.Files, p.Skipped = l.open.Load.Id, len(fresh), p.Skipped-len(fresh)
		p.Appended, p.ReplacedFiles, p.ReplacedRows = l.open.Appended, l.open.ReplacedFiles, l.open.ReplacedRows
		p.UnmatchedFiles, p.Notes = l.open.UnmatchedFiles, slices.Concat(p.Notes, l.open.Notes, likenesses(fresh))
		for _, s := range fresh {
			p.InputBytes += s.info.Size()
		}
	})
	if err = l.add(ctx, fresh); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
		defer cancel()
		_ = l.open.Abort(ctx) // the first error is the one to tell
	}
	return err
}

// worthChecking, in bytes, is what can be parsed in a second or two.
const worthChecking = 64 << 20

// malformed finds a row that does not fit, in a small load that the site has refused. Its user
// should hear of that before choosing between --append and --replace, since neither would work.
func (l *loader) malformed(ctx context.Context, sources []*source) error {
	var size int64
	for _, s := range sources {
		size += s.info.Size()
	}
	if size > worthChecking || len(sources) > kernel.FilesAtOnce {
		return nil
	}
	if _, err := l.pool.Infer(ctx, forKernel(sources), l.Text, textfile.Whole); err != nil && kernel.ClassOf(err) == kernel.Input {
		return err
	}
	return nil
}

func (l *loader) add(ctx context.Context, sources []*source) (err error) {
	if err := l.chooseColumns(ctx, sources); err != nil {
		return err
	}
	batches := pack(sources, int(l.open.Nodes), int(l.open.Slots))
	if err := inParallel(ctx, batches, l.store); err != nil {
		return err
	}
	for _, s := range sources {
		if err := s.unchanged(); err != nil {
			return err
		}
	}
	var columns []*api.Column
	for _, c := range l.chosen.Columns {
		columns = append(columns, &api.Column{Name: c.Name, Type: c.Type})
	}
	var splits []*api.Split
	for _, b := range batches {
		splits = append(splits, b.splits...)
	}
	err = l.open.Commit(ctx, columns, splits)
	if code := connect.CodeOf(err); connect.IsWireError(err) && (code == connect.CodeAborted || code == connect.CodeInvalidArgument) {
		return overtaken{err}
	}
	return err
}

func (l *loader) note(change func(*Progress)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.progress)
	if l.Progress != nil {
		l.Progress(l.progress)
	}
}

// store converts a batch, and has the site store its splits.
func (l *loader) store(ctx context.Context, b *batch) error {
	dir, err := os.MkdirTemp("", "braid-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	conversion := l.target().Conversion(forKernel(b.sources), l.chosen, dir)
	conversion.SplitBytes = b.splitBytes
	converted, err := l.pool.Convert(ctx, conversion)
	if err != nil {
		return err
	}
	for _, c := range converted {
		split, err := l.put(ctx, c, b.sources[0].partition)
		if err != nil {
			return fmt.Errorf("store a split of %s: %w", b.sources[0].path, err)
		}
		b.splits = append(b.splits, split)
		l.note(func(p *Progress) { p.Splits, p.Rows, p.Bytes = p.Splits+1, p.Rows+split.Rows, p.Bytes+split.File.Size })
	}
	l.note(func(p *Progress) {
		for _, s := range b.sources {
			p.DoneBytes += s.info.Size()
		}
	})
	return nil
}

func (l *loader) put(ctx context.Context, c kernel.Converted, partition string) (*api.Split, error) {
	file, err := os.Open(c.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	split := &api.Split{Rows: c.Rows, Partition: partition}
	for _, s := range c.Stats {
		split.Stats = append(split.Stats, &api.ColumnStats{Column: s.Column, Min: []byte(s.Min), Max: []byte(s.Max), Nulls: s.Nulls, Distinct: s.Distinct, Bytes: s.Bytes, Sketch: s.Sketch})
	}
	split.File, err = l.open.Put(ctx, int(l.dealt.Add(1)), file)
	return split, err
}
