package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/mesh"
)

func nodesVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List the nodes, and what each does",
		Long: `List the nodes. Besides storing and computing, a node may be its site's lead, a
gateway to other sites, a voter or a learner of the ledger, or a signer of
certificates. It fails, after listing the rest, if a site does not answer or
a node has another version than the one that was asked.

The releases that the nodes run follow the list. With --json, each node has its own.`,
		Args: cobra.NoArgs,
	}
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		res, err := s.Nodes(ctx)
		if err != nil {
			return err
		}
		err = list(s, res.Nodes, []string{"NODE", "STATE", "ADDRESS", "FROM OTHER SITES", "RACK", "DUTIES"}, nodeRows)
		if err != nil {
			return err
		}
		if !s.json {
			fmt.Fprint(os.Stderr, releaseLines(res.Nodes))
		}
		return checkNodes(res)
	})
}

// releaseLines counts the nodes that run each release.
func releaseLines(nodes []*api.Node) (lines string) {
	counts := map[string]int{}
	for _, n := range nodes {
		counts[n.Release]++
	}
	delete(counts, "")
	for _, release := range slices.Sorted(maps.Keys(counts)) {
		lines += fmt.Sprintf("braid %s runs on %d of %d nodes\n", release, counts[release], len(nodes))
	}
	return lines
}

// checkNodes fails if a site is out of reach, or a node has another version.
func checkNodes(res *api.NodesResponse) error {
	var troubles, others []string
	dark := slices.Clone(res.DarkSites)
	for _, n := range res.Nodes {
		if n.OtherVersion != "" {
			others = append(others, n.Name+" runs "+n.OtherVersion)
			dark = slices.DeleteFunc(dark, func(site string) bool { return site == string(piece.Node(n.Name).Site()) })
		}
	}
	if len(dark) > 0 {
		troubles = append(troubles, "no answer from "+strings.Join(dark, ", "))
	}
	if len(others) > 0 {
		troubles = append(troubles, fmt.Sprintf("version mismatch: the node that was asked runs %s, but %s; %s", res.Version, strings.Join(others, ", "), mesh.VersionRemedy))
	}
	if len(troubles) == 0 {
		return nil
	}
	return exitError{exitUnavailable, errors.New(strings.Join(troubles, "; "))}
}

func nodeRows(n *api.Node) [][]string {
	state, wide := "down", n.WideAddress
	if n.Alive {
		state = "up"
	} else if n.OtherVersion != "" {
		state = "other version"
	}
	if n.Draining {
		state += ", draining"
	}
	switch {
	case n.Address == "":
		wide = "-"
	case wide == "":
		wide = "private"
	case wide == n.Address:
		wide = "the same"
	}
	return [][]string{{n.Name, state, cmp.Or(n.Address, "-"), wide, cmp.Or(n.Rack, "-"), strings.Join(n.Duties, ", ")}}
}
