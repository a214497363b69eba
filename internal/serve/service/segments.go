package service

// This file lists the parts of a SQL table for a download or a direct read. The client fetches each from the job that wrote it.

import (
	"context"
	"errors"
	"slices"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
)

func snapshotOf(ctx context.Context, from *ledger.Ledger, creator ledger.Job) (*ledger.TableSnapshot, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return ledger.SegmentsOf(from).CreatedBy(ctx, creator)
}

// A source is a finished output, or one version of a table that has a log.
type source struct {
	// job stands for the whole table, and gains the doubts of the segments that are read.
	job      ledger.Job
	columns  []piece.Column
	manifest piece.Manifest
	snapshot *ledger.TableSnapshot
	writers  []ledger.Job
}

func tableSource(creator ledger.Job, snapshot *ledger.TableSnapshot) source {
	return source{job: snapshot.AsJob(creator), columns: snapshot.Columns, snapshot: snapshot}
}

func readSource(ctx context.Context, s *Service, from *ledger.Ledger, j ledger.Job) (source, error) {
	if snapshot, err := snapshotOf(ctx, from, j); err != nil {
		return source{}, err
	} else if snapshot != nil {
		return tableSource(j, snapshot), nil
	}
	manifest, err := from.Manifest(ctx, j)
	if manifest.Detail = nil; err == nil {
		s.manifests.Add(j.ID, manifest) // its copies may have moved since it was last read
	}
	return source{job: j, columns: manifest.Columns, manifest: manifest}, err
}

// isAsCreated reports whether all its rows are still those that its job made, so that remarks on that job's input hold for them.
func (s *source) isAsCreated() bool { return s.snapshot == nil || s.snapshot.IsAsCreated() }

// parts leaves out the segments in which no row can pass one of the filters. It keeps one in any case, which gives the answer its columns.
func (s *source) parts(ctx context.Context, from *ledger.Ledger, filters ...tabledb.Filter) ([]*api.Part, error) {
	if s.snapshot == nil {
		return each(s.manifest.Parts, partOf), nil
	}
	parts, err := s.segments(ctx, from, filters)
	if err == nil {
		s.job.Partial, err = s.snapshot.Lacking(ctx, s.job.Partial, filters...)
	}
	return parts, err
}

func (s *source) segments(ctx context.Context, from *ledger.Ledger, filters []tabledb.Filter) ([]*api.Part, error) {
	if len(s.snapshot.Segments) == 0 {
		return blankOf(ctx, from, s.snapshot.Blank())
	}
	places, err := s.snapshot.Passing(ctx, filters...)
	if err != nil {
		return nil, err
	} else if len(places) == 0 {
		places = []int{len(s.snapshot.Segments) - 1}
	}
	located, err := ledger.SegmentsOf(from).Locate(ctx, s.snapshot, places)
	s.writers, s.job.Warnings, s.job.Partial, s.job.Output.Sites = located.Jobs, driver.WarningsOfWriters(located.Jobs), located.Partial(), located.Sites()
	return each(located.Parts, segmentOf), err
}

// blankOf gives one part with no rows, but with the columns of the table that a job has left empty.
func blankOf(ctx context.Context, from *ledger.Ledger, id tabledb.JobID) ([]*api.Part, error) {
	j, err := from.Job(ctx, id)
	if err != nil {
		return nil, err
	}
	m, err := from.Manifest(ctx, j)
	if err != nil {
		return nil, err
	}
	m.Parts[0].Rows = 0 // any that it has are markers
	return []*api.Part{segmentOf(ledger.SegmentPart{Part: m.Parts[0], Attempt: j.Attempt, Mask: piece.Mask{Markers: j.Does(ledger.Rewrite)}})}, nil
}

func segmentOf(p ledger.SegmentPart) *api.Part {
	id, _ := tabledb.JobOf(p.Attempt)
	part := partOf(p.Part)
	part.Segment = &api.Segment{Job: string(id), Index: int32(p.Index), Masked: p.Mask.OrNil() != nil, Partitions: p.Mask.Partitions, Only: p.Mask.Only, Deleted: p.Mask.Deleted}
	return part
}

// settled waits until the loss of one site could take back none of the rows.
func (s *source) settled(ctx context.Context, book *ledger.Ledger) error {
	for _, j := range append(slices.Clip(s.writers), s.job) {
		if _, err := book.Settled(ctx, j); err != nil {
			return err
		}
	}
	return nil
}

// outputOfTable is GetOutput for a table that has a log.
func outputOfTable(ctx context.Context, s *Service, from *ledger.Ledger, table source, req *api.OutputRequest) (*api.Output, error) {
	parts, err := table.parts(ctx, from)
	if err != nil {
		return nil, err
	}
	out := &api.Output{Job: jobOf(table.job), Columns: each(table.columns, columnOf), Parts: parts, Unconfirmed: req.Unconfirmed}
	out.TableVersion = ledger.BackupsOf(from).AboveForgotten(table.snapshot.LastWrite())
	if req.Unconfirmed {
		return out, nil
	} else if table.isAsCreated() {
		s.remarkOnInput(ctx, table.job, out.Job)
		newStaleness(s).remark(ctx, table.job, out.Job)
	}
	return out, table.settled(ctx, s.Ledger)
}

// maskOf gives the columns of the table that a job wrote to, and the mask that a client asks for. Any mask only leaves rows out.
func (d directReads) maskOf(ctx context.Context, id tabledb.JobID, part int, segment *api.Segment) ([]piece.Column, *piece.Mask, error) {
	reading, cancel := patiently(ctx)
	defer cancel()
	columns, mask, err := ledger.SegmentsOf(d.Ledger.Local()).FormOf(reading, id, part, segment.Deleted)
	if errors.Is(err, core.ErrNotFound) { // the nearest voter may be behind
		columns, mask, err = ledger.SegmentsOf(d.Ledger).FormOf(reading, id, part, segment.Deleted)
	}
	if err != nil {
		return nil, nil, err
	}
	mask.Partitions, mask.Only = segment.Partitions, segment.Only
	return columns, mask.OrNil(), nil
}
