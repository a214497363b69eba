package ledger

// This file records what a job's output is computed from, so that rights and residency rules follow rows into their copies.
// The record has everything that its inputs' records had, since those may expire first.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/access"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// A Lineage says what a job's output is computed from. Its names are in lower case.
type Lineage struct {
	// Sources has every table, view and named output on the way.
	Sources access.Sources `cbor:"1,keyasint"`
	// Tables has those of them that are loaded or attached, sorted, or anyTable. A release empties it and Columns.
	Tables []string `cbor:"2,keyasint,omitempty"`
	// Columns has, for columns of the output, the columns of the Tables that their values are computed from. Read it with OfColumn.
	Columns map[string][]tabledb.SourceColumn `cbor:"3,keyasint,omitempty"`
	// Basis is a digest of the inputs' columns when the query was planned. With other columns it may compute other values, as COLUMNS(*) does.
	Basis piece.ID `cbor:"4,keyasint,omitzero"`
	// Unfinished has a digest of the lineage of each input that was still to be made then.
	// Such a job's own pin may find other sources, and a retry may give a deferred one other SQL.
	Unfinished map[tabledb.JobID]piece.ID `cbor:"5,keyasint,omitempty"`
}

// OfColumn gives what one column of the output is computed from. One that is not recorded may come from anything in the Tables.
func (l Lineage) OfColumn(name string) (from []tabledb.SourceColumn) {
	if from, recorded := l.Columns[strings.ToLower(name)]; recorded && name != "" {
		return from
	}
	for _, table := range l.Tables {
		from = append(from, tabledb.SourceColumn{Table: table})
	}
	return from
}

// basisOf ignores the order of the tables, and their names' case.
func basisOf(tables []tabledb.Table) piece.ID {
	columns := map[string][]string{}
	for _, table := range tables {
		if table.Reading.Log() != nil {
			columns[strings.ToLower(table.Name)] = []string{table.Reading.Seen.Sources}
		}
		for _, c := range table.Columns {
			columns[strings.ToLower(table.Name)] = append(columns[strings.ToLower(table.Name)], c.Name)
		}
	}
	return piece.Name(columns)
}

// lineageAtPin gives the lineage of a job that runs on these tables. Since it was submitted they may have gained columns, or rows from other sources.
// Every column may then come from anything, unless the query has been planned on them and its columns are given.
func lineageAtPin(t *txn, j Job, tables []tabledb.Table, columns map[string][]tabledb.SourceColumn) (*Lineage, error) {
	if j.Lineage == nil {
		return nil, nil
	}
	tr := newTracer(t)
	now, err := tr.trace(j.Spec, columns)
	if err != nil {
		return nil, err
	}
	both := j.Lineage.union(now, nil)
	holds := j.Lineage.Basis == basisOf(tables) && len(both.Tables) == len(j.Lineage.Tables)
	for id, digest := range j.Lineage.Unfinished {
		holds = holds && tr.known[id] != nil && columnsDigest(*tr.known[id]) == digest
	}
	if holds {
		both.Columns, both.Basis = j.Lineage.Columns, j.Lineage.Basis
	} else if len(columns) > 0 {
		both.Columns, both.Basis = now.Columns, basisOf(tables)
	}
	return &both, nil
}

// lineageBeforePin is for a job that fails while it waits. Its driver may have planned it on its finished inputs as they are by now.
func lineageBeforePin(t *txn, j Job) (*Lineage, error) {
	tr, lineage := newTracer(t), j.Lineage
	for _, id := range j.Inputs {
		input, err := tr.job(id)
		if err == nil && input.State == Finished {
			var now Lineage
			now, err = tr.output(id)
			lineage = lineage.alsoFrom(now.Sources)
		}
		if err != nil && !errors.Is(err, core.ErrNotFound) && !errors.Is(err, kv.ErrUndecodable) { // which its driver cannot have read either
			return j.Lineage, err
		}
	}
	return lineage, nil
}

// alsoFrom gives a copy that needs the rights to further sources. A job without a lineage is traced whenever it is asked about.
func (l *Lineage) alsoFrom(sources access.Sources) *Lineage {
	if l == nil {
		return nil
	}
	wider := *l
	wider.Sources = l.Sources.And(sources)
	return &wider
}

// columnsDigest covers all that OfColumn goes by.
func columnsDigest(j Job) piece.ID {
	lineage := j.knownLineage()
	return piece.Name(lineage.Columns, lineage.Tables)
}

// unfinished gives Lineage.Unfinished for the jobs that have been read.
func (tr *tracer) unfinished() map[tabledb.JobID]piece.ID {
	digests := map[tabledb.JobID]piece.ID{}
	for id, j := range tr.known {
		if j.State != Finished {
			digests[id] = columnsDigest(*j)
		}
	}
	return digests
}

// Lineages works out what jobs are computed from.
type Lineages struct{ l *Ledger }

// LineagesOf goes by a handle.
func LineagesOf(l *Ledger) Lineages { return Lineages{l} }

// Trace gives the lineage of a query, from its spec's Tables, Inputs and Uses. Columns has, for each column of the result,
// the columns of the given tables that it is computed from. It is nil if that is not known, as for a program.
func (ls Lineages) Trace(ctx context.Context, spec Spec, tables []tabledb.Table, columns map[string][]tabledb.SourceColumn) (Lineage, error) {
	return view(ctx, ls.l, func(t *txn) (Lineage, error) {
		tr := newTracer(t)
		lineage, err := tr.traceQuery(spec, columns)
		if len(columns) > 0 {
			lineage.Basis, lineage.Unfinished = basisOf(tables), tr.unfinished()
		}
		return lineage, err
	})
}

// NeedsPlan reports whether a residency rule would restrict all of a job's output, if it were pinned to these tables without a new plan.
func (ls Lineages) NeedsPlan(ctx context.Context, j Job, tables []tabledb.Table) (bool, error) {
	return view(ctx, ls.l, func(t *txn) (bool, error) {
		rules, err := tabledb.ReadRules(t.TableTxn)
		if err != nil || len(rules.ByTable) == 0 {
			return false, err
		}
		j.Lineage, err = lineageAtPin(t, j, tables, nil)
		return j.Lineage != nil && RegionsOf(rules, j).All.Restricts(), err
	})
}

// Of gives a job's lineage, also if its record has none.
func (ls Lineages) Of(ctx context.Context, j Job) (Lineage, error) {
	return view(ctx, ls.l, func(t *txn) (Lineage, error) { return newTracer(t).lineageOf(j) })
}

// A tracer follows jobs' inputs at one revision. It adds no guard for a job, since what that reads never changes.
type tracer struct {
	t *txn
	// traced keeps the work linear where jobs without a record share their inputs.
	traced  map[tabledb.JobID]Lineage
	known   map[tabledb.JobID]*Job
	defined *Defined
	heads   *[]logHead
	// needed are jobs that cannot have expired, so a voter that lacks one is behind.
	needed []tabledb.JobID
}

func newTracer(t *txn) *tracer {
	return &tracer{t: t, traced: map[tabledb.JobID]Lineage{}, known: map[tabledb.JobID]*Job{}}
}

var unknownLineage = Lineage{Sources: access.Sources{Unknown: true}, Tables: []string{tabledb.AnyTable}}

// lineageOf reads other jobs only if this one has no record of its lineage.
func (tr *tracer) lineageOf(j Job) (lineage Lineage, err error) {
	lineage, traced := tr.traced[j.ID]
	switch {
	case j.Lineage != nil:
		lineage = *j.Lineage
	case j.IsUnbound():
		lineage = unknownLineage
	case !traced:
		tr.traced[j.ID] = unknownLineage // which ends a circle in damaged records
		lineage, err = tr.trace(j.Spec, nil)
		tr.traced[j.ID] = lineage
	}
	lineage.Sources = lineage.Sources.ReadAt(j.Seq)
	return lineage, err
}

// traceQuery is trace for a query that is about to run, whose inputs must exist.
func (tr *tracer) traceQuery(spec Spec, columns map[string][]tabledb.SourceColumn) (Lineage, error) {
	tr.needed = nil
	for _, name := range spec.Tables {
		tr.needed = append(tr.needed, spec.jobsBehind(name)...)
	}
	return tr.trace(spec, columns)
}

func (tr *tracer) trace(spec Spec, columns map[string][]tabledb.SourceColumn) (lineage Lineage, err error) {
	outputs := map[string][]Lineage{}
	for _, name := range spec.Tables {
		jobs := spec.jobsBehind(name)
		if name = sqltext.Fold(name); len(jobs) == 0 {
			lineage.Sources, lineage.Tables = lineage.Sources.And(access.Table(name)), append(lineage.Tables, strings.ToLower(name))
		}
		for _, id := range jobs {
			input, err := tr.output(id)
			if err != nil {
				return lineage, err
			}
			outputs[name] = append(outputs[name], input)
			lineage.Sources, lineage.Tables = lineage.Sources.And(input.Sources), append(lineage.Tables, input.Tables...)
		}
	}
	for _, use := range spec.Uses {
		if name := strings.ToLower(use.Key.String()); use.Key.Name != "" && !use.Key.Macro && !slices.Contains(lineage.Sources.Reads, name) {
			lineage.Sources = lineage.Sources.And(access.Table(name)) // a view
		}
	}
	slices.Sort(lineage.Tables)
	lineage.Tables, lineage.Columns = slices.Compact(lineage.Tables), throughOutputs(columns, outputs)
	return lineage, nil
}

// jobsBehind lists the jobs whose outputs the query reads under a name. A loaded or attached table has none.
func (s Spec) jobsBehind(name string) []tabledb.JobID {
	if id := s.Inputs[name]; id != "" {
		return []tabledb.JobID{id}
	}
	return nil
}

// throughOutputs replaces each column of another output by what that was computed from.
func throughOutputs(columns map[string][]tabledb.SourceColumn, outputs map[string][]Lineage) map[string][]tabledb.SourceColumn {
	if len(columns) == 0 {
		return nil
	}
	traced := map[string][]tabledb.SourceColumn{}
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		all := traced[strings.ToLower(name)]
		for _, from := range columns[name] {
			behind := outputs[sqltext.Fold(from.Table)]
			if len(behind) == 0 {
				all = append(all, tabledb.SourceColumn{Table: strings.ToLower(from.Table), Column: strings.ToLower(from.Column)})
			}
			for _, output := range behind {
				all = append(all, output.OfColumn(from.Column)...)
			}
		}
		slices.SortFunc(all, func(a, b tabledb.SourceColumn) int {
			return strings.Compare(a.Table+"\x00"+a.Column, b.Table+"\x00"+b.Column)
		})
		traced[strings.ToLower(name)] = slices.Compact(all)
	}
	return traced
}

// output gives the lineage of whoever reads a job's output, which has the output's own name as well.
func (tr *tracer) output(id tabledb.JobID) (Lineage, error) {
	j, err := tr.job(id)
	if errors.Is(err, core.ErrNotFound) && !slices.Contains(tr.needed, id) {
		return unknownLineage, nil
	} else if err != nil {
		return unknownLineage, err
	}
	if j, err = asTable(tr.t, j); err != nil {
		return unknownLineage, err
	}
	return tr.outputOf(j)
}

func (tr *tracer) job(id tabledb.JobID) (Job, error) {
	if j := tr.known[id]; j != nil {
		return *j, nil
	}
	guards := len(tr.t.Guards)
	j, err := tr.t.job(id)
	if tr.t.Guards = tr.t.Guards[:guards]; err == nil {
		tr.known[id] = &j
	}
	return j, err
}

// outputOf takes the name from the ledger, since a query may call a job's output by any name.
func (tr *tracer) outputOf(j Job) (Lineage, error) {
	lineage, err := tr.lineageOf(j)
	key, isTable := j.TableKey()
	if err != nil || !isTable {
		if j.Name != "" {
			lineage.Sources = lineage.Sources.Named(j.Name, j.Seq)
		}
		return lineage, err
	}
	table, err := tr.tableOf(j.TableID())
	if err != nil {
		return lineage, err
	}
	// A table is read under its creator's id. Another job's output has no version, since it may have rows that have left the table.
	var version int64
	if j.Creates != nil {
		head, err := tr.headOf(j.ID)
		if err != nil {
			return lineage, err
		}
		lineage.Sources, version = lineage.Sources.And(head.Lineage.Sources), versionOf(table, head)
	}
	if table.Exists() {
		lineage.Sources = lineage.Sources.Named(table.Key().String(), version)
	} else {
		lineage.Sources = lineage.Sources.Named(key.String(), 0).ReadAt(j.Seq)
	}
	return lineage, nil
}

// headOf gives the head of a table's log, which is zero if it has none.
func (tr *tracer) headOf(table tabledb.JobID) (logHead, error) {
	if tr.heads == nil {
		heads, err := tr.t.Ledger.logs.heads.read(tr.t)
		if err != nil {
			return logHead{}, err
		}
		tr.heads = &heads
	}
	if i, found := slices.BinarySearchFunc(*tr.heads, table, func(h logHead, id tabledb.JobID) int { return cmp.Compare(h.table, id) }); found {
		return (*tr.heads)[i], nil
	}
	return logHead{}, nil
}

// tableOf finds the table that has a job's output now, if any.
func (tr *tracer) tableOf(id tabledb.JobID) (Definition, error) {
	if tr.defined == nil {
		defined, err := tr.t.Ledger.defined.read(tr.t)
		if err != nil {
			return Definition{}, err
		}
		tr.defined = &defined
	}
	key, held := tr.defined.Tables[id]
	i, found := slices.BinarySearchFunc(tr.defined.All, key, func(d Definition, key ddl.Key) int {
		return strings.Compare(definitionKey(d.Key()), definitionKey(key))
	})
	if !held || !found {
		return Definition{}, nil
	}
	return tr.defined.All[i], nil
}
