package service

// This file adds, lists and removes the environments of Python functions, and checks a new function.
// Naming a build and removing a name are statements, and are recorded as jobs like those of define.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/bundle"
	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/decide/access"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/plan"
	"braid/internal/run/environment"
	"braid/internal/serve/auth"
)

var (
	errNoPrograms = connect.NewError(connect.CodeFailedPrecondition,
		errors.New("programs are off, and Python functions with them; an operator can allow both with `programs: true` in every node's configuration"))
	pythonVersion = lazy.Regexp(`^3\.\d{1,3}$`)
)

// environments adds the handlers for those.
type environments struct{ service *Service }

func (e environments) builds() ledger.Environments {
	return ledger.Environments{Ledger: e.service.Ledger}
}

func environmentOf(b ledger.Build) *api.Environment {
	e := &api.Environment{Name: b.Name, Build: string(b.ID), Owner: b.User, Python: b.Python, Added: timestamppb.New(b.Began)}
	for _, chunk := range b.Chunks {
		e.Bytes += chunk.Size
	}
	return e
}

// Environments lists them by name.
func (e environments) Environments(ctx context.Context, req *api.EnvironmentsRequest) (res *api.EnvironmentsResponse, err error) {
	s := e.service
	if res = new(api.EnvironmentsResponse); req.Platform {
		if !s.Programs {
			return nil, errNoPrograms
		} else if res.Python, err = s.Pool.PythonVersion(); err != nil {
			return nil, invalid("%s: %v", s.Mesh.Self(), err)
		}
		res.Architecture = runtime.GOARCH
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	builds, err := e.builds().Live(ctx)
	if err == nil {
		builds, err = e.builds().Current(ctx, builds)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(builds, func(a, b ledger.Build) int { return cmp.Compare(a.Name, b.Name) })
	defined, err := s.Ledger.Definitions().List(ctx)
	for _, b := range builds {
		listed := environmentOf(b)
		listed.Functions = functionsIn(defined, b.Key())
		res.Environments = append(res.Environments, listed)
	}
	return res, err
}

// functionsIn lists the functions that name an environment.
func functionsIn(defined ledger.Defined, key ddl.Key) (names []string) {
	for _, d := range defined.All {
		if d.Python != nil && ddl.KeyOf(ddl.Environment, "", cmp.Or(d.Python.Environment, ddl.DefaultEnvironment)) == key {
			names = append(names, d.Key().String())
		}
	}
	return names
}

// statement begins one about a name, and gives what that is now. The name must be the caller's, or free.
func (e environments) statement(ctx context.Context, verb ddl.Verb, name, build string) (*definer, ledger.Definition, error) {
	s, key := e.service, ddl.KeyOf(ddl.Environment, "", name)
	if err := checkName("Python environment", name); err != nil {
		return nil, ledger.Definition{}, err
	} else if key.Name == ddl.DefaultEnvironment && !auth.From(ctx).May(auth.Administer) {
		return nil, ledger.Definition{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("only an administrator may change the %s, in which other users' functions run", key))
	}
	d := &definer{service: s, from: s.Ledger, Statement: &ddl.Statement{Verb: verb, Definition: ddl.Definition{Kind: ddl.Environment, Name: name, Build: build}}}
	d.spec = ledger.Spec{RequestID: strings.ToLower(string(verb)) + "-" + build, User: auth.From(ctx).Name, Now: s.Ledger.Now(), Statement: d.Tag(), SQL: d.Tag() + " " + name}
	found, err := d.find(ctx, key)
	if err != nil {
		return nil, ledger.Definition{}, err
	}
	// The claim outlives the environment, since whoever took its name could run code in others' functions.
	return d, found[0], claimWith(ctx, s, &d.spec, key.String())
}

func refuseExisting(name string) error {
	return refuse("environment %s already exists, with other contents; add --replace, or choose another name", name)
}

// BeginEnvironment gives the name's present build if that has the same chunks. Sending them again then restores any that are lost.
func (e environments) BeginEnvironment(ctx context.Context, req *api.BeginEnvironmentRequest) (*api.Environment, error) {
	s := e.service
	chunks, err := parseAll(req.Chunks, parseFile)
	switch {
	case !s.Programs:
		return nil, errNoPrograms
	case err != nil:
		return nil, err
	case len(chunks) == 0 || len(chunks) > bundle.MaxChunks || slices.ContainsFunc(chunks, func(c piece.File) bool { return c.Size > bundle.MaxChunk }):
		return nil, invalid("an environment has 1 to %d chunks of at most %d bytes", bundle.MaxChunks, bundle.MaxChunk)
	case !pythonVersion.MatchString(req.Python):
		return nil, invalid("%.20q is not a version of Python such as 3.11", req.Python)
	}
	_, old, err := e.statement(ctx, ddl.Create, req.Name, "")
	if err := cmp.Or(err, s.checkClock(ctx), s.checkLedgerQuota(ctx)); err != nil {
		return nil, err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if old.Exists() {
		b, err := e.builds().Build(ctx, piece.Owner(old.Build))
		if err != nil || b.Python == req.Python && slices.Equal(b.Chunks, chunks) {
			return environmentOf(b), err
		} else if !req.Replace {
			return nil, refuseExisting(req.Name)
		}
	}
	b, err := e.builds().Begin(ctx, ledger.Build{Name: req.Name, User: auth.From(ctx).Name, Site: s.site, Python: req.Python, Chunks: chunks})
	return environmentOf(b), err
}

// build finds one that the caller has begun, or that has been named.
func (e environments) build(ctx context.Context, id string) (ledger.Build, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	b, err := e.builds().Build(ctx, piece.Owner(id))
	if err == nil && !b.Named && b.User != auth.From(ctx).Name {
		err = invalid("another user has begun %s", id)
	}
	return b, err
}

// PutEnvironmentChunk stores one on three of this site's nodes.
func (e environments) PutEnvironmentChunk(ctx context.Context, stream *connect.ClientStream[api.PutSplitRequest]) (*api.PutSplitResponse, error) {
	return upload{e.service}.store(ctx, stream, func(owner *api.Load, file piece.File) error {
		b, err := e.build(ctx, owner.GetId())
		if err == nil && !slices.Contains(b.Chunks, file) {
			err = invalid("%v is not one of the chunks of %s", file.Hash, b.ID)
		}
		return err
	})
}

// AddEnvironment names a build once two sites have it, and no other that can be reached is still copying it.
func (e environments) AddEnvironment(ctx context.Context, req *api.AddEnvironmentRequest) (*api.AddEnvironmentResponse, error) {
	s := e.service
	b, err := e.build(ctx, req.Build)
	if err != nil {
		return nil, err
	}
	// Sites take a chunk from any file of its hash. So the client must have sent each, or it could name a split that it may not read.
	if missing, err := environment.Missing(ctx, s.Mesh, s.site, b); !b.Named && (err != nil || len(missing) > 0) {
		return nil, connect.NewError(connect.CodeUnavailable, cmp.Or(err, fmt.Errorf("site %s lacks %d chunks of the environment; add it again", s.site, len(missing))))
	}
	res, progress := &api.AddEnvironmentResponse{Environment: environmentOf(b)}, environment.Spread(ctx, s.Mesh, b)
	for _, site := range slices.Sorted(maps.Keys(progress)) {
		switch p := progress[site]; {
		case p.Whole:
			res.Sites = append(res.Sites, string(site))
		case p.Failure == "":
			res.Copying = append(res.Copying, string(site))
		default:
			res.Failures = append(res.Failures, fmt.Sprintf("%s: %s", site, p.Failure))
		}
	}
	if len(res.Copying) > 0 {
		return res, nil
	} else if len(res.Sites) < min(2, len(progress)) {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("an environment must be at two sites; %s", strings.Join(res.Failures, "; ")))
	} else if b.Named {
		return res, nil
	}
	d, old, err := e.statement(ctx, ddl.Create, b.Name, req.Build)
	if err == nil && old.Exists() && !req.Replace {
		err = refuseExisting(b.Name)
	}
	if err == nil {
		d.spec.Premises = append(d.spec.Premises, b.Naming())
		_, err = d.apply(ctx, ledger.Change{Put: &ledger.Definition{Definition: d.Definition, Owner: b.User}})
	}
	auth.Audit(ctx, "add environment", err, "name", b.Name, "build", b.ID, "replace", req.Replace)
	return res, retryIfChanged(err)
}

// RemoveEnvironment leaves a name that no longer points to the build, so it is safe to repeat.
func (e environments) RemoveEnvironment(ctx context.Context, req *api.RemoveEnvironmentRequest) (*api.Done, error) {
	d, old, err := e.statement(ctx, ddl.Drop, req.Name, req.Build)
	if err != nil || !old.Exists() || old.Build != req.Build {
		return new(api.Done), err
	}
	listing, cancel := patiently(ctx)
	defer cancel()
	defined, err := e.service.Ledger.Definitions().List(listing)
	if functions := functionsIn(defined, old.Key()); len(functions) > 0 && !req.Force {
		err = refuse("%s is used by %s; drop or replace those functions first, or add --force", old.Key(), strings.Join(functions, ", "))
	}
	if err == nil {
		_, err = d.apply(ctx, ledger.Change{Delete: new(old.Key())})
	}
	auth.Audit(ctx, "remove environment", err, "name", req.Name, "build", req.Build, "force", req.Force)
	return new(api.Done), retryIfChanged(err)
}

func retryIfChanged(err error) error {
	if errors.Is(err, core.ErrChanged) {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// checkFunction refuses a Python function that no query could call, and gives it its types as DuckDB spells them.
func (d *definer) checkFunction(ctx context.Context, made *ledger.Definition) (err error) {
	s := d.service
	if !s.Programs {
		return errNoPrograms
	} else if made.Python, err = plan.CheckFunction(ctx, s.Pool, d.Definition); err != nil {
		return withoutPosition(err)
	}
	if name := d.Python.Environment; name != "" {
		if found, err := d.find(ctx, ddl.KeyOf(ddl.Environment, "", name)); err != nil {
			return err
		} else if !found[0].Exists() {
			return refuse("there is no environment %s; make it with `braid environment add`, or see `braid environment list`", name)
		}
	}
	fault, err := s.Pool.CheckPython(ctx, piece.PythonFunction{Name: d.Key().String(), Handler: d.Python.Handler, Source: d.Python.Source})
	if err != nil {
		return invalid("%s: %v", s.Mesh.Self(), err)
	} else if fault != "" {
		return refuse("the function %s %s", d.Key(), fault)
	}
	made.Sources = new(access.Sources)
	return nil
}
