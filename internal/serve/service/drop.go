package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/fold"
	"braid/internal/serve/auth"
)

// Drop removes an output, a table, or some of a table's rows or one of its columns.
func (s *Service) Drop(ctx context.Context, req *api.DropRequest) (*api.Done, error) {
	if req.NoWait && req.GetTable() == "" && s.unawaited.TryAcquire(1) {
		go func() {
			defer s.unawaited.Release(1)
			ctx, cancel := patiently(context.WithoutCancel(ctx))
			defer cancel()
			if err := s.dropOutput(ctx, req.GetOutput()); err != nil {
				slog.Debug("drop an output that nobody waits for", "job", req.GetOutput(), "err", err)
			}
		}()
		return new(api.Done), nil
	}
	defer crash.Dropped.Reach()
	ctx, cancel := patiently(ctx)
	defer cancel()
	if req.GetTable() == "" {
		return new(api.Done), s.dropOutput(ctx, req.GetOutput())
	}
	err := cmp.Or(auth.From(ctx).Need(auth.Administer), checkPartition(req.Partition))
	rows := tabledb.Selection{Partition: req.Partition, Site: piece.Site(req.Site), Load: piece.Owner(req.Load)}
	switch {
	case err != nil:
	case req.Column == "":
		if rows == (tabledb.Selection{}) {
			err = reserveForLoads(ctx, s.Ledger, req.GetTable())
		} else if rows.Load != "" {
			err = fold.Separate(ctx, s.Mesh, s.Ledger, req.GetTable(), rows.Load)
		}
		if err == nil {
			_, err = s.Ledger.DropAsOf(ctx, req.GetTable(), rows, req.Version)
		}
		if rows == (tabledb.Selection{}) && (errors.Is(err, core.ErrUndecodable) || errors.Is(err, core.ErrNotFound)) {
			if failure := s.Ledger.DropUndecodableTable(ctx, req.GetTable()); !errors.Is(failure, core.ErrNotFound) {
				err = failure
			}
		}
	case rows != tabledb.Selection{}:
		err = invalid("a column is dropped from the whole table, not from a partition, a site or a load")
	default:
		err = s.Ledger.DropColumn(ctx, req.GetTable(), req.Column, req.Version)
	}
	auth.Audit(ctx, "drop input", err, "table", req.GetTable(), "partition", req.Partition, "site", req.Site, "load", req.Load, "column", req.Column)
	return new(api.Done), err
}

// bringUpToDate comes before the read of the version that a drop is for, so that this has every load that has been confirmed.
// It gives the sites that did not answer.
func bringUpToDate(ctx context.Context, l *ledger.Ledger, table string) ([]piece.Site, error) {
	if table == "" || !auth.From(ctx).May(auth.Administer) {
		return nil, nil
	}
	unheard, err := tabledb.Barriers{Ledger: &l.TableDB}.Flush(ctx, table)
	if errors.Is(err, core.ErrUndecodable) { // such a table can still be dropped
		return nil, nil
	}
	return unheard, err
}

func (s *Service) dropOutput(ctx context.Context, ref string) error {
	find := func(ctx context.Context, name string) (ledger.Job, error) {
		return findOutput(ctx, s.Ledger, name, false)
	}
	if isJobID(ref) {
		find = s.findNear // the write checks the rest
	}
	j, err := find(ctx, ref)
	if errors.Is(err, core.ErrUndecodable) && isJobID(ref) && auth.From(ctx).May(auth.Administer) {
		err = s.Ledger.DropUndecodableJob(ctx, tabledb.JobID(ref))
		auth.Audit(ctx, "drop a job that cannot be decoded", err, "job", ref)
		return err
	}
	if err != nil {
		return err
	}
	if err := mayChange(ctx, "drop", j); err != nil {
		return err
	}
	_, err = s.Ledger.DropOutput(ctx, j.ID, "by "+auth.From(ctx).Name)
	return err
}
