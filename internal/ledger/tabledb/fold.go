package tabledb

// This file swaps published loads for others with the same rows: many for one fold, or a merged one for a member and the rest.
//
// One write ends the old loads and adds the new, as for a heal. Older pins keep the old ones, and First keeps anyone from taking
// the new for new rows. A fold lists the units that it was made of, so the slices and copies of those stay in use.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// A FoldedLoad is a load of the table that a fold has taken the place of. The rows of each partition are in the order of these.
type FoldedLoad struct {
	ID        piece.Owner `cbor:"1,keyasint"`
	Since     int64       `cbor:"2,keyasint"`
	Committed time.Time   `cbor:"3,keyasint"`
	Positions Positions   `cbor:"4,keyasint"`
	// Parts are by the fold's partitions as they were at first.
	Parts []FoldedPart `cbor:"5,keyasint"`
	// Times has the bounds of its columns of dates and times, by which a job takes a unit as wholly within its dates.
	Times []FoldedTime `cbor:"6,keyasint,omitempty"`
}

// A FoldedPart is one of its partitions.
type FoldedPart struct {
	_     struct{} `cbor:",toarray"`
	Name  string   `cbor:"1,keyasint"`
	Rows  int64    `cbor:"2,keyasint"`
	Bytes int64    `cbor:"3,keyasint"`
	// Deliveries is as in Partition.
	Deliveries int `cbor:"4,keyasint"`
}

// A FoldedTime bounds one column.
type FoldedTime struct {
	_      struct{} `cbor:",toarray"`
	Column string   `cbor:"1,keyasint"`
	Min    string   `cbor:"2,keyasint"`
	Max    string   `cbor:"3,keyasint"`
	Second string   `cbor:"4,keyasint"`
}

func foldedOf(load Load, columns []piece.Column) FoldedLoad {
	f := FoldedLoad{ID: load.ID, Since: load.Since, Committed: load.Committed, Positions: load.Positions}
	for _, p := range load.Partitions {
		f.Parts = append(f.Parts, FoldedPart{Name: p.Name, Rows: p.Rows, Bytes: p.Bytes, Deliveries: p.Deliveries})
	}
	for _, s := range load.Stats {
		isTime := func(c piece.Column) bool { return c.Name == s.Column && piece.IsTimeType(c.Type) }
		if !s.Inexact && s.Nulls < load.Splits.Rows && slices.ContainsFunc(columns, isTime) {
			f.Times = append(f.Times, FoldedTime{Column: s.Column, Min: s.Min, Max: s.Max, Second: s.Second})
		}
	}
	return f
}

// hasUnits reports whether the load is a fold whose rows still lie as they were folded. One that has been moved is a unit of its own, as any load is.
func (l Load) hasUnits() bool { return len(l.Folded) > 0 && len(l.Was) == 0 }

// Unfolded puts in the place of each fold the loads that it was made of. They have the fold's partitions, as far as they had rows or files there.
// They tell of units and their arrivals, and cannot be read.
func Unfolded(loads []Load) []Load {
	if !slices.ContainsFunc(loads, Load.hasUnits) {
		return loads
	}
	count := 0
	for i := range loads {
		count += max(1, len(loads[i].Folded))
	}
	return slices.AppendSeq(make([]Load, 0, count), EachUnfolded(loads))
}

// EachUnfolded is Unfolded for a caller that keeps none of them. A year of one site's batches would take 450 MB.
func EachUnfolded(loads []Load) iter.Seq[Load] {
	return func(yield func(Load) bool) {
		for _, fold := range loads {
			if !fold.hasUnits() {
				if !yield(fold) {
					return
				}
				continue
			}
			for _, f := range fold.Folded {
				if load := f.within(fold); len(load.Partitions) > 0 && !yield(load) {
					return
				}
			}
		}
	}
}

func (f FoldedLoad) within(fold Load) Load {
	load := fold
	load.ID, load.Since, load.First, load.Committed, load.Positions, load.Folded, load.Partitions = f.ID, f.Since, 0, f.Committed, f.Positions, nil, nil
	for _, part := range f.Parts {
		if at, found := findPartition(fold.Partitions, part.Name); found {
			p := fold.Partitions[at]
			// Only the whole fold counts its rejected lines, so they are put on its members only if it has nothing else.
			if p.HasTrueRows() {
				p.Rejected = 0
			} else {
				p.Rejected = part.Rows
			}
			p.Rows, p.Bytes, p.Deliveries = part.Rows, part.Bytes, part.Deliveries
			load.Partitions = append(load.Partitions, p)
		}
	}
	if load.isWholeUnit = isWhole(&fold); len(f.Times) > 0 {
		load.Stats = slices.Clone(fold.Stats)
	}
	for _, bounds := range f.Times {
		if i := slices.IndexFunc(load.Stats, func(s piece.Stats) bool { return s.Column == bounds.Column && !s.Inexact }); i >= 0 {
			load.Stats[i].Min, load.Stats[i].Max, load.Stats[i].Second = bounds.Min, bounds.Max, bounds.Second
		}
	}
	return load
}

// Fold swaps some loads of the table's latest version, which MayMerge and are alike, for the open load of BeginEmpty that has an id.
// It gives ErrChanged if they have changed meanwhile.
func (m Merges) Fold(ctx context.Context, h History, id piece.Owner, loads []Load) error {
	fold, err := m.build(ctx, h, id, loads, func(piece.Owner) bool { return true })
	if err != nil {
		return err
	}
	for _, load := range loads {
		fold.Folded = append(fold.Folded, foldedOf(load, h.columnsAt(load.Since)))
	}
	return m.swap(ctx, h.Id, loads, fold)
}

// owingMembers has jobs wait after the drop of a whole batch or fold, as when its splits are lost. Its files lie with many
// loaders, and the first that loads again must not pass for all of them.
func (h Head) owingMembers(dropped Load, lost Losses) Head {
	if names := Brief(slices.Concat(slices.Collect(maps.Values(lost))...)); dropped.Members > 1 && len(names) > 0 {
		h.FailedLoads = append(slices.Clip(h.FailedLoads), FailedLoad{Site: dropped.Site, Partitions: names, Since: h.Version + 1})
	}
	return h
}

// refuseFolded stops the drop of a load whose record has been ended by a fold, and not by an earlier try.
func (h History) refuseFolded(id piece.Owner) error {
	if id == "" {
		return nil
	}
	for _, load := range h.Latest().Loads {
		if slices.ContainsFunc(load.Folded, func(f FoldedLoad) bool { return f.ID == id }) {
			return fmt.Errorf("%s has %w: it has been folded into %s; `braid loads %s` lists the loads that can be dropped", id, core.ErrChanged, load.ID, h.Name)
		}
	}
	return nil
}

// swap commits merged loads in the place of those that they were made of.
func (m Merges) swap(ctx context.Context, table string, old []Load, made ...merged) error {
	for _, load := range made {
		if err := load.draft.Secure(ctx, m.Ledger.Files); err != nil {
			return err
		}
	}
	return m.Ledger.update(ctx, func(t *Txn) error {
		h, err := t.History(table)
		if open, _ := h.Load(made[0].ID); err != nil || open.Since != 0 {
			return err
		}
		var first int64
		for _, was := range old {
			record, _ := h.Load(was.ID)
			if !slices.Equal(record.In(h.Version).Partitions, was.Partitions) {
				return fmt.Errorf("%s has %w", was.ID, core.ErrChanged)
			}
			t.dropLoad(h, record)
			first = max(first, record.FirstVersion())
		}
		rules, err := ReadRules(t)
		for _, load := range made {
			load.First, load.Since = first, h.Version+1
			err = errors.Join(err, load.put(t, h, rules.OfTable(h.Name)))
		}
		t.Advance(h.Head)
		return err
	})
}

func (load merged) put(t *Txn, h History, regions piece.Regions) error {
	if _, open := h.Load(load.ID); !open {
		return givenUp(load.ID)
	} else if len(load.Partitions) == 0 {
		t.Bury(h, load.ID)
		return nil
	}
	load.Load, _ = load.withheldBy(regions)
	t.PutCommitted(h.Id, load.Load)
	t.Writes = append(t.Writes, load.draft.Writes()...)
	return nil
}

// withheldBy takes the bounds of restricted columns out of a record.
func (l Load) withheldBy(regions piece.Regions) (_ Load, changed bool) {
	l.Stats, changed = withhold(regions, l.Stats)
	if changed {
		l.Folded = slices.Clone(l.Folded)
		for i, f := range l.Folded {
			l.Folded[i].Times = Except(f.Times, func(t FoldedTime) bool { return regions.Of(t.Column).Restricts() })
		}
	}
	return l, changed
}

// Divided parts a fold's rows between the units that a test chooses and the others. Either load may have no partitions. They can be scanned,
// and their sums are of their own rows. It also counts the chosen units.
func (l Load) Divided(chosen func(load piece.Owner, partition string) bool) (within, without Load, found int) {
	folded := l.Folded
	if !l.hasUnits() {
		folded = nil
	}
	within, without = l, l
	within.Partitions, without.Partitions = nil, nil
	for _, p := range l.Partitions {
		var in, out selectedRows
		if folded == nil && chosen(l.ID, p.Name) {
			in.units++
		}
		for _, f := range folded {
			if i := slices.IndexFunc(f.Parts, func(part FoldedPart) bool { return part.Name == p.Name }); i >= 0 {
				side, from := &out, in.rows+out.rows
				if chosen(f.ID, p.Name) {
					side = &in
				}
				side.add(from, f.Parts[i].Rows)
			}
		}
		switch found += in.units; {
		case in.units == 0:
			without.Partitions = append(without.Partitions, p)
		case out.units == 0:
			within.Partitions = append(within.Partitions, p)
		default:
			in.addTo(&within, p)
			out.addTo(&without, p)
		}
	}
	return within, without, found
}

// selectedRows are some units of one partition of a fold.
type selectedRows struct {
	units  int
	rows   int64
	ranges []piece.RowRange
}

func (s *selectedRows) add(from, rows int64) {
	s.units, s.rows = s.units+1, s.rows+rows
	if n := len(s.ranges); n > 0 && s.ranges[n-1].Before == from {
		s.ranges[n-1].Before += rows
	} else {
		s.ranges = append(s.ranges, piece.RowRange{From: from, Before: from + rows})
	}
}

func (s *selectedRows) addTo(load *Load, p Partition) {
	if load.only == nil {
		load.only = map[string][]piece.RowRange{}
	}
	p.Rows, p.Bytes = s.rows, int64(float64(p.Bytes)*float64(s.rows)/float64(max(p.Rows, 1)))
	load.only[p.Name], load.Partitions = s.ranges, append(load.Partitions, p)
}

// masked leaves of all the splits of a load's partitions, in their order, only the rows that Divided has given it.
func (l Load) masked(splits []piece.Split) (kept []piece.Split) {
	passed := map[string]int64{}
	for _, s := range splits {
		ranges, divided := l.only[s.Partition]
		var own []piece.RowRange
		for _, r := range ranges {
			if r = r.Shifted(-passed[s.Partition]).Within(s.Rows); r.Len() > 0 {
				own = append(own, r)
			}
		}
		if passed[s.Partition] += s.Rows; divided && len(own) == 0 {
			continue
		} else if divided && own[0].Len() < s.Rows {
			s.Mask = &piece.Mask{Rows: own}
		}
		kept = append(kept, s)
	}
	return kept
}

// Granted reads, at the nearest member, the tables that a site has had a grant for.
func (m Merges) Granted(ctx context.Context, site piece.Site) ([]History, error) {
	all, err := view(ctx, m.Ledger.Local(), (*Txn).Histories)
	return Except(all, func(h History) bool { return h.Grants.Of(site).Written == 0 }), err
}

// Current reads a table by the leader.
func (m Merges) Current(ctx context.Context, table string) (History, error) {
	return view(ctx, m.Ledger, func(t *Txn) (History, error) { return t.PeekHistory(TableID(table)) })
}
