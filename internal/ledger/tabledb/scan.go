package tabledb

// This file finds the splits that a job must read. It asks one question, "could the filter pass a row within these
// bounds?", at three levels: of each partition of each load, by the ledger alone; of each page of the loads that
// are left, by their indexes; and of each split of the pages that are left. So a job on tonight's rows reads tonight's
// lists, however many nights are kept, and no more than one batch of statistics is in memory at a time.

import (
	"context"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
)

// A Filter judges splits by their statistics. It is never called twice at once.
type Filter interface {
	// Columns names all those whose statistics it reads.
	Columns() []string
	// Judge gives a verdict for each split. It must give the same ones at every node.
	Judge(context.Context, []piece.Split) ([]piece.FilterMatch, error)
}

// StandIn is a split whose statistics, of the named columns, hold for all the rows of one of the load's partitions.
func (l Load) StandIn(partition string, columns []string) piece.Split {
	s := piece.Split{Rows: max(l.Splits.Rows, 1), Partition: partition}
	for _, name := range columns {
		named := func(s piece.Stats) bool { return strings.EqualFold(s.Column, name) }
		if i := slices.IndexFunc(l.Stats, named); i < 0 { // as when the column is hidden
			continue
		} else if j := slices.IndexFunc(l.Values[partition], named); j >= 0 {
			s.Stats = append(s.Stats, l.Values[partition][j])
		} else {
			s.Stats = append(s.Stats, l.Stats[i])
		}
	}
	return s
}

// Skip leaves out the partitions, and the loads, in which no row can pass the filter. It reads no list.
func Skip(ctx context.Context, loads []Load, filter Filter) (kept []Load, err error) {
	if loads, err = skipWhole(ctx, loads, filter); err != nil {
		return nil, err
	}
	var standIns []piece.Split
	columns := filter.Columns()
	for _, load := range loads {
		for _, p := range load.Partitions {
			standIns = append(standIns, load.StandIn(p.Name, columns))
		}
	}
	verdicts, err := filter.Judge(ctx, standIns)
	if err != nil {
		return nil, err
	}
	for _, load := range loads {
		var partitions []Partition
		for i, p := range load.Partitions {
			if !verdicts[i].Skip {
				partitions = append(partitions, p)
			}
		}
		if verdicts, load.Partitions = verdicts[len(load.Partitions):], partitions; len(partitions) > 0 {
			kept = append(kept, load)
		}
	}
	return kept, nil
}

// manyPartitions take about as long to describe as one more question takes to answer.
const manyPartitions = 256

// skipWhole judges the loads of many partitions by the bounds of all their rows, which rule out most earlier nights.
func skipWhole(ctx context.Context, loads []Load, filter Filter) ([]Load, error) {
	var standIns []piece.Split
	for _, load := range loads {
		if load.Values = nil; len(load.Partitions) >= manyPartitions {
			standIns = append(standIns, load.StandIn("", filter.Columns()))
		}
	}
	if len(standIns) == 0 {
		return loads, nil
	}
	verdicts, err := filter.Judge(ctx, standIns)
	if err != nil {
		return nil, err
	}
	var kept []Load
	for _, load := range loads {
		var verdict piece.FilterMatch
		if len(load.Partitions) >= manyPartitions {
			verdict, verdicts = verdicts[0], verdicts[1:]
		}
		if !verdict.Skip {
			kept = append(kept, load)
		}
	}
	return kept, nil
}

const (
	// Small loads are judged together, since each question costs a few milliseconds. These
	// bound the indexes, and the splits with statistics, that are in memory for that.
	loadsAtOnce, indexBytesAtOnce = 64, 4 << 20
	splitsAtOnce                  = filesAtOnce * splitlist.PageSplits
)

// Scan lists the splits of some loads in which a row may pass the filter, always in the same order. They have no
// statistics. If a file cannot be read, it is tried again for as long as retry says so, and nothing else is done twice.
// Retry may be called several times at once.
func (ls Lists) Scan(ctx context.Context, loads []Load, filter Filter, retry func(context.Context, *ListError) bool) ([]piece.Split, error) {
	if len(loads) == 1 && loads[0].Parts != nil {
		return ScanParts(ctx, loads[0], filter)
	}
	loads, err := Skip(ctx, loads, filter)
	s := scan{Lists: ls, filter: filter, columns: append([]string{}, filter.Columns()...), retry: retry}
	isDivided := func(load Load) bool { return load.only != nil }
	for i := 0; i < len(loads) && err == nil; i++ {
		if isDivided(loads[i]) {
			err = s.addDivided(ctx, loads[i])
		}
	}
	for loads = slices.DeleteFunc(loads, isDivided); len(loads) > 0 && err == nil; {
		n := prefix(loads[:min(len(loads), loadsAtOnce)], indexBytesAtOnce, func(load Load) int64 { return load.Splits.Index.Size })
		err, loads = s.addLoads(ctx, loads[:n]), loads[n:]
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat(s.kept...), nil
}

// prefix counts the first items that fit within a limit, and at least one.
func prefix[T any](items []T, limit int64, weight func(T) int64) int {
	for i, item := range items {
		if limit -= weight(item); limit < 0 {
			return max(i, 1)
		}
	}
	return len(items)
}

type scan struct {
	Lists
	filter  Filter
	columns []string // never nil, which would mean all
	retry   func(context.Context, *ListError) bool
	kept    [][]piece.Split
}

// A section is settled if all its splits are kept with this verdict, so that its page need not be read.
type section struct {
	splitlist.Section
	load    *Load
	settled *piece.FilterMatch
}

func patiently[T any](ctx context.Context, s *scan, read func() (T, error)) (T, error) {
	for {
		result, err := read()
		if failed, ok := err.(*ListError); !ok || !s.retry(ctx, failed) {
			return result, err
		}
	}
}

func (s *scan) addLoads(ctx context.Context, loads []Load) error {
	byLoad, err := InParallel(ctx, loads, func(ctx context.Context, load Load) (own []section, err error) {
		index, err := patiently(ctx, s, func() (*splitlist.Index, error) { return s.index(ctx, load) })
		if err != nil {
			return nil, err
		}
		all, err := index.Sections(s.columns)
		for _, each := range all {
			each.Bounds.Stats, each.Inner.Stats = withoutStats(each.Bounds.Stats, load.Hidden), withoutStats(each.Inner.Stats, load.Hidden)
			if each.HasAny(load.Has) {
				own = append(own, section{Section: each, load: &load})
			}
		}
		return own, err
	})
	if err != nil {
		return err
	}
	sections, err := s.judgePages(ctx, slices.Concat(byLoad...))
	for len(sections) > 0 && err == nil {
		n := prefix(sections, splitsAtOnce, func(each section) int64 { return int64(each.Len()) })
		err, sections = s.addSections(ctx, sections[:n]), sections[n:]
	}
	return err
}

// addDivided reads all of a fold's splits, since only their order says where its units lie.
func (s *scan) addDivided(ctx context.Context, load Load) error {
	splits, err := patiently(ctx, s, func() ([]piece.Split, error) { return s.WithStats(ctx, load) })
	if err != nil {
		return err
	}
	splits = load.masked(splits)
	verdicts, err := s.filter.Judge(ctx, splits)
	for i, verdict := range verdicts {
		if splits[i].Stats, splits[i].Meets = nil, verdict.Meets; !verdict.Skip {
			s.kept = append(s.kept, splits[i:i+1])
		}
	}
	return err
}

// judgePages leaves out the sections whose bounds rule them out, and settles those of which no split could be skipped.
// That is most of them under most filters. Settling is always safe: a term that the outer bounds meet, every split meets.
func (s *scan) judgePages(ctx context.Context, sections []section) (kept []section, err error) {
	var bounds []piece.Split
	for _, each := range sections {
		if each.HasPage() {
			bounds = append(bounds, each.Bounds, each.Inner)
		}
	}
	verdicts, err := s.filter.Judge(ctx, bounds)
	if err != nil {
		return nil, err
	}
	for _, each := range sections {
		if each.HasPage() {
			outer, inner := verdicts[0], verdicts[1]
			if verdicts = verdicts[2:]; outer.Skip {
				continue
			} else if !inner.Skip && len(each.Inner.Stats) == len(each.Bounds.Stats) {
				each.settled = &outer
			}
		}
		kept = append(kept, each)
	}
	return kept, nil
}

func (s *scan) addSections(ctx context.Context, sections []section) error {
	bySection, err := InParallel(ctx, sections, func(ctx context.Context, each section) ([]piece.Split, error) {
		if each.settled != nil {
			return each.load.own(each.Splits()), nil
		}
		return patiently(ctx, s, func() ([]piece.Split, error) { return s.withStats(ctx, *each.load, each.Section, s.columns) })
	})
	if err != nil {
		return err
	}
	var unsettled []piece.Split
	for i, each := range sections {
		if each.settled == nil {
			unsettled = append(unsettled, bySection[i]...)
		}
	}
	verdicts, err := s.filter.Judge(ctx, unsettled)
	if err != nil {
		return err
	}
	for i, splits := range bySection {
		kept := splits[:0]
		for _, split := range splits {
			verdict := sections[i].settled
			if verdict == nil {
				verdict, verdicts = &verdicts[0], verdicts[1:]
			}
			if split.Stats, split.Meets = nil, verdict.Meets; !verdict.Skip {
				kept = append(kept, split)
			}
		}
		if len(kept) < len(splits) {
			kept = slices.Clone(kept) // or it would keep the whole section's memory
		}
		s.kept = append(s.kept, kept)
	}
	return nil
}
