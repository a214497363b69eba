package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"braid/internal/node"
)

func restoreVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE|--own-copy",
		Short: "Replace the ledger with a backup",
		Long: `Replace the ledger with a backup. This is the last resort, for when most voters
have lost their disks: a cluster replaces fewer than that by itself.

Stop every node, run this on one of them, start that one, then start the rest.
The node becomes the only voter, and the other sites get new ones. Tables and
outputs that the backup names can be read again. Braid keeps the files of the
newest backup for 8 days; an older one lacks what was dropped or replaced since.
Jobs wait for the files that were loaded after the backup, unless their site has
kept them. What was published or revoked since is forgotten. So is the
move of a retired site's rows to its heir: make a new backup after a site has left.

With --own-copy, the ledger goes on from the copy that this node kept as a member.
That is usually newer than any backup, but may lack the last writes. A node that
was down or cut off has a copy as old as its outage. Every old member keeps its own
as ledger.before-restore-N, so a restore from too old a copy can be done again.
Do that within a day, while the files that the newer copy names are still kept.

Every record is checked first. A corrupt copy is refused, and nothing is changed.`,
		Example: "  runuser -u braid -- braid restore /var/lib/braid/ledger-2027-01-04.backup",
		Args:    cobra.MaximumNArgs(1),
	}
	path := cmd.Flags().String("config", defaultConfig, "the configuration of the stopped node")
	// This restores a ledger without a backup file. It is off because this node's copy may lack the last writes of
	// those that were lost, so turn it on when it is newer than any backup. The gain was not measured. See
	// journal/bugs/H18.md.
	own := cmd.Flags().Bool("own-copy", false, "restore from this node's copy of the ledger, not from a file")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *own == (len(args) == 1) {
			return usageError("name either a backup's file, or --own-copy")
		}
		config, err := node.ReadConfig(*path)
		if err != nil {
			return err
		}
		var backup io.Reader
		if !*own {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			backup = file
		}
		if err := node.Restore(config, backup); err != nil {
			return err
		}
		_, err = fmt.Printf("restored the ledger at %s; start it, then the other nodes\n", config.Name)
		return err
	}
	return cmd
}
