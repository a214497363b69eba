package service

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"braid/internal/base/ddl"
	"braid/internal/base/lazy"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// validName fits a file name and a command line, and has no other meaning in either.
// A count in the pattern would cost every process 5 MB to compile.
var validName = lazy.Regexp(`^[\pL\pN_][\pL\pN_.=+@-]*$`)

func checkName(what, name string) error {
	if !validName.MatchString(name) || utf8.RuneCountInString(name) > 128 {
		return invalid("%q cannot name a %s: use up to 128 letters, digits and _ . = + @ -", name, what)
	}
	return nil
}

// reserved are the schemas and databases that DuckDB, Postgres or braid has for itself.
var reserved = syntax.Set(ddl.Database + " information_schema memory system temp " + syntax.Rejects)

// checkNewName refuses a name that would mean something else somewhere.
func checkNewName(kind ddl.Kind, name string) error {
	switch folded := syntax.Fold(name); {
	case strings.Contains(name, "."):
		return refuse("%q cannot name a %s, since a dot comes between a schema and a name", name, kind)
	case kind == ddl.Schema && ddl.IsTemporary(name):
	case strings.HasPrefix(folded, "pg_"), isJobID(folded), kind == ddl.Schema && reserved[folded], kind == ddl.Macro && strings.HasPrefix(folded, "braid_"):
		return refuse("the name %s is reserved; give the %s another", name, kind)
	}
	return checkName(string(kind), name)
}

// Loaded tables, jobs, and the tables and views that are created in the schema public share one set of
// names, since a query reads each by its name. Whichever comes second is refused, and a CREATE TABLE comes when it publishes. Not all checks are
// one write, so two may pass if they race; refuseAmbiguous and refuseShadowed then refuse the queries.

// checkTableName refuses a name by which a query would not find the loaded table.
func (s *Service) checkTableName(ctx context.Context, name string) error {
	if err := checkFreeForTable(ctx, s, name); err != nil {
		return err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	return ledger.CheckTableSpelling(ctx, s.Ledger.Local(), name)
}

// checkFreeForTable refuses a new table whose name is that of something made in SQL, or of a job which has an output or may yet have one.
func checkFreeForTable(ctx context.Context, s *Service, name string) error {
	if err := checkName("table", name); err != nil {
		return err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if exists, err := s.Ledger.Local().HasTable(ctx, name); exists || err != nil {
		return err
	}
	if d, err := definedInPublic(ctx, s.Ledger, name); d.Exists() || err != nil {
		return cmp.Or(err, invalid("%s is a %s that was made in SQL, and nothing can be loaded into it; choose another name", name, d.Kind))
	}
	jobs, err := s.Ledger.FindJobs(ctx, ledger.JobSearch{Name: name, Limit: 1, Where: mayHaveOutput}) // in every spelling that the table would occupy
	if err != nil {
		return err
	} else if len(jobs) == 0 {
		return claimForLoads(ctx, s.Ledger, name)
	}
	j, remedy := jobs[0], "cancel"
	if j.State == ledger.Finished {
		remedy = "drop"
	}
	return invalid("a table named %s would hide the output of job %s (%s) from queries; choose another name, or first run `braid %s %[2]s`", name, j.ID, j.Name, remedy)
}

// checkJobName refuses a job whose output a table would hide. Only a refusal
// costs a round trip to the ledger's leader.
func (s *Service) checkJobName(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	for _, from := range []*ledger.Ledger{s.Ledger.Local(), s.Ledger} {
		if exists, err := isTableOrView(ctx, from, name); !exists || err != nil {
			return err
		}
	}
	return &plan.Refusal{Reason: fmt.Sprintf("table %s would hide the output of a job of that name from queries; submit the job under another name", name)}
}

// isTableOrView reports whether a name in the schema public is that of a loaded table, or of something that SQL made.
func isTableOrView(ctx context.Context, from *ledger.Ledger, name string) (bool, error) {
	if d, err := definedInPublic(ctx, from, name); d.Exists() || err != nil {
		return d.Exists(), err
	}
	return from.HasTable(ctx, name)
}

func definedInPublic(ctx context.Context, from *ledger.Ledger, name string) (ledger.Definition, error) {
	found, err := from.Definitions().Find(ctx, ddl.KeyOf(ddl.Table, ddl.Public, name))
	if err != nil {
		return ledger.Definition{}, err
	}
	return found[0], nil
}

func isLoadedOrJob(ctx context.Context, from *ledger.Ledger, name string) (taken bool, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if taken, err = from.HasTable(ctx, name); !taken && err == nil {
		_, taken, err = newestNamed(ctx, from, name, mayHaveOutput)
	}
	return taken, err
}

// refuseShadowed refuses a query that reads a created table or a view whose name a loaded table or an output has too.
func refuseShadowed(ctx context.Context, from *ledger.Ledger, d ledger.Definition) error {
	key := d.Key()
	if key.Schema == syntax.Rejects && !key.Macro { // an earlier release let users make that schema
		if loaded, err := from.HasTable(ctx, key.Name); loaded || err != nil {
			return cmp.Or(err, refuse("%s is both a %s that was made in SQL, and the rejected lines of table %s; rename or drop the %[2]s", key, d.Kind, key.Name))
		}
	}
	if key.Schema != ddl.Public || key.Macro {
		return nil
	}
	taken, err := isLoadedOrJob(ctx, from, key.Name)
	if taken {
		return refuse("%s is both a %s that was made in SQL, and a loaded table or a job; rename or drop the %[2]s", key, d.Kind)
	}
	return err
}

// refuseAmbiguous refuses a query that reads a table whose name an output has too.
func refuseAmbiguous(ctx context.Context, from *ledger.Ledger, tables []string) error {
	if len(tables) == 0 {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	for _, table := range tables {
		j, found, err := newestNamed(ctx, from, table, func(j ledger.Job) bool { return j.Life(j.Attempt) == ledger.Kept })
		if err != nil {
			return err
		} else if found {
			return &plan.Refusal{Reason: fmt.Sprintf("%s is both a table and the output of job %s; remove one, with `braid drop %[2]s` or `braid drop --table %[1]s`", j.Name, j.ID)}
		}
	}
	return nil
}
