package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/base/sqltext"
	"braid/internal/decide/permit"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/auth"
	"braid/internal/storage/deal"
	"braid/internal/storage/keep"
)

const (
	// A list of sources may be megabytes, and the links to other sites slow.
	patiencePerEntry = 10 * time.Millisecond
)

// BeginLoad opens a load of those input files that this site does not have, or has lost.
func (s *Service) BeginLoad(ctx context.Context, req *api.BeginLoadRequest) (*api.BeginLoadResponse, error) {
	leave, err := s.beginning.enter(ctx, req.Table)
	if err != nil {
		return nil, err
	}
	defer leave()
	sources, err := parseAll(req.Sources, parseSource)
	intent, badIntent := parseIntent(req)
	run, badRun := parseRun(req.Table, req.Command)
	if err := cmp.Or(s.checkSite(req.Site), s.checkTableName(ctx, req.Table), err, badIntent, badRun); err != nil {
		return nil, err
	}
	if err := s.checkLedgerQuota(ctx); err != nil {
		return nil, err
	}
	intent.Administrator = auth.From(ctx).May(auth.Administer)
	// A site that is leaving may still heal, since it can hand over only rows that it has.
	offer := tabledb.Offer{Sources: sources, Intent: intent, Resumable: req.Resumable, OnlyHeal: s.checkTakesRows(req.Table), Present: req.Present, Run: run, Lost: s.lostHere(req.HasHealed)}
	offer.HasHealed, offer.Covered = req.HasHealed, req.Covered
	beginning, cancel := context.WithTimeout(ctx, ledgerPatience+verifyFor+time.Duration(len(sources))*patiencePerEntry)
	defer cancel()
	begun, err := s.Ledger.Log.BeginLoad(beginning, req.Table, s.Mesh.Self(), offer)
	if errors.Is(err, core.ErrInvalid) {
		awaitPublisher(ctx, s.Ledger, req.Table)
	}
	if err != nil || begun.ID == "" {
		return &api.BeginLoadResponse{Notes: begun.Notes, Expired: int64(begun.Expired)}, err
	}
	if len(req.Replace) > 0 && !begun.Heals {
		auth.Audit(ctx, "begin to replace input", nil, "table", req.Table, "load", begun.ID)
	}
	crash.LoadBegun.Reach()
	begun.Notes = append(begun.Notes, dateNotes(ctx, s.Ledger, req.Table, s.site, sources)...)
	nodes := len(s.Mesh.Roster())
	return &api.BeginLoadResponse{
		Load:    &api.Load{Id: string(begun.ID), Table: req.Table, Site: req.Site, SourcesHash: begun.SourcesHash[:]},
		Sources: each(begun.Sources, sourceOf), Columns: each(begun.Columns, columnOf), Nodes: int32(nodes), Slots: int32(nodes * s.Pool.Slots()),
		Heals: begun.Heals, Later: each(begun.Later, sourceOf), LaterHeals: each(begun.LaterHeals, func(n int) int64 { return int64(n) }),
		Appended: int64(begun.Appended), PartitionedBy: begun.PartitionedBy, Widenings: begun.Widenings, EndsLines: begun.EndsLines,
		ReplacedRows: begun.Replaces.Rows, ReplacedFiles: int64(begun.Replaces.Files), UnmatchedFiles: int64(begun.Unmatched), ReadsAnew: begun.ReadsAnew,
		Notes: begun.Notes, Expired: int64(begun.Expired), Lookalikes: each(begun.Lookalikes, lookalikeOf), Holders: deal.Receivers(s.Mesh, begun.ID),
	}, nil
}

func lookalikeOf(l tabledb.Lookalike) *api.Lookalike {
	like := &api.Lookalike{Id: l.Source[:], Partition: l.Of.Partition, Paths: l.Of.Fingerprint.Paths, Refusal: l.Refusal}
	if l.MayBegin {
		like.Size, like.Content = l.Of.Fingerprint.Size, l.Of.Fingerprint.Content[:]
	}
	return like
}

// Forgo lets jobs go on without the files of this site's failed loads.
func (s *Service) Forgo(ctx context.Context, req *api.ForgoRequest) (*api.Done, error) {
	if err := cmp.Or(s.checkSite(req.Site), tabledb.CheckLoaderName(req.Loader), cmp.Or(each(req.Partitions, checkPartition)...)); err != nil {
		return nil, err
	}
	if slices.Contains(req.Partitions, "") { // as from a script's unset variable
		return nil, invalid("a partition is empty; name none to do without all of the table's failed loads")
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience+keep.SilentAfter)
	defer cancel()
	waiver := tabledb.Waiver{Partitions: req.Partitions, Loader: req.Loader}
	silent, err := s.silentLoads(ctx, req.Table, waiver)
	if err == nil {
		err = s.Ledger.Log.Forgo(ctx, req.Table, waiver, silent...)
	}
	if err == nil && s.Ledger.Log.InReach() { // or else the name of a table that was never loaded stays taken, until this is repeated
		awaitPublisher(ctx, s.Ledger, req.Table)
		err = releaseUnloaded(core.ApartFromCall(ctx), s.Ledger, req.Table)
	}
	if !errors.As(err, new(core.OvertakenError)) { // which only asks the client to send it again
		auth.Audit(ctx, "forgo failed loads", err, "table", req.Table, "partitions", req.Partitions, "loader", req.Loader)
	}
	return new(api.Done), err
}

// silentLoads lists this site's open loads that a waiver selects, and whose loaders have gone. Those would otherwise
// become failures a minute later, and hold jobs again.
func (s *Service) silentLoads(ctx context.Context, table string, waiver tabledb.Waiver) ([]piece.Owner, error) {
	open, err := s.Ledger.Log.OpenLoadsIn(ctx, table, waiver)
	if err != nil {
		return nil, err
	}
	silent, err := keep.Silent(ctx, s.Mesh, s.site, open)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("ask which loads are still running: %w", err))
	}
	return silent, nil
}

// maxOptions, in bytes, allows a --type for each of a thousand columns. Every job reads the record that holds it.
const maxOptions = 64 << 10

func parseIntent(req *api.BeginLoadRequest) (tabledb.Intent, error) {
	intent := tabledb.Intent{Options: req.Options, Append: req.Append, SkipLoaded: req.SkipLoaded, SkipDuplicates: req.SkipDuplicates, Replace: slices.Sorted(slices.Values(req.Replace)), DropUnmatched: req.DropUnmatched}
	switch {
	case len(req.Options) > maxOptions:
		return intent, invalid("a load's options may have at most %d bytes", maxOptions)
	case len(req.Replace) > 0 && (req.SkipLoaded || len(req.Sources) == 0):
		return intent, invalid("a replacement needs files, and cannot skip any")
	}
	return intent, cmp.Or(each(req.Replace, checkPartition)...)
}

// findLoad checks that a load was begun at this site, and says whether it is
// still open or has been committed.
func (s *Service) findLoad(ctx context.Context, load *api.Load) (_ tabledb.Load, open bool, err error) {
	if err := s.checkSite(load.GetSite()); err != nil {
		return tabledb.Load{}, false, err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	found, err := s.Ledger.Log.Load(ctx, piece.Owner(load.Id))
	if err == nil && found.Site != s.site {
		err = invalid("%s is another site's", load.Id)
	}
	return found, found.Since == 0, err
}

// checkOpen comes before anything is stored for a load.
func (s *Service) checkOpen(ctx context.Context, load *api.Load) error {
	_, open, err := s.findLoad(ctx, load)
	if err == nil && !open {
		return invalid("%s has been committed", load.Id)
	}
	return err
}

// ListSplits stores a page of the list of an open load's splits.
func (s *Service) ListSplits(ctx context.Context, req *api.ListSplitsRequest) (*api.File, error) {
	splits, err := parseAll(req.Splits, parseSplit)
	if err := cmp.Or(s.checkOpen(ctx, req.Load), err); err != nil {
		return nil, err
	}
	// Here a type only says how bounds are compared. It is the commit's that reach SQL.
	columns := each(req.Columns, func(c *api.Column) piece.Column { return piece.Column{Name: c.Name, Type: c.Type} })
	page, err := s.Ledger.Lists().PutPage(ctx, piece.Owner(req.Load.Id), columns, splits)
	return &api.File{Hash: page.Hash[:], Size: page.Size}, err
}

// CommitLoad adds all of a load's splits to the table, or none.
func (s *Service) CommitLoad(ctx context.Context, req *api.CommitLoadRequest) (*api.Done, error) {
	leave, err := s.committing.enter(ctx, req.Load.GetTable())
	if err != nil {
		return nil, err
	}
	defer leave()
	load, open, err := s.findLoad(ctx, req.Load)
	if err != nil {
		return nil, err
	} else if open {
		if load, err = s.commit(ctx, load, req); err != nil {
			return nil, err
		}
	}
	leave()
	awaitPublisher(ctx, s.Ledger, req.Load.Table)
	if load.Judged != 0 { // the site's log has confirmed it, and needs no other site
		return new(api.Done), nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	return new(api.Done), s.Ledger.AwaitSecondSite(ctx)
}

func (s *Service) commit(ctx context.Context, load tabledb.Load, req *api.CommitLoadRequest) (tabledb.Load, error) {
	listed, err := s.writeList(ctx, req)
	if err != nil {
		return load, err
	}
	// An open load does not hold its table's name, so a job may have taken that since a first load began.
	if err := cmp.Or(s.confirm(ctx, load.ID, &listed), checkFreeForTable(ctx, s, req.Load.Table)); err != nil {
		return load, err
	}
	listed.Widenings, listed.EndsRun = slices.Sorted(slices.Values(req.Widenings)), req.EndsCommand
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience+time.Duration(load.Sum().Files)*patiencePerEntry)
	defer cancel()
	begun := tabledb.Loading{ID: load.ID, Table: req.Load.Table}
	copy(begun.SourcesHash[:], req.Load.SourcesHash)
	crash.LoadConfirmed.Reach()
	load, err = s.Ledger.Log.CommitListed(ctx, begun, listed)
	if crash.LoadCommitted.Reach(); errors.Is(err, tabledb.ErrLeaving) { // the loader then asks again
		return load, connect.NewError(connect.CodeUnavailable, err)
	}
	return load, err
}

// awaitPublisher follows a write to the site's log, so that the user's next command finds that in the ledger. No answer depends on it.
func awaitPublisher(ctx context.Context, l *ledger.Ledger, table string) {
	if l.Log.InReach() {
		l.Log.Publishing.AwaitDue(ctx, tabledb.TableID(table))
	}
}

// writeList stores the index of the splits that a commit names.
func (s *Service) writeList(ctx context.Context, req *api.CommitLoadRequest) (listed tabledb.Listed, err error) {
	pages, badPage := parseAll(req.Pages, parseFile)
	splits, badSplit := parseAll(req.Splits, parseSplit)
	if err := cmp.Or(badPage, badSplit); err != nil {
		return listed, err
	}
	columns, err := s.parseColumns(ctx, req.Columns)
	if err != nil {
		return listed, err
	}
	if listed, err = s.Ledger.Lists().Write(ctx, piece.Owner(req.Load.Id), columns, pages, splits); errors.Is(err, splitlist.ErrMalformed) {
		return listed, invalid("%v; name only pages that ListSplits gave", err)
	}
	// A loader can store any file, and name it as a page.
	for i := 0; i < len(listed.Splits) && err == nil; i++ {
		err = checkSplit(listed.Splits[i])
	}
	return listed, err
}

// RenewLoad keeps a load open.
func (s *Service) RenewLoad(ctx context.Context, req *api.Load) (*api.Done, error) {
	if err := s.checkSite(req.Site); err != nil {
		return nil, err
	}
	return new(api.Done), s.renewer.Renew(ctx, piece.Owner(req.Id))
}

// AbortLoad gives up a load that was not committed.
func (s *Service) AbortLoad(ctx context.Context, req *api.AbortLoadRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	load, open, err := s.findLoad(ctx, req.Load)
	switch log := s.Ledger.Log; {
	case errors.Is(err, core.ErrNotFound) && req.KeepSplits:
		return new(api.Done), nil
	case errors.Is(err, core.ErrNotFound):
		return new(api.Done), log.ReleaseInterrupted(ctx, piece.Owner(req.Load.Id))
	case err != nil || !open:
		return new(api.Done), err
	case req.KeepSplits:
		err = log.InterruptLoad(ctx, load.ID)
	default:
		err = log.AbandonLoad(ctx, load.ID)
	}
	if err == nil {
		awaitPublisher(ctx, s.Ledger, req.Load.Table)
	}
	return new(api.Done), err
}

func parseAll[From, To any](from []From, parse func(From) (To, error)) (to []To, err error) {
	to = make([]To, len(from))
	for i := 0; i < len(from) && err == nil; i++ {
		to[i], err = parse(from[i])
	}
	return to, err
}

func parseSource(s *api.Source) (tabledb.Source, error) {
	if len(s.Id) != len(piece.ID{}) {
		return tabledb.Source{}, invalid("a source's id must have %d bytes", len(piece.ID{}))
	}
	source := tabledb.Source{ID: piece.ID(s.Id), Partition: s.Partition, Path: cmp.Or(s.Path, "a file")}
	if f := s.Fingerprint; f != nil {
		if len(f.Content) != len(piece.ID{}) || len(f.Sample) > tabledb.SampleRows {
			return source, invalid("a fingerprint needs %d bytes for the content, and at most %d rows", len(piece.ID{}), tabledb.SampleRows)
		}
		source.Fingerprint = tabledb.Fingerprint{Content: piece.ID(f.Content), Paths: []uint64{f.Path}, Name: f.Name, Empty: f.Empty, FirstRow: f.FirstRow, Sample: f.Sample, Folder: f.Folder, RealFolder: f.RealFolder, Narrower: f.Narrower, Outline: f.Outline, Stamp: f.Stamp, Inode: f.Inode, Size: f.Size}
		source.Fingerprint.LastLine = tabledb.LastLines(f.LastLine)
		source.Fingerprint.Part = parsePart(f.Part)
	}
	return source, checkPartition(s.Partition)
}

func parseFile(f *api.File) (piece.File, error) {
	if len(f.GetHash()) != len(piece.Hash{}) || f.Size <= 0 || f.Size > maxSplit {
		return piece.File{}, invalid("a split needs a SHA-256, and 1 to %d bytes", maxSplit)
	}
	return piece.File{Hash: piece.Hash(f.Hash), Size: f.Size}, nil
}

func parseSplit(s *api.Split) (piece.Split, error) {
	file, err := parseFile(s.File)
	stats := each(s.Stats, func(c *api.ColumnStats) piece.Stats {
		return piece.Stats{Column: c.Column, Min: string(c.Min), Max: string(c.Max), Nulls: c.Nulls, Distinct: c.Distinct, Bytes: c.Bytes, Sketch: c.Sketch, Inexact: c.Inexact}
	})
	split := piece.Split{File: file, Rows: s.Rows, Partition: s.Partition, Stats: stats, Home: s.Home}
	return split, cmp.Or(err, checkSplit(split))
}

func checkSplit(s piece.Split) error {
	if s.Rows < 0 || s.Size <= 0 || s.Size > maxSplit || s.Origin != nil {
		return invalid("a loaded split cannot have %d rows in %d bytes, or be an attached file", s.Rows, s.Size)
	}
	return checkPartition(s.Partition)
}

// usualTypes are spelled as DuckDB does. Asking it would have an idle node start a child before each commit.
var usualTypes = []string{"BOOLEAN", "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "FLOAT", "DOUBLE", "VARCHAR", "BLOB", "UUID",
	"DATE", "TIME", "TIMESTAMP", "TIMESTAMP WITH TIME ZONE"}

// parseColumns accepts only types that DuckDB spells the same way, since a
// type's text becomes part of every query on the table.
func (s *Service) parseColumns(ctx context.Context, given []*api.Column) (columns []piece.Column, _ error) {
	var unusual []*api.Column
	for _, c := range given {
		if c.Name == "" || slices.ContainsFunc(columns, func(d piece.Column) bool { return strings.EqualFold(c.Name, d.Name) }) {
			return nil, invalid("the column name %q is empty or is used twice", c.Name)
		}
		if columns = append(columns, piece.Column{Name: c.Name, Type: c.Type}); !slices.Contains(usualTypes, c.Type) {
			unusual = append(unusual, c)
		}
	}
	if len(unusual) == 0 {
		return columns, nil
	}
	return columns, s.Pool.Session(ctx, func(session *kernel.Session) error {
		for _, c := range unusual {
			misspelled := invalid("column %q: %q is not a type as DuckDB spells it", c.Name, c.Type)
			if !sqltext.IsEnclosed(c.Type) { // first, or it would run as SQL
				return misspelled
			}
			rows, err := session.Query(ctx, "SELECT typeof(CAST(NULL AS "+c.Type+"))")
			if err != nil && kernel.ClassOf(err) != kernel.Query {
				return err
			}
			if len(rows) != 1 || !slices.Equal(rows[0], []string{c.Type}) {
				return misspelled
			}
		}
		return nil
	})
}

// checkTakesRows refuses new rows at a site that may not keep them.
func (s *Service) checkTakesRows(table string) error {
	if s.Mesh.Rules().Ask(permit.Data{Tables: []string{table}}, s.site, permit.Input) != permit.Yes {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("site %s is being drained; load at another", s.site))
	}
	return nil
}

// checkSite refuses a request that was meant for another site.
func (s *Service) checkSite(site string) error {
	if site != string(s.site) {
		return connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("the profile is for site %q but reached %s; list only that site's nodes in it", site, s.Mesh.Self()))
	}
	return nil
}
