package driver

// This file tells a job how many rejected lines it lacks. The driver counts those of the pinned version, and each site those in its cut.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

var rejectsForm = lazy.Regexp(`^table \S+ lacks \d+ rejected lines? in the partitions that the job reads`)

// mostRejectsNotes keeps a running total, which takes over its last run's warnings, from gaining one every night.
const mostRejectsNotes = 8

// askAboutRejects adds to the notes if the job reads a partition in which some loads have rejected lines.
func askAboutRejects(q *questionnaire, table tabledb.Table, loads []tabledb.Load, where string, notes *[]string) {
	if !piece.MayHaveRejects(table.Columns) {
		return
	}
	counts := tabledb.RejectedIn(loads)
	if len(counts) == 0 {
		return
	}
	q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: slices.Sorted(maps.Keys(counts)), TrueRows: true}, func(passed plan.PartitionAnswer) {
		var lines int64
		for _, partition := range passedByAny(passed) {
			lines += counts[partition]
		}
		noun := "lines"
		if lines == 1 {
			noun = "line"
		}
		if lines > 0 {
			*notes = append(*notes, fmt.Sprintf("table %s lacks %d rejected %s in the partitions that the job reads%s; `FROM rejects.%s` lists them",
				table.Name, lines, noun, where, table.Name))
		}
	})
}

// withFewRejectsNotes leaves out the notes of rejected lines beyond the first few.
func withFewRejectsNotes(warnings []string) []string {
	notes := 0
	return slices.DeleteFunc(warnings, func(w string) bool {
		if !rejectsForm.MatchString(w) {
			return false
		}
		notes++
		return notes > mostRejectsNotes
	})
}

// WarningsOfWriters gives those that a reader of a SQL table takes over from the jobs that wrote its rows: their doubts, and the
// latest notes of rejected lines and of expired rows. A note is no doubt, since that would keep the rows from being compacted for good.
func WarningsOfWriters(jobs []ledger.Job) []string {
	warnings, hasExpired := DoubtsOf(jobs...), map[string]bool{}
	for _, j := range slices.Backward(jobs) {
		for _, w := range j.Warnings {
			if rejectsForm.MatchString(w) && !slices.Contains(warnings, w) {
				warnings = append(warnings, w)
			} else if table := expiredForm.FindStringSubmatch(w); table != nil && !hasExpired[table[1]] {
				warnings, hasExpired[table[1]] = append(warnings, w), true
			}
		}
	}
	return withFewRejectsNotes(warnings)
}

// noteRejects is for a cut that has been made.
func (c *cutting) noteRejects(ctx context.Context) error {
	loads := c.tail.After(c.cut.After)
	loads = loads[:len(loads)-len(c.tail.After(max(c.cut.After, c.cut.End)))]
	if c.outdated || !c.cut.Made || len(tabledb.RejectedIn(loads)) == 0 {
		return nil
	}
	in, tables, err := c.inspection(ctx)
	if err != nil {
		return err
	}
	var q questionnaire
	askAboutRejects(&q, tables[0], loads, fmt.Sprintf(", from the newest loads of site %s", c.site), &c.warnings)
	return c.judgement.settle(ctx, in, tables, &q)
}
