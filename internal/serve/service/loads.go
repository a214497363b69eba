package service

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
	"braid/internal/run/driver"
	"braid/internal/serve/auth"
)

// surveyFor bounds the search for lost splits or for readers. It is half of a client's usual patience.
const surveyFor = 30 * time.Second

// Loads lists a table's loads, and the rows that can be brought back.
func (s *Service) Loads(ctx context.Context, req *api.LoadsRequest) (*api.LoadsResponse, error) {
	reading, cancel := patiently(ctx)
	defer cancel()
	publishEverywhere(reading, s.Mesh, s.Ledger, tabledb.TableID(req.Table))
	table, err := s.Ledger.Table(reading, req.Table)
	if err := cmp.Or(checkPartition(req.Partition), err); err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, surveyFor)
	defer cancel()
	selection := tabledb.Selection{Partition: req.Partition, Site: piece.Site(req.Site), Load: piece.Owner(req.Load)}.In(table)
	res, loads, replaced := new(api.LoadsResponse), selection.Select(table.Loads), selection.Select(table.Replaced)
	if !req.Lost { // only a whole load can be healed
		if loads, err = asLoaded(ctx, s.Ledger, table, selection, loads); err != nil {
			return nil, err
		}
	}
	switch displaced := table.ReplacedBy(selection.Load); {
	case req.Lost:
		loads, err = s.onlyLost(ctx, loads)
		replaced = nil
	case req.Load != "" && len(loads)+len(replaced)+len(displaced) == 0:
		err = fmt.Errorf("table %s%v: %w", table.Name, selection, core.ErrNotFound)
	case req.Load != "":
		replaced = append(displaced, replaced...)
		res.Readers, err = s.readers(ctx, table.Name, replaced)
	}
	onlyTombstones := func(load tabledb.Load) bool { return load.Sum() == tabledb.Partition{} }
	res.Loads, replaced = each(slices.DeleteFunc(loads, onlyTombstones), tableLoadOf), slices.DeleteFunc(replaced, onlyTombstones)
	for _, load := range replaced {
		for len(load.Partitions) > 0 {
			by := *load.Partitions[0].Replaced
			entry := tableLoadOf(load.Only(func(p tabledb.Partition) bool { return p.Replaced.By == by.By }))
			entry.ReplacedBy, entry.Reverted, entry.KeptUntil = string(by.By), by.By == "", timeOf(by.At.Add(tabledb.RevertFor))
			if !entry.Reverted || req.Load != "" {
				res.Loads = append(res.Loads, entry)
			}
			load = load.Only(func(p tabledb.Partition) bool { return p.Replaced.By != by.By })
		}
	}
	slices.SortStableFunc(res.Loads, func(a, b *api.TableLoad) int { return a.Began.AsTime().Compare(b.Began.AsTime()) })
	return res, err
}

const publishMethod = "service.Publish"

// publishEverywhere has a listing show what busy sites have just loaded into a table, or into any if its id is empty.
// It waits only briefly, and not at all for a site that is dark.
func publishEverywhere(ctx context.Context, m *mesh.Mesh, l *ledger.Ledger, tableID string) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var asking sync.WaitGroup
	for _, site := range m.Sites() {
		if site == m.Self().Site() {
			asking.Go(func() { _ = publishHere(ctx, l, tableID) })
		} else if m.Reachable(site) {
			asking.Go(func() { _, _ = mesh.CallLead[string, struct{}](ctx, m, site, publishMethod, tableID) })
		}
	}
	asking.Wait()
}

func publishHere(ctx context.Context, l *ledger.Ledger, tableID string) error {
	changed, _, err := l.Log.Changes(ctx)
	if err != nil {
		return err
	}
	tables := tabledb.Except(slices.Collect(maps.Keys(changed)), func(id string) bool { return id != cmp.Or(tableID, id) })
	_, err = tabledb.InParallel(ctx, tables, func(ctx context.Context, id string) (none struct{}, _ error) {
		return none, l.Log.Publisher.Flush(ctx, id)
	})
	return err
}

// asLoaded puts in the place of each merged load those that users made. One that the selection names is listed as it is.
func asLoaded(ctx context.Context, l *ledger.Ledger, table tabledb.Table, selection tabledb.Selection, selected []tabledb.Load) ([]tabledb.Load, error) {
	merges := tabledb.Merges{Ledger: &l.TableDB}
	if selection.Load != "" {
		holder, found, err := merges.Holder(ctx, table, selection.Load)
		if !found || slices.ContainsFunc(holder.Partitions, tabledb.Partition.HasEnded) {
			return selected, err
		}
		members, err := merges.MembersOf(ctx, holder)
		return selection.Select(members), err
	}
	members, err := tabledb.InParallel(ctx, selected, func(ctx context.Context, load tabledb.Load) ([]tabledb.Load, error) {
		if members, err := merges.MembersOf(ctx, load); err == nil {
			return members, nil
		}
		return []tabledb.Load{load}, ctx.Err() // its list is out of reach
	})
	return slices.Concat(members...), err
}

func tableLoadOf(load tabledb.Load) *api.TableLoad {
	sum := load.Sum()
	entry := &api.TableLoad{
		Id: string(load.ID), Site: string(load.Site), Began: timeOf(load.Began), Options: load.Options, Attached: load.Attached != 0,
		Files: int64(sum.Files), Rows: sum.TrueRows(), Bytes: sum.Bytes,
	}
	if load.Origin() != load.Site {
		entry.Origin = string(load.Origin())
	}
	for _, p := range load.Partitions {
		if p.Name != "" {
			entry.Partitions = append(entry.Partitions, p.Name)
		}
	}
	return entry
}

func (s *Service) onlyLost(ctx context.Context, loads []tabledb.Load) (damaged []tabledb.Load, err error) {
	bySite, lost := map[piece.Site][]tabledb.Load{}, map[tabledb.LoadPartition]bool{}
	for _, load := range loads {
		bySite[load.Site] = append(bySite[load.Site], load)
	}
	for site, own := range bySite {
		units, err := s.lostAt(ctx, site, own, reportWithin, func(map[piece.Hash][]piece.Node) {}) // only a site's own nodes can have its disks read
		if err != nil {
			return nil, fmt.Errorf("%w; --site asks only one site", err)
		}
		for _, unit := range units {
			lost[unit] = true
		}
	}
	for _, load := range loads {
		if load = load.Only(func(p tabledb.Partition) bool { return lost[tabledb.LoadPartition{Load: load.ID, Partition: p.Name}] }); len(load.Partitions) > 0 {
			damaged = append(damaged, load)
		}
	}
	return damaged, nil
}

// readers lists the jobs that read replaced rows, or an output that was made from them. One that waits is already bound to such outputs.
func (s *Service) readers(ctx context.Context, table string, replaced []tabledb.Load) ([]*api.Job, error) {
	if len(replaced) == 0 {
		return nil, nil
	}
	jobs, err := s.Ledger.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	var readers []ledger.Job
	stale := map[tabledb.JobID]bool{}
	for _, j := range jobs { // the oldest first, so an output comes before its readers
		if !givesRows(j) {
			continue
		}
		for _, input := range j.Inputs {
			stale[j.ID] = stale[j.ID] || stale[input]
		}
		if stale[j.ID] = stale[j.ID] || s.readReplaced(ctx, j, table, replaced); stale[j.ID] {
			readers, stale[cmp.Or(j.TableID(), j.ID)] = append(readers, j), true // a table goes by its creator
		}
	}
	return jobsFor(ctx, s.Ledger, readers)
}

// readReplaced reports whether the job itself may have read any of the replaced rows.
func (s *Service) readReplaced(ctx context.Context, j ledger.Job, table string, replaced []tabledb.Load) bool {
	var seen []piece.Split
	if i := slices.IndexFunc(j.Pin, func(p tabledb.Pin) bool { return strings.EqualFold(p.Table, table) }); i >= 0 {
		for _, load := range replaced {
			seen = append(seen, each(j.Saw(load, j.Pin[i]), func(partition string) piece.Split { return partitionOnly(load, partition) })...)
		}
	}
	return len(seen) > 0 && s.mayHaveRead(ctx, j, table, seen)
}

// partitionOnly stands for a partition by the statistics of its own columns alone. A job that found
// no match among the old rows' values still read them, and may find one among the new.
func partitionOnly(load tabledb.Load, partition string) piece.Split {
	return piece.Split{Rows: 1, Partition: partition, Stats: load.Values[partition]}
}

// mayHaveRead is false only if the job's filters exclude all the splits. A job that can no
// longer be planned, or for which no time is left, may have read them.
func (s *Service) mayHaveRead(ctx context.Context, j ledger.Job, table string, splits []piece.Split) bool {
	if ctx.Err() != nil {
		return true
	}
	tables, err := s.Ledger.Pinned(ctx, j.Pin...)
	if err != nil {
		return true
	}
	p, err := plan.Make(ctx, s.Pool, driver.Query(j.Spec, tables))
	if err != nil {
		return true
	}
	for _, stage := range p.Stages {
		for _, side := range stage.Sides {
			if side.Scan != nil && strings.EqualFold(side.Scan.Table, table) {
				if kept, err := plan.Prune(ctx, s.Pool, side.Scan, splits); err != nil || len(kept) > 0 {
					return true
				}
			}
		}
	}
	return false
}

// Revert undoes a replacement at this site.
func (s *Service) Revert(ctx context.Context, req *api.RevertRequest) (_ *api.RevertResponse, err error) {
	defer func() { auth.Audit(ctx, "revert a replacement", err, "table", req.Table, "load", req.Load) }()
	if err := cmp.Or(s.checkSite(req.Site), s.checkTakesRows(req.Table)); err != nil {
		return nil, err
	}
	if req.Load == "" {
		return nil, invalid("name the load to revert")
	}
	writing, cancel := patiently(ctx)
	defer cancel()
	may := tabledb.RevertOptions{Administrator: auth.From(ctx).May(auth.Administer), KeepTypes: req.KeepTypes}
	back, err := tabledb.RevertWith(writing, &s.Ledger.TableDB, req.Table, piece.Owner(req.Load), s.Mesh.Self(), may)
	if err != nil {
		return nil, err
	}
	res := &api.RevertResponse{Rows: back.TrueRows()}
	res.Readers, _ = s.readersOfReverted(ctx, req.Table, piece.Owner(req.Load)) // the revert stands, and the client says that the list may be short
	return res, nil
}

// readersOfReverted lists the jobs that read the rows which a revert has just taken out.
func (s *Service) readersOfReverted(ctx context.Context, name string, load piece.Owner) ([]*api.Job, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyFor)
	defer cancel()
	table, err := s.Ledger.Table(ctx, name)
	if err != nil {
		return nil, err
	}
	gone := slices.DeleteFunc(slices.Clone(table.Replaced), func(l tabledb.Load) bool { return l.ID != load && l.StandsFor != load })
	return s.readers(ctx, table.Name, gone)
}
