package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

func backupVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a copy of the ledger",
		Long: `Save a copy of the ledger: tables, jobs, manifests, users and the policy, but no
rows. The cluster goes on working meanwhile. The file appears whole or not at all.
It holds every job's SQL, so keep it private.

The files that the backup names are kept, even if their tables or outputs are
dropped or replaced, until a newer backup is saved, or for 8 days at most.
See ` + "`braid policy --backups` and `braid restore`.",
		Example: "  braid backup ledger-$(date +%F).backup",
		Args:    cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		saved, err := s.Backup(ctx, args[0])
		if err != nil {
			return err
		}
		return s.say(saved, "saved the ledger in %s (%s)", args[0], humanize.IBytes(uint64(saved.Size)))
	})
}

func warnOfBackup(sites []string) {
	fmt.Fprintf(os.Stderr, "braid: warning: the backup may lack the newest loads at %s, which did not answer; take another once that is back\n", strings.Join(sites, ", "))
}
