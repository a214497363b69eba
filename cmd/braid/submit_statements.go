package main

// This file puts a folder's statements in order. The cluster keeps that order (internal/ledger/deferred.go), so the command need not stay.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
)

// asStatement marks an entry whose SQL is no query. Its job has no output, and so no name.
func (e *entry) asStatement() {
	if e.statement, _ = ddl.Parse(e.req.Sql); e.statement == nil { // the cluster refuses one that is malformed
		return
	}
	if s := e.statement; s.Verb != ddl.Create && s.Write == nil {
		e.req.ClientRefusal = fmt.Sprintf("%s has no place in a folder's order; run it with `braid sql`", s.Tag())
	}
	e.req.Name = ""
}

// statementLabel is what `braid cancel FOLDER` knows a statement by. Other users' folders may have files of the same name.
func statementLabel(file string, s *ddl.Statement) string {
	if s == nil {
		return ""
	}
	return strings.ToValidUTF8(fmt.Sprintf("%s.sql: %s.%s", file, s.Schema, s.Name), "?")
}

// writes gives what the entry's statement creates or changes. A name without a schema may mean any on the search path.
func (e *entry) writes() (keys []ddl.Key) {
	if e.statement == nil {
		return nil
	}
	schemas := []string{e.statement.Schema}
	if e.statement.Schema == "" {
		schemas = ddl.SearchPath(e.req.SearchPath)
	}
	for _, schema := range schemas {
		keys = append(keys, ddl.KeyOf(e.statement.Kind, schema, e.statement.Name))
	}
	return keys
}

// turnOf gives nil unless some SQL, with its parameters still unbound, is a statement that changes the rows which it finds.
func turnOf(file, sql string, searchPath []string) *api.Deferral {
	s, _ := ddl.Parse(sql)
	if s == nil || s.Write == nil || s.Verb == ddl.Insert {
		return nil
	}
	d := &api.Deferral{Label: statementLabel(file, s)}
	for _, key := range (&entry{statement: s, req: &api.SubmitRequest{SearchPath: searchPath}}).writes() {
		d.Reads, d.Writes = append(d.Reads, key.Unique()), append(d.Writes, key.Unique())
	}
	return d
}

func (e *entry) creates() bool { return e.statement != nil && e.statement.Verb == ddl.Create }

// orderStatements puts each job after all that write what it reads. Those that write one table go by their files' names, after its CREATE.
func orderStatements(entries []*entry) error {
	for i, e := range entries {
		for k, other := range entries {
			uses := func(key ddl.Key) bool {
				return slices.Contains(e.definitions, key.Unique()) ||
					key.Name == "" && slices.ContainsFunc(e.writes(), func(own ddl.Key) bool { return own.Schema == key.Schema })
			}
			switch {
			case slices.ContainsFunc(other.writes(), func(key ddl.Key) bool { return slices.Contains(e.writes(), key) }):
				if other.creates() && !e.creates() || other.creates() == e.creates() && k < i {
					e.after = append(e.after, other)
				}
			case !slices.ContainsFunc(other.writes(), uses):
			case e.statement != nil && i < k && (other.statement.Verb == ddl.Delete || other.statement.Verb == ddl.Truncate):
				return usageError("%s.sql reads a table from which %s.sql deletes, and so would run after it, though its name comes first; "+
					"if that is meant, rename one of them, and otherwise run the %s with `braid sql` after the folder", e.file, other.file, other.statement.Verb)
			default:
				e.after = append(e.after, other)
			}
		}
	}
	return nil
}

// refuseUnreadable keeps a folder with statements from running without a file that could not be understood.
// That may be a statement too, and then the readers of its table would miss tonight's rows.
func refuseUnreadable(entries []*entry) error {
	for _, e := range entries {
		if _, err := ddl.Parse(e.req.Sql); err != nil {
			return exitError{exitRefused, fmt.Errorf("%s.sql: %w", e.file, err)}
		} else if why := cmp.Or(e.req.ClientRefusal, e.malformed); why != "" && (e.mayBeStatement || hasStatement(entries)) {
			return exitError{exitRefused, fmt.Errorf("%s.sql: %s", e.file, why)}
		}
	}
	return nil
}

func hasStatement(entries []*entry) bool {
	return slices.ContainsFunc(entries, func(e *entry) bool { return e.statement != nil })
}

// deferStatements has the cluster bind each statement, and each job that depends on one, only in its turn. The entries have no circle.
func deferStatements(entries []*entry) {
	done := map[*entry]bool{}
	var visit func(*entry)
	visit = func(e *entry) {
		if done[e] {
			return
		}
		done[e] = true
		deferred, d := e.statement != nil, &api.Deferral{Reads: slices.Clone(e.definitions), Label: statementLabel(e.file, e.statement)}
		for _, other := range slices.Concat(e.reads, e.after) {
			if visit(other); other.creates() && other.statement.Kind != ddl.Table { // the reader of a view or a macro reads its tables too
				d.Reads, e.reads = append(d.Reads, other.req.Deferral.Reads...), append(e.reads, other.reads...)
			}
			deferred = deferred || other.req.Deferral != nil
		}
		for _, key := range e.writes() {
			d.Writes = append(d.Writes, key.Unique())
		}
		if d.Reads = slices.Compact(slices.Sorted(slices.Values(d.Reads))); deferred {
			e.req.Deferral = d
		}
	}
	changes := hasStatement(entries)
	for _, e := range entries {
		visit(e)
		e.chain.changesTables = changes
	}
}

// awaitEarlier gives an entry's request the ids of the jobs that it reads or comes after, once those have been submitted.
// After a refusal the cluster is left to refuse this job too, and so learns that its name's output is out of date.
func (e *entry) awaitEarlier() error {
	for _, other := range e.dayBefore {
		<-other.submitted
	}
	for _, other := range slices.Concat(e.reads, e.after) {
		if <-other.submitted; other.id == "" && !other.refused {
			return exitError{exitUnavailable, fmt.Errorf("it reads %s, which may not have been submitted", other.file)}
		}
	}
	e.req.Inputs = map[string]string{}
	for _, other := range e.reads {
		e.req.Inputs[other.req.Name] = other.id
	}
	for _, other := range e.after {
		if other.refused {
			e.req.ClientRefusal = cmp.Or(e.req.ClientRefusal, fmt.Sprintf("it comes after %s%s, which was refused", other.date, other.file))
		} else {
			e.req.Deferral.After = append(e.req.Deferral.After, other.id)
		}
	}
	return nil
}
