package ledger

// This file says where the values of a table's or an output's columns must stay.
//
// All rules are in one record, by table name, so that one guard covers them and a rule outlives its table. An output has no
// rule of its own. It is looked up through the output's lineage, so a later declaration reaches it too.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// RegionsOf gives the regions of a job's output.
func RegionsOf(r tabledb.Rules, j Job) (regions piece.Regions) {
	if len(r.ByTable) == 0 {
		return regions
	}
	lineage := j.knownLineage()
	if len(lineage.Columns) == 0 {
		return piece.Regions{All: r.OfSources(lineage.OfColumn(""))}
	}
	regions.Columns = map[string]piece.Region{}
	for column, sources := range lineage.Columns {
		if region := r.OfSources(sources); region.Restricts() {
			regions.Columns[column] = region
		}
	}
	return regions
}

// knownLineage goes by the job's own record. If that has no lineage, another job's output may come from any table.
func (s Spec) knownLineage() (lineage Lineage) {
	if s.Lineage != nil {
		return *s.Lineage
	}
	for _, table := range s.Tables {
		if len(s.jobsBehind(table)) > 0 {
			table = tabledb.AnyTable
		}
		lineage.Tables = append(lineage.Tables, strings.ToLower(table))
	}
	return lineage
}

// Residency reads and changes the rules.
type Residency struct{ l *Ledger }

// ResidencyOf goes by a handle.
func ResidencyOf(l *Ledger) Residency { return Residency{l} }

// Rules reads all the rules.
func (r Residency) Rules(ctx context.Context) (tabledb.Rules, error) {
	return view(ctx, r.l, func(t *txn) (tabledb.Rules, error) { return tabledb.ReadRules(t.TableTxn) })
}

// OfInputs gives what Job.Regions would be if these tables were pinned now.
func (r Residency) OfInputs(ctx context.Context, tables []tabledb.Table) (map[string]piece.Regions, error) {
	return view(ctx, r.l, func(t *txn) (map[string]piece.Regions, error) { return regionsOf(t, tabledb.PinsOf(tables)) })
}

// regionsOf guards the rules that it goes by. It leaves out the inputs that have no restricted column.
func regionsOf(t *txn, pins []tabledb.Pin) (all map[string]piece.Regions, err error) {
	rules, err := tabledb.ReadRules(t.TableTxn)
	if err != nil || len(rules.ByTable) == 0 {
		return nil, err
	}
	// A finished job's record changes with each repair, but never so that it is restricted further. So it needs no guard.
	guards := len(t.Guards)
	defer func() { t.Guards = t.Guards[:guards] }()
	for _, pin := range pins {
		var regions piece.Regions
		if pin.Version >= 0 {
			regions = rules.OfTable(pin.Table)
		}
		for _, id := range pin.Outputs() {
			j, err := t.job(id)
			if err == nil && pin.Segments() != nil {
				j, err = asTable(t, j)
			}
			if err != nil {
				return nil, err
			}
			regions = regions.And(RegionsOf(rules, j))
		}
		if regions.Whole().Restricts() {
			if all == nil {
				all = map[string]piece.Regions{}
			}
			all[pin.Table] = regions
		}
	}
	return all, nil
}

// stricterRule says why a running job must not go on, if a rule restricts its input further than when that was pinned.
func stricterRule(t *txn, j Job) (reason string, err error) {
	now, err := regionsOf(t, j.Pin)
	for _, table := range slices.Sorted(maps.Keys(now)) {
		if !j.Regions[table].Within(now[table]) {
			return fmt.Sprintf("since the job began, it has been declared that %v", now[table].Whole()), nil
		}
	}
	return "", err
}

// OfOutput gives the region of a job's whole output. It reads the job first, so the rules are at least as new as that record.
func (r Residency) OfOutput(ctx context.Context, id tabledb.JobID) (piece.Region, error) {
	return view(ctx, r.l, func(t *txn) (piece.Region, error) {
		j, err := t.job(id)
		if err != nil {
			return piece.Region{}, err
		}
		rules, err := tabledb.ReadRules(t.TableTxn)
		return RegionsOf(rules, j).Whole(), err
	})
}

// A HeadStart is what the sites are told of a job that begins beside the write which records it.
type HeadStart struct {
	Pin     []tabledb.Pin            `cbor:"1,keyasint"`
	Regions map[string]piece.Regions `cbor:"2,keyasint,omitempty"`
}

// Check gives ErrChanged if the job was submitted by way of a voter that had not heard of a rule. Its write will fail, but too late.
func (h HeadStart) Check(ctx context.Context, l *Ledger) error {
	reason, err := view(ctx, l.Local(), func(t *txn) (string, error) { return stricterRule(t, Job{Pin: h.Pin, Regions: h.Regions}) })
	if reason != "" {
		return fmt.Errorf("%s, so its input has %w", reason, core.ErrChanged)
	}
	return err
}
