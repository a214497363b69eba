package main

import (
	"time"

	"github.com/spf13/cobra"

	"braid/internal/lab"
	"braid/internal/lab/scenario"
)

func labGuestVerb() *cobra.Command {
	var o lab.Options
	cmd := &cobra.Command{
		Use:   "guest DIR COMMAND --out OUT",
		Short: "Let another engine play a scenario's night, over the same links",
		Long: `Build the scenario's network, with no braid in it, and run a shell command that
brings its own engine. The links change as the scenario says; no node fails.
bench/lab.md says what the command reads and prints, and bench/spark has one.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0])
			if err != nil {
				return err
			}
			_, err = lab.RunGuest(cmd.Context(), s, args[1], o)
			return err
		},
	}
	cmd.Flags().StringVar(&o.Out, "out", "", "the folder for results and the report")
	cmd.Flags().DurationVar(&o.Timeout, "timeout", time.Hour, "end the night this long after time 0")
	cmd.MarkFlagRequired("out")
	return cmd
}
