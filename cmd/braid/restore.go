package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"braid/internal/node"
)

func init() { verbs = append(verbs, restoreVerb) }

func restoreVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --config NODE.yaml",
		Short: "Replace the ledger with a backup",
		Long: `Replace the ledger with a backup. This is the last resort, for when most voters
have lost their disks: a cluster replaces fewer than that by itself.

Stop every node, run this on one of them, start that one, then start the rest.
The node becomes the only voter, and the other sites get new ones. Tables and
outputs that the backup names can be read again, wherever their files survive.
What was loaded, published or revoked after the backup is forgotten.`,
		Example: "  braid restore ledger-2027-01-04.backup --config /etc/braid/node.yaml",
		Args:    cobra.ExactArgs(1),
	}
	path := cmd.Flags().String("config", "", "the configuration of the stopped node")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		config, err := node.ReadConfig(*path)
		if err != nil {
			return err
		}
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		if err := node.Restore(config, backup); err != nil {
			return err
		}
		_, err = fmt.Printf("restored the ledger at %s; start it, then the other nodes\n", config.Name)
		return err
	}
	return cmd
}
