package service

import (
	"bufio"
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/keep"
)

// Keep gives the policy in force, after changing the times and limits that are set.
func (s *Service) Keep(ctx context.Context, req *api.Policy) (*api.Policy, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if change := (keep.Policy{
		Outputs: req.Outputs.AsDuration(), Unnamed: req.Unnamed.AsDuration(), Replaced: req.Replaced.AsDuration(),
		History: req.History.AsDuration(), DarkSite: req.DarkSite.AsDuration(), IdleLoad: req.IdleLoad.AsDuration(),
		LedgerQuota: req.LedgerQuota,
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
	limits, err := keep.ReadLimits(ctx, s.Ledger)
	if err != nil {
		return nil, err
	}
	p, err := keep.ReadPolicy(ctx, s.Ledger)
	return &api.Policy{
		Limits:  api.LimitsOf(limits),
		Outputs: durationpb.New(p.Outputs), Unnamed: durationpb.New(p.Unnamed), Replaced: durationpb.New(p.Replaced),
		History: durationpb.New(p.History), DarkSite: durationpb.New(p.DarkSite), IdleLoad: durationpb.New(p.IdleLoad),
		LedgerQuota: p.LedgerQuota,
	}, err
}

// checkLedgerQuota comes before the first write of any new work.
func (s *Service) checkLedgerQuota(ctx context.Context) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return keep.CheckLedgerQuota(ctx, s.Ledger)
}

// Backup sends a copy of the ledger.
func (s *Service) Backup(ctx context.Context, _ *api.BackupRequest, stream *connect.ServerStream[api.Chunk]) error {
	chunks := bufio.NewWriterSize(chunker{stream}, api.ChunkSize)
	err := s.BackUp(ctx, chunks)
	if err == nil {
		err = chunks.Flush()
	}
	auth.Audit(ctx, "back up the ledger", err)
	return err
}
