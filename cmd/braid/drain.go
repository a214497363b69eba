package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"braid/api"
)

func drainVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NODE|SITE",
		Short: "Move everything off a node or a site",
		Long: `Give a node or a site no new work, and move its copies, its vote in the ledger
and its other duties elsewhere. Jobs go on meanwhile. This waits until it could
be removed without losing a copy, and says what it waits for. The drain goes on
if you interrupt. --undo ends it, and any command that waits for it then fails,
as it does after a removal by force. A restart needs no drain.

Input never leaves its site unless you say so: --to sends a site's rows of every
table to another site.`,
		Example: "  braid drain lagos/3 && braid remove lagos/3\n  braid drain lagos --to hamburg && braid remove lagos",
		Args:    cobra.ExactArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "put it back in service")
	heir := cmd.Flags().String("to", "", "the site that takes a drained site's input")
	cmd.MarkFlagsMutuallyExclusive("undo", "to")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		request := &api.DrainRequest{Name: args[0], Undo: *undo, Heir: *heir}
		if *undo {
			if err := s.Undrain(ctx, args[0]); err != nil {
				return err
			}
			return s.say(request, "%s is back in service", args[0])
		}
		if err := awaitDrain(ctx, s, args[0], *heir); err != nil {
			return err
		}
		return s.say(request, "%s is drained; next: `braid remove %[1]s`", args[0])
	})
}

func awaitDrain(ctx context.Context, s *session, name, heir string) error {
	var last []string
	for obstacles, err := s.Drain(ctx, name, heir); ; obstacles, err = s.DrainObstacles(ctx, name) {
		if err != nil || len(obstacles) == 0 {
			return err
		}
		if !slices.Equal(obstacles, last) {
			fmt.Fprintln(os.Stderr, "waiting:", strings.Join(obstacles, "; "))
		}
		last = obstacles
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}
