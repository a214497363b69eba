package service

// This file turns INSERT, UPDATE, DELETE, TRUNCATE and MERGE into a query and a ledger.Write. From there on each is a job like any other.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/dml"
	"braid/internal/run/driver"
	"braid/internal/serve/auth"
)

// expandStatement is preparer.expand for SQL that may also write to a table.
func expandStatement(ctx context.Context, p *preparer, spec *ledger.Spec) error {
	if statement, err := ddl.Parse(spec.SQL); statement != nil && statement.Write != nil {
		if err != nil {
			return invalid("%v", err)
		}
		d := &definer{p.Service, p.from, statement, *spec}
		err := d.rewrite(ctx, p)
		if *spec = d.spec; err != nil {
			return withoutPosition(err)
		}
	}
	if err := p.expand(ctx, spec, nil); err != nil {
		return err
	}
	return checkTemporary(ctx, p.from, spec.SearchPath)
}

// rewrite gives the spec its query and its Writes.
func (d *definer) rewrite(ctx context.Context, p *preparer) error {
	table, err := d.locate(ctx)
	switch {
	case err != nil:
		return err
	case !table.Exists():
		return refuse("Catalog Error: Table with name %s does not exist! Make it with CREATE TABLE ... AS", d.Name)
	case table.Kind != ddl.Table:
		return refuse("%s: %s is a %s, and has no rows of its own; write to the table that it reads", d.Tag(), table.Key(), table.Kind)
	}
	// An INSERT does not read its table, but its errors and its plan would tell of the columns.
	mayRead := func(ctx context.Context, c *auth.Clearance) error { return c.Definition(ctx, table) }
	if err := cmp.Or(auth.Demand(ctx, p.Ledger, mayRead), refuseShadowed(ctx, d.from, table)); err != nil {
		return err
	}
	if err := d.mayChange(ctx, table.Key(), table); err != nil {
		return err
	}
	probe, err := d.probe(ctx, p)
	if err != nil {
		return err
	}
	w, err := plan.RewriteStatement(ctx, p.Pool, dml.Request{Statement: *d.Statement, Columns: table.Columns, PartitionedBy: table.PartitionBy, Describes: p.describes}, probe)
	if err != nil {
		return err
	} else if len(w.SQL) > maxExpanded {
		return refuse("as a query with all its casts, the statement has %d bytes, and the limit is %d; split it, or load long lists as a table", len(w.SQL), maxExpanded)
	}
	mode := ledger.Append
	switch {
	case d.Verb != ddl.Insert:
		mode = ledger.Rewrite
	case w.Dynamic:
		mode = ledger.OverwriteGiven
	case d.Write.Overwrite:
		mode = ledger.OverwriteNamed
	}
	d.spec.Expanded, d.spec.Writes = w.SQL, table.Write(mode, w.Named...)
	d.spec.Writes.DeletesBy = w.DeletesBy
	if slices.ContainsFunc(d.Write.Clauses, func(c ddl.Clause) bool { return c.Into.ByName }) {
		d.spec.Values = d.spec.Values.GoingByName(table.Columns)
	}
	return nil
}

// probe finds the views, macros and tables of the statement's dml.Probe.
func (d *definer) probe(ctx context.Context, p *preparer) (plan.Query, error) {
	spec := d.spec
	if spec.SQL = dml.Probe(*d.Statement); spec.SQL == "" {
		return driver.Query(spec, nil), nil
	}
	err := p.expand(ctx, &spec, nil)
	if d.spec.Consulted = spec.Consulted; err != nil { // the rewrite holds only for these versions
		return plan.Query{}, err
	}
	query, err := p.gather(ctx, spec)
	if i := slices.IndexFunc(query.tables, lacksColumns); i >= 0 && err == nil {
		err = refuse("the columns of %s are not known yet; run the statement once that has been loaded or made", query.names[i])
	}
	return driver.Query(spec, query.tables), err
}

var position = lazy.Regexp(`\s*\nLINE \d+:.*\n *\^+\s*$`)

// withoutPosition takes the excerpt of SQL out of a write's refusal, since that shows a query which the user did not write.
func withoutPosition(err error) error {
	if refusal, ok := errors.AsType[*plan.Refusal](err); ok {
		refusal.Reason = position.ReplaceAllString(refusal.Reason, "")
	}
	return err
}
