package slicer

// This file records by which columns jobs shuffle their tables. That is done under any policy, so that the doctor can say what a copy would gain.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/decide/waves"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

// Uses are written once no job has ended for recordAfter, or have waited recordWithin. So a night makes few writes for them.
const recordAfter, recordWithin = 2 * time.Second, time.Minute

// A useNotes has the uses that this site's jobs have shown, and that are not in the ledger yet.
type useNotes struct {
	mu          sync.Mutex
	byTable     map[string]waves.Use
	first, last time.Time
}

func (n *useNotes) add(use waves.Use) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.last = time.Now(); n.byTable == nil {
		n.byTable, n.first = map[string]waves.Use{}, n.last
	}
	n.byTable[use.Table] = n.byTable[use.Table].Plus(use)
}

func (n *useNotes) takeIfDue() (due map[string]waves.Use) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.last) >= recordAfter || time.Since(n.first) >= recordWithin {
		due, n.byTable = n.byTable, nil
	}
	return due
}

// A scan is a side that a copy by one of its key's columns could serve.
type scan struct {
	waves.Use // of this side alone
	// columns has one for each term of the key, and an empty one for a term that is computed.
	columns []string
}

// scanOf reports false for a side that no copy would suit.
func (s *Slicer) scanOf(ctx context.Context, finder *driver.SliceFinder, stage *piece.Stage, side int, shuffled int64) (one scan, suits bool) {
	if slicing.WhyNoCopy(stage, side) != "" || stage.Single {
		return one, false
	}
	from, days := stage.Sides[side].Scan, 1
	for _, column := range stage.KeyColumnsOf(side) {
		one.columns = append(one.columns, strings.ToLower(column))
	}
	switch table := finder.Table(from.Table); {
	case table == nil || len(one.plainColumns()) == 0:
		return one, false
	case table.IsOutput():
		sources, _ := ledger.SlicesOf(s.Ledger.Local()).SourcesOfKey(ctx, *table, one.columns) // without them, it has no columns
		own := one.columns
		one, suits = scanBehind(sources), true
		one.Derived = s.derivedOf(ctx, *table, own, one.columns, shuffled)
	default:
		scanned, err := finder.Scanned(ctx, from)
		one.Table, one.Clock = strings.ToLower(table.Name), clockOf(from, ^uint64(0))
		units := unitsOf(*table, one.Clock)
		days = waves.DaysRead(tabledb.Except(units, func(u waves.Unit) bool { return scanned.Eligible[u.Unit] == 0 }), units, s.Ledger.Now())
		suits = err == nil && days > 0 && waves.SuitsCopy(days, scanned.Bytes, shuffled)
	}
	one.Shuffles = []waves.Shuffle{{Columns: one.plainColumns(), Days: days, Bytes: float32(shuffled), Runs: 1}}
	return one, suits && one.Table != ""
}

// scanBehind credits a shuffle of a job's output to the table that its key comes from. With a copy of that table by the key,
// a staging table is written already divided by it.
func scanBehind(sources []tabledb.SourceColumn) (one scan) {
	for _, source := range sources {
		if one.Table = cmp.Or(one.Table, source.Table); source.Table != one.Table {
			source.Column = ""
		}
		one.columns = append(one.columns, source.Column)
	}
	return one
}

// derivedOf describes a shuffle of a SQL table that statements change, by some of its own columns and their sources.
func (s *Slicer) derivedOf(ctx context.Context, table tabledb.Table, own, sources []string, shuffled int64) (derived []waves.Derived) {
	pin := table.Reading.Log()
	if pin == nil {
		return nil
	}
	located, err := ledger.SegmentsOf(s.Ledger).LocatePinned(ctx, pin)
	if err != nil || len(located.Parts) == 0 { // the next night shows it again
		return nil
	}
	since := located.Segments[pin.AllPlaces()[0]].ID.Commit
	for i, from := range sources {
		if from != "" {
			derived = append(derived, waves.Derived{Table: string(pin.Table), Column: own[i], From: from, Since: since, Bytes: float32(shuffled)})
		}
	}
	return derived
}

func (s scan) plainColumns() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s.columns))), func(column string) bool { return column == "" })
}

// noteUse takes the stages that a job has run.
func (s *Slicer) noteUse(ctx context.Context, f driver.Finished) {
	for n := range f.Stages {
		stage := &f.Stages[n]
		var scans []scan
		for i := range stage.Sides {
			size := heldBytes(f.Query, f.Held, stage, i)
			if size < waves.LeastBytes/2 {
				continue
			}
			if one, suits := s.scanOf(ctx, f.Slices, stage, i, size); suits {
				shuffle := &one.Shuffles[0]
				if shuffle.Named = nameOf(f.Job) != ""; !f.LinksBind {
					shuffle.Bytes = 0
				} else if !f.ReadSlices { // pieces whose keys lie at one site never cross a link
					shuffle.Bytes = float32(min(size, f.Sent))
				}
				if !f.LinksBind || !shuffle.Named && f.Job.Writes == nil {
					one.Derived = nil
				}
				slog.Debug("a job shuffled a table", "job", f.Job.ID, "table", one.Table, "key", shuffle.Columns, "days", shuffle.Days, "bytes", int64(shuffle.Bytes))
				scans = append(scans, one)
			}
		}
		for i, one := range scans {
			for _, other := range slices.Concat(scans[:i], scans[i+1:]) {
				one.Joins = append(one.Joins, one.joinsWith(other)...)
			}
			s.uses.add(one.Use)
		}
	}
}

func (s scan) joinsWith(other scan) (joins []waves.Join) {
	for term, column := range s.columns[:min(len(s.columns), len(other.columns))] {
		if column != "" && other.columns[term] != "" {
			joins = append(joins, waves.Join{Column: column, With: waves.Key{Table: other.Table, Column: other.columns[term]}, Runs: 1})
		}
	}
	return joins
}

// recordUses is a duty. What a lead has not written when it stops is lost, and the next night shows it again.
func (s *Slicer) recordUses(ctx context.Context, _ keep.Policy) (_ time.Duration, err error) {
	due := s.uses.takeIfDue()
	if len(due) == 0 {
		return recordAfter / 2, nil
	}
	tables, now := s.newTables(), s.Ledger.Now()
	for name, more := range due {
		table, failed := tables.get(ctx, name)
		if failed == nil {
			failed = keep.KeyUses(s.Ledger).Update(ctx, tabledb.TableID(name), func(old *waves.Use) (*waves.Use, error) {
				var use waves.Use
				if old != nil {
					use = *old
				}
				use = use.At(now).Plus(more)
				return new(use.Through(table.Version, table.unitsBy(use.Clock), now)), nil
			})
		}
		if failed != nil && !errors.Is(failed, core.ErrNotFound) {
			s.uses.add(more)
			err = errors.Join(err, failed)
		}
	}
	return recordAfter / 2, errors.Join(err, s.forgetUses(ctx, now))
}

// forgetUses deletes those that have faded away, as a dropped table's does.
func (s *Slicer) forgetUses(ctx context.Context, now time.Time) error {
	all, err := keep.KeyUses(s.Ledger.Local()).All(ctx)
	for id, use := range all {
		if err == nil && len(use.At(now).Shuffles) == 0 {
			err = keep.KeyUses(s.Ledger).Delete(ctx, id)
		}
	}
	return err
}

// isCopied reports whether copies serve most of what a stage scans. Its sides then get no slices of their own, whose homes would differ.
func (s *Slicer) isCopied(ctx context.Context, finder *driver.SliceFinder, size func(side int) int64, stage *piece.Stage) bool {
	var balance int64
	for i, side := range stage.Sides {
		if side.Scan == nil {
			continue
		}
		served := slices.ContainsFunc(finder.Series(), func(series ledger.Series) bool {
			return series.Copy != nil && series.Stopped == "" && sqltext.SameName(series.Table, side.Scan.Table) &&
				sqltext.SameName(series.Copy.Key().Name, stage.LeadingColumn(i))
		})
		if served {
			_, served = s.scanOf(ctx, finder, stage, i, size(i))
		}
		if served {
			balance += size(i) + 1
		} else {
			balance -= size(i)
		}
	}
	return balance > 0
}
