package service

// This file carries out CREATE, DROP and ALTER. Each is a submission, and is recorded as a job (see ledger/definition.go).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/crash"
	"braid/internal/base/ddl"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/plan"
	"braid/internal/run/driver"
	"braid/internal/serve/auth"
)

// A definer carries out one statement. It notes each definition that it goes by in the
// spec's Consulted, so that the statement's write fails if one is not current.
type definer struct {
	service *Service
	from    *ledger.Ledger
	*ddl.Statement
	spec ledger.Spec
}

func refuse(format string, args ...any) error {
	return &plan.Refusal{Reason: fmt.Sprintf(format, args...)}
}

// define goes by the nearest voter, as a query does, and has only a refusal confirmed by the leader.
func define(ctx context.Context, s *Service, statement ddl.Statement, spec ledger.Spec) (j ledger.Job, err error) {
	var d *definer
	for _, from := range []*ledger.Ledger{s.Ledger.Local(), s.Ledger} {
		d = &definer{s, from, new(statement), spec}
		if j, err = d.run(ctx); !isRefusal(err) || errors.As(err, new(*plan.Breakdown)) {
			break
		}
	}
	switch {
	case errors.Is(err, core.ErrChanged): // which is tried again
	case d.Access != nil:
		auth.Audit(ctx, strings.ToLower(d.Tag()), err, "job", ledger.IDOf(spec.User, spec.RequestID), "schema", d.Schema, "name", d.Name,
			"users", d.Access.Users, "public", d.Access.Public)
	default:
		auth.Audit(ctx, strings.ToLower(d.Tag()), err, "job", ledger.IDOf(spec.User, spec.RequestID), "schema", d.Schema, "name", d.Name,
			"replace", d.Replace, "cascade", d.Cascade, "to", d.NewName)
	}
	return j, err
}

func (d *definer) run(ctx context.Context) (j ledger.Job, err error) {
	d.spec.Statement = d.Tag()
	if d.spec.Name != "" {
		return j, refuseNamed(d.Tag())
	}
	if err := checkTemporary(ctx, d.from, d.spec.SearchPath); err != nil {
		return j, err
	}
	if d.Schema == ddl.Temporary {
		own := slices.IndexFunc(d.spec.SearchPath, ddl.IsTemporary)
		if own < 0 {
			return j, refuse("%s: only a Postgres connection has temporary tables and views; leave out TEMP, and drop it afterwards", d.Tag())
		}
		d.Schema = d.spec.SearchPath[own]
	}
	if d.Access != nil {
		return d.grant(ctx)
	}
	if d.Verb == ddl.Create {
		return d.create(ctx)
	} else if d.Write != nil {
		j, err = d.service.submitQuery(ctx, d.spec, nil)
		return j, withoutPosition(err)
	}
	old, err := d.locate(ctx)
	switch {
	case err != nil:
		return j, err
	case !old.Exists() && d.Lenient:
		return d.overtake(ctx)
	case !old.Exists():
		return j, refuse("Catalog Error: %s with name %s does not exist!", strings.ToUpper(string(d.Kind[:1]))+string(d.Kind[1:]), cmp.Or(d.Name, d.Schema))
	case old.Kind != d.Kind && (d.Verb != ddl.Alter || d.Kind != ddl.Table): // ALTER TABLE may rename a view, as in Postgres
		return j, refuse("%s is a %s; use %s %s", old.Key(), old.Kind, d.Verb, strings.ToUpper(string(old.Kind)))
	}
	if err := claimWith(ctx, d.service, &d.spec, claimOf(old.Key())); err != nil {
		return j, err
	}
	// A rename keeps this table's rows, so what its client expects is the table that it replaces.
	if d.Verb == ddl.Drop || d.spec.Conditions.Table == nil {
		if err := d.mayChange(ctx, old.Key(), old); err != nil {
			return j, err
		}
	}
	if d.Verb == ddl.Drop {
		return d.apply(ctx, ledger.Change{Delete: new(old.Key()), Cascade: d.Cascade})
	}
	return d.rename(ctx, old)
}

// overtake carries out IF EXISTS on something that does not. An earlier statement may still be making a
// table of that name, and must then fail. But only a user who could drop the table can make it fail.
func (d *definer) overtake(ctx context.Context) (j ledger.Job, err error) {
	var change ledger.Change
	for _, schema := range d.schemas(ddl.SearchPath(d.spec.SearchPath)) {
		key := d.keyIn(schema)
		if d.Kind != ddl.Table || slices.Contains(change.Absent, key) || checkNewName(d.Kind, d.Name) != nil || checkNewName(ddl.Schema, schema) != nil {
			continue
		}
		if may, err := d.service.mayUseName(ctx, claimOf(key)); err != nil {
			return j, err
		} else if may {
			change.Absent = append(change.Absent, key)
		}
	}
	return d.apply(ctx, change)
}

func (d *definer) find(ctx context.Context, keys ...ddl.Key) ([]ledger.Definition, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	found, err := d.from.Definitions().Find(ctx, keys...)
	for i, definition := range found {
		d.spec.Consulted = append(d.spec.Consulted, definition.Use(keys[i]))
	}
	return found, err
}

// locate finds what is to be dropped or renamed.
func (d *definer) locate(ctx context.Context) (old ledger.Definition, err error) {
	var keys []ddl.Key
	for _, schema := range d.schemas(ddl.SearchPath(d.spec.SearchPath)) {
		keys = append(keys, d.keyIn(schema))
	}
	found, err := d.find(ctx, keys...)
	for i := 0; i < len(found) && err == nil; i++ {
		switch err = d.refuseHidden(keys[i]); {
		case err != nil:
		case found[i].Exists():
			d.Schema = found[i].Schema
			return found[i], nil
		case keys[i] == ddl.Key{Schema: ddl.Public}:
			err = refuse("the schema %s cannot be dropped", ddl.Public)
		default:
			err = d.checkNotOther(ctx, keys[i])
		}
	}
	return old, err
}

// schemas gives the statement's own schema, or else those of a path.
func (d *definer) schemas(path []string) []string {
	if d.Schema != "" {
		return []string{d.Schema}
	}
	return path
}

// checkNotOther refuses the name of a loaded table or of a job, which share the schema public.
// Only a name that one of those has had costs round trips.
func (d *definer) checkNotOther(ctx context.Context, key ddl.Key) error {
	if key.Schema != ddl.Public || key.Macro {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if unused, err := d.from.Definitions().NeverUsed(ctx, key.Name); unused != nil || err != nil {
		d.spec.Premises = append(d.spec.Premises, unused...)
		return err
	}
	if loaded, err := d.service.Ledger.HasTable(ctx, key.Name); loaded || err != nil {
		return cmp.Or(err, refuse("%s: %s is a loaded table, which SQL cannot change; use another name, `braid load` or `braid drop --table %[2]s`", d.Tag(), key))
	}
	j, found, err := newestNamed(ctx, d.service.Ledger, key.Name, mayHaveOutput)
	if found {
		return refuse("%s: %s is the name of job %s, whose output SQL cannot change; use another name, or `braid drop %[3]s`", d.Tag(), key, j.ID)
	}
	return err
}

// home finds the schema in which something is to be created.
func (d *definer) home(ctx context.Context) (ledger.Use, error) {
	var keys []ddl.Key
	for _, schema := range d.schemas(slices.DeleteFunc(slices.Clone(d.spec.SearchPath), ddl.IsTemporary)) {
		keys = append(keys, ddl.KeyOf(ddl.Schema, schema, ""))
	}
	if len(keys) == 0 {
		keys = append(keys, ddl.Key{Schema: ddl.Public})
	}
	found, err := d.find(ctx, keys...)
	for i, schema := range found {
		if schema.Exists() || keys[i].Schema == ddl.Public {
			d.Schema = cmp.Or(schema.Schema, ddl.Public)
			return schema.Use(keys[i]), nil
		}
	}
	return ledger.Use{}, cmp.Or(err, refuse("Catalog Error: Schema with name %s does not exist! Make it with CREATE SCHEMA", keys[0]))
}

func (d *definer) create(ctx context.Context) (j ledger.Job, err error) {
	var home ledger.Use
	if d.Kind != ddl.Schema {
		if home, err = d.home(ctx); err != nil {
			return j, err
		}
	}
	key := d.keyIn(d.Schema)
	if key != d.Key() {
		d.Name += ddl.StagedSuffix
	}
	found, err := d.find(ctx, key)
	if err := cmp.Or(err, d.refuseHidden(key)); err != nil {
		return j, err
	}
	old := found[0]
	switch exists := old.Exists() || key == (ddl.Key{Schema: ddl.Public}); {
	case exists && d.Lenient:
		return d.apply(ctx, ledger.Change{})
	case exists && !d.Replace:
		return j, refuse("Catalog Error: %s %s already exists", cmp.Or(old.Kind, d.Kind), key)
	case exists && old.Kind != d.Kind:
		return j, refuse("Catalog Error: %s is a %s, and cannot be replaced by a %s; drop it first", key, old.Kind, d.Kind)
	case !exists:
		if err := cmp.Or(checkNewName(d.Kind, cmp.Or(d.Name, d.Schema)), d.checkNotOther(ctx, key)); err != nil {
			return j, err
		}
	}
	if err := d.mayChange(ctx, key, old); err != nil {
		return j, err
	}
	if d.spec.Expanded = d.Query; d.Kind == ddl.Table {
		d.spec.Creates = &ledger.Target{Schema: d.Schema, Name: d.Name, Replace: d.Replace, Found: old.Use(key), In: home, PartitionBy: d.PartitionedBy}
		return d.service.submitQuery(ctx, d.spec, nil)
	}
	made := ledger.Definition{Definition: d.Definition, Owner: d.spec.User}
	if err := d.check(ctx, &made); err != nil {
		return j, err
	}
	if err := cmp.Or(d.service.checkLedgerQuota(ctx), claimWith(ctx, d.service, &d.spec, claimOf(key))); err != nil {
		return j, err
	}
	return d.apply(ctx, ledger.Change{Put: &made})
}

// check binds a new view or macro as DuckDB would, and gives a view its columns.
func (d *definer) check(ctx context.Context, made *ledger.Definition) error {
	if d.Kind == ddl.Schema {
		return nil
	} else if d.Python != nil {
		return d.checkFunction(ctx, made)
	}
	spec, p := d.spec, &preparer{Service: d.service, from: d.from, foresight: maxForesight}
	if d.Kind == ddl.View {
		spec.SearchPath = append([]string{d.Schema}, spec.SearchPath...)
	}
	if err := p.expand(ctx, &spec, d.Parameters); err != nil {
		return err
	}
	if err := d.checkViewsTemporaries(ctx, p, spec.Uses); err != nil {
		return err
	}
	d.spec.Consulted = spec.Consulted
	if slices.ContainsFunc(spec.Uses, func(use ledger.Use) bool { return use.Key == d.Key() }) {
		return refuseCircle(d.Kind, d.Key())
	}
	query, err := p.gather(ctx, spec)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(query.tables, lacksColumns); i >= 0 {
		return refuse("the columns of %s are not known yet; create the %s once that has been loaded or made", query.names[i], d.Kind)
	}
	if d.spec.Lineage, err = traceQuery(ctx, d.from, query.into(spec)); err != nil {
		return err
	}
	if made.Sources = new(d.spec.Lineage.Sources); d.Kind == ddl.Macro {
		return plan.CheckMacro(ctx, d.service.Pool, d.Definition, driver.Query(spec, query.tables))
	}
	d.spec.Lineage.Sources = made.Sources.Named(d.Key().String(), 0) // the statement has the view's text
	planned, err := plan.Make(ctx, d.service.Pool, driver.Query(spec, query.tables))
	if err == nil {
		made.Columns = ledger.AsStored(planned.Columns)
	}
	return err
}

func (d *definer) rename(ctx context.Context, old ledger.Definition) (j ledger.Job, err error) {
	renamed := old
	if renamed.Name = d.NewName; d.spec.Conditions.Model.Is(renamed.Key(), ddl.Staged) {
		renamed.Name += ddl.StagedSuffix
	}
	change, key := ledger.Change{Put: &renamed}, renamed.Key()
	if key == old.Key() { // only the case changes
		return d.apply(ctx, change)
	}
	found, err := d.find(ctx, key)
	if err := cmp.Or(err, d.refuseHidden(key)); err != nil {
		return j, err
	} else if found[0].Exists() && !d.Replace {
		return j, refuse("Catalog Error: %s %s already exists; drop it first, or end the statement with OR REPLACE", found[0].Kind, key)
	}
	if err := cmp.Or(checkNewName(old.Kind, d.NewName), d.checkNotOther(ctx, key), d.checkNoCircle(ctx, old, key)); err != nil {
		return j, err
	}
	if err := cmp.Or(claimWith(ctx, d.service, &d.spec, claimOf(key)), d.mayChange(ctx, key, found[0])); err != nil {
		return j, err
	}
	change.Delete = new(old.Key())
	return d.apply(ctx, change)
}

// checkNoCircle refuses to give a view a name that it reads, itself or through others. The view could never be read again,
// and whoever had set a table aside to free that name would take the rename's success as leave to drop it.
func (d *definer) checkNoCircle(ctx context.Context, view ledger.Definition, newKey ddl.Key) error {
	if view.Kind != ddl.View {
		return nil
	}
	spec, p := d.spec, &preparer{Service: d.service, from: d.from, foresight: maxForesight}
	spec.Expanded, spec.SearchPath = view.Query, append([]string{view.Schema}, spec.SearchPath...)
	if err := p.expand(ctx, &spec, nil); err != nil {
		return err
	}
	sought := spec.Consulted[len(d.spec.Consulted):]
	if d.spec.Consulted = spec.Consulted; slices.ContainsFunc(sought, func(use ledger.Use) bool { return use.Key == newKey }) {
		return refuseCircle(view.Kind, newKey)
	}
	return nil
}

func refuseCircle(kind ddl.Kind, key ddl.Key) error {
	return refuse("%s %s would be defined in terms of itself; give the new one another name", kind, key)
}

func (d *definer) apply(ctx context.Context, change ledger.Change) (ledger.Job, error) {
	defer crash.JobSubmitted.Reach()
	ctx, cancel := patiently(ctx)
	defer cancel()
	d.spec.Expanded = ""
	return d.service.Ledger.Definitions().Apply(ctx, d.spec, d.service.site, change)
}
