package service

import (
	"bufio"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/storage/keep"
)

// Keep gives the policy in force, after changing the times and limits that are set.
func (s *Service) Keep(ctx context.Context, req *api.Policy) (*api.Policy, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if change := (keep.Policy{
		Outputs: req.Outputs.AsDuration(), Unnamed: req.Unnamed.AsDuration(), Replaced: req.Replaced.AsDuration(),
		History: req.History.AsDuration(), DarkSite: req.DarkSite.AsDuration(), AbsentNode: req.AbsentNode.AsDuration(), IdleLoad: req.IdleLoad.AsDuration(),
		InterruptedLoad: req.InterruptedLoad.AsDuration(), Backups: req.Backups.AsDuration(),
		LedgerQuota: req.LedgerQuota,
		Slices:      req.Slices, SliceBytesPerDay: req.SliceBytesPerDay, SliceDisk: req.SliceDisk, Copies: req.Copies,
	}); change != (keep.Policy{}) {
		err := auth.From(ctx).Need(auth.Administer)
		if err == nil {
			err = keep.ChangePolicy(ctx, s.Ledger, change)
		}
		if auth.Audit(ctx, "change the policy", err, "to", change); err != nil {
			return nil, err
		}
	}
	if change := req.Limits.Amounts(); len(change) > 0 {
		err := auth.From(ctx).Need(auth.Administer)
		if err == nil {
			err = keep.ChangeLimits(ctx, s.Ledger, change)
		}
		if auth.Audit(ctx, "change the limits on jobs", err, "to", change); err != nil {
			return nil, err
		}
	}
	prices, err := changePrices(ctx, s, req.EgressPrices)
	if err != nil {
		return nil, err
	}
	limits, err := keep.ReadLimits(ctx, s.Ledger)
	if err != nil {
		return nil, err
	}
	p, err := keep.ReadPolicy(ctx, s.Ledger)
	return &api.Policy{
		Limits: api.LimitsOf(limits), EgressPrices: prices,
		Outputs: durationpb.New(p.Outputs), Unnamed: durationpb.New(p.Unnamed), Replaced: durationpb.New(p.Replaced),
		History: durationpb.New(p.History), DarkSite: durationpb.New(p.DarkSite), AbsentNode: durationpb.New(p.AbsentNode), IdleLoad: durationpb.New(p.IdleLoad),
		InterruptedLoad: durationpb.New(p.InterruptedLoad), Backups: durationpb.New(p.Backups),
		LedgerQuota: p.LedgerQuota,
		Slices:      p.Slices, SliceBytesPerDay: p.SliceBytesPerDay, SliceDisk: p.SliceDisk, Copies: p.Copies,
	}, err
}

// DeclareLost has a dark site's outputs copied again at once.
func (s *Service) DeclareLost(ctx context.Context, req *api.DeclareLostRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	err := keep.DeclareLost(ctx, s.Mesh, s.Ledger, piece.Site(req.Site))
	auth.Audit(ctx, "declare a site lost", err, "site", req.Site)
	return new(api.Done), err
}

// exposure says how a job's output is short of copies, or is empty.
func (s *Service) exposure(ctx context.Context, j ledger.Job) (string, error) {
	dark := slices.DeleteFunc(s.Mesh.Sites(), s.Mesh.Reachable)
	whole := !slices.ContainsFunc(j.Output.Sites, func(site piece.Site) bool {
		return slices.Contains(dark, site) || s.Mesh.SiteStanding(site) == mesh.Removed
	})
	single := slices.ContainsFunc(j.Output.Spread, func(at ledger.Spread) bool { return len(at.Sites) < min(2, len(s.Mesh.Sites())) })
	if j.Life(j.Attempt) != ledger.Kept || whole && !single {
		return "", nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	var e keep.Exposure
	outage, err := keep.ReadOutage(ctx, s.Mesh, s.Ledger, dark)
	if err != nil || !outage.Add(&e, j, s.Ledger.Now()) {
		return "", err
	}
	state, next := e.Describe(s.Ledger.Now())
	return fmt.Sprintf("its output is short of copies: %s\n%s", state, next), nil
}

// checkLedgerQuota comes before the first write of any new work.
func (s *Service) checkLedgerQuota(ctx context.Context) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return keep.CheckLedgerQuota(ctx, s.Ledger)
}

// Backup sends a copy of the ledger, and holds the files that it names.
func (s *Service) Backup(ctx context.Context, _ *api.BackupRequest, stream *connect.ServerStream[api.Chunk]) error {
	chunks := bufio.NewWriterSize(chunker{stream}, api.ChunkSize)
	id := ledger.NewBackupID()
	stream.ResponseHeader().Set(api.BackupHeader, string(id))
	silent, err := ledger.BackupsOf(s.Ledger).Gather(ctx)
	for _, site := range silent {
		stream.ResponseHeader().Add(api.BackupLacksHeader, string(site))
	}
	if err == nil {
		err = ledger.BackupsOf(s.Ledger).Take(ctx, id, chunks, s.BackUp)
	}
	if err == nil {
		err = chunks.Flush()
	}
	auth.Audit(ctx, "back up the ledger", err)
	return err
}

// BackupSaved releases the files that only earlier backups name.
func (s *Service) BackupSaved(ctx context.Context, req *api.BackupSavedRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	err := ledger.BackupsOf(s.Ledger).Saved(ctx, piece.Owner(req.Id))
	auth.Audit(ctx, "release the files of earlier backups", err)
	return &api.Done{}, err
}
