package service

// This file holds a statement to the table that its client built it on, and to the model that its client is rebuilding.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func conditionsOf(req *api.SubmitRequest) (c ledger.Conditions, err error) {
	if schema, name, _ := strings.Cut(req.ExpectedView, "."); req.ExpectedView != "" {
		if c.View = ddl.KeyOf(ddl.View, schema, name); cmp.Or(checkName("schema", schema), checkName("view", name)) != nil {
			return c, invalid("write an expected view as SCHEMA.NAME")
		}
	}
	if c.Model, err = modelOf(req.Model); err != nil || req.ExpectedTable == nil {
		return c, err
	}
	job, writes, counted := strings.Cut(*req.ExpectedTable, "/")
	c.Table = &ledger.ExpectedTable{Job: tabledb.JobID(job), Counted: counted}
	if counted {
		c.Table.Writes, err = strconv.ParseInt(writes, 10, 64)
	}
	if err != nil || !isJobID(job) && *req.ExpectedTable != "" {
		return c, invalid("an expected table is the id of the job that made it, and perhaps a slash and the count of writes since")
	}
	return c, nil
}

func modelOf(text string) (ddl.Model, error) {
	m, err := ddl.ParseModel(text)
	if err != nil {
		return m, invalid("the model %.80q: %v", text, err)
	}
	return m, checkSearchPath([]string{text})
}

// mayChange refuses a statement that would write to, drop or replace another table than its client saw under that name.
// The definition has been consulted, so the write that records the statement proves that it is current.
func (d *definer) mayChange(ctx context.Context, key ddl.Key, now ledger.Definition) error {
	conditions := d.spec.Conditions
	if conditions.Model.Is(key, ddl.Frozen) && now.Exists() {
		return refuse("%v", conditions.Model.Refusal())
	}
	expected := conditions.Table
	if expected == nil {
		return nil
	} else if now.Job != expected.Job {
		return refuse("%s: others have created, dropped or replaced %s since this change began; nothing has changed, so begin it again", d.Tag(), key)
	} else if !expected.Counted {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	writes, unchanged, err := ledger.SegmentsOf(d.from).Writes(ctx, now.Job)
	if err == nil && writes != expected.Writes {
		return refuse("%s: others have written to %s since this change began; nothing has changed, so begin it again", d.Tag(), key)
	}
	d.spec.Premises = append(d.spec.Premises, unchanged)
	return err
}

// checkExpectedView follows the binding of a statement. So if the view's sources still have their types, they had them then.
func (p *preparer) checkExpectedView(ctx context.Context, spec ledger.Spec) error {
	key := spec.Conditions.View
	if key.Name == "" {
		return nil
	}
	reading, cancel := patiently(ctx)
	defer cancel()
	found, err := p.from.Definitions().Find(reading, key)
	if err != nil {
		return err
	}
	spec.SQL, spec.Expanded, spec.Writes, spec.Creates = "FROM "+sqltext.Name(key.Schema)+"."+sqltext.Name(key.Name), "", nil, nil
	spec.Uses = slices.Clip(spec.Uses)
	if err := p.expand(ctx, &spec, nil); err != nil {
		return err
	}
	now, err := p.prepare(ctx, spec)
	if err != nil || now.plan == nil {
		return err
	}
	if !slices.EqualFunc(ledger.AsStored(now.plan.Columns), found[0].Columns, func(a, b piece.Column) bool { return a.Type == b.Type }) {
		return refuse("the view %s has other types than when it was created; nothing has changed, so look at them again", key)
	}
	return nil
}

// checkTemporary refuses the SQL of a connection whose temporary schema has gone, in which a name could now mean a shared table.
func checkTemporary(ctx context.Context, from *ledger.Ledger, path []string) error {
	if len(path) == 0 || !ddl.IsTemporary(path[0]) {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	found, err := from.Definitions().Find(ctx, ddl.KeyOf(ddl.Schema, path[0], ""))
	if err == nil && !found[0].Exists() {
		return refuse("this connection's temporary tables have been dropped by others; send DISCARD TEMP, or connect again")
	}
	return err
}

// checkViewsTemporaries refuses a view that would take a name for another table than its creator's connection does.
// A view looks in its own schema first, and a connection among its temporary tables. Uses are those of the view.
func (d *definer) checkViewsTemporaries(ctx context.Context, p *preparer, uses []ledger.Use) error {
	spec := d.spec
	if d.Kind != ddl.View || !slices.ContainsFunc(spec.SearchPath, ddl.IsTemporary) {
		return nil
	}
	if err := p.expand(ctx, &spec, nil); err != nil && !isRefusal(err) { // only the view's own schema may have one of its tables
		return err
	}
	for _, use := range spec.Uses {
		if ddl.IsTemporary(use.Key.Schema) && !slices.Contains(uses, use) {
			return refuse("%s is a temporary table here, and the view would read another of that name; "+
				"write CREATE TEMP VIEW, or the other's schema", use.Key.Name)
		}
	}
	return nil
}

// keyIn gives the key of the statement's name in a schema, which is that of the staged table if the name is a staged model's.
func (d *definer) keyIn(schema string) ddl.Key {
	return d.spec.Conditions.Model.Resolve(ddl.KeyOf(d.Kind, schema, d.Name))
}

// refuseHidden keeps a statement from a model whose new rows are not there yet.
func (d *definer) refuseHidden(key ddl.Key) error {
	if model := d.spec.Conditions.Model; model.Is(key, ddl.Hidden) {
		return refuse("%v", model.Refusal())
	}
	return nil
}

// errPutOff answers a GRANT or a REVOKE of a model that is being rebuilt, once it has passed every check. Grants belong to the
// name, so it would open the old rows. The client sends it again when it has published the new. The dbt adapter knows these words.
var errPutOff = errors.New("the statement is sound, but must wait until its model is published")

// grantsModel reports whether the name in a GRANT or a REVOKE is that of such a model, which need not exist yet.
func (d *definer) grantsModel(ctx context.Context, gs grantables) (bool, error) {
	model := d.spec.Conditions.Model
	if d.Kind != ddl.Table || model.State != ddl.Hidden && model.State != ddl.Staged {
		return false, nil
	}
	for _, schema := range d.schemas(ddl.SearchPath(d.spec.SearchPath)) {
		key := ddl.KeyOf(ddl.Table, schema, d.Name)
		if key == model.Key {
			return true, nil
		} else if g, err := gs.at(ctx, key); g.exists || err != nil {
			return false, err
		}
	}
	return false, nil
}
