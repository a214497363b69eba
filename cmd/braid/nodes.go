package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
)

func nodesVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List the nodes, and what each does",
		Long: `List the nodes. Besides storing and computing, a node may be its site's lead, a
gateway to other sites, a voter or a learner of the ledger, or a signer of
certificates. It fails, after listing the rest, if a site does not answer.`,
		Args: cobra.NoArgs,
	}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		res, err := s.Nodes(ctx)
		if err != nil {
			return err
		}
		err = list(s, res.Nodes, []string{"NODE", "STATE", "ADDRESS", "FROM OTHER SITES", "RACK", "DUTIES"}, nodeRows)
		if err == nil && len(res.DarkSites) > 0 {
			return exitError{exitUnavailable, fmt.Errorf("no answer from %s", strings.Join(res.DarkSites, ", "))}
		}
		return err
	})
}

func nodeRows(n *api.Node) [][]string {
	state, wide := "down", n.WideAddress
	if n.Alive {
		state = "up"
	}
	if n.Draining {
		state += ", draining"
	}
	switch wide {
	case "":
		wide = "private"
	case n.Address:
		wide = "the same"
	}
	return [][]string{{n.Name, state, n.Address, wide, cmp.Or(n.Rack, "-"), strings.Join(n.Duties, ", ")}}
}
