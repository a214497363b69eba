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
)

// A Rule keeps the values of a table's columns at some sites.
type Rule struct {
	// Sites are sorted.
	Sites []piece.Site `cbor:"1,keyasint"`
	// Columns are sorted, and in lower case. If there are none, the rule covers every column, also those that come later.
	Columns []string `cbor:"2,keyasint,omitempty"`
}

// Rules are all the residency rules at one revision of the ledger.
type Rules struct {
	// ByTable goes by a loaded or attached table's name, in lower case.
	ByTable map[string]Rule `cbor:"1,keyasint,omitempty"`
}

// OfTable gives the regions of a loaded or attached table.
func (r Rules) OfTable(table string) (regions piece.Regions) {
	table = strings.ToLower(table)
	rule, found := r.ByTable[table]
	if !found {
		return regions
	}
	region := piece.Region{Tables: []string{table}, Sites: rule.Sites}
	if len(rule.Columns) == 0 {
		return piece.Regions{All: region}
	}
	regions.Columns = map[string]piece.Region{}
	for _, column := range rule.Columns {
		regions.Columns[column] = region
	}
	return regions
}

// OfOutput gives the regions of a job's output.
func (r Rules) OfOutput(j Job) (regions piece.Regions) {
	if len(r.ByTable) == 0 {
		return regions
	}
	lineage := j.knownLineage()
	if len(lineage.Columns) == 0 {
		return piece.Regions{All: r.ofSources(lineage.OfColumn(""))}
	}
	regions.Columns = map[string]piece.Region{}
	for column, sources := range lineage.Columns {
		if region := r.ofSources(sources); region.Restricts() {
			regions.Columns[column] = region
		}
	}
	return regions
}

func (r Rules) ofSources(sources []SourceColumn) (region piece.Region) {
	for _, source := range sources {
		switch {
		case source.Table == anyTable:
			for table := range r.ByTable {
				region = region.And(r.OfTable(table).Whole())
			}
		case source.Column == "":
			region = region.And(r.OfTable(source.Table).Whole())
		default:
			region = region.And(r.OfTable(source.Table).Of(source.Column))
		}
	}
	return region
}

// knownLineage goes by the job's own record. If that has no lineage, another job's output may come from any table.
func (s Spec) knownLineage() (lineage Lineage) {
	if s.Lineage != nil {
		return *s.Lineage
	}
	for _, table := range s.Tables {
		if len(s.jobsBehind(table)) > 0 {
			table = anyTable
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
func (r Residency) Rules(ctx context.Context) (Rules, error) { return view(ctx, r.l, readRules) }

// readRules reads and guards.
func readRules(t *txn) (rules Rules, err error) {
	_, err = t.Get(residencyKey, &rules)
	return rules, err
}

// OfInputs gives what Job.Regions would be if these tables were pinned now.
func (r Residency) OfInputs(ctx context.Context, tables []Table) (map[string]piece.Regions, error) {
	return view(ctx, r.l, func(t *txn) (map[string]piece.Regions, error) { return regionsOf(t, pinsOf(tables)) })
}

// outputs lists the jobs whose outputs the pin reads.
func (p Pin) outputs() []JobID {
	if p.Reading == nil {
		return nil
	} else if p.Reading.Segments != nil { // asTable gives its creator the lineage of them all
		return []JobID{p.Reading.Segments.Table}
	}
	id, _ := JobOf(p.Reading.Attempt)
	return []JobID{id}
}

// regionsOf guards the rules that it goes by. It leaves out the inputs that have no restricted column.
func regionsOf(t *txn, pins []Pin) (all map[string]piece.Regions, err error) {
	rules, err := readRules(t)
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
		for _, id := range pin.outputs() {
			j, err := t.job(id)
			if err == nil && pin.segments() != nil {
				j, err = asTable(t, j)
			}
			if err != nil {
				return nil, err
			}
			regions = regions.And(rules.OfOutput(j))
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
func (r Residency) OfOutput(ctx context.Context, id JobID) (piece.Region, error) {
	return view(ctx, r.l, func(t *txn) (piece.Region, error) {
		j, err := t.job(id)
		if err != nil {
			return piece.Region{}, err
		}
		rules, err := readRules(t)
		return rules.OfOutput(j).Whole(), err
	})
}

// A HeadStart is what the sites are told of a job that begins beside the write which records it.
type HeadStart struct {
	Pin     []Pin                    `cbor:"1,keyasint"`
	Regions map[string]piece.Regions `cbor:"2,keyasint,omitempty"`
}

// Check gives ErrChanged if the job was submitted by way of a voter that had not heard of a rule. Its write will fail, but too late.
func (h HeadStart) Check(ctx context.Context, l *Ledger) error {
	reason, err := view(ctx, l.Local(), func(t *txn) (string, error) { return stricterRule(t, Job{Pin: h.Pin, Regions: h.Regions}) })
	if reason != "" {
		return fmt.Errorf("%s, so its input has %w", reason, ErrChanged)
	}
	return err
}
