package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// lateSitesGap is the longest between two questions to a waiting job's driver.
const lateSitesGap = 10 * time.Second

// reportLateSites sends a job's status whenever it waits for other late input than
// before. It ends once the job runs, so a job that never waits costs nothing.
func (s *Service) reportLateSites(ctx context.Context, j ledger.Job, stream *connect.ServerStream[api.JobStatus]) {
	told := ""
	for gap := progressGap; j.Reported().State == ledger.Waiting && ctxtime.Sleep(ctx, gap); gap = min(gap+progressGap, lateSitesGap) {
		if now, err := s.Ledger.Local().Job(ctx, j.ID); err == nil {
			j = now
		}
		if j.Reported().State != ledger.Waiting || j.Driver != s.site && s.farAsks.Wait(ctx) != nil {
			return
		}
		if status, _ := s.live(ctx, j, false); status.Remedy != "" && status.Waiting != told && ctx.Err() == nil {
			if told = status.Waiting; stream.Send(statusOf(j, status, false, s.Ledger.Now())) != nil {
				return
			}
		}
	}
}

// lastLoads says when each site last loaded the job's tables, as it pinned them
// or, before that, as they are. Nothing shows that unsealed rows are complete, so
// this is what a user has to judge by. Loads that have since been dropped may be missing.
func (s *Service) lastLoads(ctx context.Context, j ledger.Job) (all []*api.LastLoad, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	pins := slices.DeleteFunc(slices.Clone(j.Pin), func(p tabledb.Pin) bool { return p.Reading != nil })
	tables, err := s.Ledger.Pinned(ctx, pins...)
	for _, name := range j.Tables {
		if err == nil && len(j.Pin) == 0 && j.Inputs[name] == "" {
			var table tabledb.Table
			table, err = s.Ledger.Local().Table(ctx, name)
			tables = append(tables, table)
		}
	}
	if errors.Is(err, core.ErrNotFound) {
		err = nil // the table has been dropped
	}
	for _, table := range tables {
		waitedForSeals := len(table.SealBy) > 0 && len(j.Pin) > 0
		if len(j.Partial) > 0 || !waitedForSeals && !allSealed(table) {
			all = append(all, lastLoadsOf(table)...)
		}
	}
	return all, err
}

// allSealed reports whether every site with rows has sealed every partition that any has.
func allSealed(table tabledb.Table) bool {
	holdings := table.Holdings()
	var partitions []string
	for _, h := range holdings {
		partitions = append(partitions, table.PartitionsAt(h.Site)...)
	}
	partitions = slices.Compact(slices.Sorted(slices.Values(partitions)))
	for _, h := range holdings {
		sealed := table.SealedAt(h.Site)
		if slices.ContainsFunc(partitions, func(name string) bool { return !sealed(name) }) {
			return false
		}
	}
	return true
}

func lastLoadsOf(table tabledb.Table) (sites []*api.LastLoad) {
	last := map[piece.Site]time.Time{}
	for _, load := range table.Loads {
		if at := cmp.Or(load.Committed, load.Began); at.After(last[load.Site]) {
			last[load.Site] = at
		}
	}
	watermarks := shownWatermarks(table)
	for _, site := range slices.Sorted(maps.Keys(last)) {
		sites = append(sites, &api.LastLoad{Table: table.Name, Site: string(site), Time: timeOf(last[site]), Watermark: timeOf(watermarks[site])})
	}
	return sites
}
