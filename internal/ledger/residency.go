package ledger

// This file changes residency rules, and brings what the ledger already has under a new one.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// Restrict gives a table a rule, and returns the one that is then in force. The table need not exist yet. The sites replace
// those of an earlier rule, but the columns add to its own, so that none is freed by being left out.
// Call Enforce afterwards, which is safe to repeat.
func (r Residency) Restrict(ctx context.Context, table string, asked tabledb.Rule) (rule tabledb.Rule, err error) {
	asked.Sites, asked.Columns = slices.Compact(slices.Sorted(slices.Values(asked.Sites))), slices.Clone(asked.Columns)
	for i, column := range asked.Columns {
		asked.Columns[i] = strings.ToLower(column)
	}
	if len(asked.Sites) < 2 {
		return rule, fmt.Errorf("%w: a region needs at least two sites, since every output is kept at two", core.ErrInvalid)
	}
	if err := r.recordLineages(core.ApartFromCall(ctx)); err != nil {
		return rule, err
	}
	name := strings.ToLower(table)
	err = r.l.update(ctx, func(t *txn) error {
		h, err := t.History(tabledb.TableID(table))
		if err != nil {
			return err
		}
		rules, err := tabledb.ReadRules(t.TableTxn)
		whole, unpaused := h.Whole() // a load that is yet to be published may have a restricted value in its partition's name
		if err := cmp.Or(err, unpaused); err != nil {
			return err
		}
		if rules.ByTable == nil {
			rules.ByTable = map[string]tabledb.Rule{}
		}
		old := rules.ByTable[name]
		rule = asked.After(old)
		rules.ByTable[name] = rule
		t.Put(tabledb.ResidencyKey, rules)
		now := whole.Latest()
		if len(now.Columns) > 0 {
			added := tabledb.Rule{Columns: tabledb.Except(asked.Columns, func(column string) bool { return slices.Contains(old.Columns, column) })}
			err = added.CheckColumns(table, now.Columns)
		}
		for _, load := range slices.Concat(now.Loads, now.Loading, now.Replaced) {
			err = cmp.Or(err, tabledb.CheckPartitionNames(rules.OfTable(name), tabledb.PartitionNames(load.Partitions)))
		}
		return cmp.Or(err, checkPartitionColumns(t, rules))
	})
	return rule, err
}

// End takes a table's rule away, if it has one. That frees all outputs of the table too.
func (r Residency) End(ctx context.Context, table string) error {
	return r.l.update(ctx, func(t *txn) error {
		rules, err := tabledb.ReadRules(t.TableTxn)
		if _, found := rules.ByTable[strings.ToLower(table)]; found {
			delete(rules.ByTable, strings.ToLower(table))
			t.Put(tabledb.ResidencyKey, rules)
		}
		return err
	})
}

// An Enforcement is what Enforce has done, and what it has found outside the region.
type Enforcement struct {
	// Bounds says that records of loads had bounds of restricted columns.
	Bounds bool
	// Series counts the series of slices that were dropped.
	Series int
	// Restarted are the running jobs that began again.
	Restarted []tabledb.JobID
	// Outputs have copies outside their regions, which the keepers will move. Stranded ones have fewer than two sites to go to.
	Outputs, Stranded []tabledb.JobID
	// Histories counts the ended jobs that read the table under a weaker rule or none. Their errors and keys may have its values.
	Histories int
	// Inherited are loads of the region's sites that an heir outside it holds.
	Inherited []tabledb.Load
}

// Enforce applies a table's rule to what was stored or begun before it.
func (r Residency) Enforce(ctx context.Context, table string) (e Enforcement, err error) {
	ctx = core.ApartFromCall(ctx)
	if e.Restarted, err = r.restartJobs(ctx); err != nil {
		return e, err
	}
	all, err := SlicesOf(r.l).AllSeries(ctx)
	for _, series := range all {
		if err == nil && tabledb.TableID(series.Table) == tabledb.TableID(table) {
			e.Series, err = e.Series+1, SlicesOf(r.l).Remove(ctx, series.Recipe)
		}
	}
	for more := true; more && err == nil; e.Bounds = e.Bounds || more {
		err = r.l.update(ctx, func(t *txn) (err error) {
			more, err = tabledb.WithholdStored(t.TableTxn, table)
			return err
		})
	}
	if err != nil {
		return e, err
	}
	ofSegments, err := SegmentsOf(r.l).withholdBounds(ctx)
	if e.Bounds = e.Bounds || ofSegments; err != nil {
		return e, err
	}
	return e, r.survey(ctx, table, &e)
}

// restartJobs gives a new attempt, on the same input, to each job that runs under a weaker rule. Sites then delete the old one's files.
func (r Residency) restartJobs(ctx context.Context) (restarted []tabledb.JobID, err error) {
	open, err := view(ctx, r.l, func(t *txn) ([]Job, error) { return t.openJobs(kv.PassOver) })
	if err != nil {
		return nil, err
	}
	due := make([]bool, len(open))
	var restarting errgroup.Group
	restarting.SetLimit(submitWindow)
	for i, listed := range open {
		restarting.Go(func() error {
			_, err := r.l.change(ctx, listed.ID, func(t *txn, j Job) (Job, error) {
				reason, err := stricterRule(t, j)
				if reason == "" || err != nil || j.State != Running {
					return j, err
				}
				due[i], j = true, j.onSameInput(fmt.Sprintf("job %s started again: %s", j.ID, reason))
				j.Regions, err = regionsOf(t, j.Pin)
				return j, err
			})
			return err
		})
	}
	err = restarting.Wait()
	for i, j := range open {
		if due[i] {
			restarted = append(restarted, j.ID)
		}
	}
	return restarted, err
}

// survey finds what lies outside a table's region.
func (r Residency) survey(ctx context.Context, table string, e *Enforcement) error {
	rules, badRules := r.Rules(ctx)
	jobs, badJobs := r.l.Jobs(ctx)
	loaded, err := r.l.Table(ctx, table)
	if errors.Is(err, core.ErrNotFound) {
		err = nil
	}
	if err := cmp.Or(badRules, badJobs, err); err != nil {
		return err
	}
	e.Inherited = tabledb.Except(loaded.Loads, func(load tabledb.Load) bool { return rules.OfLoad(load).Allows(load.Site) })
	name := strings.ToLower(table)
	for _, j := range jobs {
		region := RegionsOf(rules, j).Whole()
		switch {
		case j.Life(j.Attempt) != Kept || !slices.Contains(region.Tables, name) || len(region.Among(j.Output.Sites)) == len(j.Output.Sites):
		case len(region.Sites) < 2:
			e.Stranded = append(e.Stranded, j.ID)
		default:
			e.Outputs = append(e.Outputs, j.ID)
		}
		if j.State.Ended() && ranWithout(j, name, rules) {
			e.Histories++
		}
	}
	return nil
}

// ranWithout reports whether a job read a table's rows before its present rule. Of one that read them in a copy, it can tell only if there was no rule.
func ranWithout(j Job, table string, rules tabledb.Rules) bool {
	var known piece.Region
	for _, pin := range j.Pin {
		if known = known.And(j.Regions[pin.Table].Whole()); tabledb.TableID(pin.Table) == tabledb.TableID(table) {
			return !j.Regions[pin.Table].Within(rules.OfTable(table))
		}
	}
	return len(j.Pin) > 0 && !slices.Contains(known.Tables, table) && slices.Contains(RegionsOf(rules, j).Whole().Tables, table)
}

// recordLineages traces the jobs that read outputs and were stored without a lineage. Every rule would otherwise apply to them.
func (r Residency) recordLineages(ctx context.Context) error {
	open, badOpen := r.l.OpenJobs(ctx)
	kept, badKept := r.l.KeptJobs(ctx)
	var recording errgroup.Group
	recording.SetLimit(submitWindow)
	for _, listed := range tabledb.Except(slices.Concat(open, kept), func(j Job) bool { return j.Lineage != nil || len(j.Inputs) == 0 }) {
		recording.Go(func() error {
			_, err := r.l.change(ctx, listed.ID, withLineage)
			return err
		})
	}
	return cmp.Or(badOpen, badKept, recording.Wait())
}

func withLineage(t *txn, j Job) (Job, error) {
	if j.Lineage != nil {
		return j, nil
	}
	lineage, err := newTracer(t).lineageOf(j)
	j.Lineage = &lineage
	return j, err
}

// Release frees the output of a finished job from every rule, present and future. That also holds for
// what later jobs compute from it. Who may read it does not change.
func (r Residency) Release(ctx context.Context, id tabledb.JobID) error {
	if snapshot, err := SegmentsOf(r.l).Latest(ctx, id); err != nil {
		return err
	} else if snapshot != nil { // the job stands for the table that it created
		return SegmentsOf(r.l).release(ctx, snapshot)
	}
	_, err := r.l.change(ctx, id, func(t *txn, j Job) (Job, error) {
		if j.Life(j.Attempt) != Kept {
			return j, fmt.Errorf("%w: job %s has no output to release", core.ErrInvalid, id)
		}
		return released(t, j)
	})
	return err
}

func released(t *txn, j Job) (Job, error) {
	j, err := withLineage(t, j)
	j.Lineage = &Lineage{Sources: j.Lineage.Sources}
	return j, err
}
