package service

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"braid/internal/auth"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/plan/syntax"
)

// validName fits a file name and a command line, and has no other meaning in either.
// A count in the pattern would cost every process 5 MB to compile.
var validName = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.=+@-]*$`)

func checkName(what, name string) error {
	if !validName.MatchString(name) || utf8.RuneCountInString(name) > 128 {
		return invalid("%q cannot name a %s: use up to 128 letters, digits and _ . = + @ -", name, what)
	}
	return nil
}

// Tables and jobs share one set of names, since a query reads either by its name.
// Whichever comes second is refused. The two checks are not one write, so both
// may pass if they race; refuseAmbiguous then refuses the queries.

// checkTableName refuses a new table whose name is that of a job which has an
// output or may yet have one.
func (s *Service) checkTableName(ctx context.Context, name string) error {
	if err := checkName("table", name); err != nil {
		return err
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	if exists, err := s.Ledger.Local().HasTable(ctx, name); exists || err != nil {
		return err
	}
	j, found, err := newestNamed(ctx, s.Ledger, name, mayHaveOutput)
	if !found {
		return err
	}
	remedy := "cancel"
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
		if exists, err := from.HasTable(ctx, name); !exists || err != nil {
			return err
		}
	}
	return &plan.Refusal{Reason: fmt.Sprintf("table %s would hide the output of a job of that name from queries; submit the job under another name", name)}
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

// claimName keeps a user from replacing another's output. A name is its
// output's owner's or, until it has an output, its first user's. An administrator
// may take any, on the record, and so spends no write on a claim.
func (s *Service) claimName(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	user := auth.From(ctx)
	output, err := s.Ledger.Local().Output(ctx, name)
	owner := output.User
	if errors.Is(err, ledger.ErrNotFound) {
		if user.May(auth.Administer) {
			return nil
		}
		owner, err = s.firstUser(ctx, name, user.Name)
	}
	if err != nil || owner == user.Name {
		return err
	}
	if !user.May(auth.Administer) {
		err = fmt.Errorf("%w: the name %s is %s's; choose another", auth.ErrForbidden, name, owner)
	}
	auth.Audit(ctx, "take another user's name", err, "name", name, "owner", owner)
	return err
}

// firstUser says whose a name without an output is, and claims it if it is
// free. SQL ignores case, so a job of the name in any case holds it.
func (s *Service) firstUser(ctx context.Context, name, user string) (owner string, err error) {
	other, found, err := newestNamed(ctx, s.Ledger, name, func(j ledger.Job) bool { return j.User != user && mayHaveOutput(j) })
	if err != nil || found {
		return other.User, err
	}
	err = s.claims().Update(ctx, syntax.Fold(name), func(first *string) (*string, error) {
		if owner = user; first != nil {
			owner = *first
		}
		return &owner, nil
	})
	return owner, err
}

// releaseName frees the name of an output that was dropped, unless another user has claimed it.
func (s *Service) releaseName(ctx context.Context, j ledger.Job) error {
	return s.claims().Update(ctx, syntax.Fold(j.Name), func(first *string) (*string, error) {
		if first != nil && *first != j.User {
			return first, nil
		}
		return nil, nil
	})
}

// claims has the first user of each name.
func (s *Service) claims() ledger.Shelf[string] { return ledger.NewShelf[string](s.Ledger, "claim") }
