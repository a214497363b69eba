package service

// This file carries out GRANT and REVOKE, and lists the grants. Like other statements, each is recorded as a job.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/decide/access"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/serve/auth"
)

// A grantable is a name with what it stands for now, if anything.
type grantable struct {
	key    ddl.Key
	exists bool
	loaded bool
	// version is that of a created table or a named output.
	version int64
}

func (g grantable) name() string { return strings.ToLower(g.key.String()) }

// grantables finds names by a handle that has caught up, since a statement must not miss a table that was just made.
type grantables struct {
	from   *ledger.Ledger
	policy access.Policy
}

func findGrantables(ctx context.Context, l *ledger.Ledger) (gs grantables, err error) {
	if gs.from, err = ledger.CaughtUp(ctx, l); err == nil {
		gs.policy, err = ledger.ReadGrants(ctx, gs.from)
	}
	return gs, err
}

func (gs grantables) at(ctx context.Context, key ddl.Key) (g grantable, err error) {
	g.key = key
	found, err := gs.from.Definitions().Find(ctx, key)
	if err != nil {
		return g, err
	}
	if g.version, err = ledger.TableVersion(ctx, gs.from, found[0]); err != nil {
		return g, err
	}
	// A loaded table's name may have a dot, and then has the grant of a schema's table.
	if g.loaded, err = gs.from.HasTable(ctx, key.String()); g.loaded || found[0].Exists() || err != nil {
		g.exists = true
		return g, err
	}
	j, named, err := newestNamed(ctx, gs.from, key.String(), mayHaveOutput)
	if g.exists = named; j.State == ledger.Finished { // until then, what it reads and even its SQL may change
		g.version = j.Seq
	}
	return g, err
}

// named finds a name as a query would. One that is gone is found by its grant, which still guards its copies.
func (gs grantables) named(ctx context.Context, schemas []string, name string) (grantable, error) {
	var gone []grantable
	for _, schema := range schemas {
		g, err := gs.at(ctx, ddl.KeyOf(ddl.Table, schema, name))
		if g.exists || err != nil {
			return g, err
		}
		if _, has := gs.policy.Grants[g.name()]; has {
			gone = append(gone, g)
		}
	}
	if len(gone) == 0 {
		return grantable{}, refuse("Catalog Error: Table with name %s does not exist! For one that has been dropped, or is yet to be made, write ON FUTURE TABLE", name)
	}
	return gone[0], nil
}

// keys lists every table, view and named output.
func (gs grantables) keys(ctx context.Context) (keys []ddl.Key, err error) {
	defined, unlisted := gs.from.Definitions().List(ctx)
	tables, unloaded := gs.from.Tables(ctx)
	kept, unkept := gs.from.KeptJobs(ctx)
	open, unopened := gs.from.OpenJobs(ctx)
	for _, d := range defined.All {
		if d.Kind == ddl.Table || d.Kind == ddl.View {
			keys = append(keys, d.Key())
		}
	}
	for _, table := range tables {
		keys = append(keys, ddl.KeyOf(ddl.Table, ddl.Public, table.Name))
	}
	for _, j := range slices.Concat(kept, open) {
		if j.Name != "" {
			keys = append(keys, ddl.KeyOf(ddl.Table, ddl.Public, j.Name))
		} else if j.Creates != nil && !j.State.Ended() {
			keys = append(keys, j.Creates.Found.Key)
		}
	}
	return keys, cmp.Or(unlisted, unloaded, unkept, unopened)
}

// inSchema lists what is in a schema, or is being made there.
func (gs grantables) inSchema(ctx context.Context, schema string) (all []grantable, err error) {
	keys, err := gs.keys(ctx)
	seen := map[string]bool{}
	for _, key := range keys {
		if name := (grantable{key: key}).name(); err == nil && key.Schema == schema && !seen[name] {
			var g grantable
			g, err = gs.at(ctx, key)
			all, seen[name] = append(all, g), true
		}
	}
	return all, err
}

// grant carries out a GRANT or a REVOKE, for all of its names or for none.
func (d *definer) grant(ctx context.Context) (j ledger.Job, err error) {
	reading, cancel := patiently(ctx)
	defer cancel()
	users := d.Access.Users
	if err := checkUsers(reading, d.service.Gate, users...); err != nil {
		return j, err
	}
	if d.Access.Public {
		users = append(slices.Clip(users), access.Public)
	}
	gs, err := findGrantables(reading, d.service.Ledger)
	if err != nil {
		return j, err
	}
	putOff, err := d.grantsModel(reading, gs)
	if err != nil {
		return j, err
	} else if putOff {
		d.Schema, d.Access = d.spec.Conditions.Model.Key.Schema, &ddl.Access{Users: d.Access.Users, Public: d.Access.Public, Future: true}
	}
	targets, err := d.granted(reading, gs)
	if err != nil {
		return j, err
	}
	var changes []access.Change
	for _, target := range targets {
		change := access.Change{Name: target.name(), Users: users, Revoke: d.Verb == ddl.Revoke}
		if change.Owner, err = d.checkGrantor(reading, gs, target); err != nil {
			return j, err
		}
		if auth.From(ctx).May(auth.Administer) {
			change.Opens = target.version
		}
		if change.Revoke && len(d.spec.Warnings) == 0 && change.Apply(gs.policy.Of(change.Name)).Allows(access.Public) {
			d.spec.Warnings = []string{fmt.Sprintf("every user can still read %s; revoke it from PUBLIC too, and grant it to those who need it", change.Name)}
		}
		changes = append(changes, change)
	}
	if putOff {
		return j, refuse("%v", errPutOff)
	}
	return d.apply(ctx, ledger.Change{Grants: changes})
}

// granted finds the names that the statement is about.
func (d *definer) granted(ctx context.Context, gs grantables) ([]grantable, error) {
	if d.Kind == ddl.Table && !d.Access.Future {
		g, err := gs.named(ctx, d.schemas(ddl.SearchPath(d.spec.SearchPath)), d.Name)
		return []grantable{g}, err
	}
	home, err := d.home(ctx)
	if err != nil {
		return nil, err
	} else if d.Kind == ddl.Schema {
		return gs.inSchema(ctx, home.Key.Schema)
	}
	g, err := gs.at(ctx, d.Key())
	if err = cmp.Or(checkName("table", d.Name), err); err == nil && !g.exists && !auth.From(ctx).May(auth.Administer) {
		err = cmp.Or(d.service.checkLedgerQuota(ctx), claimWith(ctx, d.service, &d.spec, claimOf(g.key)))
	}
	return []grantable{g}, err
}

// checkGrantor lets only the owner of a name or an administrator through. It gives that owner, or nothing if the name is no user's.
func (d *definer) checkGrantor(ctx context.Context, gs grantables, g grantable) (owner string, err error) {
	user := auth.From(ctx)
	// A name with a dot may be both a schema's table and a job or a loaded table, and is then a user's only if both are.
	var claims []string
	for _, claimed := range []string{g.name(), cmp.Or(enclosingName(g.name()), g.name())} {
		if by, _, err := owners(gs.from).Peek(ctx, ownerKey(claimed)); err != nil {
			return "", err
		} else if by != nil {
			claims = slices.Compact(append(claims, *by))
		}
	}
	if len(claims) == 0 && d.Access.Future && !g.exists && !user.May(auth.Administer) { // this statement claims it
		claims = []string{user.Name}
	}
	if len(claims) == 1 && claims[0] != loadedTable && !g.loaded && !gs.policy.Of(g.name()).Reserved {
		owner = claims[0]
	}
	switch {
	case owner == user.Name || user.May(auth.Administer):
		return owner, nil
	case owner == "":
		return "", fmt.Errorf("%w: only an administrator may change who reads %s", auth.ErrForbidden, g.name())
	}
	return "", fmt.Errorf("%w: only %s or an administrator may change who reads %s", auth.ErrForbidden, owner, g.name())
}

// grantLists adds the handler that lists grants.
type grantLists struct{ ledger *ledger.Ledger }

// Grants lists who may read each name. Only an administrator and a name's owner see other users' grants.
func (l grantLists) Grants(ctx context.Context, req *api.GrantsRequest) (*api.GrantsResponse, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	gs, err := findGrantables(ctx, l.ledger)
	if err = cmp.Or(checkSearchPath(req.SearchPath), err); err != nil {
		return nil, err
	}
	names, err := gs.listed(ctx, req)
	if err != nil {
		return nil, err
	}
	claims, err := owners(gs.from).All(ctx)
	res, user := new(api.GrantsResponse), auth.From(ctx)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		seesAll := user.May(auth.Administer) || claims[ownerKey(cmp.Or(enclosingName(name), name))] == user.Name
		readers := gs.policy.Of(name).Readers
		for _, reader := range slices.Sorted(maps.Keys(readers)) {
			grant := &api.Grant{Table: name, User: strings.TrimPrefix(reader, access.Public)}
			if key := names[name]; readers[reader] != 0 && key.Name != "" && err == nil {
				var now grantable
				now, err = gs.at(ctx, key)
				grant.DespiteSources = now.version == readers[reader]
			}
			if seesAll || reader == access.Public || reader == user.Name {
				res.Grants = append(res.Grants, grant)
			}
		}
	}
	return res, err
}

// listed gives the names that a request asks about, each with its key unless it is gone.
func (gs grantables) listed(ctx context.Context, req *api.GrantsRequest) (map[string]ddl.Key, error) {
	if req.Table != "" {
		schemas := ddl.SearchPath(req.SearchPath)
		if req.Schema != "" {
			schemas = []string{req.Schema}
		}
		g, err := gs.named(ctx, schemas, req.Table)
		if isRefusal(err) {
			err = fmt.Errorf("table %s: %w; `braid grants` lists them all", req.Table, core.ErrNotFound)
		}
		return map[string]ddl.Key{g.name(): g.key}, err
	}
	names := map[string]ddl.Key{}
	for name := range gs.policy.Grants {
		names[name] = ddl.Key{}
	}
	keys, err := gs.keys(ctx)
	for _, key := range keys {
		if !ddl.IsTemporary(key.Schema) { // where no grant counts
			names[grantable{key: key}.name()] = key
		}
	}
	return names, err
}

// checkUsers refuses a name that no user has, since a mistyped REVOKE would leave the right where it is.
func checkUsers(ctx context.Context, gate *auth.Gate, names ...string) error {
	if len(names) == 0 {
		return nil
	}
	users, err := gate.Users(ctx)
	for _, name := range names {
		if err == nil && !slices.ContainsFunc(users, func(u auth.User) bool { return u.Name == name }) {
			return fmt.Errorf("user %s: %w; `braid user list` shows the users", name, core.ErrNotFound)
		}
	}
	return err
}

func isForbidden(err error) bool { return errors.Is(err, auth.ErrForbidden) }
