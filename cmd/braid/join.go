package main

import (
	"cmp"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"braid/internal/base/pki"
	"braid/internal/node"
)

func joinVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join HOST:PORT --token TOKEN --name SITE/NAME --address HOST:PORT",
		Short: "Add this machine to a cluster",
		Long: `Add this machine to a cluster, through any running node that it can reach. A
name with a new site adds that site. The token comes from "braid init" or "braid
invite"; it is sent only once the node has proved that it is of the token's
cluster. This writes the node's configuration and certificate, and starts nothing.

It is refused if this machine has another wire version or DuckDB than the cluster,
or if its clock is over 30 seconds from the cluster's.`,
		Example: "  braid join 10.1.0.1:7400 --token braid-join-1... --name lagos/1 --address 10.2.0.1:7400",
		Args:    cobra.ExactArgs(1),
	}
	text := cmd.Flags().String("token", "", "the join token (default $BRAID_JOIN_TOKEN, which other users cannot see)")
	// Peer.Private says why this is off, and when to turn it on.
	private := cmd.Flags().Bool("private", false, "other sites cannot reach this machine, or it cannot reach them")
	return withSetup(cmd, func(path string, c node.Config, args []string) error {
		token, err := pki.ParseToken(cmp.Or(*text, os.Getenv("BRAID_JOIN_TOKEN")))
		if err != nil {
			return usageError("--token: %w", err)
		}
		if _, _, err := net.SplitHostPort(args[0]); err != nil {
			return usageError("write the node to join through as HOST:PORT, as in the line that `braid invite` prints")
		}
		c.Private = *private
		if err := node.Join(cmd.Context(), path, c, args[0], token); err != nil {
			return err
		}
		fmt.Printf("%s has joined. Start it:\n%s\n", c.Name, startHint(path))
		return nil
	})
}
