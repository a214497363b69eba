package service

// This file has what lets users who do not trust each other share a cluster: names that
// stay their user's, caps on priority, and a trace of who has read what.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"braid/api"
	"braid/internal/base/ddl"
	"braid/internal/base/shell"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/auth"
)

// owners has, for each name that a job has had, the user who first used it or was given it. A record outlives
// the name's jobs and outputs, because whoever reads the name tomorrow cannot tell who made those rows.
func owners(l *ledger.Ledger) core.Collection[string] {
	return core.NewCollection[string](&l.Core, "claim")
}

// ownerKey ignores the case of all letters, as the ledger does for a loaded table. SQL ignores only that of A to Z.
func ownerKey(name string) string { return strings.ToLower(name) }

// macroMark ends the claim on a macro or a function of the schema public, as ddl.Key.Unique spells it.
const macroMark = "()"

// claimOf gives the name that a user must own in order to change something. All that is in a schema
// goes with the schema, since whoever could add a table to it could hide one of public from its views.
func claimOf(key ddl.Key) string {
	if key.Schema == ddl.Public {
		return key.Unique()
	}
	return key.Schema + "."
}

// outerClaim gives the name whose owner decides who may take another, or nothing.
//
// `braid get` takes a.b for a table of the schema a, so a job of that name could pass for one. And a macro that has no claim yet goes
// with the table's name, which is what disk formats up to 15 claimed for it.
func outerClaim(ctx context.Context, from *ledger.Ledger, name string) (string, error) {
	plain, isMacro := strings.CutSuffix(name, macroMark)
	if !isMacro {
		return enclosingName(name), nil
	}
	_, err := owners(from).Get(ctx, ownerKey(name))
	if errors.Is(err, core.ErrNotFound) {
		return plain, nil
	}
	return "", err
}

// claimName refuses a name that is another user's, and makes a new one the caller's. An
// administrator may use any, on the record, and it stays its owner's.
func (s *Service) claimName(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	user := auth.From(ctx)
	claimant := user.Name
	outer, err := outerClaim(ctx, s.Ledger, name)
	if err != nil {
		return err
	} else if outer != "" {
		owner, err := owners(s.Ledger).Get(ctx, ownerKey(outer))
		if err == nil && owner != user.Name {
			claimant, err = owner, useAnothers(ctx, outer, owner)
		}
		if err != nil && !errors.Is(err, core.ErrNotFound) {
			return err
		}
	}
	owner, err := claim(ctx, s.Ledger, ownerKey(name), claimant)
	if err != nil || owner == claimant {
		return err
	}
	return useAnothers(ctx, name, owner)
}

// claimWith is claimName for a job that is about to be recorded. If the nearest voter has the name as free or as the caller's,
// the job's write checks that and makes the claim. Only a name that seems to be another user's costs a round trip.
func claimWith(ctx context.Context, s *Service, spec *ledger.Spec, name string) error {
	if name == "" {
		return nil
	}
	reading, cancel := patiently(ctx)
	defer cancel()
	collection, premises := owners(s.Ledger.Local()), slices.Clip(spec.Premises)
	outer, err := outerClaim(reading, s.Ledger.Local(), name)
	if err != nil {
		return err
	}
	for _, claimed := range slices.Compact([]string{name, cmp.Or(outer, name)}) {
		owner, premise, err := collection.Peek(reading, ownerKey(claimed))
		switch {
		case err != nil:
			return err
		case owner != nil && *owner != spec.User:
			return s.claimName(ctx, name)
		case owner == nil && claimed == name:
			premise = collection.Adding(ownerKey(name), spec.User)
		}
		premises = append(premises, premise)
	}
	spec.Premises = premises
	return nil
}

// trespasses reports whether a job's name with a dot is another user's than the table that it could mean.
// That comes about where the job was there first.
func trespasses(ctx context.Context, from *ledger.Ledger, name string) (bool, error) {
	outer := enclosingName(name)
	if outer == "" {
		return false, nil
	}
	var found [2]string
	for i, key := range []string{outer, name} {
		var err error
		if found[i], err = owners(from).Get(ctx, ownerKey(key)); errors.Is(err, core.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return found[0] != found[1], nil
}

// enclosingName gives the key in owners of the table that a name with a dot would mean, or nothing if it would mean none.
func enclosingName(name string) string {
	schema, table, _ := strings.Cut(name, ".")
	if table == "" {
		return ""
	}
	return claimOf(ddl.KeyOf(ddl.Table, schema, table))
}

// claim gives a key's owner, who is the claimant if it had none.
func claim(ctx context.Context, l *ledger.Ledger, key, claimant string) (owner string, err error) {
	if owner, err = owners(l.Local()).Get(ctx, key); owner == claimant { // so a name that is used every night costs no round trip
		return owner, err
	}
	err = owners(l).Update(ctx, key, func(first *string) (*string, error) {
		if owner = claimant; first != nil {
			owner = *first
		}
		return &owner, nil
	})
	return owner, err
}

// useAnothers lets only an administrator through, and records either outcome.
func useAnothers(ctx context.Context, name, owner string) (err error) {
	if user := auth.From(ctx); !user.May(auth.Administer) {
		err = fmt.Errorf("%w: the name %s is %s's; choose another, or have an administrator run `braid user give %s %s`",
			auth.ErrForbidden, strings.TrimSuffix(name, macroMark), owner, user.Name, shell.Word(name))
	}
	auth.Audit(ctx, "use another user's name", err, "name", name, "owner", owner)
	return err
}

// nameToOwn gives the name under which a job's output will be read, as owners has it.
func nameToOwn(spec ledger.Spec) string {
	if key, ok := spec.TableKey(); ok {
		return claimOf(key)
	}
	return spec.Name
}

// loadedTable stands in owners for all who may load. No user has such a name.
const loadedTable = "a loaded table"

// reserveForLoads comes before a loaded table is dropped or detached. It keeps the name from users' jobs and statements, whose
// rows the table's readers would get until it is loaded again. Only a name that was a user's before the table was first loaded needs that.
func reserveForLoads(ctx context.Context, l *ledger.Ledger, table string) error {
	if exists, err := l.HasTable(ctx, table); !exists || err != nil {
		return err
	}
	return owners(l).Put(ctx, ownerKey(table), loadedTable)
}

// claimForLoads refuses a new loaded table whose name is another user's. It reserves
// one that is nobody's, so that the name is kept in whichever way the table ends.
func claimForLoads(ctx context.Context, l *ledger.Ledger, name string) error {
	owner, err := claim(ctx, l, ownerKey(name), loadedTable)
	if err != nil || owner == loadedTable || owner == auth.From(ctx).Name {
		return err
	}
	return useAnothers(ctx, name, owner)
}

// releaseUnloaded gives back a name that only failed loads have reserved, once those have all been given up.
func releaseUnloaded(ctx context.Context, l *ledger.Ledger, name string) error {
	if unused, err := l.Local().IsUnused(ctx, name); !unused || err != nil {
		return err
	}
	return owners(l).Update(ctx, ownerKey(name), func(owner *string) (*string, error) {
		if owner != nil && *owner == loadedTable {
			return nil, nil
		}
		return owner, nil
	})
}

// mayUseName is claimName for a name that is known to be taken, and leaves no trace.
func (s *Service) mayUseName(ctx context.Context, name string) (bool, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	owner, err := owners(s.Ledger).Get(ctx, ownerKey(name))
	if errors.Is(err, core.ErrNotFound) {
		err = nil
	}
	return owner == auth.From(ctx).Name || auth.From(ctx).May(auth.Administer), err
}

// GiveName makes a name a user's, whoever had it. The jobs that have it now stay their users'.
func (s *Service) GiveName(ctx context.Context, req *api.GiveNameRequest) (_ *api.Done, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	defer func() { auth.Audit(ctx, "give a name", err, "name", req.Name, "to", req.User) }()
	if err := checkName("job", strings.TrimSuffix(strings.TrimPrefix(req.Name, "environment "), macroMark)); err != nil {
		return nil, err
	}
	if err := checkUsers(ctx, s.Gate, req.User); err != nil {
		return nil, err
	}
	// A plain name stands for its macro too, if there has been one.
	err = owners(s.Ledger).Update(ctx, ownerKey(req.Name+macroMark), func(owner *string) (*string, error) {
		if owner == nil {
			return nil, nil
		}
		return &req.User, nil
	})
	if err != nil {
		return nil, err
	}
	return new(api.Done), owners(s.Ledger).Put(ctx, ownerKey(req.Name), req.User)
}

// priorityCaps has the highest priority of each user who has one. It is apart from the user's
// record, so that a cap needs no new token, and outlasts one.
func priorityCaps(l *ledger.Ledger) core.Collection[int] {
	return core.NewCollection[int](&l.Core, "priority-cap")
}

// CapPriority sets or lifts a user's highest priority. It does not change the jobs that they have submitted.
func (s *Service) CapPriority(ctx context.Context, req *api.CapPriorityRequest) (_ *api.Done, err error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	defer func() {
		auth.Audit(ctx, "cap a user's priority", err, "name", req.User, "capped", req.MaxPriority != nil, "at", req.GetMaxPriority())
	}()
	if err := checkUsers(ctx, s.Gate, req.User); err != nil {
		return nil, err
	}
	if req.MaxPriority == nil {
		return new(api.Done), priorityCaps(s.Ledger).Delete(ctx, req.User)
	}
	return new(api.Done), priorityCaps(s.Ledger).Put(ctx, req.User, int(*req.MaxPriority))
}

// allowedPriority refuses a priority above the caller's cap. But 0 is what a job has that asks
// for none, such as one from a Postgres client, so a negative cap takes its place.
func allowedPriority(ctx context.Context, from *ledger.Ledger, asked int) (int, core.Premise, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	user := auth.From(ctx).Name
	switch highest, premise, err := priorityCaps(from).Peek(ctx, user); {
	case err != nil || highest == nil || asked <= *highest:
		return asked, premise, err
	case asked == 0:
		return *highest, premise, nil
	default:
		return asked, premise, fmt.Errorf("%w: user %s may give a job a priority of at most %d, and this has %d; lower it, or ask an administrator",
			auth.ErrForbidden, user, *highest, asked)
	}
}

// checkRetry keeps an old job from being a way round a cap or a REVOKE, or back to a name that has been given away.
func (s *Service) checkRetry(ctx context.Context, j ledger.Job) error {
	if auth.From(ctx).May(auth.Administer) {
		return nil
	}
	if err := checkDetails(ctx, s, j.ID); err != nil {
		return err
	}
	if allowed, _, err := allowedPriority(ctx, s.Ledger, j.Priority); err != nil {
		return err
	} else if allowed != j.Priority {
		return fmt.Errorf("%w: job %s has a priority above your cap of %d; submit it again", auth.ErrForbidden, j.ID, allowed)
	}
	return s.claimName(ctx, nameToOwn(j.Spec))
}

// auditInputs records that the caller has had a job read its tables, which may be other jobs' outputs.
// After an error the job may exist all the same, so that is recorded too.
func auditInputs(ctx context.Context, spec ledger.Spec, err error) {
	auditReading(ctx, ledger.IDOf(spec.User, spec.RequestID), spec, err)
}

func auditReading(ctx context.Context, job tabledb.JobID, spec ledger.Spec, err error) {
	if len(spec.Tables) > 0 {
		auth.Audit(ctx, "read tables", err, "job", job, "tables", spec.Tables, "outputs", spec.Inputs, "definitions", each(spec.Uses, func(use ledger.Use) string { return use.Key.String() }))
	}
}

const (
	// auditedFor is how long one line stands for a user's reading of an output at one node. An output may have 10,000 parts.
	auditedFor = time.Minute
	// auditedReads bounds what is remembered for that. Forgetting costs only another line.
	auditedReads = 1024
)

type reading struct {
	user string
	job  tabledb.JobID
}

// auditOutput comes before any byte of any part is sent, since a client need not ask for the list of parts first.
func (s *Service) auditOutput(ctx context.Context, job tabledb.JobID) {
	key := reading{auth.From(ctx).Name, job}
	if logged, ok := s.readings.Get(key); !ok || time.Since(logged) > auditedFor {
		auth.Audit(ctx, "read an output", nil, "job", job)
		s.readings.Add(key, time.Now())
	}
}
