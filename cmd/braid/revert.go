package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"braid/client"
)

func revertVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert TABLE LOAD",
		Short: "Undo a load --replace of the last day, at this site",
		Long: `Undo a "braid load --replace", in one step: its rows go, and the rows that it
replaced come back. They are kept for a day. A sealed partition needs an
administrator. "braid loads TABLE" shows what can be brought back.`,
		Args: cobra.ExactArgs(2),
	}
	keepTypes := cmd.Flags().Bool("keep-types", false, "go on though later loads keep a column as wide as this load made it")
	return withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		res, err := s.Revert(ctx, args[0], args[1], client.KeepTypes(*keepTypes))
		if err != nil {
			return err
		}
		advice := "outputs made from the rows that went stay as they are, so run again any job that read them"
		for _, job := range res.Readers {
			advice += fmt.Sprintf("\n  %s, of %s, did", label(job), job.User)
		}
		return s.say(res, "reverted %s: %s has the %s that it replaced again\n%s", args[1], args[0], count(res.Rows, "row"), advice)
	})
}
