package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"braid/client"
	following "braid/internal/run/follow"
	"braid/internal/run/load"
)

// followFlags are what a load's flags say of --follow.
type followFlags struct {
	cmd    *cobra.Command
	wanted bool
	state  string
	every  time.Duration
}

func addFollowFlags(cmd *cobra.Command) *followFlags {
	f := &followFlags{cmd: cmd}
	cmd.Flags().BoolVar(&f.wanted, "follow", false, "go on loading the new files in these folders, and the new lines of their text files, until it is stopped")
	cmd.Flags().StringVar(&f.state, "state", "", "with --follow, the `folder` in which it remembers what it has loaded (default: one in ~/.local/state/braid)")
	cmd.Flags().DurationVar(&f.every, "every", 30*time.Second, "with --follow, how often to look")
	return f
}

func (f *followFlags) check() error {
	for _, flag := range []string{"state", "every"} {
		if !f.wanted && f.cmd.Flags().Changed(flag) {
			return usageError("--%s is for use with --follow", flag)
		}
	}
	for _, flag := range []string{"replace", "through"} {
		if f.wanted && f.cmd.Flags().Changed(flag) {
			return usageError("--follow and --%s exclude each other; give one of them", flag)
		}
	}
	if f.wanted && f.cmd.Flags().NArg() < 2 {
		return usageError("--follow needs a folder")
	}
	if f.every < 100*time.Millisecond {
		return usageError("--every must be at least 100ms")
	}
	return nil
}

func (f *followFlags) run(ctx context.Context, s *session, spec load.Spec, workers int) (err error) {
	for _, path := range spec.Paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			return usageError("--follow takes folders, and %s is none; name the folder, and leave out its other files with --exclude", path)
		}
	}
	if f.state == "" {
		if f.state, err = following.DefaultState(s.Site(), spec.Table, spec.Paths); err != nil {
			return usageError("%v; name the follower's folder with --state", err)
		}
	}
	fmt.Fprintf(os.Stderr, "following for table %s; keep %s, which says what has been loaded\n", spec.Table, f.state)
	return following.Run(ctx, following.Config{
		Spec: spec, State: f.state, Every: f.every, Site: client.Follower{Client: s.Client},
		// A load that is interrupted holds jobs until the next start, so the first signal lets it end.
		Load: func(ctx context.Context, batch load.Spec) error {
			return s.load(context.WithoutCancel(ctx), batch, workers)
		},
		Warn: func(text string) { fmt.Fprintln(os.Stderr, "warning:", text) },
	})
}
