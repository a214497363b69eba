package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	"braid/client"
)

// A session is what every verb that talks to a cluster has.
type session struct {
	*client.Client
	profile     client.Profile
	profilePath string
	patience    time.Duration
	json        bool
}

// withSession gives a verb the client's flags, and runs it with a session.
func withSession(cmd *cobra.Command, run func(context.Context, *session, []string) error) *cobra.Command {
	var s session
	cmd.Flags().StringVar(&s.profilePath, "profile", "", "the cluster's addresses and your token (default $BRAID_PROFILE, or ~/.config/braid/profile.yaml)")
	cmd.Flags().DurationVar(&s.patience, "patience", time.Minute, "how long to go on trying while no node can answer; 0 is for ever")
	cmd.Flags().BoolVar(&s.json, "json", false, "print JSON, one object a line")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		s.profilePath = cmp.Or(s.profilePath, client.DefaultProfilePath())
		if s.profile, err = client.ReadProfile(s.profilePath); err != nil {
			return err
		}
		if s.Client, err = client.New(s.profile, client.Options{Patience: s.patience, LateSites: warnOfLateSites, BackupLacks: warnOfBackup}); err != nil {
			return err
		}
		defer s.Close()
		return run(cmd.Context(), &s, args)
	}
	return cmd
}

// say prints a result: the message for scripts, or else a line for people.
func (s *session) say(m proto.Message, format string, args ...any) error {
	if s.json {
		return printJSON(plain(m.ProtoReflect()))
	}
	_, err := fmt.Printf(format+"\n", args...)
	return err
}

// list prints one line for each message: JSON, or else aligned rows.
func list[M proto.Message](s *session, messages []M, header []string, rows func(M) [][]string) error {
	all := [][]string{header}
	for _, m := range messages {
		if !s.json {
			all = append(all, rows(m)...)
		} else if err := printJSON(plain(m.ProtoReflect())); err != nil {
			return err
		}
	}
	if s.json {
		return nil
	}
	_, err := io.WriteString(os.Stdout, align(all))
	return err
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }
