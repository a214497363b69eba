package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
)

const (
	catchUpMethod = "service.CatchUp"
	// enforcePatience allows for rewriting the records of some thousands of loads. A repeat goes on from there.
	enforcePatience = 2 * time.Minute
	// maxRule, in bytes, is some thousand columns. Every pin reads the record that holds it.
	maxRule = 32 << 10
)

// residencies adds the handlers that change residency rules.
type residencies struct{ s *Service }

// Restrict sets or ends a table's rule.
func (r residencies) Restrict(ctx context.Context, req *api.RestrictRequest) (_ *api.RestrictResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, enforcePatience)
	defer cancel()
	defer func() {
		auth.Audit(ctx, "set a table's residency", err,
			"table", req.Table, "sites", req.Residency.GetSites(), "columns", req.Residency.GetColumns(), "end", req.End)
	}()
	residency := ledger.ResidencyOf(r.s.Ledger)
	if req.End != (req.Residency == nil) {
		return nil, invalid("either give the sites at which the table must stay, or end its rule")
	} else if req.End {
		return new(api.RestrictResponse), residency.End(ctx, req.Table)
	}
	rule, err := r.parseRule(ctx, req.Table, req.Residency)
	if err == nil {
		rule, err = residency.Restrict(ctx, req.Table, rule)
	}
	if err != nil {
		return nil, err
	}
	enforced, err := residency.Enforce(ctx, req.Table)
	if err != nil {
		return nil, fmt.Errorf("the rule is in force, but has yet to be applied to what came before it; repeat the command: %w", err)
	}
	notes, backups := enforcementNotes(enforced), ledger.BackupsOf(r.s.Ledger)
	if _, holds, err := backups.Newest(ctx); err != nil {
		return nil, fmt.Errorf("the rule is in force; repeat the command to see what is left at other sites: %w", err)
	} else if holds {
		notes = append(notes, "the newest backup holds the files of outputs that have been replaced or dropped since it was taken, at other sites too; take a new backup to have those deleted")
	}
	if backups.JustRestored() {
		notes = append(notes, "the ledger has just been restored, so files at other sites stay until their nodes have run for a day")
	}
	if behind := sitesBehind(ctx, r.s.Mesh); len(behind) > 0 {
		notes = append(notes, fmt.Sprintf("sites that have not confirmed the rule, and go by the old one until they reach the ledger: %v", behind))
	}
	return &api.RestrictResponse{Residency: residencyOf(rule), Notes: notes}, nil
}

func residencyOf(rule tabledb.Rule) *api.Residency {
	return &api.Residency{Sites: each(rule.Sites, text), Columns: rule.Columns}
}

func (r residencies) parseRule(ctx context.Context, table string, asked *api.Residency) (rule tabledb.Rule, err error) {
	serving := 0
	for _, name := range slices.Compact(slices.Sorted(slices.Values(asked.Sites))) {
		site := piece.Site(name)
		if rule.Sites = append(rule.Sites, site); !slices.Contains(r.s.Mesh.Sites(), site) {
			return rule, invalid("there is no site %q; the sites are %v", site, r.s.Mesh.Sites())
		} else if r.s.Mesh.SiteStanding(site) == mesh.Serving {
			serving++
		}
	}
	if serving < 2 {
		return rule, invalid("a region needs at least two sites that are not being drained, since every output is kept at two")
	}
	if rule.Columns = asked.Columns; slices.Contains(rule.Columns, "") || len(strings.Join(rule.Columns, ",")) > maxRule {
		return rule, invalid("a column's name is empty, or the names have over %d bytes", maxRule)
	}
	if err := checkTakesRule(ctx, r.s.Ledger, table); err != nil {
		return rule, err
	}
	return rule, r.s.checkTableName(ctx, table)
}

// checkTakesRule refuses a name that means something made in SQL, on which a rule would guard nothing. A loaded table's name
// may have a dot, and its rule should come before its first load. So a dot counts only if a schema has the part before it.
func checkTakesRule(ctx context.Context, l *ledger.Ledger, table string) error {
	if loaded, err := l.HasTable(ctx, table); loaded || err != nil {
		return err
	}
	schema, name, dotted := strings.Cut(table, ".")
	inSchema := ddl.KeyOf(ddl.Table, schema, name)
	found, err := l.Definitions().Find(ctx, ddl.KeyOf(ddl.Table, ddl.Public, table), ddl.KeyOf(ddl.Schema, schema, ""))
	switch {
	case err != nil:
		return err
	case found[0].Exists():
		return invalid("%s is no loaded or attached table; declare the tables that it is computed from, and it inherits their rules", table)
	case dotted && inSchema.Schema == ddl.Public:
		return invalid("%s is no loaded or attached table; leave out the schema, and write %s", table, name)
	case dotted && found[1].Exists():
		return invalid("%s is no loaded or attached table, and %s is a schema; a table there inherits the rules of those that it is computed from, so declare those", table, schema)
	}
	return nil
}

func enforcementNotes(e ledger.Enforcement) (notes []string) {
	noteJobs := func(ids []tabledb.JobID, what string) {
		if len(ids) > 0 {
			notes = append(notes, fmt.Sprintf("%s: %d, such as %v", what, len(ids), ids[:min(len(ids), 10)]))
		}
	}
	if e.Bounds {
		notes = append(notes, "every site had the least and greatest values of each load; they are out of the ledger, "+
			"but stay in its backups, and in its files until that space is used again")
	}
	if e.Series > 0 {
		notes = append(notes, fmt.Sprintf("series of slices that may have been at other sites, and are being deleted: %d", e.Series))
	}
	noteJobs(e.Restarted, "running jobs that may have sent values to other sites, and have started again")
	noteJobs(e.Outputs, "outputs at other sites, which are being moved (repeat this command to see how many are left)")
	noteJobs(e.Stranded, "outputs at other sites whose tables' rules leave no two sites to move them to (drop or release them)")
	if len(e.Inherited) > 0 {
		notes = append(notes, fmt.Sprintf("loads that a drain handed to other sites, where they stay until you drop them: %d, such as %s at %s",
			len(e.Inherited), e.Inherited[0].ID, e.Inherited[0].Site))
	}
	if e.Histories > 0 {
		notes = append(notes, fmt.Sprintf("earlier jobs that may have sent values to other sites, "+
			"and whose errors and keys stay in the jobs' history and in logs: %d", e.Histories))
	}
	return notes
}

// Release frees an output from the rules of its tables.
func (r residencies) Release(ctx context.Context, req *api.ReleaseRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	j, err := findOutput(ctx, r.s.Ledger, req.Output, false)
	if err == nil {
		err = ledger.ResidencyOf(r.s.Ledger).Release(ctx, j.ID)
	}
	auth.Audit(ctx, "release an output", err, "output", req.Output, "job", j.ID)
	return new(api.Done), err
}

// serveCatchUp answers once this site's voter has every write that had ended before the question.
func serveCatchUp(m *mesh.Mesh, l *ledger.Ledger) {
	mesh.Serve(m, catchUpMethod, func(ctx context.Context, none *struct{}) (*struct{}, error) {
		current, err := ledger.CaughtUp(ctx, l)
		if err == nil {
			_, err = ledger.ResidencyOf(current).Rules(ctx)
		}
		return none, err
	})
}

// sitesBehind waits for each site to hear of a new rule, since it serves reads by its own voter. It lists those that have not.
func sitesBehind(ctx context.Context, m *mesh.Mesh) []piece.Site {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	sites := slices.Clone(m.Sites())
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() {
			if _, err := mesh.CallLead[struct{}, struct{}](ctx, m, site, catchUpMethod, struct{}{}); err == nil {
				sites[i] = ""
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(sites, func(site piece.Site) bool { return site == "" })
}

// withResidencies gives the tables their rules, and adds those that have only a rule so far.
func withResidencies(ctx context.Context, l *ledger.Ledger, tables []*api.Table) ([]*api.Table, error) {
	rules, err := ledger.ResidencyOf(l).Rules(ctx)
	for _, name := range slices.Sorted(maps.Keys(rules.ByTable)) {
		i := slices.IndexFunc(tables, func(t *api.Table) bool { return strings.EqualFold(t.Name, name) })
		if i < 0 {
			i, tables = len(tables), append(tables, &api.Table{Name: name})
		}
		tables[i].Residency = residencyOf(rules.ByTable[name])
	}
	return tables, err
}
