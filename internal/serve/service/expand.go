package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/expand"
	"braid/internal/serve/auth"
)

// maxExpanded lets a query's views and macros be a few times as long as it may be itself.
const maxExpanded = 4 * maxSQL

// expand rewrites a new job's query without its views, macros and schemas, and makes the jobs
// whose outputs are its created tables its inputs. Parameters is set if the query is a macro's.
//
// Only the planner's child process may look into SQL, and only this process can read the ledger. So they
// take turns, once for each level of views. A query that uses no definition costs one turn each.
func (p *preparer) expand(ctx context.Context, spec *ledger.Spec, parameters []ddl.Parameter) error {
	req := expand.Request{SQL: spec.Query(), SearchPath: spec.SearchPath, Parameters: parameters, User: spec.User, Owners: map[ddl.Key]string{}}
	req.Model = spec.Conditions.Model
	found := map[ddl.Key]ledger.Definition{}
	for {
		res, err := plan.Expand(ctx, p.Pool, req)
		if err != nil {
			return err
		}
		keys := slices.DeleteFunc(slices.Clone(res.Asked), func(key ddl.Key) bool { _, looked := found[key]; return looked })
		finding, cancel := patiently(ctx)
		definitions, err := p.from.Definitions().Find(finding, keys...)
		if cancel(); err != nil {
			return err
		}
		known := len(req.Known)
		for i, d := range definitions {
			if found[keys[i]] = d; d.Exists() {
				req.Known, req.Owners[keys[i]] = append(req.Known, d.Definition), d.Owner
			}
		}
		loaded := len(req.Loaded)
		for _, name := range res.Passed { // which is rare, and so may cost a round trip
			if taken, err := isLoadedOrJob(ctx, p.Ledger, name); err != nil {
				return err
			} else if taken {
				req.Loaded = append(req.Loaded, name)
			}
		}
		if len(req.Known) == known && len(req.Loaded) == loaded {
			return p.adopt(ctx, spec, res, found)
		}
	}
}

func (p *preparer) adopt(ctx context.Context, spec *ledger.Spec, res expand.Result, found map[ddl.Key]ledger.Definition) error {
	spec.Consulted = slices.Clip(spec.Consulted)
	for _, key := range res.Asked {
		use := found[key].Use(key)
		if spec.Consulted = append(spec.Consulted, use); !found[key].Exists() {
			continue
		}
		spec.Uses = append(spec.Uses, use)
		if err := refuseShadowed(ctx, p.from, found[key]); err != nil {
			return err
		}
	}
	if err := checkUses(ctx, p.Ledger, spec.Uses); err != nil {
		return err
	}
	if res.Refusal != "" {
		return &plan.Refusal{Reason: res.Refusal}
	}
	if len(res.SQL) > maxExpanded {
		return refuse("with its views and macros written out, the query has %d bytes, and the limit is %d; keep some of them as tables", len(res.SQL), maxExpanded)
	}
	if used := piece.PythonIn(res.SQL).Environments(); len(used) > kernel.MaxEnvironments {
		return refuse("the query's functions run in %d environments, and the limit is %d; put their packages and files in fewer", len(used), kernel.MaxEnvironments)
	}
	spec.Expanded, spec.Inputs = cmp.Or(res.SQL, spec.Expanded), maps.Collect(maps.All(spec.Inputs))
	for _, key := range res.Tables {
		spec.Inputs[key.String()] = found[key].Job
	}
	return nil
}

// TablesRead sees every statement that has ended, as the submission that follows it will. That takes one round of consensus.
func (s *Service) TablesRead(ctx context.Context, req *api.TablesReadRequest) (*api.TableNames, error) {
	if err := cmp.Or(checkLength(req.Sql), checkSearchPath(req.SearchPath)); err != nil {
		return nil, err
	}
	ctx = fair.For(ctx, auth.From(ctx).Name, 0)
	spec := ledger.Spec{SQL: req.Sql, SearchPath: req.SearchPath}
	if statement, _ := ddl.Parse(req.Sql); req.Lenient && statement != nil { // one that is malformed is refused below
		spec.SQL = cmp.Or(statement.Reads(), "SELECT 1")
	}
	catchingUp, cancel := patiently(ctx)
	defer cancel()
	book, err := ledger.CaughtUp(catchingUp, s.Ledger)
	if err != nil {
		return nil, err
	}
	refusal := (&preparer{Service: s, from: book}).expand(ctx, &spec, nil)
	if refusal != nil && !(req.Lenient && isRefusal(refusal)) {
		return nil, refusal
	}
	names, err := plan.Names(ctx, s.Pool, spec.Query())
	read := &api.TableNames{Names: names, Definitions: each(spec.Consulted, func(use ledger.Use) string { return use.Key.Unique() })}
	if refusal != nil { // its views have not been written out
		read.Names = read.Definitions
	}
	return read, err
}

func checkSearchPath(path []string) error {
	if len(strings.Join(path, ",")) > maxSearchPath {
		return invalid("a search path may have %d bytes", maxSearchPath)
	}
	return nil
}
