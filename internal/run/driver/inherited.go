package driver

// This file decides which warnings a job takes over from the outputs that it reads.
//
// An output that was made before a date had been loaded lacks that date's rows for good, and so does whatever is made from it.
// The exception is a later run of the same output that reads both the old one and that very date, as a running total does
// each night. Warnings are stored as sentences, so they are read here in the forms that this package and package await write.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/lazy"
	"braid/internal/base/period"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

const neverRead = " came after an earlier run, and no run since has asked for it"

var (
	doubtForm   = lazy.Regexp(`^table (\S+) may lack rows that the job should have read: (.*)$`)
	expiredForm = lazy.Regexp(`^some rows of table (\S+) up to .* have expired and were not read`)
	missingDate = lazy.Regexp(`^(?:no site has loaded (.+?)(?: yet.*)?|(.+)` + neverRead + `)$`)
)

func doubtOf(table string, doubts []string) string {
	return fmt.Sprintf("table %s may lack rows that the job should have read: %s", table, strings.Join(doubts, "; "))
}

// mostBetween bounds the search for a job's last run among the jobs that it was made from.
const mostBetween = 64

// inheritedWarnings gives those of a job's inputs, as they hold for the job itself once it has pinned the given tables.
func inheritedWarnings(ctx context.Context, pool *kernel.Pool, from *ledger.Ledger, j ledger.Job, tables []tabledb.Table) (warnings []string, _ error) {
	for name, id := range j.Inputs {
		if slices.ContainsFunc(tables, func(t tabledb.Table) bool { return t.Name == name && t.Reading.Log() != nil }) {
			continue // see ChooseSegments
		}
		input, err := from.Job(ctx, id)
		if err != nil {
			return nil, err
		}
		warnings = append(warnings, input.Warnings...)
	}
	if j.Name == "" && j.Creates == nil || !slices.ContainsFunc(warnings, doubtForm.MatchString) {
		return warnings, nil
	}
	last, between, err := lastRunOf(ctx, from, j)
	if err != nil || last.ID == "" {
		return warnings, err
	}
	u := update{pool, []run{{j.Spec, tables}}}
	for _, step := range between {
		if pinned, err := from.Input(ctx, step); err == nil { // or else nothing shows what it read, and the warning stays
			u.runs = append(u.runs, run{step.Spec, pinned})
		}
	}
	for i, warning := range warnings {
		if slices.Contains(last.Warnings, warning) {
			warnings[i] = u.revise(ctx, warning)
		}
	}
	return slices.DeleteFunc(warnings, func(w string) bool { return w == "" }), ctx.Err()
}

// lastRunOf finds the output that a job replaces, if that went into it, and the jobs that were submitted since and went into it too.
func lastRunOf(ctx context.Context, from *ledger.Ledger, j ledger.Job) (last ledger.Job, between []ledger.Job, _ error) {
	ids := slices.Compact(slices.Sorted(maps.Values(j.Inputs)))
	for i := 0; i < min(len(ids), mostBetween); i++ {
		input, err := from.Job(ctx, ids[i])
		sameTable := j.Creates != nil && input.Creates != nil && j.Creates.Found.Key == input.Creates.Found.Key
		switch {
		case errors.Is(err, core.ErrNotFound):
		case err != nil:
			return last, nil, err
		case sameTable || j.Name != "" && j.IsNamed(input.Name):
			if input.Seq > last.Seq {
				last = input
			}
		case input.Seq > last.Seq:
			between = append(between, input)
			for _, id := range slices.Sorted(maps.Values(input.Inputs)) {
				if !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	return last, slices.DeleteFunc(between, func(step ledger.Job) bool { return step.Seq < last.Seq }), nil
}

// A run is a job with its input.
type run struct {
	spec   ledger.Spec
	tables []tabledb.Table
}

// An update is the jobs that lead from an output to its next version.
type update struct {
	pool *kernel.Pool
	runs []run
}

// revise takes the dates that the update adds out of a warning, and gives "" if nothing is left. A date that has
// come and is not added is still missing, and is told of as that.
func (u update) revise(ctx context.Context, warning string) string {
	parts := doubtForm.FindStringSubmatch(warning)
	if parts == nil {
		return warning
	}
	table, doubts := parts[1], strings.Split(parts[2], "; ")
	var left []string
	for _, doubt := range doubts {
		missing := missingDate.FindStringSubmatch(doubt)
		if missing == nil {
			left = append(left, doubt)
			continue
		}
		date, added := missing[1]+missing[2], false
		for _, r := range u.runs {
			if earliest, there := r.has(table, date); there {
				doubt, added = date+neverRead, added || r.asksFor(ctx, u.pool, table, date, earliest)
			}
		}
		if !added {
			left = append(left, doubt)
		}
	}
	if len(left) < len(doubts) && len(doubts) >= namedAtMost { // the warning may have had no room for others
		left = append(left, "an earlier run had further doubts")
	}
	if len(left) == 0 {
		return ""
	}
	return doubtOf(table, left)
}

// has reports whether a run's version of a table has rows of a date, or a seal for it. It also gives that version's earliest date.
func (r run) has(table, date string) (earliest period.Period, there bool) {
	wanted, _ := period.Parse(date)
	for _, t := range r.tables {
		if !strings.EqualFold(t.Name, table) {
			continue
		}
		for _, load := range t.Loads {
			there = there || t.SealedAt(load.Site)(date)
			for _, partition := range load.Partitions {
				if p, dated := period.Parse(partition.Name); dated && partition.HasTrueRows() {
					if there = there || wanted.Contains(p); earliest.Name == "" || p.Start.Before(earliest.Start) {
						earliest = p
					}
				}
			}
		}
	}
	return earliest, there
}

// asksFor reports whether one of a run's scans passes a date, and rules out an earlier one. A scan that may read every
// date shows nothing, since it may pick another night's rows by a column that is not the partition's. So does one that cannot be planned.
func (r run) asksFor(ctx context.Context, pool *kernel.Pool, table, date string, earliest period.Period) bool {
	question := plan.PartitionQuestion{Table: table, Partitions: []string{earliest.Name, date}}
	answers, err := plan.Partitions(ctx, pool, Query(r.spec, r.tables), []plan.PartitionQuestion{question})
	return err == nil && slices.ContainsFunc(answers[0], func(passed []string) bool {
		return slices.Contains(passed, date) && !slices.Contains(passed, earliest.Name)
	})
}
