package main

import (
	"context"

	"github.com/spf13/cobra"

	"braid/api"
)

func lostVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lost SITE",
		Short: "Copy a dark site's outputs again now, without waiting for it",
		Long: `Say that a dark site's disks are not expected to come back. Outputs that had a
copy there are copied to other sites at once, and share the links with jobs.
Without this, braid waits for the site for as long as "braid policy" says under
dark-site, since it nearly always returns with its disks.

Nothing is deleted or locked out, and the site's rows stay in their tables. If the
site returns after all, this ends by itself and the surplus copies are deleted.
To give a site up for good, use "braid remove --force".`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := s.DeclareLost(ctx, args[0]); err != nil {
			return err
		}
		return s.say(&api.DeclareLostRequest{Site: args[0]}, "outputs that had a copy at %s are being copied again; `braid doctor` shows how many are left", args[0])
	})
}
