package service

// This file gives a deferred job the input of its own night, and refuses one that is out of the order of nights.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/plan/syntax"
)

// A turnKeeper records where a submission stands in the order of nights.
type turnKeeper struct{ service *Service }

// fixTurn notes what a deferred job's submission must not leave to its binding, which may come nights later: the jobs
// that its names mean, and an earlier refusal of its request.
func (k turnKeeper) fixTurn(ctx context.Context, spec *ledger.Spec) error {
	s, names := k.service, slices.Clone(spec.Deferral.Reads)
	if len(names) == 0 && spec.Statement == "" { // see deferBehind
		read, err := s.TablesRead(ctx, &api.TablesReadRequest{Sql: spec.SQL, SearchPath: spec.SearchPath, Lenient: true})
		if err != nil {
			return err
		}
		names = read.Names
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	// Most names are no job's, which the nearest voter shows without a round trip. If it is behind, refuseLaterInput has the name.
	isNoJob := func(name string) bool {
		_, found, err := newestNamed(ctx, s.Ledger.Local(), name, anyJob)
		return !found && err == nil
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return spec.Inputs[name] != "" || name == syntax.Fold(spec.Name) || slices.Contains(spec.SubmittedWith, name) ||
			slices.Contains(spec.Deferral.Writes, name) || checkName("job", name) != nil || isNoJob(name)
	})
	if len(names) == 0 && !spec.Deferral.ReadsItsTarget() {
		return nil
	}
	book, err := ledger.CaughtUp(ctx, s.Ledger)
	if err != nil {
		return err
	}
	spec.Inputs = maps.Collect(maps.All(spec.Inputs))
	for _, name := range names {
		// A job without an output may yet lose its name to a table of the folder, so that is left to refuseLaterInput.
		if j, found, err := newestNamed(ctx, book, name, anyJob); err != nil {
			return err
		} else if !found || !mayHaveOutput(j) {
			continue
		} else if isTable, err := isTableOrView(ctx, book, name); err != nil {
			return err
		} else if !isTable {
			spec.Inputs[name] = j.ID
		}
	}
	spec.Deferral.RefusedAt, err = ledger.Nights{Ledger: book}.RefusedAt(ctx, *spec)
	return err
}

// An earlierWrite turns back a folder's query, which is then deferred with these reads.
type earlierWrite struct{ reads []string }

func (earlierWrite) Error() string { return "an earlier job is yet to write what the query reads" }

// findEarlierWrite gives an earlierWrite if an open statement of one of its user's folders writes what a folder's query reads.
func findEarlierWrite(ctx context.Context, l *ledger.Ledger, spec ledger.Spec) error {
	if spec.Deferral != nil || spec.Statement != "" || len(spec.SubmittedWith) == 0 || len(spec.Uses) == 0 {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	book, err := ledger.CaughtUp(ctx, l)
	if err != nil {
		return err
	}
	reads := each(spec.Consulted, func(use ledger.Use) string { return use.Key.Unique() })
	last := ledger.Job{Spec: ledger.Spec{User: spec.User, Deferral: &ledger.Deferral{Reads: reads}}, Seq: math.MaxInt64}
	open, err := book.OpenJobs(ctx)
	if slices.ContainsFunc(open, last.ConflictsWith) {
		return earlierWrite{reads}
	}
	return err
}

// withInputsRunAgain lets the repeat of a failed job read a later run of an input, if that is for the same night.
func withInputsRunAgain(ctx context.Context, l *ledger.Ledger, first ledger.Job, repeat ledger.Spec) (ledger.Spec, error) {
	if first.Deferral == nil || !first.State.Ended() || first.State == ledger.Finished {
		return repeat, nil
	}
	repeat.Inputs = maps.Collect(maps.All(repeat.Inputs))
	for name, id := range first.Deferral.Inputs {
		if _, given := repeat.Inputs[name]; given || name == syntax.Fold(first.Name) {
			continue
		}
		old, err := l.Job(ctx, id)
		if errors.Is(err, core.ErrNotFound) || err == nil && old.Night == "" {
			continue
		} else if err != nil {
			return repeat, err
		}
		again, found, err := newestNamed(ctx, l, name, func(j ledger.Job) bool { return j.IsOfNight(old.Night) })
		if err != nil {
			return repeat, err
		} else if found {
			repeat.Inputs[name] = again.ID
		}
	}
	return repeat, nil
}

// refuseLaterInput keeps a name that was not fixed at submission from meaning what may be a later night's job.
func refuseLaterInput(ctx context.Context, l *ledger.Ledger, spec ledger.Spec, query prepared) error {
	for name, id := range query.inputs {
		if spec.Binds == nil || spec.Inputs[name] != "" {
			continue
		}
		input, err := l.Job(ctx, id)
		if err != nil {
			return err
		} else if input.Seq < spec.Binds.Seq || input.IsOfNight(spec.Night) {
			continue
		}
		meant, _, err := newestNamed(ctx, l, name, func(j ledger.Job) bool { return j.Seq < spec.Binds.Seq })
		if err != nil || !input.IsOfNight(meant.Night) {
			return cmp.Or(err, refuse("%s is now job %s, which was submitted later and may be another night's; %s", name, id, runByHand))
		}
	}
	return nil
}

const runByHand = "if its SQL is still right, run that with `braid sql`"

func refuseOvertaken(later ledger.Job) error {
	return refuse("the later job %s has changed a table that this one uses, so it would not do what it would have done "+
		"in its turn; %s", later.ID, runByHand)
}

// refuseOutOfOrder looks at the jobs that have ended. Those that are open keep their order by waiting for each other.
func refuseOutOfOrder(ctx context.Context, l *ledger.Ledger, j ledger.Job) error {
	if j.Try() > 1 {
		// A late insert or overwrite of partitions undoes nothing of a later night.
		statement, _ := ddl.Parse(j.SQL)
		adds := statement != nil && statement.Verb == ddl.Insert && (!statement.Write.Overwrite || len(statement.Write.Partition) > 0)
		ends := func(other ledger.Job) bool { return other.ID == j.ID || j.WasOvertakenBy(other, adds) }
		if found, err := l.FindJobs(ctx, ledger.JobSearch{Limit: 1, Where: ends}); err != nil {
			return err
		} else if len(found) > 0 && found[0].ID != j.ID {
			return refuseOvertaken(found[0])
		}
	}
	if !j.Deferral.ReadsItsTarget() || j.AnyDates && j.Turn() == j.Seq {
		return nil
	}
	switch n, err := (ledger.Nights{Ledger: l}).NeighboursOf(ctx, j); {
	case err != nil:
		return err
	case n.Overtaker.ID != "":
		return refuseOvertaken(n.Overtaker)
	case n.Unfinished.ID != "" && !j.AnyDates:
		return refuse("it builds on what an earlier night has written, and that night's job %s is %s; repeat the nights in order, "+
			"with --retry and the same request ids, or add --any-dates to go on without that one", n.Unfinished.ID, n.Unfinished.State)
	}
	return nil
}

// recordRefusedStatement is recordRefusal for a statement that reads its own table. A request with neither a date nor
// an id of its user's is not recorded, since its correction could not be told from the next night.
func (k turnKeeper) recordRefusedStatement(ctx context.Context, spec ledger.Spec, refusal error) error {
	s := k.service
	if spec.Night == "" && strings.HasPrefix(spec.RequestID, api.DrawnRequestID) || s.checkLedgerQuota(ctx) != nil {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	err := ledger.Nights{Ledger: s.Ledger}.RecordRefusedStatement(ctx, spec, s.site, refusal.Error())
	if !errors.Is(err, core.ErrInvalid) {
		return err
	}
	return nil // the history has forgotten this request's first refusal
}
