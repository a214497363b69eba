package auth

import (
	"context"
	"errors"
	"fmt"
	"time"

	"braid/internal/base/ddl"
	"braid/internal/decide/access"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// A Clearance says what one user may see, by the grants as they were when it was made. It is for one request.
//
// Each of its checks gives nil, ErrForbidden with the reason, or the ledger's error. None reads the ledger for an administrator.
type Clearance struct {
	User    User
	policy  access.Policy
	sources ledger.SourceFinder
	// unlimited makes every check pass, and refusal makes every check fail.
	unlimited bool
	refusal   error
}

// ClearanceOf reads the grants for the context's user. If that fails, so does every check.
func ClearanceOf(ctx context.Context, from *ledger.Ledger) *Clearance {
	c := &Clearance{User: From(ctx), sources: ledger.NewSourceFinder(from)}
	if c.refusal, c.unlimited = c.User.Need(Read), c.User.May(Administer); c.refusal == nil && !c.unlimited {
		c.policy, c.refusal = ledger.ReadGrants(ctx, from)
	}
	return c
}

// confirmLimit bounds the wait for the leader's word on a refusal.
const confirmLimit = 4 * time.Second

// Demand makes a check by the nearest voter. A refusal is checked again by the leader, since a grant may be newer than that voter, and is logged.
func Demand(ctx context.Context, l *ledger.Ledger, check func(context.Context, *Clearance) error) error {
	near, cancel := context.WithTimeout(ctx, ledgerLimit)
	defer cancel()
	refusal := check(near, ClearanceOf(near, l.Local()))
	if !errors.Is(refusal, ErrForbidden) {
		return refusal
	}
	ctx, cancel = context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	if current, err := ledger.CaughtUp(ctx, l); err == nil && check(ctx, ClearanceOf(ctx, current)) == nil {
		return nil
	}
	Audit(ctx, "read without a grant", refusal)
	return refusal
}

// Unlimited reports whether every check will pass.
func (c *Clearance) Unlimited() bool { return c.unlimited }

// HasEveryGrant reports whether no name has been closed to the user.
func (c *Clearance) HasEveryGrant() bool {
	return c.refusal == nil && c.policy.FirstClosed(c.User.Name) == ""
}

// Remember spares later checks from reading these jobs.
func (c *Clearance) Remember(jobs []ledger.Job) { c.sources.Remember(jobs) }

func (c *Clearance) check(find func() (access.Sources, error)) error {
	if c.unlimited || c.refusal != nil {
		return c.refusal
	}
	sources, err := find()
	if err != nil {
		return err
	}
	// Only what is read directly counts, since rows that the owner has copied to another table are as open as that is.
	for _, name := range sources.Reads {
		if ddl.IsOthersTemporary(name, c.User.Name) {
			return fmt.Errorf("%w: %s is another user's temporary table or view", ErrForbidden, name)
		}
	}
	if denial := c.policy.Check(c.User.Name, sources); denial != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, denial)
	}
	return nil
}

// Name checks the grant of one name, which is all that a loaded or attached table needs.
func (c *Clearance) Name(name string) error {
	return c.check(func() (access.Sources, error) { return access.Table(name), nil })
}

// Query checks all that a query reads. Its spec has its Tables, Inputs and Uses.
func (c *Clearance) Query(ctx context.Context, spec ledger.Spec) error {
	return c.check(func() (access.Sources, error) { return c.sources.OfQuery(ctx, spec) })
}

// Output checks that the user may read a job's rows.
func (c *Clearance) Output(ctx context.Context, id tabledb.JobID) error {
	return c.check(func() (access.Sources, error) {
		j, err := c.sources.Job(ctx, id)
		if err != nil {
			return access.Sources{}, err
		}
		return c.sources.OfOutput(ctx, j)
	})
}

// Details checks that the user may see a job's SQL, errors, plan and keys. Those tell of the rows that
// it read, so an administrator's grant of its output does not open them.
func (c *Clearance) Details(ctx context.Context, id tabledb.JobID) error {
	return c.check(func() (access.Sources, error) {
		j, err := c.sources.Job(ctx, id)
		if err != nil {
			return access.Sources{}, err
		}
		if j.User == c.User.Name && (j.IsUnbound() || j.Refused) { // it has read nothing, and any refusal was made with the user's own rights
			return access.Sources{}, nil
		}
		sources, err := c.sources.OfOutput(ctx, j)
		if j.Writes != nil && err == nil { // its SQL may have rows of the table
			var target access.Sources
			target, err = c.sources.OfTarget(ctx, j)
			sources = sources.And(target)
		}
		if _, isTable := j.TableKey(); isTable || j.Name != "" {
			sources = sources.Unopened()
		}
		if j.Lineage == nil && len(j.Tables) == 0 && j.User != c.User.Name { // SQL that was never planned may be about anything
			sources.Unknown = true
		}
		return sources, err
	})
}

// Definition checks a created table, or a view or a macro by what it read when it was created.
func (c *Clearance) Definition(ctx context.Context, d ledger.Definition) error {
	return c.check(func() (sources access.Sources, _ error) {
		if d.Sources != nil {
			sources = d.Sources.ReadAt(d.Seq)
		}
		switch d.Kind {
		case ddl.Table:
			return c.sources.OfTable(ctx, d)
		case ddl.View:
			sources = sources.Named(d.Key().String(), 0)
		}
		return sources, nil
	})
}
