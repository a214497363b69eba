package service

// This file answers the two calls that only a follower makes.

import (
	"cmp"
	"context"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// followers serves `braid load --follow`.
type followers struct{ service *Service }

// Follow records what a follower lacks. As with AnnounceLoad, neither a full ledger nor a drain refuses that.
func (f followers) Follow(ctx context.Context, req *api.FollowRequest) (*api.Done, error) {
	s := f.service
	run, badRun := parseRun(req.Table, req.Command)
	folders, badFolder := parseAll(req.Folders, parseFinding)
	lacks, badLack := parseAll(req.Lacks, parseFinding)
	if err := cmp.Or(s.checkSite(req.Site), checkName("table", req.Table), badRun, badFolder, badLack); err != nil {
		return nil, err
	}
	if run.Announcement == "" || run.LoaderName == "" {
		return nil, invalid("a follower needs a loader's name, and an id that AnnounceLoad gave")
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if err := checkAnnouncedName(ctx, s, &api.AnnounceLoadRequest{Table: req.Table}); err != nil {
		return nil, err
	}
	err := s.Ledger.Log.RecordFollower(ctx, tabledb.Report{
		Notice: tabledb.Notice{Run: run, Table: req.Table, Loader: s.Mesh.Self(), Found: folders},
		Lacks:  lacks, KeptPaths: req.KeptPaths, KeptPartitions: req.KeptPartitions, Epoch: tabledb.Epoch(req.Epoch),
	})
	return new(api.Done), err
}

// LoadedFiles says which bytes of some files this site has.
func (f followers) LoadedFiles(ctx context.Context, req *api.LoadedFilesRequest) (*api.LoadedFilesResponse, error) {
	s := f.service
	files, badFile := parseAll(req.Files, parseFollowedFile)
	if err := cmp.Or(s.checkSite(req.Site), checkName("table", req.Table), badFile); err != nil {
		return nil, err
	}
	leave, err := s.beginning.enter(ctx, req.Table)
	if err != nil {
		return nil, err
	}
	defer leave()
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience+verifyFor+time.Duration(len(files))*patiencePerEntry)
	defer cancel()
	inquiry := tabledb.Inquiry{Files: files, Parts: req.Parts}
	if req.Lost {
		inquiry.Lost = func(ctx context.Context, loads []tabledb.Load) ([]tabledb.LoadPartition, error) {
			return s.lostAt(ctx, s.site, loads, 0, func(map[piece.Hash][]piece.Node) {}) // a heal looks more closely
		}
	}
	known, err := s.Ledger.Log.LoadedFiles(ctx, req.Table, inquiry)
	epoch := s.Ledger.Log.EpochAt(known.Position)
	at := &api.SiteMoment{Version: known.Version, Position: int64(known.Position), Epoch: uint64(epoch)}
	return &api.LoadedFilesResponse{
		Files: each(known.Files, loadedFileOf), Moment: at, Revised: known.Revised, Forgotten: known.Forgotten,
	}, err
}

func parseFollowedFile(f *api.FollowedFile) (tabledb.FollowedFile, error) {
	const mostPaths = 8
	file := tabledb.FollowedFile{Partition: f.Partition, Paths: f.Paths, FirstRow: f.FirstRow}
	file.Stream = tabledb.StreamID(f.Stream)
	if len(f.Paths) > mostPaths {
		return file, invalid("a followed file may have at most %d paths", mostPaths)
	}
	return file, checkPartition(f.Partition)
}

func parsePart(p *api.FilePart) *tabledb.Part {
	if p == nil {
		return nil
	}
	part := &tabledb.Part{Stream: tabledb.StreamID(p.Stream), From: p.From, To: p.To, Path: p.Path, Sent: p.Sent}
	part.Checked, part.CheckedAt = p.Checked.GetVersion(), piece.Position(p.Checked.GetPosition())
	part.FirstRow, part.Epoch = p.FirstRow, tabledb.Epoch(p.Checked.GetEpoch())
	copy(part.Content[:], p.Content)
	return part
}

func loadedFileOf(known tabledb.KnownFile) *api.LoadedFile {
	f := known.Fingerprint
	file := &api.LoadedFile{
		Partition: known.Partition, Paths: f.Paths, FirstRow: f.FirstRow, Content: f.Content[:], Size: f.Size,
		Lost: known.Lost, Replacing: known.Replacing,
	}
	if p := f.Part; p != nil {
		file.Part = &api.FilePart{Stream: uint64(p.Stream), From: p.From, To: p.To, Content: p.Content[:], Sent: p.Sent}
		file.Paths, file.FirstRow = []uint64{p.Path}, p.FirstRow
	}
	return file
}
