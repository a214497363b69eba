package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"braid/api"
	"braid/client"
	"braid/internal/node"
	"braid/internal/serve/auth"
)

func userVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "user", Short: "Add, list and revoke users, cap their priority, and give them names"}
	return withSubverbs(cmd, userAddVerb(), userListVerb(), userRevokeVerb(), userCapVerb(), userGiveVerb())
}

func userAddVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME --out FILE",
		Short: "Add a user, or give one a new token and roles",
		Long: `Add a user, and write a profile with a new token to hand to them. The cluster
keeps only the token's hash. Adding a name again revokes its old token.

Roles:
  monitor     see metrics, nodes, the doctor and the dashboard; no rows or SQL
  read        monitor, list tables and jobs, and fetch outputs; see braid grants
  submit      read, start jobs, and cancel, retry, replace or drop one's own
  load        load, attach and seal data, at one site
  administer  everything`,
		Example: "  braid user add ada --roles submit --out ada.yaml",
		Args:    cobra.ExactArgs(1),
	}
	roles := cmd.Flags().StringSlice("roles", []string{"submit"}, "what the user may do")
	out := cmd.Flags().String("out", "", "the new profile, which must not exist yet")
	site := cmd.Flags().String("site", "", "the site whose nodes the new profile names, and at which it loads (default your own)")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		profile, err := profileFor(ctx, s, *site)
		if err != nil {
			return err
		}
		user := &api.User{Name: args[0], Roles: *roles, Site: profile.Site}
		if err := addUser(ctx, s, user, profile, *out); err != nil {
			return err
		}
		return s.say(user, "%s may %s; their profile is %s", user.Name, rolesOf(user), *out)
	})
}

// addUser saves the new token before the old one is revoked, and deletes it only if it is certain not to work.
func addUser(ctx context.Context, s *session, user *api.User, profile client.Profile, path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("%w; give --out the name of a new file", err)
	}
	file.Close()
	profile.Token = client.NewToken()
	if err := profile.Write(path); err != nil {
		os.Remove(path)
		return err
	}
	err = s.SetUserWithToken(ctx, user, profile.Token)
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		// If users renew their own token and the answer is lost, the repeat comes with a token that has been revoked.
		err = repeatWithToken(ctx, s, user, profile.Token)
	}
	switch {
	case client.IsUnavailable(err) || err != nil && ctx.Err() != nil:
		return fmt.Errorf("%w; %s may have a new token all the same, so keep %s until you have tried it", err, user.Name, path)
	case err != nil:
		os.Remove(path)
	}
	return err
}

// repeatWithToken sets a user again, as that user. That the token works is not enough, since only one of two sites may have it.
func repeatWithToken(ctx context.Context, s *session, user *api.User, token string) error {
	profile := s.profile
	profile.Token = token
	c, err := client.New(profile, client.Options{Patience: s.patience})
	if err != nil {
		return err
	}
	defer c.Close()
	if err = c.SetUserWithToken(ctx, user, token); connect.CodeOf(err) == connect.CodePermissionDenied {
		return connect.NewError(connect.CodeUnavailable, errors.New("the change was not confirmed, and only an administrator can repeat it"))
	}
	return err
}

// profileFor is the session's profile, with the live nodes of a site if one is named.
func profileFor(ctx context.Context, s *session, site string) (client.Profile, error) {
	profile := s.profile
	if site == "" {
		return profile, nil
	}
	res, err := s.Nodes(ctx)
	profile.Site, profile.Addresses = site, nil
	for _, n := range res.GetNodes() {
		if strings.HasPrefix(n.Name, site+"/") && n.Alive && !n.Draining {
			profile.Addresses = append(profile.Addresses, n.Address)
		}
	}
	if profile.Addresses = node.ProfileAddresses(profile.Addresses); err == nil && len(profile.Addresses) == 0 {
		err = fmt.Errorf("no node of site %s is in service; see `braid nodes`", site)
	}
	return profile, err
}

func userListVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the users and their roles", Args: cobra.NoArgs}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		users, err := s.Users(ctx)
		if err != nil {
			return err
		}
		return list(s, users, []string{"USER", "ROLES", "MAX PRIORITY"}, func(u *api.User) [][]string {
			highest := "any"
			if u.MaxPriority != nil {
				highest = fmt.Sprint(*u.MaxPriority)
			}
			return [][]string{{u.Name, cmp.Or(rolesOf(u), "(revoked)"), highest}}
		})
	})
}

func rolesOf(u *api.User) string {
	roles := slices.Clone(u.Roles)
	if i := slices.Index(roles, string(auth.Load)); i >= 0 && u.Site != "" {
		roles[i] += " at " + u.Site
	}
	return strings.Join(roles, ", ")
}

func userRevokeVerb() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "Make a user's token worthless; their jobs go on", Args: cobra.ExactArgs(1)}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.RevokeUser(ctx, args[0]); err != nil {
			return err
		}
		return s.say(&api.User{Name: args[0]}, "revoked %s", args[0])
	})
}

func userCapVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cap NAME (--max-priority N | --lift)",
		Short: "Set the highest priority that a user may give a job",
		Long: `Set the highest priority that a user may give a job. A job that asks for more is
refused. Under a negative cap, one that asks for none gets the cap. The user's
present jobs keep their priority; ` + "`braid cancel --user`" + ` stops them.`,
		Example: "  braid user cap ada --max-priority 5",
		Args:    cobra.ExactArgs(1),
	}
	highest := cmd.Flags().Int32("max-priority", 0, "the cap")
	lift := cmd.Flags().Bool("lift", false, "remove the cap")
	cmd.MarkFlagsOneRequired("max-priority", "lift")
	cmd.MarkFlagsMutuallyExclusive("max-priority", "lift")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		user, allowed := &api.User{Name: args[0]}, "any priority"
		if !*lift {
			user.MaxPriority, allowed = highest, fmt.Sprint("a priority of at most ", *highest)
		}
		if err := s.CapPriority(ctx, user.Name, user.MaxPriority); err != nil {
			return err
		}
		return s.say(user, "%s may give a job %s", user.Name, allowed)
	})
}

func userGiveVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "give USER NAME...",
		Short: "Make jobs' names a user's",
		Long: `Make jobs' names a user's. A name belongs to the first user who submits a job
with it, even after its outputs are gone, so that nobody else can feed rows to
its readers. This hands one over, or reserves one that has not been used yet.
Write 'fee()' for a macro or a function alone, and 'environment fraud' for a
Python environment.`,
		Example: "  braid user give ada route-rollup fraud-join",
		Args:    cobra.MinimumNArgs(2),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		for _, name := range args[1:] {
			if err := s.GiveName(ctx, args[0], name); err != nil {
				return err
			}
			if err := s.say(&api.GiveNameRequest{User: args[0], Name: name}, "the name %s is %s's", name, args[0]); err != nil {
				return err
			}
		}
		return nil
	})
}
