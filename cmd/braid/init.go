package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"braid/client"
	"braid/internal/base/pki"
	"braid/internal/node"
)

func initVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --name SITE/NAME --address HOST:PORT",
		Short: "Make a new cluster, with this machine as its first node",
		Long: `Make a new cluster, with this machine as its first node. It writes the node's
configuration, the cluster's authority and an administrator's profile, and prints
the line with which other machines join. It starts nothing.`,
		Example: "  braid init --name hamburg/1 --address 10.1.0.1:7400",
		Args:    cobra.NoArgs,
	}
	profile := cmd.Flags().String("profile", "", "where to write the administrator's profile (default $BRAID_PROFILE, or ~/.config/braid/profile.yaml)")
	return withSetup(cmd, func(path string, c node.Config, _ []string) error {
		profilePath := cmp.Or(*profile, client.DefaultProfilePath())
		token, err := node.Init(path, c, profilePath)
		if err != nil {
			return err
		}
		fmt.Printf("Made a cluster. Keep copies of these two secrets:\n  %s\n  %s\n\nStart this node:\n%s\n\n%s\n",
			profilePath, filepath.Join(filepath.Dir(path), pki.AuthorityKeyFile), startHint(path),
			joinHint(cmp.Or(c.WideAddress, c.Address), token.String(), "", token.Expires))
		return nil
	})
}
