package main

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"braid/internal/node"
)

func init() { verbs = append(verbs, newNodeVerb) }

func newNodeVerb() *cobra.Command {
	var path string
	cmd := &cobra.Command{Use: "node", Short: "Run a node", Args: cobra.NoArgs}
	cmd.Flags().StringVar(&path, "config", "", "the node's configuration file")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := node.ReadConfig(path)
		if err != nil {
			return err
		}
		var level slog.Level
		_ = level.UnmarshalText([]byte(os.Getenv("BRAID_LOG"))) // unset or unknown is info
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level})))
		return node.Run(cmd.Context(), config)
	}
	return cmd
}
