package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"braid/client"
	"braid/internal/lab"
	"braid/internal/lab/network"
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
	return withSession(cmd, func(ctx context.Context, s *session, _ []string) error { return showDashboard(ctx, s, *listen) })
}

func showDashboard(ctx context.Context, s *session, listen string) error {
	address, err := s.ShowDashboard(ctx, listen)
	if err == nil {
		err = s.say(wrapperspb.String(address), "The dashboard is at %s\nPress Ctrl-C to stop showing it.", address)
	}
	if err == nil {
		<-ctx.Done()
	}
	return err
}

// showLabDashboard listens outside a site's network, where the browser is, and only connects from inside.
func showLabDashboard(door lab.Door, flags []string) error {
	cmd, s := &cobra.Command{}, new(session)
	listen := listenFlag(cmd)
	cmd.Flags().BoolVar(&s.json, "json", false, "")
	if err := cmd.ParseFlags(flags); err != nil {
		return err
	}
	profile, err := client.ReadProfile(door.Profile)
	if err != nil {
		return err
	}
	if s.Client, err = client.New(profile, client.Options{Dial: network.DialerIn(door.Namespace)}); err != nil {
		return err
	}
	defer s.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return showDashboard(ctx, s, *listen)
}

func listenFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("listen", "127.0.0.1:0", "the HOST:PORT for the browser; it has no TLS, so tunnel it rather than open it to a network")
}
