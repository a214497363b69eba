package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/internal/base/piece"
	"braid/internal/lab"
	"braid/internal/lab/scenario"
	"braid/internal/node"
)

func labSpreadVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spread DIR MACHINES CLUSTER",
		Short: "Write a scenario's cluster for separate machines",
		Long: `Deal the scenario's nodes round the machines, write their configurations and
keys into the folder CLUSTER, and print each node's name and address. MACHINES
has a line "SITE HOST" for each machine. bench/README.md goes on from there.`,
		Args: cobra.ExactArgs(3),
	}
	port := cmd.Flags().Int("port", 7400, "the port of each machine's first node")
	memory := node.Bytes(2 << 30)
	cmd.Flags().Var(&memory, "slot-memory", "the memory of each task slot")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		s, err := scenario.Read(args[0])
		if err != nil {
			return err
		}
		hosts, err := readHosts(args[1])
		if err != nil {
			return err
		}
		members, err := lab.Spread(s, lab.Machines{Hosts: hosts, FirstPort: *port, SlotMemory: int64(memory)}, args[2])
		for _, m := range members {
			fmt.Println(m.Node, m.Addr)
		}
		return err
	}
	return cmd
}

func readHosts(path string) (map[piece.Site][]string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	hosts := map[piece.Site][]string{}
	for line := range strings.Lines(string(text)) {
		var site piece.Site
		var host string
		if _, err := fmt.Sscan(line, &site, &host); err != nil {
			return nil, fmt.Errorf("%s: the line %q is not SITE HOST", path, line)
		}
		hosts[site] = append(hosts[site], host)
	}
	return hosts, nil
}

func labPlayVerb() *cobra.Command {
	var o lab.Options
	cmd := &cobra.Command{
		Use:   "play DIR CLUSTER --start TIME --out OUT",
		Short: "Submit a scenario's jobs to a spread cluster, and report how they ended",
		Args:  cobra.ExactArgs(2),
	}
	start := cmd.Flags().Int64("start", 0, "time 0, in Unix seconds")
	cmd.Flags().StringVar(&o.Out, "out", "", "the folder for the report")
	cmd.Flags().DurationVar(&o.Timeout, "timeout", time.Hour, "end the night this long after time 0")
	cmd.MarkFlagRequired("out")
	cmd.MarkFlagRequired("start")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Read(args[0])
		if err != nil {
			return err
		}
		_, err = lab.Play(cmd.Context(), s, node.Prepared(args[1]), time.Unix(*start, 0), o)
		return err
	}
	return cmd
}

func labGetVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get JOB FOLDER --share I --of N",
		Short: "Fetch every Nth part of an output that is too large for one machine",
		Args:  cobra.ExactArgs(2),
	}
	share := cmd.Flags().Uint("share", 0, "the first part to fetch, from 0")
	of := cmd.Flags().Uint("of", 1, "how many machines share the output")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		if *share >= *of {
			return usageError("--share must be less than --of")
		}
		out, err := s.Output(ctx, args[0])
		if err != nil {
			return err
		}
		if err := os.Mkdir(args[1], 0o777); err != nil {
			return err
		}
		for i := int(*share); i < len(out.Parts); i += int(*of) {
			if err := s.SavePart(ctx, out, i, filepath.Join(args[1], fmt.Sprintf("%06d.parquet", i))); err != nil {
				return errors.Join(err, os.RemoveAll(args[1]))
			}
		}
		return nil
	})
}
