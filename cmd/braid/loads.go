package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

func loadsVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "loads TABLE [LOAD]",
		Short: "List a table's loads, or the jobs that read rows which were replaced",
		Long: `List the loads whose rows are in a table, the oldest first, and those whose rows
were replaced and can still be brought back.

Given a load that replaced rows, or was replaced or reverted, it also lists the finished and
running jobs that read the old rows or an output made from them. Run those again.`,
		Example: `  braid loads scans --site lagos --partition day=2027-01-04
  braid loads scans --lost`,
		Args: cobra.RangeArgs(1, 2),
	}
	var req api.LoadsRequest
	cmd.Flags().StringVar(&req.Site, "site", "", "list only this site's")
	cmd.Flags().StringVar(&req.Partition, "partition", "", "list only what they have in this partition")
	cmd.Flags().BoolVar(&req.Lost, "lost", false, "list only the partitions in which no live node has some split")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		req.Table, req.Load = args[0], strings.Join(args[1:], "")
		res, err := s.Loads(ctx, &req)
		if err != nil {
			return err
		}
		if s.json && req.Load != "" {
			return printJSON(plain(res.ProtoReflect()))
		}
		if err := list(s, res.Loads, []string{"LOAD", "SITE", "BEGAN", "FILES", "ROWS", "BYTES", "PARTITIONS", "NOTE"}, loadRows); err != nil {
			return err
		}
		if req.Lost {
			adviseDrops(req.Table, res.Loads)
		}
		if len(res.Readers) > 0 {
			_, err = fmt.Print("\n", describeReaders(res.Readers))
		}
		return err
	})
}

// adviseDrops spells out how to give up just what is lost, since a load's id alone would take its sound partitions too.
func adviseDrops(table string, lost []*api.TableLoad) {
	var commands []string
	for _, load := range lost {
		partitions := load.Partitions
		if load.Attached {
			continue
		} else if len(partitions) == 0 {
			partitions = []string{""}
		}
		for _, name := range partitions {
			commands = append(commands, tabledb.DropCommand(table, tabledb.LoadPartition{Load: piece.Owner(load.Id), Partition: name}))
		}
	}
	if len(commands) > 0 {
		fmt.Fprintf(os.Stderr, "\nbring the nodes back, or load these files again. If both are gone, this drops all the rows listed, for good:\n  %s\n", strings.Join(commands, "\n  "))
	}
}

func loadRows(load *api.TableLoad) [][]string {
	const named = 3
	partitions, note := strings.Join(load.Partitions, " "), load.Options
	if n := len(load.Partitions); n > named {
		partitions = fmt.Sprintf("%s ... %s (%d)", load.Partitions[0], load.Partitions[n-1], n)
	}
	switch {
	case load.Attached:
		note = "attached"
	case load.Reverted:
		note = "reverted"
	case load.ReplacedBy != "":
		note = fmt.Sprintf("replaced by %s; kept until %s", load.ReplacedBy, load.KeptUntil.AsTime().Local().Format(time.DateTime))
	}
	if load.Origin != "" {
		note = strings.TrimSpace(note + " (loaded by " + load.Origin + ")")
	}
	return [][]string{{load.Id, load.Site, load.Began.AsTime().Local().Format(time.DateTime),
		humanize.Comma(load.Files), humanize.Comma(load.Rows), size(load.Bytes), partitions, note}}
}

func describeReaders(jobs []*api.Job) string {
	if len(jobs) == 0 {
		return "no finished or running job has read the rows that went\n"
	}
	text := fmt.Sprintf("%s read the rows that went, or an output made from them:\n", count(len(jobs), "job"))
	for _, job := range jobs {
		text += fmt.Sprintf("  %s, of %s, %s\n", label(job), job.User, job.State.Word())
	}
	return text
}

// tellReaders follows a replacement. That has been made, so a failure here is no failure of the command.
func (s *session) tellReaders(ctx context.Context, table, load string) {
	res, err := s.Loads(ctx, &api.LoadsRequest{Table: table, Load: load})
	if err != nil {
		fmt.Fprintf(os.Stderr, "`braid loads %s %s` lists the jobs that read the old rows; it was tried, but: %s\n", table, load, message(err))
		return
	}
	fmt.Print(describeReaders(res.Readers))
}
