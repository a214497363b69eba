package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

const (
	// A commit loses to another load only if that one succeeded, so few are lost.
	maxRounds = 5
	// An open load that is never aborted only holds disk, until it expires.
	abortLimit = 5 * time.Second
	// stampsAtOnce hides the round trips to a file server, of which a large load has millions.
	stampsAtOnce = 64
)

// A Spec says what to load.
type Spec struct {
	Table string
	// Paths are files, or folders to search. Folders named column=value are partitions.
	Paths []string
	// Types overrides the types that would be inferred, by column.
	Types map[string]string
	// Text says which files are read, and how.
	Text textfile.Options
	// Append says that files which resemble loaded ones hold new rows, and SkipLoaded that
	// files whose bytes the table has are those very files. Without them, such files are refused.
	Append, SkipLoaded bool
	// Replace swaps the site's rows of the partitions that the paths name for the files' rows.
	Replace bool
	// DropUnmatched lets it do so although some of the old files have no new version.
	DropUnmatched bool
	// Originals has, by path, the files of which some of the Paths are partial copies.
	Originals map[string]Original
	// Loader names the commands that see the same files at the same paths; see DefaultLoader. A command without one makes good
	// only the failed loads whose very files it loads.
	Loader string
	// Receipts, if set, is a folder in which to note what has been stored, so that a rerun can resume.
	Receipts string
	// Progress, if set, is called as the load goes on, never twice at once.
	Progress func(Progress)

	// without has the partitions that it leaves out, since an earlier run has found a bad file in each.
	without []string
}

// Progress is how far a load has come, and in the end what it added.
type Progress struct {
	Files   int `json:"files"`   // that are new
	Skipped int `json:"skipped"` // files that the site had already
	// Expired counts the files that were passed over because the table's retention would drop them at once.
	Expired int `json:"expired,omitempty"`
	// InputBytes is the size of the new files, and DoneBytes of those that are stored.
	InputBytes int64  `json:"input_bytes"`
	DoneBytes  int64  `json:"-"`
	Splits     int    `json:"splits"`
	Rows       int64  `json:"rows"`
	Bytes      int64  `json:"bytes"`          // of the splits
	Load       string `json:"load,omitempty"` // the id of the load that added them
	// Rejected counts the lines that were set aside. They are not among the Rows.
	Rejected int64 `json:"rejected,omitempty"`
	// RejectedIn counts them by path, for the files that this process has converted.
	RejectedIn map[string]int64 `json:"-"`
	// Of the new files, ResumedFiles had been stored by an interrupted load, and NodeFiles were converted by the site's nodes.
	ResumedFiles int `json:"resumed_files,omitempty"`
	NodeFiles    int `json:"node_files,omitempty"`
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

// loadAll is Files, but loads nothing if any file is bad.
func loadAll(ctx context.Context, c *client.Client, pool *kernel.Pool, spec Spec) (Progress, error) {
	done, left, err := runOnce(ctx, c, pool, spec, "")
	if err == nil && left.GetAgain() != "" {
		// An earlier command's failure was recorded after this one began, and only a search that comes later can make it good.
		more, now, failure := runOnce(ctx, c, pool, spec, left.Again)
		if !errors.As(failure, new(noFiles)) { // they may have been cleared away, now that they are loaded
			done, left, err = done.plus(more), now, failure
		}
	}
	done.Notes = append(done.Notes, left.GetNotes()...)
	return done, err
}

// plus adds what a second run has loaded, which is nearly always nothing.
func (p Progress) plus(more Progress) Progress {
	p.Files, p.InputBytes, p.Splits, p.Rows, p.Bytes = p.Files+more.Files, p.InputBytes+more.InputBytes, p.Splits+more.Splits, p.Rows+more.Rows, p.Bytes+more.Bytes
	p.HealedFiles, p.HealedRows, p.Load = p.HealedFiles+more.HealedFiles, p.HealedRows+more.HealedRows, cmp.Or(p.Load, more.Load)
	p.RejectedIn = withCounts(p.RejectedIn, more.RejectedIn)
	if p.Rejected += more.Rejected; more.Files > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d of the files came while this command ran, and are in %s", more.Files, more.Load))
	}
	return p
}

// runOnce runs the command under an id, or under a new one. It also gives the site's answer to its success.
func runOnce(ctx context.Context, c *client.Client, pool *kernel.Pool, spec Spec, id string) (_ Progress, left *api.Load, err error) {
	clerkStarted := sync.OnceFunc(func() { kernel.StartClerk(ctx, pool) })
	go clerkStarted() // while the announcement crosses the links
	notice, err := announce(ctx, c, spec, id)
	if err != nil {
		return Progress{}, nil, err
	}
	done, err := loadAnnounced(ctx, notice, pool, spec, clerkStarted)
	left, err = notice.end(ctx, err)
	return done, left, err
}

func loadAnnounced(ctx context.Context, notice *notice, pool *kernel.Pool, spec Spec, clerkStarted func()) (Progress, error) {
	c, found := notice.client, &notice.found
	sources, err := found.find(spec.Paths)
	if err != nil {
		return Progress{}, err
	}
	for _, s := range sources {
		s.original = spec.Originals[s.path]
	}
	if spec.Replace {
		if err := spec.refuseHalfReplacement(sources); err != nil {
			return Progress{}, err
		}
	}
	notice.tellFound(ctx)
	cmd := &command{Spec: spec, announced: notice, client: c, pool: pool, receipts: openReceipts(spec, c.Site()), extent: textfile.Sample}
	if slices.ContainsFunc(cmd.receipts.read(), func(r receipt) bool { return r.Whole }) {
		cmd.extent = textfile.Whole
	}
	if cmd.crew, err = newCrew(ctx, c, sources, pool.Slots()); err != nil {
		return Progress{}, err
	}
	clerkStarted() // or the first request would start a second child
	if err := cmd.describe(ctx, sources); err != nil {
		return Progress{}, cmd.blame(err, sources)
	}
	if err := refuseTwins(sources); err != nil && !spec.Text.SkipDuplicates {
		return Progress{}, err
	}
	if err := notice.awaitNarrowing(); err != nil {
		return Progress{}, err
	}
	done, err := cmd.load(ctx, sources, Progress{Skipped: len(sources), Notes: found.notes()})
	if err == nil {
		cmd.receipts.settle(ctx, c)
	} else {
		err = cmd.blame(fmt.Errorf("%w%s", err, HowToReject(err, spec.Text)), sources)
	}
	done.Notes = slices.Concat(done.Notes, cmd.crew.notes())
	return done, err
}

// GiveUp records the failure of a command that cannot begin for some reason, and returns that with what it means for jobs.
func GiveUp(ctx context.Context, c *client.Client, spec Spec, reason error) error {
	notice, err := announce(ctx, c, spec, "")
	if err != nil {
		return errors.Join(reason, err)
	}
	_, _ = notice.found.find(spec.Paths) // it keeps its troubles for the notice
	_, err = notice.end(ctx, reason)
	return err
}

// A command is one call of Files, which may take several loads.
type command struct {
	Spec
	client    *client.Client
	pool      *kernel.Pool
	crew      *crew
	receipts  *receiptBook
	extent    textfile.Extent
	announced *notice
	// beginsTable says that the table had no columns when the command last offered its files.
	beginsTable bool
}

func (c *command) load(ctx context.Context, sources []*source, sofar Progress) (Progress, error) {
	for lost := 0; len(sources) > 0; {
		l := &loader{command: c, progress: sofar}
		switch err := l.run(ctx, sources); {
		// Most nights, the first rows and the table show all the types, and each file is read once. If a later row needs a
		// wider type or has a new key, the load begins again with every row seen. A file that is wrong then fails again.
		case kernel.ClassOf(err) == kernel.Input && c.extent == textfile.Sample:
			c.extent = textfile.Whole
		case errors.As(err, new(overtaken)) && lost+1 < maxRounds:
			lost++
		case err != nil:
			return sofar, err
		case !l.open.Heals:
			return l.progress, nil
		default:
			sofar = Progress{Notes: slices.Concat(sofar.Notes, l.open.Notes), Skipped: l.progress.Skipped, Expired: l.progress.Expired, HealedFiles: sofar.HealedFiles + l.progress.Files, HealedRows: sofar.HealedRows + l.progress.Rows}
			sources, lost = pick(sources, l.open.Later), 0
			c.Replace = false // only the repeat of a replacement heals, and what is left of it must not replace the rest
			for _, files := range l.open.LaterHeals {
				if sofar, err = c.load(ctx, sources[:files], sofar); err != nil {
					return sofar, err
				}
				sources = sources[files:]
			}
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

func inParallel[T any](ctx context.Context, limit int, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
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
	*command
	open   *client.Load
	chosen Choice
	dealt  atomic.Int32 // splits that have been given a number

	mu       sync.Mutex
	progress Progress
}

func (l *loader) run(ctx context.Context, all []*source) (err error) {
	offer := l.offer(all)
	offer.Resumable, offer.Command, offer.HasHealed = l.receipts.resumable(), l.announced.command, l.progress.HealedFiles > 0
	if !offer.HasHealed { // after a heal, only the rest of the files are offered
		offer.Covered = l.announced.found.covered(l.announced.paths)
	}
	if offer.Present, err = presentBeside(all, l.Append); err != nil {
		return err
	}
	l.open, err = l.client.BeginLoad(ctx, offer)
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return errors.Join(l.malformed(ctx, all), err)
	} else if err != nil {
		return err
	}
	l.note(func(p *Progress) {
		p.Skipped, p.Expired, p.Notes = p.Skipped-int(l.open.Expired), p.Expired+int(l.open.Expired), slices.Concat(p.Notes, l.open.Notes)
	})
	if l.beginsTable = len(l.open.Columns) == 0; l.open.Load == nil {
		return nil
	}
	if l.open.Heals { // these files were accepted before, perhaps by a release with fewer doubts
		l.command = new(*l.command)
		if l.Text.Accepted = true; piece.MayHaveRejects(api.Columns(l.open.Columns)) {
			l.Text.MaxRejects = "100%" // the site checks that as many rows come of it
		}
	}
	l.receipts.begin(l.open.Load.Id)
	holding, release := context.WithCancel(ctx)
	defer release()
	go l.open.Hold(holding)
	fresh := pick(all, l.open.Sources)
	l.note(func(p *Progress) {
		p.Load, p.Files, p.Skipped = l.open.Load.Id, len(fresh), p.Skipped-len(fresh)
		p.Appended, p.ReplacedFiles, p.ReplacedRows = l.open.Appended, l.open.ReplacedFiles, l.open.ReplacedRows
		p.UnmatchedFiles, p.Notes = l.open.UnmatchedFiles, slices.Concat(p.Notes, likenesses(fresh))
		for _, s := range fresh {
			p.InputBytes += s.info.Size()
		}
	})
	if err = l.add(ctx, fresh); err == nil {
		l.receipts.end(false)
		return nil
	}
	giveUp := l.open.Abort
	if l.receipts.used {
		giveUp = l.open.Interrupt
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortLimit)
	defer cancel()
	stillOpen := giveUp(ctx) != nil // the first error is the one to tell
	l.receipts.end(l.receipts.used || stillOpen)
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
	if len(l.without) > 0 && l.beginsTable {
		return errNewTable
	}
	if err := cmp.Or(l.refuseExcludedRows(l.open.UnmatchedFiles), l.announced.refuseSecondReplacement(l.open.ReplacedRows)); err != nil {
		return err
	}
	if err := refuseLookalikes(ctx, sources, l.open.Lookalikes, l.Text.Format); err != nil {
		return err
	}
	if err := l.chooseColumns(ctx, sources); err != nil {
		return err
	}
	reused, left, err := l.reuse(ctx, sources)
	if err != nil {
		return err
	}
	batches := pack(sources, left, int(l.open.Nodes), int(l.open.Slots))
	if err := inParallel(ctx, l.crew.slots(), batches, l.store); err != nil {
		return err
	}
	if err := inParallel(ctx, stampsAtOnce, sources, func(_ context.Context, s *source) error { return s.unchanged() }); err != nil {
		return err
	}
	splits, err := splitsOf(slices.Concat(reused, batches), sources)
	if err := cmp.Or(err, l.announced.telling.Wait()); err != nil {
		return err
	}
	l.open.EndsCommand, l.open.Allows = !l.open.Heals, l.chosen.Widenings(takeWidenings(splits))
	err = l.open.Commit(ctx, l.columns(), splits)
	if code := connect.CodeOf(err); connect.IsWireError(err) && (code == connect.CodeAborted || code == connect.CodeInvalidArgument) {
		return overtaken{err}
	}
	return err
}

// splitsOf lists the batches' splits by partition. It checks that each source is in exactly one batch, which the site cannot.
func splitsOf(batches []*batch, sources []*source) (splits []*api.Split, err error) {
	slices.SortStableFunc(batches, func(a, b *batch) int { return cmp.Compare(a.sources[0].partition, b.sources[0].partition) })
	times, packed := map[*source]int{}, 0
	for _, b := range batches {
		for _, s := range b.sources {
			times[s]++
		}
		splits, packed = append(splits, b.splits...), packed+len(b.sources)
	}
	if packed != len(sources) || slices.ContainsFunc(sources, func(s *source) bool { return times[s] != 1 }) {
		return nil, fmt.Errorf("a bug in braid: the load has %d files, but its batches have %d, of which %d differ; nothing was loaded", len(sources), packed, len(times))
	}
	return splits, nil
}

func (l *loader) columns() (columns []*api.Column) {
	for _, c := range l.chosen.Columns {
		columns = append(columns, &api.Column{Name: c.Name, Type: c.Type})
	}
	return columns
}

func (l *loader) note(change func(*Progress)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.progress)
	if l.Progress != nil {
		l.Progress(l.progress)
	}
}

// store has a batch converted, and its splits stored.
func (l *loader) store(ctx context.Context, b *batch) error {
	conversion := &api.Conversion{Load: l.open.Load, Columns: l.columns(), Declared: l.chosen.Declared, SplitBytes: b.splitBytes}
	if b.sources[0].stamp != "" {
		conversion.Index = l.dealt.Add(1)
	}
	nodeFiles := 0
	if err := l.crew.do(ctx, task{
		sources: b.sources,
		request: &api.ReadFilesRequest{Text: api.TextOptionsOf(l.Text), Whole: l.extent == textfile.Whole, Conversion: conversion},
		accept: func(res *api.ReadFilesResponse) error {
			b.splits, nodeFiles = res.Splits, len(b.sources)
			return nil
		},
		local: func(ctx context.Context) error { return l.convert(ctx, b) },
	}); err != nil {
		return err
	}
	l.record(b, func(p *Progress) { p.NodeFiles += nodeFiles })
	return nil
}

// record writes the receipt of a batch that is stored, and counts it.
func (l *loader) record(b *batch, count func(*Progress)) {
	r := receipt{Recipe: l.recipe(), Splits: b.splits, Whole: l.extent == textfile.Whole}
	for _, s := range b.sources {
		r.Sources = append(r.Sources, s.receiptKey())
	}
	l.receipts.add(r)
	l.note(func(p *Progress) {
		for _, s := range b.sources {
			p.DoneBytes += s.info.Size()
		}
		for _, split := range b.splits {
			rejected := rejectedIn(split)
			p.Splits, p.Rows, p.Rejected, p.Bytes = p.Splits+1, p.Rows+split.Rows-rejected, p.Rejected+rejected, p.Bytes+split.File.GetSize()
		}
		count(p)
	})
}

// convertChecked fails unless the rows come from the very bytes that the sources were named by. Otherwise the
// receipt would vouch for rows that its ids do not name.
func convertChecked(ctx context.Context, pool *kernel.Pool, conversion kernel.Conversion, sources []*source) (converted []kernel.Converted, err error) {
	files := map[string]piece.File{}
	for _, s := range sources {
		file := piece.File{Size: s.info.Size()}
		copy(file.Hash[:], s.hash)
		files[s.path] = file
	}
	err = kernel.WithChecked(ctx, files, func(ctx context.Context) (err error) {
		converted, err = pool.Convert(ctx, conversion)
		return err
	})
	for _, s := range sources { // a file that is still being written is the likelier cause
		if err := s.unchanged(); err != nil {
			return nil, err
		}
	}
	return converted, err
}

// convert does a batch in this process.
func (l *loader) convert(ctx context.Context, b *batch) error {
	dir, err := os.MkdirTemp("", "braid-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	conversion := l.target().Conversion(forKernel(b.sources), l.chosen, dir)
	conversion.SplitBytes = b.splitBytes
	converted, err := convertChecked(ctx, l.pool, conversion, b.sources)
	if err != nil {
		return err
	}
	for _, c := range converted {
		stored, err := l.put(ctx, c)
		if err != nil {
			return fmt.Errorf("store a split of %s: %w", b.sources[0].path, err)
		}
		b.splits = append(b.splits, splitOf(c, b.sources[0].partition, stored.File, stored.Home))
		if len(c.Rejected) > 0 {
			l.note(func(p *Progress) { p.RejectedIn = withCounts(p.RejectedIn, c.Rejected) })
		}
	}
	return nil
}

func (l *loader) put(ctx context.Context, split kernel.Converted) (*api.Split, error) {
	file, err := os.Open(split.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored, err := l.open.Put(ctx, int(l.dealt.Add(1)), file)
	if err == nil && piece.Hash(stored.File.Hash) != split.File.Hash {
		return nil, fmt.Errorf("the disk has changed %s since it was written; have the disk checked, and load the files again", split.Path)
	}
	return stored, err
}

func splitOf(c kernel.Converted, partition string, file *api.File, home uint32) *api.Split {
	split := &api.Split{File: file, Rows: c.Rows, Partition: partition, Home: home, Widenings: c.Widenings}
	for _, s := range c.Stats {
		split.Stats = append(split.Stats, &api.ColumnStats{Column: s.Column, Min: []byte(s.Min), Max: []byte(s.Max), Nulls: s.Nulls, Distinct: s.Distinct, Bytes: s.Bytes,
			Sketch: s.Sketch, Inexact: s.Inexact})
	}
	return split
}
