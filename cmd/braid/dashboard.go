package main

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func dashboardVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dashboard",
		Short: "Show the night, the links and each job in a browser",
		Long: `Print an address on this machine that shows the cluster's dashboard, and serve it
until interrupted. It uses your profile, so the browser needs no password and no
certificate. Whoever has the whole address and can reach it sees the dashboard.

Every node also serves it at https://ADDRESS/dashboard/, with a token as the password.`,
		Args: cobra.NoArgs,
	}
	listen := listenFlag(cmd)
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error {
		address, err := s.ShowDashboard(ctx, *listen)
		if err == nil {
			err = s.say(wrapperspb.String(address), "The dashboard is at %s\nPress Ctrl-C to stop showing it.", address)
		}
		if err == nil {
			<-ctx.Done()
		}
		return err
	})
}

func listenFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("listen", "127.0.0.1:0", "the HOST:PORT for the browser; it has no TLS, so tunnel it rather than open it to a network")
}
